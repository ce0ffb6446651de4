"""Failover and hedging: a failed hub is replaced at once, and a silent or slow one gets a concurrent attempt."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Iterator
from typing import Any, TypeVar

import msgspec

from replayhub.concurrency import cancel_tasks, get_time
from replayhub.errors import NotFoundError, ReplayHubError, SegmentPrunedError, UnavailableError
from replayhub.node.links import HubLink
from replayhub.node.progress import CHECK_INTERVAL_SECONDS, SLOW_TRANSFER_SECONDS, ThroughputMonitor
from replayhub.node.upload_attempt import UploadAttempt
from replayhub.store.chunks import ChunkReader
from replayhub.transport.messages.base import Upload

C = TypeVar("C")
T = TypeVar("T")

MAX_CONCURRENT_ATTEMPTS = 3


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


async def upload_hedged(
    upload: Upload,
    read_chunks: ChunkReader,
    list_hubs: Callable[[], list[HubLink]],
    monitor: ThroughputMonitor,
    before_attempt: Callable[[HubLink], Awaitable[None]] | None = None,
) -> None:
    """Send a segment to the best hub, and also to the best remaining one whenever every running attempt is overdue.

    An overdue attempt may only be behind a saturated link, so the one that has sent the most is never abandoned.
    """
    attempts: dict[UploadAttempt, HubLink] = {}
    start_times: dict[HubLink, float] = {}
    failed_links: set[HubLink] = set()
    reconnected_links: set[HubLink] = set()

    def select_hub() -> HubLink | None:
        is_stalled = all(attempt.stall_seconds > SLOW_TRANSFER_SECONDS for attempt in attempts)
        active_links = attempts.values()
        # Only beside a first attempt, so that retries end.
        may_retry = is_stalled and not failed_links.issuperset(active_links)
        links = [link for link in list_hubs() if link not in active_links]
        untried = [link for link in links if link not in start_times]
        retries = (link for link in links if may_retry and get_time() - start_times[link] > SLOW_TRANSFER_SECONDS)
        if len(attempts) == 1 and not links:
            # Draining buffers look like a stalled connection, so the only hub gets a second one beside it, once.
            [(attempt, link)] = attempts.items()
            if attempt.has_stalled_connection and link not in reconnected_links:
                reconnected_links.add(link)
                return link
        return untried[0] if untried else next(retries, None)

    def select_hubs() -> Iterator[HubLink | None]:
        while True:
            sending_count = sum(attempt.silence_seconds < SLOW_TRANSFER_SECONDS for attempt in attempts)
            if sending_count < MAX_CONCURRENT_ATTEMPTS and all(attempt.is_overdue for attempt in attempts):
                yield select_hub()
            else:
                yield None

    async def send_segment(link: HubLink) -> None:
        start_times[link] = get_time()
        request = msgspec.structs.replace(
            upload, slow_hub=next((overdue.name for overdue in attempts.values() if overdue is not link), None)
        )
        with monitor.track_transfer(link, upload.size) as deadline:
            attempt = UploadAttempt(link, upload.size, deadline, monitor)
            attempts[attempt] = link
            try:
                if before_attempt:
                    with deadline.pause():
                        await before_attempt(link)
                await attempt.send_segment(request, read_chunks(0, upload.size), attempts)
            finally:
                del attempts[attempt]
                if attempt.is_superseded:  # Its hub has not failed, and may be needed again.
                    start_times.pop(link, None)
                else:
                    failed_links.add(link)

    await run_hedged(send_segment, select_hubs(), CHECK_INTERVAL_SECONDS)
