"""Checks the safety promises from outside, with a view of every disk and message."""

import math
from collections import Counter, defaultdict

from replayhub.catalog.database import DatabaseDamagedError
from replayhub.catalog.records import Kind, Prune, decode_add, decode_prune, get_kind
from replayhub.catalog.settings import HubMember, StorageCap
from replayhub.catalog.view import CatalogDamagedError
from replayhub.node.voter_sets import list_voter_sets
from replayhub.site.site import Site
from replayhub.transport.messages.admin import RemoveHub
from replayhub.transport.messages.quorum import ConfirmChanges
from replayhub.transport.messages.sync import Sync, SyncResponse
from tests.simulation.cap_oracle import CapOracle

EFFECTIVE_PRUNES_SQL = """
SELECT body FROM records JOIN streams ON number = position >> 32
WHERE id & 3 = ? AND position & 0xffffffff <= effective_head
"""


class ViolationError(AssertionError):
    pass


def list_live_adds(node):
    adds, position = {}, 0
    while position is not None:
        page, position = node.catalog.list_page(position)
        for add in page:
            if adds.setdefault(add.id, add) is not add:
                raise ViolationError(f"P1: {node.name} lists {add.id} twice")
    return adds


def list_covered_ids(dots_by_id, heads):
    return {key for key, dots in dots_by_id.items() for stream, sequence in dots if heads.get(stream, 0) >= sequence}


def is_presuming(node):
    return isinstance(node, Site) and node.is_ready and node.cursors.is_presuming


class Oracle:
    def __init__(self, world):
        self.payloads = {}
        self.upload_sizes = defaultdict(list)  # By ID: the size of the stored file in each upload.
        self.saved_ids = set()
        self.pruned_ids = set()  # In effect on some node.
        self.discarded_ids = set()  # A script has asked a site to delete them.
        self.confirmed_pruned_ids = set()  # A hub has reported that a majority stores their prunes.
        self.undetected_rollback_names = set()  # Hubs after a partly seen rollback, until they catch up.
        self.unproven_counts = Counter()  # By site name: the recoveries of disks without a known loss (Q7).
        self.unconfirmed_end_times = {}  # By node name: when it last became complete, or infinity.
        # The promises allow one hub to lose data at a time. Until that loss is repaired, one copy must suffice.
        self.has_unrepaired_loss = False
        self._world = world
        self._caps = CapOracle(self.payloads)
        self._bodies = {}
        self._prune_dots = defaultdict(set)
        self._add_dots = defaultdict(set)
        self._effective_heads = defaultdict(int)  # The highest sequence that was ever in effect anywhere.
        self._shown_heads = defaultdict(Counter)
        self._disk_loss_counts = Counter()  # By site name, at its latest start.
        # By site name: the shown adds and prunes that it has lost and no majority had, until it lists them again.
        self._lost_ids, self._lost_pruned_ids = defaultdict(set), defaultdict(set)
        self._shown_ids = defaultdict(set)
        self._shown_pruned_ids = defaultdict(set)

    def require(self, condition, message):
        if not condition:
            self._world.loop.fail(ViolationError(f"{message} (at {self._world.loop.time():.3f} s)"))

    @property
    def required_copy_count(self):
        return 1 if self.has_unrepaired_loss else 2

    @property
    def has_had_few_hubs(self):
        """Q3: only a network that has had 2 or 3 voters can start a site without a complete read."""
        voter_sets = (
            item for hub in self._world.hubs if hub.node for item in list_voter_sets(hub.node.catalog.settings)
        )
        return len(self._world.hubs) <= 3 or any(len(item.hub_names) <= 3 for item in voter_sets)

    def count_copies(self, segment_id):
        return sum(hub.disk.durable.holds_durably(segment_id, self.payloads[segment_id]) for hub in self._world.hubs)

    def count_record_copies(self, stream, sequence):
        sql = "SELECT 1 FROM streams WHERE id = ? AND stored_head >= ?"
        return sum(len(hub.query(sql, stream, sequence)) for hub in self._world.hubs)

    def get_lowest_copy_count(self):
        """Return the fewest copies that any listed segment or any record in effect has."""
        live_ids = (self.saved_ids | self._add_dots.keys()) - self.pruned_ids
        record_counts = [self.count_record_copies(*dot) for dot in self._effective_heads.items()]
        return min([*map(self.count_copies, live_ids), *record_counts], default=2)

    def attach_node(self, machine, node):
        checked_state, required_ids = None, set(self.confirmed_pruned_ids)
        removals = []  # The requests in progress. A refused one creates no record, so it gives no consent.
        may_lack_seal = machine.disk_loss_count or not machine.memory.has_seal
        if not machine.is_hub and machine.disk_loss_count != self._disk_loss_counts[node.name]:
            self._disk_loss_counts[node.name] = machine.disk_loss_count
            self._record_site_loss(node.name)

        def check_step():
            nonlocal checked_state, required_ids
            if required_ids and (node.quorum.has_complete_read if machine.is_hub else is_presuming(node)):
                self._check_confirmed_prunes(node, required_ids)
                required_ids = None
            is_complete = node.catch_up.is_complete if machine.is_hub else node.is_ready
            if checked_state != (state := (node.database.commit_count, node.is_ready, is_complete)):
                checked_state = state
                end_time = min(self.unconfirmed_end_times.get(node.name, math.inf), self._world.loop.time())
                self.unconfirmed_end_times[node.name] = end_time if is_complete else math.inf
                self._check_catalog(node)
                if machine.is_hub:
                    self._caps.observe_settings(node.name, node.catalog.settings, self.pruned_ids)

        def record_prunes(transaction, segment_ids):
            transaction.on_commit(lambda: self.pruned_ids.update(segment_ids))

        async def append_records(stream, records, append=node.catalog.append_records):
            if isinstance(records[0], Prune) and records[0].actor == node.name:
                self._check_cap_prune(node, records[0])
            for record in records:
                self._observe_cap_change(node, record, removals)
            return await append(stream, records)

        async def handle_request(principal, request, handle=node.handle_request):
            if isinstance(request, ConfirmChanges):
                pruned_ids = list_covered_ids(self._prune_dots, node.catalog.vector.heads)
                absent_names = await handle(principal, request)
                self._world.counts["Q2: not confirmed" if absent_names else "Q2: confirmed"] += 1
                self.confirmed_pruned_ids |= set() if absent_names else pruned_ids
                return absent_names
            if not isinstance(request, RemoveHub):
                return await handle(principal, request)
            removals.append(request)
            try:
                return await handle(principal, request)
            finally:
                removals.remove(request)

        async def begin_recovery(cause, begin=node.disk.begin_recovery):
            if not machine.is_hub:
                self._world.counts["Q7: unproven start"] += 1
                self.unproven_counts[node.name] += 1
                is_small_read = "too few hubs" in cause and self.has_had_few_hubs
                self.require(may_lack_seal or is_small_read, f"Q7: {node.name} recovers, because {cause}")
            await begin(cause)

        # A crash between a commit and its callbacks leaves a prune in effect that `record_prunes` never saw.
        for (body,) in machine.query(EFFECTIVE_PRUNES_SQL, Kind.PRUNE):
            self.pruned_ids.update(segment_id for segment_id in self.payloads if bytes.fromhex(segment_id) in body)
        node.handle_request = handle_request
        node.disk.begin_recovery = begin_recovery
        machine.process.after_step = check_step
        node.catalog.prune_listeners.append(record_prunes)
        node.catalog.append_records = append_records
        if node.disk.is_recovering:
            self._world.counts["R12: hub recovers" if machine.is_hub else "R16: site recovers"] += 1
        elif machine.is_hub:
            self._world.counts["R11: hub starts"] += 1

    def _record_site_loss(self, site_name):
        """Q1: a record that is in effect on a majority of the hubs and of the voters is in every later read."""
        nodes = [hub.node for hub in self._world.hubs if hub.node]
        name_sets = self._list_quorum_name_sets(nodes)

        def list_permanent_ids(dots_by_id):
            covered_ids = {node.name: list_covered_ids(dots_by_id, node.catalog.vector.heads) for node in nodes}

            def has_majority(key, names):
                return 2 * sum(key in covered_ids.get(name, ()) for name in names) > len(names)

            return {key for key in dots_by_id if all(has_majority(key, names) for names in name_sets)}

        self._lost_ids[site_name] = self._shown_ids[site_name] - list_permanent_ids(self._add_dots)
        self._lost_pruned_ids[site_name] = self._shown_pruned_ids[site_name] - list_permanent_ids(self._prune_dots)

    def _list_quorum_name_sets(self, nodes):
        """Q8: return the names of all hubs, of the latest installed voters, and of each later proposal."""
        hub_names = {hub.name for hub in self._world.hubs}
        voter_sets = [item for node in nodes for item in list_voter_sets(node.catalog.settings)]
        installed_orders = [item.order for item in voter_sets if item.is_installed]
        current_sets = [item for item in voter_sets if all(item.order >= order for order in installed_orders)]
        return [hub_names, *(hub_names.intersection(item.hub_names) for item in current_sets)]

    def may_repeat_segment(self, site, segment_id):
        """Q6: a presuming site that has lost one of a segment's two adds cannot tell that a cursor covers the other."""
        if not (site.node and site.node.cursors.is_presuming):
            return False
        heads, shown_heads = site.node.catalog.vector.heads, self._shown_heads[site.name]
        dots = self._add_dots[segment_id]
        return any(heads.get(stream, 0) < sequence <= shown_heads[stream] for stream, sequence in dots)

    def _check_confirmed_prunes(self, node, required_ids):
        self._world.counts["Q3: complete read after a confirmed prune"] += 1
        missed_ids = required_ids - list_covered_ids(self._prune_dots, node.catalog.vector.heads)
        self.require(not missed_ids, f"P5: the complete read of {node.name} missed a confirmed prune")

    def _check_catalog(self, node):
        heads = node.catalog.vector.heads
        for stream, head in heads.items():
            if head > self._effective_heads[stream]:
                self._world.counts["R1: new stream"] += self._effective_heads[stream] == 0
                self._world.counts["R2: record takes effect"] += 1
                self._effective_heads[stream] = head
                copy_count = self.count_record_copies(stream, head)
                self.require(copy_count >= self.required_copy_count, f"R2: {node.name} applied a record on one hub")
        if node.name in self.undetected_rollback_names and (node.catch_up.is_complete or node.disk.is_recovering):
            self.undetected_rollback_names.discard(node.name)
        if not node.is_ready:
            return
        try:
            live_ids = list_live_adds(node).keys()
            pruned_ids = node.catalog.look_up(sorted(self.pruned_ids)).prunes.keys()
        except (CatalogDamagedError, DatabaseDamagedError):
            return  # It refuses clients in the same way.
        covered_ids = list_covered_ids(self._add_dots, heads)
        self._shown_ids[node.name] |= live_ids
        self._shown_pruned_ids[node.name] |= pruned_ids
        self.require(covered_ids <= live_ids | pruned_ids, f"R9: {node.name} passed an add without its prune")
        self._shown_heads[node.name] |= Counter(heads)
        self._lost_ids[node.name] -= live_ids
        self._lost_pruned_ids[node.name] -= pruned_ids
        expected_ids, expected_pruned_ids = self._shown_ids[node.name], self._shown_pruned_ids[node.name]
        if is_presuming(node):  # Q6: after a loss of data, it may lack what only absent hubs store.
            self._world.counts["Q6: presuming"] += 1
            expected_pruned_ids = expected_pruned_ids - self._lost_pruned_ids[node.name]
            expected_ids = expected_ids - self._lost_ids[node.name]
        if node.name in self.undetected_rollback_names:
            return  # Q3: until it is complete, it needs only the confirmed prunes, and lists only with those.
        self.require(not expected_pruned_ids & live_ids, f"P5: {node.name} lists a pruned segment")
        self.require(expected_pruned_ids <= pruned_ids, f"P5: {node.name} forgot a prune")
        self.require(expected_ids <= live_ids | pruned_ids, f"P3: the listing of {node.name} shrank")

    def _observe_cap_change(self, node, record, removals):
        settings = node.catalog.settings
        if isinstance(record, StorageCap) and record.name == node.name:
            self.require(record.cap_bytes == node.options.storage_cap, f"R10: {node.name} publishes another cap")
            self._caps.observe_change(record, settings, self.saved_ids, has_consent=node.options.allow_shrink)
        elif isinstance(record, HubMember) and record.state != "active":
            requests = [request for request in removals if request.name == record.name]
            if requests or settings.get(HubMember, record.name).state == "active":
                has_consent = any(request.allow_shrink for request in requests)
                self._caps.observe_change(record, settings, self.saved_ids, has_consent=has_consent)
            else:
                self._caps.observe_drain_end(record, settings)

    def _check_cap_prune(self, node, prune):
        self._world.counts["R10: cap prune"] += 1
        heads, settings = node.catalog.vector.heads, node.catalog.settings
        pruned_ids = list_covered_ids(self._prune_dots, heads)
        live_ids = list_covered_ids(self._add_dots, heads) - pruned_ids
        violation = self._caps.find_violation(prune.ids, live_ids, settings)
        self.require(not violation, f"R10: {node.name} prunes {violation}")
        unpruned_ids = list_covered_ids(self._add_dots, self._effective_heads) - pruned_ids | live_ids
        violation = self._caps.find_double_prune(prune.ids, unpruned_ids, settings)
        self.require(not violation, f"R10: {node.name} prunes an excess a second time, {violation}")
        self.require(live_ids.issuperset(prune.ids), f"R10: {node.name} prunes a segment that it does not list")
        self.require(Kind.PRUNE not in map(get_kind, node.catalog.pending_heads), "R10: two prunes are outstanding")

    def observe_message(self, message):
        for run in message.runs if isinstance(message, Sync | SyncResponse) else []:
            for sequence, body in enumerate(run.bodies, run.first_sequence):
                self._observe_record((run.stream, sequence), body)

    def _observe_record(self, dot, body):
        if body is None:
            self._world.counts["R9: gap sent"] += 1
        elif dot in self._bodies:
            self.require(self._bodies[dot] == body, f"R1: two records have the dot {dot}")
        else:
            self._bodies[dot] = body
            if get_kind(dot[0]) == Kind.PRUNE:
                for segment_id in decode_prune(body).ids:
                    self._prune_dots[segment_id].add(dot)
            elif get_kind(dot[0]) == Kind.ADD:
                segment_id = (add := decode_add(body)).id
                is_attributed = add.site != "unknown" and add.agent != "replayhub-repair"
                self.require(is_attributed, f"R4: {segment_id} is listed under {add.site}/{add.agent}")
                self._add_dots[segment_id].add(dot)
                self._observe_add_sizes(add)
                self._world.counts["R8: add after its prune"] += segment_id in self.pruned_ids
                self._world.counts["R14: duplicate add"] += len(self._add_dots[segment_id]) > 1

    def _observe_add_sizes(self, add):
        if payload := self.payloads.get(add.id):
            is_known = add.stored_size in [len(payload), *self.upload_sizes[add.id]]
            self.require(is_known and add.size == len(payload), f"R10: the add of {add.id} has a wrong size")
        self._caps.stored_sizes[add.id].add(add.stored_size)
        self._world.counts["compression: add of a compressed file"] += add.stored_size < add.size

    def observe_upload(self, upload):
        self.upload_sizes[upload.id].append(upload.size)

    def observe_saved(self, segment_id):
        self._world.counts["R4: saved again" if segment_id in self.saved_ids else "R4: saved"] += 1
        self.saved_ids.add(segment_id)
        files = {inode.data for hub in self._world.hubs if (inode := hub.disk.durable.names.get(segment_id))}
        self._world.counts["compression: different files of one ID"] += len(files) > 1
        if segment_id not in self.pruned_ids:
            record_count = max(
                (self.count_record_copies(*dot) for dot in self._add_dots.get(segment_id, ())), default=0
            )
            self.require(self.count_copies(segment_id) >= self.required_copy_count, f"P1: {segment_id} lacks a copy")
            self.require(record_count >= self.required_copy_count, f"P1: the add of {segment_id} lacks a copy")

    def observe_removal(self, machine, segment_id, inode, operation):
        """Check the removal of a file from a hub's replicas or from a site's outbox."""
        if inode.read_segment() != self.payloads[segment_id]:
            self._world.counts["R7: damaged file removed"] += 1
        elif segment_id in self.pruned_ids:
            self._world.counts["R5: pruned file deleted"] += 1
        elif inode.is_synced and (machine.is_hub or segment_id not in self.discarded_ids):
            self._world.counts["R6: surplus evicted"] += machine.is_hub
            self.require(
                self.count_copies(segment_id) >= self.required_copy_count,
                f"P2: {machine.name} removed {segment_id} ({operation}) without two other copies",
            )
