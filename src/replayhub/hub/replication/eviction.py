"""Evicts surplus replicas (R6). A vouch waits for another hub's disk, so no other repair work waits for it."""

import bisect
import itertools
from collections.abc import Sequence

from replayhub.concurrency import Signal, get_time
from replayhub.hub.replicas.index import Replica, ReplicaState
from replayhub.hub.replicas.store import ReplicaStore
from replayhub.hub.replication.replica_query import SURVEY_BATCH_SIZE, VOUCH_TIMEOUT_SECONDS, Surveyor
from replayhub.node.placement import COPY_COUNT

EVICTION_CONCURRENCY = 10  # The pairs among five peers.
MAX_VOUCH_BYTES = 512 * 1024 * 1024
TARGET_VOUCH_SECONDS = VOUCH_TIMEOUT_SECONDS / 4
MAX_QUEUE_LENGTH = 8 * SURVEY_BATCH_SIZE


class Evictor:
    """Keeps one queue for each pair of vouchers, only in memory: a surplus replica stays due until it is evicted."""

    def __init__(self, replicas: ReplicaStore, surveyor: Surveyor) -> None:
        self._replicas = replicas
        self._surveyor = surveyor
        self._queues: dict[tuple[str, ...], dict[str, None]] = {}
        self._active_batches: dict[tuple[str, ...], set[str]] = {}
        self._vouch_bytes: dict[tuple[str, ...], float] = {}  # Only for vouchers that were slow.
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
            async with self._replicas.index.pacer.pace_batch(len(batch)):
                replicas = self._replicas.index.get_replicas(sorted(batch))
                await self.evict_surplus(voucher_names, [item for item in replicas if item.state == ReplicaState.HELD])
        finally:
            del self._active_batches[voucher_names]

    def _find_idle_vouchers(self) -> tuple[str, ...] | None:
        return next((key for key, queue in self._queues.items() if queue and key not in self._active_batches), None)

    async def evict_surplus(self, voucher_names: Sequence[str], replicas: list[Replica]) -> None:
        """Request vouches in batches that the vouchers can hash in time. A timeout would repeat the hashing."""
        key = tuple(voucher_names)
        while replicas:
            byte_counts = list(itertools.accumulate(replica.size for replica in replicas))
            count = bisect.bisect_left(byte_counts, self._vouch_bytes.get(key, MAX_VOUCH_BYTES)) + 1
            batch, replicas, start_time = replicas[:count], replicas[count:], get_time()
            await self._evict_if_vouched(voucher_names, [replica.id for replica in batch])
            if (seconds := get_time() - start_time) > TARGET_VOUCH_SECONDS:
                self._vouch_bytes[key] = byte_counts[len(batch) - 1] * TARGET_VOUCH_SECONDS / seconds
            elif key in self._vouch_bytes:
                self._vouch_bytes[key] = min(2 * self._vouch_bytes[key], MAX_VOUCH_BYTES)

    async def _evict_if_vouched(self, voucher_names: Sequence[str], segment_ids: list[str]) -> None:
        with self._replicas.mark_for_eviction(segment_ids) as nonce:
            vouchers = await self._surveyor.collect_vouches(voucher_names, segment_ids, nonce)
            # R6: the plan may be stale. Only these vouches, which were given after the mark, allow the deletion.
            vouched_ids = [item for item in segment_ids if len(vouchers[item]) >= COPY_COUNT]
            await self._replicas.evict_replicas(vouched_ids, nonce)
