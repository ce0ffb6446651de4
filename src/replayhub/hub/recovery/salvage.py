"""Completes a recovery from the hub's own damaged catalog, because other hubs may have lost theirs at the same time."""

import functools
import itertools
import logging

import msgspec

from replayhub.catalog.damaged_catalog import DamagedStream
from replayhub.catalog.records import ORIGIN_BITS, Dot, Kind, Run, create_stream_id, decode_add, get_kind
from replayhub.catalog.rows import Bodies
from replayhub.catalog.vectors import count_missing, covers
from replayhub.node.base import Node
from replayhub.node.environment import SalvageSource

logger = logging.getLogger(__name__)

BATCH_SIZES = {Kind.SETTING: 256, Kind.PRUNE: 16, Kind.ADD: 4096}
REMEDY = "See 'Several damaged catalogs' in the runbook."


class CatalogSalvage:
    def __init__(self, node: Node) -> None:
        self.fault: str | None = None  # Why the recovery cannot end, although every member has answered.
        self._node = node
        self._catalog = node.catalog
        self._files = node.environment.damaged_database
        self.is_pending = bool(self._files and self._files.is_pending())
        self._has_republished = False
        if self._files:
            self._files.is_redundant = lambda: all(
                link.state and not link.state.may_have_lost_records for link in node.links
            )

    async def clear_pending(self) -> None:
        """Call it once the hub is not recovering."""
        if self._files and self.is_pending:
            self.is_pending = False
            await self._node.environment.run_blocking(self._files.clear_pending)

    async def complete_catalog(self) -> bool:
        """Return whether the recovery may end. Call it after a complete sync with every member."""
        syncs = {link.name: link.completed_sync for link in self._node.links}
        previous_fault = self.fault
        if self._files and self.is_pending:
            are_peers_intact = all(sync and not sync.may_hub_have_lost_records for sync in syncs.values())
            is_complete = await self._salvage_records(self._files, are_peers_intact=are_peers_intact)
        else:  # This hub has lost its disk, so it relies on every other catalog.
            names = ", ".join(name for name, sync in syncs.items() if sync and sync.is_hub_salvaging)
            self.fault = f"It needs the records in the damaged catalogs of {names}. {REMEDY}" if names else None
            is_complete = not names
        if self.fault and self.fault != previous_fault:
            logger.warning("The recovery cannot end yet. %s", self.fault)
        return is_complete

    async def _salvage_records(self, files: SalvageSource, *, are_peers_intact: bool) -> bool:
        environment, vector = self._node.environment, self._catalog.vector
        known_stream_ids = set(vector.heads)
        is_loss_accepted, damaged = await environment.run_blocking(
            lambda: (files.is_loss_accepted(), files.read_streams(known_stream_ids))
        )
        # R2: a pending record may be in effect at a peer, so it is needed only if that peer may have lost it.
        heads = {item.id: item.effective_head if are_peers_intact else item.stored_head for item in damaged.streams}
        had_all_records = covers(vector.heads, heads)
        for kind in Kind:  # R9: adds and gaps follow all prunes.
            streams = [stream for stream in damaged.streams if get_kind(stream.id) == kind]
            for stream in streams:
                await self._merge_consecutive_records(files, stream, heads[stream.id])
            if is_loss_accepted and not self._has_republished:
                await self._republish_records(files, kind, streams)
            elif not is_loss_accepted and not covers(vector.heads, {stream.id: heads[stream.id] for stream in streams}):
                break
        self.fault = None
        if is_loss_accepted:
            had_republished, self._has_republished = self._has_republished, True
            return had_republished and not self._catalog.pending_heads and self._are_on_peers(vector.heads)
        if missing_count := count_missing(vector.heads, heads):
            self.fault = f"No hub has supplied {missing_count:,} records of its damaged catalog. {REMEDY}"
        elif not (damaged.is_complete or are_peers_intact):
            self.fault = f"It cannot tell what its damaged catalog held, and another hub is recovering too. {REMEDY}"
        # A salvaged setting can add a member, so another sync with all members follows every salvage.
        return not self.fault and had_all_records and self._are_on_peers(heads)

    def _are_on_peers(self, heads: dict[int, int]) -> bool:
        """R2: a salvaged record is shown to clients only once two hubs store it again."""
        peer_heads = [link.heads or {} for link in self._node.links]
        return all(any(peer.get(stream, 0) >= head for peer in peer_heads) for stream, head in heads.items() if head)

    async def _read_batch(
        self, files: SalvageSource, stream: DamagedStream, first_sequence: int, last_sequence: int
    ) -> Bodies:
        sequences = range(first_sequence, last_sequence + 1)[: BATCH_SIZES[Kind(get_kind(stream.id))]]
        read_records = functools.partial(files.read_records, stream, sequences)
        return await self._node.environment.run_blocking(read_records)

    async def _merge_consecutive_records(self, files: SalvageSource, stream: DamagedStream, last_sequence: int) -> None:
        """Extend `stream` up to its first unreadable record. Another hub may supply that one."""
        while (first_sequence := self._catalog.vector.heads.get(stream.id, 0) + 1) <= last_sequence:
            bodies = await self._read_batch(files, stream, first_sequence, last_sequence)
            sequences = itertools.takewhile(bodies.__contains__, itertools.count(first_sequence))
            if not (run := Run(stream.id, first_sequence, [bodies[sequence] for sequence in sequences])).bodies:
                return
            await self._catalog.merge_runs([run])

    async def _republish_records(self, files: SalvageSource, kind: Kind, streams: list[DamagedStream]) -> None:
        """Copy the readable records that follow a lost one to a new stream (R1). A repeated record changes nothing."""
        new_stream = create_stream_id(self._node.environment.random.getrandbits(ORIGIN_BITS), kind)
        for stream in streams:
            head = self._catalog.vector.heads.get(stream.id, 0)
            for first_sequence in range(head + 1, stream.stored_head + 1, BATCH_SIZES[kind]):
                bodies = await self._read_batch(files, stream, first_sequence, stream.stored_head)
                if records := [_copy_record(Dot(stream.id, key), body) for key, body in bodies.items() if body]:
                    await self._catalog.append_records(new_stream, records)


def _copy_record(dot: Dot, body: bytes) -> msgspec.Struct | msgspec.Raw:
    """P3: cursors name an add by its `dot`, so its copy records that dot."""
    if get_kind(dot.stream) == Kind.ADD:
        return msgspec.structs.replace(decode_add(body), replaced_dot=dot)
    return msgspec.Raw(body)
