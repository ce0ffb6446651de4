"""Lets an agent on the site's host read a handed batch without one `LocateSegment` request for each segment.

A lease is held only while that request would succeed for every cached segment of the batch. Without it, the agent
sends the request, so a release is always safe.
"""

from collections.abc import Callable, Iterable
from typing import NamedTuple

from replayhub.catalog.database import Transaction
from replayhub.concurrency import Signal
from replayhub.node.environment import Environment
from replayhub.store.cache import SegmentCache
from replayhub.transport.messages.agent import Delivery

# The cache cannot see leased reads, so it keeps the whole batch until the agent's next request.
MAX_CACHE_FRACTION = 0.125


class _Lease(NamedTuple):
    number: int
    segment_ids: frozenset[str]


class BatchLeases:
    def __init__(self, environment: Environment, cache: SegmentCache, is_ready: Callable[[], bool]) -> None:
        self._locks = environment.cache_leases
        self._random = environment.random
        self._cache = cache
        self._is_ready = is_ready
        self._leases: dict[str, _Lease] = {}  # Of each agent's latest batch.

    def grant_lease(self, agent_name: str, deliveries: list[Delivery]) -> None:
        """Set `lease_number` in the cached `deliveries`, which must have been created in this event loop step."""
        # P5: the cache has no entry of a pruned segment (R8), and a later prune finds the lease.
        cached = [delivery for delivery in deliveries if delivery.changed_ns is not None]
        if not (self._locks and cached and self._is_ready()):
            return
        self.release_lease(agent_name)
        entries = filter(None, (self._cache.get_trusted_entry(delivery.segment.id) for delivery in cached))
        if sum(entry.status.size for entry in entries) > MAX_CACHE_FRACTION * self._cache.get_usable_bytes():
            return
        number = self._random.getrandbits(62)  # No later process repeats it.
        if self._locks.acquire_lease(number):
            self._leases[agent_name] = _Lease(number, frozenset(delivery.segment.id for delivery in cached))
            for delivery in cached:
                delivery.lease_number = number

    def release_lease(self, agent_name: str) -> None:
        if self._locks and (lease := self._leases.pop(agent_name, None)):
            self._locks.release_lease(lease.number)

    def release_all(self) -> None:
        for agent_name in list(self._leases):
            self.release_lease(agent_name)

    def apply_prunes(self, transaction: Transaction, segment_ids: list[str]) -> None:
        # P5: a lease ends in the event loop step in which the prune becomes visible, so before any node learns of that.
        transaction.on_commit(lambda: self._release_covering(segment_ids))

    def _release_covering(self, segment_ids: Iterable[str]) -> None:
        for agent_name, lease in list(self._leases.items()):
            if not lease.segment_ids.isdisjoint(segment_ids):
                self.release_lease(agent_name)

    async def release_on_rollback(self, readiness_changed: Signal) -> None:
        """A site that has found its disk rolled back may lack a prune."""
        await readiness_changed.wait_until(lambda: self._leases and not self._is_ready())
        self.release_all()
