"""Failover and hedging: a failed hub is replaced at once, and a silent or slow one gets a concurrent attempt."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Callable, Coroutine, Iterable, Iterator
from typing import Any, TypeVar

import msgspec

from replayhub.concurrency import cancel_tasks, get_time
from replayhub.errors import NotFoundError, ReplayHubError, SegmentPrunedError, UnavailableError, UnreachableError
from replayhub.node.links import HubLink
from replayhub.node.progress import (
    CHECK_INTERVAL_SECONDS,
    SLOW_TRANSFER_SECONDS,
    STALL_SECONDS,
    ProgressDeadline,
    ThroughputMonitor,
)
from replayhub.store.chunks import ChunkReader
from replayhub.store.volume import Chunk
from replayhub.transport.messages.base import MAX_WAIT_SECONDS, Upload
from replayhub.transport.messages.sync import Ping
from replayhub.transport.service import DEFAULT_CALL_TIMEOUT_SECONDS

C = TypeVar("C")
T = TypeVar("T")

MAX_CONCURRENT_ATTEMPTS = 3
PROBES_PER_TIMEOUT = 5
LINK_QUEUE_BYTES = 12_000_000  # A probe may wait behind this much data: 0.1 s at 1 Gbit/s, and 24 s at 4 Mbit/s.
DISK_QUEUE_BYTES = 20_000_000  # More than the writes that one transfer may have in progress.
INITIAL_PROBE_TIMEOUT_SECONDS = 5.0


async def run_hedged(
    attempt: Callable[[C], Coroutine[Any, Any, T]], candidates: Iterable[C | None], delay_seconds: float
) -> T:
    """Return the first successful `attempt`, and cancel the others.

    The next candidate is taken when an attempt fails, or after `delay_seconds` for each one that is running.
    A candidate of None starts no attempt.
    """
    untried = iter(candidates)
    running: list[asyncio.Task[T]] = []
    errors: list[ReplayHubError] = []
    try:
        while (candidate := next(untried, None)) is not None or running:
            if candidate is not None:
                running.append(asyncio.create_task(attempt(candidate)))
            await asyncio.wait(running, timeout=delay_seconds * len(running), return_when=asyncio.FIRST_COMPLETED)
            for task in [task for task in running if task.done()]:
                running.remove(task)
                try:
                    return task.result()
                except SegmentPrunedError:
                    raise
                except ReplayHubError as error:
                    errors.append(error)
    finally:
        await cancel_tasks(running)
    raise select_error(errors)


def select_error(errors: list[ReplayHubError]) -> ReplayHubError:
    """Return the first of several hubs' errors. It is NotFoundError only if all of them are."""
    default = UnavailableError("No suitable hub is reachable.")
    return min(errors, key=lambda error: isinstance(error, NotFoundError), default=default)


class _Attempt:
    """Watches an upload to one hub. Buffers can absorb a whole segment and hide a fault, so it also probes the hub."""

    def __init__(self, deadline: ProgressDeadline, monitor: ThroughputMonitor) -> None:
        self.deadline = deadline
        self.is_superseded = False
        self._is_refused = False
        self._contact_time = get_time()
        self._timeout_seconds = disk_seconds = INITIAL_PROBE_TIMEOUT_SECONDS
        if samples := monitor.get_samples():  # The fastest one is closest to the rate at which a link's queue drains.
            self._timeout_seconds = max(STALL_SECONDS, LINK_QUEUE_BYTES * min(samples))
            disk_seconds = max(STALL_SECONDS, monitor.estimate_seconds(DISK_QUEUE_BYTES))
        self._probe = Ping(disk_timeout_seconds=min(disk_seconds, MAX_WAIT_SECONDS))

    @property
    def silence_seconds(self) -> float:
        """The time since the connection accepted a chunk, or the hub answered a probe."""
        return get_time() - self._contact_time

    @property
    def is_overdue(self) -> bool:
        return self._is_refused or self.deadline.is_expired or self.silence_seconds > self._timeout_seconds

    def _record_contact(self) -> None:
        self._timeout_seconds = max(self._timeout_seconds, 2 * self.silence_seconds)  # That silence was no fault.
        self._contact_time = get_time()

    async def probe_hub(self, link: HubLink) -> None:
        """Probe until the hub refuses. That is final, because a slow disk seems to recover with each burst it takes."""
        while not self._is_refused:
            await asyncio.sleep(self._timeout_seconds / PROBES_PER_TIMEOUT)
            try:
                await link.channel.call(self._probe, self._timeout_seconds + DEFAULT_CALL_TIMEOUT_SECONDS)
                self._record_contact()
            except ReplayHubError as error:
                self._is_refused = not isinstance(error, UnreachableError)

    async def generate_body(
        self, chunks: AsyncGenerator[Chunk, None], attempts: Iterable["_Attempt"]
    ) -> AsyncGenerator[Chunk, None]:
        """Yield `chunks`, and fail once one of `attempts` is ahead and not overdue."""
        async with contextlib.aclosing(chunks):
            while True:
                with self.deadline.pause():  # A wait for the source says nothing about the hub.
                    chunk = await anext(chunks, None)
                if chunk is None:
                    return
                sent_bytes = self.deadline.transferred_bytes
                if any(other.deadline.transferred_bytes > sent_bytes and not other.is_overdue for other in attempts):
                    self.is_superseded = True
                    raise UnavailableError("The upload continues at a hub that has received more of it.")
                self.deadline.record_progress(len(chunk))
                self._record_contact()
                yield chunk


async def upload_hedged(
    upload: Upload, read_chunks: ChunkReader, list_hubs: Callable[[], list[HubLink]], monitor: ThroughputMonitor
) -> None:
    """Send a segment to the best hub, and also to the best remaining one whenever every running attempt is overdue.

    An overdue attempt may only be behind a saturated link, so the one that has sent the most is never abandoned.
    """
    attempts: dict[HubLink, _Attempt] = {}
    tried_links: set[HubLink] = set()

    def select_hubs() -> Iterator[HubLink | None]:
        while True:
            sending_count = sum(attempt.silence_seconds < SLOW_TRANSFER_SECONDS for attempt in attempts.values())
            if sending_count < MAX_CONCURRENT_ATTEMPTS and all(attempt.is_overdue for attempt in attempts.values()):
                yield next((link for link in list_hubs() if link not in tried_links), None)
            else:
                yield None

    async def send_segment(link: HubLink) -> None:
        tried_links.add(link)
        overdue_links = list(attempts)
        request = msgspec.structs.replace(upload, slow_hub=overdue_links[0].name if overdue_links else None)
        with monitor.track_transfer(link, upload.size) as deadline:
            attempt = attempts[link] = _Attempt(deadline, monitor)
            probes = asyncio.create_task(attempt.probe_hub(link))
            try:
                body = attempt.generate_body(read_chunks(0, upload.size), attempts.values())
                async with contextlib.aclosing(body):
                    await link.channel.put_segment(request, body)
            finally:
                del attempts[link]
                await cancel_tasks([probes])
                if attempt.is_superseded:  # Its hub has not failed, and may be needed again.
                    tried_links.remove(link)
        for competitor in (link, *filter(attempts.__contains__, overdue_links)):
            competitor.record_upload(is_overtaken=competitor is not link)

    await run_hedged(send_segment, select_hubs(), CHECK_INTERVAL_SECONDS)
