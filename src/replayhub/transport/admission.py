"""Admission control (R18). Each class of work has its own pool, which reserves its capacity."""

import asyncio
import contextlib
import random
from collections import Counter, deque
from collections.abc import AsyncIterator

from replayhub.errors import OverloadedError

RETRY_AFTER_SECONDS = (0.2, 1.0)


class AdmissionPool:
    """Bounds concurrent work. A free slot goes to the waiting client that holds the fewest.

    With `has_client_reservations`, a client's first slot is always granted, so stalled clients cannot exclude another.
    The bound is then `slot_count` plus the number of clients, each of which needs a credential.
    """

    def __init__(
        self,
        name: str,
        generator: random.Random,
        *,
        slot_count: int,
        client_slot_count: int,
        client_queue_length: int = 16,
        queue_timeout_seconds: float = 2.0,
        has_client_reservations: bool = False,
    ) -> None:
        self.name = name
        self.refused_count = 0
        self._generator = generator
        self._slot_count = slot_count
        self._client_slot_count = client_slot_count
        self._client_queue_length = client_queue_length
        self._queue_timeout_seconds = queue_timeout_seconds
        self._has_client_reservations = has_client_reservations
        self._active_counts: Counter[str] = Counter()
        self._queues: dict[str, deque[asyncio.Event]] = {}

    @property
    def active_count(self) -> int:
        return self._active_counts.total()

    def is_full(self, client: str) -> bool:
        """Return whether a request of `client` would have to wait."""
        is_reserved = self._has_client_reservations and not self._active_counts[client]
        is_at_limit = self.active_count >= self._slot_count or self._active_counts[client] >= self._client_slot_count
        return is_at_limit and not is_reserved

    @contextlib.asynccontextmanager
    async def admit(self, client: str) -> AsyncIterator[None]:
        if len(self._queues.get(client, ())) >= self._client_queue_length:
            raise self._create_refusal()
        granted = asyncio.Event()
        self._queues.setdefault(client, deque()).append(granted)
        self._grant_slots()
        try:
            if not granted.is_set():
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(self._queue_timeout_seconds):
                        await granted.wait()
            if not granted.is_set():
                raise self._create_refusal()
            yield
        finally:
            if granted.is_set():
                self._active_counts[client] -= 1
            else:
                self._dequeue(client, granted)
            self._grant_slots()

    def _grant_slots(self) -> None:
        while self._queues:
            client = min(self._queues, key=self._active_counts.__getitem__)
            if self.is_full(client):
                return
            granted = self._queues[client][0]
            self._dequeue(client, granted)
            self._active_counts[client] += 1
            granted.set()

    def _dequeue(self, client: str, waiter: asyncio.Event) -> None:
        queue = self._queues.pop(client)
        queue.remove(waiter)
        if queue:
            self._queues[client] = queue  # Reinserted last, so that ties rotate.

    def _create_refusal(self) -> OverloadedError:
        self.refused_count += 1
        return OverloadedError(
            f"Too many {self.name} are in progress. Retry later.", self._generator.uniform(*RETRY_AFTER_SECONDS)
        )
