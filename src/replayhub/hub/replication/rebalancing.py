"""Obtains the home copies of segments that already have two copies elsewhere. Such moves yield to uploads (R18)."""

import asyncio
import contextlib
import math
from collections import OrderedDict
from collections.abc import Iterable, Iterator

from replayhub.catalog.settings import Settings
from replayhub.concurrency import Signal, get_time
from replayhub.hub.replicas.store import ReplicaStore
from replayhub.node.placement import Placement
from replayhub.transfer.events import Priority
from replayhub.transport.messages.base import Upload

MOVE_CONCURRENCY = 4
MAX_QUEUED_MOVE_COUNT = 10_000
MIN_MOVE_BYTES_PER_SECOND = 20e6  # What each hub obtains even if its uploads never pause.
IDLE_SECONDS = 0.25  # Longer than the gap between two uploads of a site that has a backlog.
UPLOAD_EXPECTATION_SECONDS = 5.0


class MoveQueue:
    """The queue is only in memory: a holder keeps its copy, and repeats its request, until both homes have theirs."""

    def __init__(self, own_name: str, settings: Settings, replicas: ReplicaStore) -> None:
        self._own_name = own_name
        self._settings = settings
        self._replicas = replicas
        self._queue: OrderedDict[str, Upload] = OrderedDict()
        self._active_ids: set[str] = set()
        self._queued = Signal()
        self._start_lock = asyncio.Lock()
        self._upload_count = 0
        self._last_upload_time = -math.inf

    def enqueue_moves(self, segments: Iterable[Upload]) -> None:
        for segment in segments:
            if len(self._queue) < MAX_QUEUED_MOVE_COUNT and segment.id not in self._active_ids:
                self._queue[segment.id] = segment
        self._queued.notify()

    @contextlib.contextmanager
    def prioritize_upload(self) -> Iterator[None]:
        self._upload_count += 1
        try:
            yield
        finally:
            self._upload_count -= 1
            self._last_upload_time = get_time()

    async def move_next(self) -> None:
        async with self._start_lock:
            await self._queued.wait_until(lambda: self._queue)
            await self._yield_to_uploads(next(iter(self._queue.values())))
            _, segment = self._queue.popitem(last=False)
        if not self._is_needed(segment):
            return
        if self._own_name not in Placement.from_settings(self._settings).select_homes(segment.id):
            await self._replicas.index.insert_missing([segment])  # `Rereplicator` checks that the homes still need it.
            return
        self._active_ids.add(segment.id)
        try:
            await self._replicas.try_acquisition(segment, Priority.MOVE)
        finally:
            self._active_ids.remove(segment.id)

    def _is_needed(self, segment: Upload) -> bool:
        """A segment that has a row is held, pruned, or being restored without delay."""
        return self._replicas.index.get_state(segment.id) is None

    async def _yield_to_uploads(self, segment: Upload) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(segment.size / MIN_MOVE_BYTES_PER_SECOND):
                while self.has_recent_upload() and self._is_needed(segment):
                    await asyncio.sleep(IDLE_SECONDS)

    def has_recent_upload(self, max_age_seconds: float = IDLE_SECONDS) -> bool:
        return self._upload_count > 0 or get_time() - self._last_upload_time < max_age_seconds

    def expects_upload(self) -> bool:
        """A batch of background work cannot be preempted, so it must slow down before the next upload arrives."""
        return self.has_recent_upload(UPLOAD_EXPECTATION_SECONDS)
