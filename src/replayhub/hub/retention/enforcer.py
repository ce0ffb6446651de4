"""Prunes what exceeds the network's limit, once a majority of the hubs has confirmed the excess (R10)."""

import asyncio
import itertools
import logging
import math

import msgspec
from blake3 import blake3

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.records import Add, Kind, get_kind
from replayhub.catalog.settings import SiteRegistration, StorageCap
from replayhub.catalog.view import Totals
from replayhub.concurrency import BackgroundPacer
from replayhub.hub.catalog.catch_up import CatchUp
from replayhub.hub.catalog.record_writer import RecordWriter
from replayhub.hub.quorum.forwarding import relay_request
from replayhub.hub.retention import capacity
from replayhub.hub.retention.limit_changes import CapPublisher
from replayhub.hub.retention.paxos import PrunePaxos
from replayhub.hub.retention.prune_order import select_victims
from replayhub.hub.retention.usage_index import UsageIndex
from replayhub.hub.sites.reports import SiteReports
from replayhub.node.base import Node
from replayhub.transport.messages.retention import AcceptCapPrune, CapPruneConfirmation
from replayhub.transport.messages.status import MAX_REPORT_AGE_SECONDS, RetentionStatus
from replayhub.transport.service import Principal
from replayhub.units import format_size

logger = logging.getLogger(__name__)

CHECK_INTERVAL_SECONDS = 0.1
IDLE_INTERVAL_SECONDS = 2.0
TAKEOVER_DELAY_SECONDS = 2.0
MAX_BACKOFF_SECONDS = 0.3


class Retention:
    def __init__(
        self,
        node: Node,
        author: RecordWriter,
        reports: SiteReports,
        catch_up: CatchUp,
        paxos: PrunePaxos,
        storage_cap: int | None,
        *,
        allow_shrink: bool,
    ) -> None:
        self._node = node
        self._catalog = node.catalog
        self._author = author
        self._reports = reports
        self._index = UsageIndex(node.catalog)
        cap = StorageCap(name=node.name, cap_bytes=storage_cap, allow_shrink=allow_shrink)
        self.caps = CapPublisher(node, author, self._index, cap, catch_up)
        self.quorum = paxos
        self._counters = RetentionStatus()
        self._own_vector_hash: str | None = None  # After this hub's latest prune, while an excess remains.
        self._previous_live_bytes = 0  # Before its latest ballot, while an excess remains.
        self.pacer = BackgroundPacer(idle_fraction=1.0)

    async def check_configured_cap(self) -> None:
        await self.caps.check_configured_cap()

    def get_status(self) -> RetentionStatus:
        settings, totals = self._catalog.settings, self._catalog.get_totals()
        limit_bytes = capacity.compute_prune_limit(settings)
        caps_limit_bytes = capacity.compute_limit(capacity.get_current_caps(settings))
        needs_consent = caps_limit_bytes < limit_bytes and capacity.compute_excess(totals, caps_limit_bytes)
        return msgspec.structs.replace(
            self._counters,
            limit_bytes=int(limit_bytes) if limit_bytes < math.inf else None,
            unconsented_hubs=capacity.list_unconsented_hubs(settings) if needs_consent else [],
        )

    async def enforce_cap(self) -> None:
        if self._node.is_ready:
            await self.caps.record_met_peers()
            await self.caps.publish_own_cap()
            await self.caps.update_limit()
        elif not self.quorum.may_vote():
            return  # Its catalog may lack prunes that have already removed the excess.
        if not await self._has_excess():
            self._own_vector_hash, self._previous_live_bytes = None, 0
            if self.caps.is_published() and not capacity.find_adoptable_caps(self._catalog.settings):
                await self._catalog.changed.wait(IDLE_INTERVAL_SECONDS)
            return
        await self.quorum.probe_indirect_voters()
        if self.quorum.can_propose() and await self._wait_for_turn() and not await self._run_paced_ballot():
            # Two proposers that do not reach each other would otherwise keep superseding each other's ballots.
            await asyncio.sleep(self._node.environment.random.uniform(0, MAX_BACKOFF_SECONDS))

    async def handle_accept_prune(self, _principal: Principal, request: AcceptCapPrune) -> CapPruneConfirmation:
        self.quorum.check_may_vote()
        learned = await self._get_learned_positions()
        victims = await self._accept_proposal(request)
        unlearned_ids, incarnation = self._list_unlearned(victims, learned), self._node.disk.get_version().incarnation
        confirmation = CapPruneConfirmation([add.id for add in victims], unlearned_ids, incarnation)
        return await relay_request(self._node.links, request, confirmation)

    async def _has_excess(self) -> bool:
        if capacity.compute_prune_limit(self._catalog.settings) == math.inf:
            return False  # Without a limit, the index is not built.
        async with self._index.hold_current() as totals:
            return self._compute_excess(totals) > 0

    def _compute_excess(self, totals: Totals) -> int:
        # R10: a pending prune has not reduced `totals` yet, so a second one would remove the same excess twice. An
        # unpublished cap may be about to raise the limit.
        if Kind.PRUNE in map(get_kind, self._catalog.pending_heads) or not self.caps.is_published():
            return 0
        return capacity.compute_excess(totals, capacity.compute_prune_limit(self._catalog.settings))

    def _hash_prune_vector(self) -> str:
        return blake3(msgspec.msgpack.encode(sorted(self._catalog.get_heads(Kind.PRUNE).items()))).hexdigest()

    async def _wait_for_turn(self) -> bool:
        """Let hubs with earlier names, or with all sites' reports, prune first. Return whether none of them did."""
        vector_hash, peers = self._hash_prune_vector(), self.quorum.list_ready_peers()
        # While a site is offline no hub has a recent report of it, and a new or rebuilt hub has none at all.
        tier = (not self._has_all_reports()) + (not self._has_all_reports(math.inf))
        rank = sum(link.name < self._node.name for link in peers) + tier * (len(peers) + 1)
        if rank == 0 or vector_hash == self._own_vector_hash:
            return True
        delay_seconds = rank * TAKEOVER_DELAY_SECONDS
        return not await self._catalog.changed.wait_until(
            lambda: self._hash_prune_vector() != vector_hash, delay_seconds
        )

    async def _run_paced_ballot(self) -> bool:
        """A long series of prunes yields to uploads, but only while it outpaces them, or the hubs would fill up."""
        totals = self._catalog.get_totals()
        is_shrinking, self._previous_live_bytes = totals.live_bytes < self._previous_live_bytes, totals.live_bytes
        excess_count = self._compute_excess(totals) * totals.live_count // max(1, totals.live_bytes)
        async with self.pacer.pace_batch(excess_count if is_shrinking else 0):
            return await self._prune_excess()

    async def _prune_excess(self) -> bool:
        """Run one ballot, and return whether it led to a prune."""
        learned = await self._get_learned_positions()
        if (proposal := await self._create_proposal(learned)) is None:
            return False
        votes = await self.quorum.collect_majority(proposal, lambda answer: bool(answer.ids))
        if not (votes and await self._accept_proposal(proposal) and await self.quorum.confirm_processes(votes)):
            return False
        answers = votes.values()
        confirmed_ids = set.intersection(*(set(answer.ids) for answer in answers))
        victims = list(itertools.takewhile(lambda add: add.id in confirmed_ids, await self._check_proposal(proposal)))
        if victims:
            unlearned_ids = set(self._list_unlearned(victims, learned)).union(*(item.unlearned_ids for item in answers))
            # First, because the record may take effect after a timeout or a crash.
            self._report_prune(victims, [add for add in victims if add.id in unlearned_ids])
            # R10: a majority of the hubs has applied the same prunes, and stored these segments as the next victims.
            # Each summed its own checksummed records, and found them above a limit that has consent.
            await self._author.publish_prunes([add.id for add in victims], self._node.name, "storage cap")
            self._own_vector_hash = self._hash_prune_vector()
        return bool(victims)

    async def _create_proposal(self, learned: BitMap64) -> AcceptCapPrune | None:
        if (prepared := await self.quorum.prepare_ballot()) is None:
            return None
        ballot, accepted_ids = prepared
        async with self._index.hold_current() as totals:
            vector_hash, excess_bytes = self._hash_prune_vector(), self._compute_excess(totals)
            # R10: a hub that is cut off may have pruned `accepted_ids`, so they precede any other victim.
            known = self._catalog.look_up(accepted_ids)
            victim_ids = [segment_id for segment_id in accepted_ids if segment_id not in known.prunes]
            if not known.adds:
                positions = await select_victims(self._index, learned, excess_bytes, capacity.EFFICIENT_PRUNE_SIZE)
                adds = self._catalog.read_adds(positions)
                victim_ids += [adds[position].id for position in positions if position in adds]
        return AcceptCapPrune(ballot, victim_ids, vector_hash)

    async def _accept_proposal(self, proposal: AcceptCapPrune) -> list[Add]:
        """Vote for `proposal` if it removes an excess, and return the victims that this hub confirms."""
        if not await self._check_proposal(proposal):
            return []
        vote = await self.quorum.store_vote(proposal.ballot, proposal.ids)
        return await self._check_proposal(proposal) if vote.accepted_ballot == proposal.ballot else []

    async def _check_proposal(self, proposal: AcceptCapPrune) -> list[Add]:
        """Return the first segments of `proposal`, as many as remove the excess of this hub's catalog."""
        async with self._index.hold_current() as totals:
            if proposal.prune_vector_hash != self._hash_prune_vector() or not self.quorum.may_vote():
                return []
            victims, excess_bytes = [], self._compute_excess(totals)
            live = self._catalog.look_up(proposal.ids).adds
            for adds in filter(None, map(live.get, proposal.ids)):
                if excess_bytes > 0:
                    victims.append(max(adds.values(), key=lambda add: add.stored_size))
                    excess_bytes -= victims[-1].stored_size
            return victims

    async def _get_learned_positions(self) -> BitMap64:
        """Return the adds that every reported active agent has committed; none without such agents."""
        learned = None
        async with self._index.hold_current():
            for cursor in self._reports.list_active_cursors():
                positions = await self._index.select_members(cursor)
                learned = positions if learned is None else learned & positions
                await asyncio.sleep(0)
        return learned or BitMap64()

    def _has_all_reports(self, max_age_seconds: float = MAX_REPORT_AGE_SECONDS) -> bool:
        """Return whether each site that may have agents has reported its cursors to this hub in `max_age_seconds`."""
        settings, earliest_time = self._catalog.settings, self._node.environment.get_wall_time() - max_age_seconds
        reported = {site.status.name for site in self._reports.list_sites() if site.time >= earliest_time}
        return reported >= settings.get_all(SiteRegistration).keys() & settings.list_site_names()

    def _list_unlearned(self, victims: list[Add], learned: BitMap64) -> list[str]:
        """A site without a recent report may have agents that have learned none of `victims`."""
        is_known, live = self._has_all_reports(), self._catalog.look_up(add.id for add in victims).adds
        return [key for key, adds in live.items() if not (is_known and any(position in learned for position in adds))]

    def _report_prune(self, victims: list[Add], unlearned: list[Add]) -> None:
        pruned_bytes = sum(add.stored_size for add in victims)
        unlearned_bytes = sum(add.stored_size for add in unlearned)
        self._counters.pruned_count += len(victims)
        self._counters.pruned_bytes += pruned_bytes
        self._counters.unlearned_count += len(unlearned)
        self._counters.unlearned_bytes += unlearned_bytes
        logger.log(
            logging.WARNING if unlearned else logging.INFO,
            "Pruning %d segments (%s) under the storage caps. Of these, %d (%s) are unlearned.",
            len(victims),
            format_size(pruned_bytes),
            len(unlearned),
            format_size(unlearned_bytes),
        )
