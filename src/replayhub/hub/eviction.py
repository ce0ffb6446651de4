"""Evicts surplus replicas (R6). A vouch waits for another hub's disk, so no other repair work waits for it."""

from collections.abc import Sequence

from replayhub.concurrency import Signal
from replayhub.hub.replica_index import Replica, ReplicaState, split_by_size
from replayhub.hub.replicas import ReplicaStore
from replayhub.hub.survey import SURVEY_BATCH_SIZE, Surveyor
from replayhub.node.placement import COPY_COUNT

EVICTION_CONCURRENCY = 10  # The pairs among five peers.
MAX_QUEUE_LENGTH = 8 * SURVEY_BATCH_SIZE


class Evictor:
    """Keeps one queue for each pair of vouchers, only in memory: a surplus replica stays due until it is evicted."""

    def __init__(self, replicas: ReplicaStore, surveyor: Surveyor) -> None:
        self._replicas = replicas
        self._surveyor = surveyor
        self._queues: dict[tuple[str, ...], dict[str, None]] = {}
        self._active_batches: dict[tuple[str, ...], set[str]] = {}
        self._changed = Signal()

    def set_vouchers(self, segment_id: str, voucher_names: Sequence[str]) -> None:
        """Queue the eviction of a replica, or with empty `voucher_names` cancel one that has not started."""
        for queue in self._queues.values():
            queue.pop(segment_id, None)
        if voucher_names and not any(segment_id in batch for batch in self._active_batches.values()):
            queue = self._queues.setdefault(tuple(sorted(voucher_names)), {})
            if len(queue) < MAX_QUEUE_LENGTH:
                queue[segment_id] = None
                self._changed.notify()

    async def evict_next_batch(self) -> None:
        while (voucher_names := self._find_idle_vouchers()) is None:
            await self._changed.wait()
        queued_ids = list(self._queues.pop(voucher_names))
        self._queues[voucher_names] = dict.fromkeys(queued_ids[SURVEY_BATCH_SIZE:])  # Last, for round-robin order.
        batch = self._active_batches[voucher_names] = set(queued_ids[:SURVEY_BATCH_SIZE])
        try:
            replicas = self._replicas.index.get_replicas(sorted(batch))
            await self.evict_surplus(voucher_names, [item for item in replicas if item.state == ReplicaState.HELD])
        finally:
            del self._active_batches[voucher_names]

    def _find_idle_vouchers(self) -> tuple[str, ...] | None:
        return next((key for key, queue in self._queues.items() if queue and key not in self._active_batches), None)

    async def evict_surplus(self, voucher_names: Sequence[str], replicas: list[Replica]) -> None:
        for segment_ids in split_by_size(replicas):
            with self._replicas.mark_for_eviction(segment_ids) as nonce:
                vouchers = await self._surveyor.collect_vouches(voucher_names, segment_ids, nonce)
                # R6: the plan may be stale. Only these vouches, which were given after the mark, allow the deletion.
                vouched_ids = [item for item in segment_ids if len(vouchers[item]) >= COPY_COUNT]
                await self._replicas.evict_replicas(vouched_ids, nonce)
