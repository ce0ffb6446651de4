"""One upload to one hub. Buffers can absorb a whole segment and hide a fault, so the hub is probed meanwhile."""

import asyncio
import contextlib
import math
from collections.abc import AsyncGenerator, Collection
from typing import Self

from replayhub.concurrency import cancel_tasks, get_time
from replayhub.errors import ReplayHubError, UnavailableError, UnreachableError
from replayhub.node.links import HubLink
from replayhub.node.progress import STALL_SECONDS, ProgressDeadline, ThroughputMonitor
from replayhub.store.volume import Chunk
from replayhub.transport.messages.base import MAX_WAIT_SECONDS, Upload
from replayhub.transport.messages.sync import Ping
from replayhub.transport.service import DEFAULT_CALL_TIMEOUT_SECONDS, INACTIVITY_TIMEOUT_SECONDS

LINK_QUEUE_BYTES = 12_000_000  # A probe may wait behind this much data: 0.1 s at 1 Gbit/s, and 24 s at 4 Mbit/s.
DISK_QUEUE_BYTES = 20_000_000  # More than the writes that one transfer may have in progress.
INITIAL_TIMEOUT_SECONDS = 5.0  # Before the first throughput sample.
PROBES_PER_TIMEOUT = 5
RECONNECT_SECONDS = 2 * INACTIVITY_TIMEOUT_SECONDS  # By then the hub has ended a request whose body stalled.
RECOVERY_SECONDS = 1.0  # A slow hub accepts bytes in bursts, and seems healthy for a moment after each.


def _compute_timeout(monitor: ThroughputMonitor, queued_bytes: int) -> float:
    """A queue drains at the full rate of its link or disk, to which the fastest recent transfer comes closest."""
    samples = monitor.get_samples()
    return max(STALL_SECONDS, queued_bytes * min(samples)) if samples else INITIAL_TIMEOUT_SECONDS


class UploadAttempt:
    def __init__(self, link: HubLink, size: int, deadline: ProgressDeadline, monitor: ThroughputMonitor) -> None:
        self.is_superseded = False  # It ended because another attempt had sent more, and was healthy.
        self._link = link
        self._deadline = deadline
        self._monitor = monitor
        self._probe = Ping(disk_timeout_seconds=min(MAX_WAIT_SECONDS, _compute_timeout(monitor, DISK_QUEUE_BYTES)))
        self._is_probe_refused = False
        self._max_silence_seconds = _compute_timeout(monitor, LINK_QUEUE_BYTES)
        # After a failed sync, only a queue of this node's uploads and their retransmissions explains silence.
        # Later uploads do not count: a hedge would make this attempt seem healthy again, which cancels that hedge.
        own_queue_bytes = min(LINK_QUEUE_BYTES, 2 * monitor.active_count * size)
        self._max_unsynced_silence_seconds = _compute_timeout(monitor, own_queue_bytes)
        self._last_expiry_time = -math.inf
        self._contact_time = self._progress_time = get_time()

    @property
    def stall_seconds(self) -> float:
        """The time since the connection accepted a chunk."""
        return get_time() - self._progress_time

    @property
    def silence_seconds(self) -> float:
        """The time since the connection accepted a chunk, or the hub answered a probe."""
        return get_time() - self._contact_time

    @property
    def has_stalled_connection(self) -> bool:
        """Whether the hub answers probes, while this connection has accepted nothing for RECONNECT_SECONDS."""
        return self.stall_seconds > RECONNECT_SECONDS and self.silence_seconds < self._max_silence_seconds

    @property
    def is_overdue(self) -> bool:
        """Whether the hub is silent, its disk is slow, or the transfer is much slower than usual."""
        max_silence_seconds = self._max_silence_seconds if self._link.is_up else self._max_unsynced_silence_seconds
        return self.silence_seconds > max_silence_seconds or self._is_probe_refused or self._deadline.is_expired

    async def send_segment(
        self, upload: Upload, chunks: AsyncGenerator[Chunk, None], attempts: Collection[Self]
    ) -> None:
        """Upload `chunks`, unless one of `attempts`, which includes this one, supersedes it."""
        probing = asyncio.create_task(self._probe_hub())
        try:
            async with contextlib.aclosing(chunks), contextlib.aclosing(self._generate_body(chunks, attempts)) as body:
                await self._link.channel.put_segment(upload, body)
        finally:
            await cancel_tasks([probing])

    async def _generate_body(
        self, chunks: AsyncGenerator[Chunk, None], attempts: Collection[Self]
    ) -> AsyncGenerator[Chunk, None]:
        while True:
            with self._deadline.pause():  # A wait for the source says nothing about the hub.
                chunk = await anext(chunks, None)
            if chunk is None:
                return
            if any(map(self._is_superseded_by, attempts)):
                self.is_superseded = True
                raise UnavailableError("The upload continues at a hub that has received more of it.")
            self._deadline.record_progress(len(chunk))
            yield chunk
            self._progress_time = get_time()
            self._record_contact()
            if self._deadline.is_expired and self is not next(iter(attempts)):
                self._monitor.record_sample(self._deadline)  # A hedge is slow too, so this node's link has slowed down.

    def _is_superseded_by(self, other: Self) -> bool:
        is_healthy = not other.is_overdue and get_time() - other._last_expiry_time > RECOVERY_SECONDS
        return is_healthy and other._deadline.transferred_bytes > self._deadline.transferred_bytes

    async def _probe_hub(self) -> None:
        """Probe until the hub refuses, which makes this attempt overdue permanently."""
        while not self._is_probe_refused:
            await asyncio.sleep(self._max_silence_seconds / PROBES_PER_TIMEOUT)
            try:
                await self._link.channel.call(self._probe, self._max_silence_seconds + DEFAULT_CALL_TIMEOUT_SECONDS)
                self._record_contact()
            except ReplayHubError as error:
                self._is_probe_refused = not isinstance(error, UnreachableError)

    def _record_contact(self) -> None:
        if self._deadline.is_expired:
            self._last_expiry_time = get_time()
        if self.silence_seconds > self._max_silence_seconds:  # Otherwise each such gap would start and end a hedge.
            self._max_silence_seconds = 2 * self.silence_seconds
        if self.silence_seconds > self._max_unsynced_silence_seconds:
            self._max_unsynced_silence_seconds = min(self._max_silence_seconds, 2 * self.silence_seconds)
        self._contact_time = get_time()
