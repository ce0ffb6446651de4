"""Prunes what exceeds the network's limit, once a second hub has confirmed the excess (R10)."""

import asyncio
import logging
import math

import msgspec
from blake3 import blake3

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.records import Add, Kind, get_kind
from replayhub.catalog.settings import SiteRegistration, StorageCap
from replayhub.catalog.view import Totals
from replayhub.hub import capacity
from replayhub.hub.author import RecordAuthor
from replayhub.hub.cap_consent import CONFIRMATION_TIMEOUT_SECONDS, CapPublisher
from replayhub.hub.prune_order import select_victims
from replayhub.hub.site_reports import SiteReports
from replayhub.hub.usage_index import UsageIndex
from replayhub.node.base import Node
from replayhub.node.links import HubLink, call_each
from replayhub.transport.messages.retention import CapPruneConfirmation, ConfirmCapPrune, ConfirmCaps
from replayhub.transport.messages.status import MAX_REPORT_AGE_SECONDS, RetentionStatus
from replayhub.transport.service import Principal
from replayhub.units import format_size

logger = logging.getLogger(__name__)

CHECK_INTERVAL_SECONDS = 0.1
IDLE_INTERVAL_SECONDS = 2.0
TAKEOVER_DELAY_SECONDS = 2.0


class Retention:
    def __init__(
        self, node: Node, author: RecordAuthor, reports: SiteReports, storage_cap: int | None, *, allow_shrink: bool
    ) -> None:
        self._node = node
        self._catalog = node.catalog
        self._author = author
        self._reports = reports
        self._index = UsageIndex(node.catalog)
        cap = StorageCap(name=node.name, cap_bytes=storage_cap)
        self.caps = CapPublisher(node.catalog, node.links, author, self._index, cap, allow_shrink=allow_shrink)
        self._counters = RetentionStatus()
        self._own_vector_hash: str | None = None  # After this hub's latest prune, while an excess remains.

    async def check_configured_cap(self) -> None:
        self.caps.check_configured_cap()

    def get_status(self) -> RetentionStatus:
        limit_bytes = capacity.compute_prune_limit(self._catalog.settings)
        needs_consent = self.caps.needs_operator_consent(self._catalog.get_totals())
        return msgspec.structs.replace(
            self._counters,
            limit_bytes=int(limit_bytes) if limit_bytes < math.inf else None,
            unconsented_hubs=self.caps.list_unconsented_hubs() if needs_consent else [],
        )

    async def enforce_cap(self) -> None:
        if not self._node.is_ready:
            return  # Its catalog may lack prunes that have already removed the excess.
        await self.caps.publish_own_cap()
        await self.caps.adopt_harmless_changes()
        if not await self._has_excess():
            self._own_vector_hash = None
            await self._catalog.changed.wait(IDLE_INTERVAL_SECONDS)
        elif await self._wait_for_turn():
            await self._prune_excess()

    async def handle_confirm_caps(self, _principal: Principal, request: ConfirmCaps) -> bool:
        return self._node.is_ready and await self.caps.are_harmless(request.caps)

    async def handle_confirm_prune(self, _principal: Principal, request: ConfirmCapPrune) -> CapPruneConfirmation:
        self._node.check_ready()
        learned = await self._get_learned_positions()
        victims = await self._check_proposal(request)
        return CapPruneConfirmation([add.id for add in victims], self._list_unlearned(victims, learned))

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

    def _list_ready_peers(self) -> list[HubLink]:
        return [link for link in self._node.links.list_reachable() if link.state and link.state.is_ready]

    async def _wait_for_turn(self) -> bool:
        """Let hubs with earlier names, or with all sites' reports, prune first. Return whether none of them did."""
        vector_hash, peers = self._hash_prune_vector(), self._list_ready_peers()
        rank = sum(link.name < self._node.name for link in peers) + (0 if self._has_all_reports() else len(peers) + 1)
        if rank == 0 or vector_hash == self._own_vector_hash:
            return True
        delay_seconds = rank * TAKEOVER_DELAY_SECONDS
        return not await self._catalog.changed.wait_until(
            lambda: self._hash_prune_vector() != vector_hash, delay_seconds
        )

    async def _prune_excess(self) -> None:
        learned = await self._get_learned_positions()
        async with self._index.hold_current() as totals:
            vector_hash, excess_bytes = self._hash_prune_vector(), self._compute_excess(totals)
            positions = await select_victims(self._index, learned, excess_bytes, capacity.EFFICIENT_PRUNE_SIZE)
        adds = self._catalog.read_adds(positions)
        proposal = ConfirmCapPrune([adds[position].id for position in positions if position in adds], vector_hash)
        for link in self._list_ready_peers() if proposal.ids else []:
            answer = (await call_each([link], proposal, CONFIRMATION_TIMEOUT_SECONDS)).get(link.name)
            if answer and (victims := await self._check_proposal(ConfirmCapPrune(answer.ids, vector_hash))):
                unlearned_ids = {*answer.unlearned_ids, *self._list_unlearned(victims, learned)}
                # First, because the record may take effect after a timeout or a crash.
                self._report_prune(victims, [add for add in victims if add.id in unlearned_ids], link.name)
                # R10: two hubs that have applied the same prunes each summed their own checksummed records, and found
                # these segments above a limit that has consent. This hub checked again after the peer's answer.
                await self._author.publish_prunes([add.id for add in victims], self._node.name, "storage cap")
                self._own_vector_hash = self._hash_prune_vector()
                return

    async def _check_proposal(self, proposal: ConfirmCapPrune) -> list[Add]:
        """Return the first segments of `proposal`, as many as remove the excess of this hub's catalog."""
        async with self._index.hold_current() as totals:
            if proposal.prune_vector_hash != self._hash_prune_vector():
                return []
            victims, excess_bytes = [], self._compute_excess(totals)
            live = self._catalog.look_up(proposal.ids).adds
            for adds in filter(None, map(live.get, proposal.ids)):
                if excess_bytes > 0:
                    victims.append(next(iter(adds.values())))
                    excess_bytes -= victims[-1].size
            return victims

    async def _get_learned_positions(self) -> BitMap64:
        """Return the adds that every reported active agent has committed or filtered out; none without such agents."""
        learned = None
        for positions in self._reports.list_learned_positions():
            learned = positions if learned is None else learned & positions
            await asyncio.sleep(0)
        return learned or BitMap64()

    def _has_all_reports(self) -> bool:
        """Return whether each site that may have agents has reported its cursors to this hub recently."""
        settings, earliest_time = (
            self._catalog.settings,
            self._node.environment.get_wall_time() - MAX_REPORT_AGE_SECONDS,
        )
        reported = {site.status.name for site in self._reports.list_sites() if site.time >= earliest_time}
        return reported >= settings.get_all(SiteRegistration).keys() & settings.list_site_names()

    def _list_unlearned(self, victims: list[Add], learned: BitMap64) -> list[str]:
        """A site without a recent report may have agents that have learned none of `victims`."""
        is_known, live = self._has_all_reports(), self._catalog.look_up(add.id for add in victims).adds
        return [key for key, adds in live.items() if not (is_known and any(position in learned for position in adds))]

    def _report_prune(self, victims: list[Add], unlearned: list[Add], peer_name: str) -> None:
        pruned_bytes, unlearned_bytes = sum(add.size for add in victims), sum(add.size for add in unlearned)
        self._counters.pruned_count += len(victims)
        self._counters.pruned_bytes += pruned_bytes
        self._counters.unlearned_count += len(unlearned)
        self._counters.unlearned_bytes += unlearned_bytes
        logger.log(
            logging.WARNING if unlearned else logging.INFO,
            "Pruning %d segments (%s) under the storage caps, confirmed by %s. Of these, %d (%s) are unlearned.",
            len(victims),
            format_size(pruned_bytes),
            peer_name,
            len(unlearned),
            format_size(unlearned_bytes),
        )
