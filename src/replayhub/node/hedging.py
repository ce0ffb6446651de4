"""Failover and hedging: a failed hub is replaced at once, and a slow one as soon as it is unusually slow."""

import asyncio
import contextlib
from collections import deque
from collections.abc import AsyncGenerator, Callable, Coroutine, Iterable
from typing import Any, TypeVar

import msgspec

from replayhub.concurrency import cancel_tasks, get_time
from replayhub.errors import NotFoundError, ReplayHubError, SegmentPrunedError, UnavailableError
from replayhub.node.links import HubLink
from replayhub.node.progress import CHECK_INTERVAL_SECONDS, ProgressDeadline, ThroughputMonitor
from replayhub.store.chunks import ChunkReader
from replayhub.store.volume import Chunk
from replayhub.transport.messages.base import Upload

C = TypeVar("C")
T = TypeVar("T")

MAX_CONCURRENT_ATTEMPTS = 3
SILENCE_SECONDS = 5.0


async def run_hedged(
    attempt: Callable[[C], Coroutine[Any, Any, T]],
    candidates: Iterable[C],
    delay_seconds: float,
    may_hedge: Callable[[], bool] = lambda: True,
) -> T:
    """Return the first successful `attempt`, and cancel the others.

    The next candidate is tried when an attempt fails, or after `delay_seconds` for each one that is running.
    """
    untried = deque(candidates)
    running: list[asyncio.Task[T]] = []
    errors: list[ReplayHubError] = []
    try:
        while untried or running:
            if len(running) < (MAX_CONCURRENT_ATTEMPTS if may_hedge() else 1) and untried:
                running.append(asyncio.create_task(attempt(untried.popleft())))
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
    upload: Upload, read_chunks: ChunkReader, list_hubs: Callable[[], list[HubLink]], monitor: ThroughputMonitor
) -> None:
    """Send a segment to the best hub, and also to the next one whenever every running attempt is overdue.

    Fail once all running attempts wait for silent hubs and a retry has a better one.
    """
    untried = list_hubs()
    deadlines: dict[HubLink, ProgressDeadline] = {}

    def is_redundant(deadline: ProgressDeadline) -> bool:
        return any(
            deadline.transferred_bytes < other.transferred_bytes < upload.size and not other.is_overdue
            for other in deadlines.values()
        )

    async def generate_body(deadline: ProgressDeadline) -> AsyncGenerator[Chunk, None]:
        async with contextlib.aclosing(read_chunks(0, upload.size)) as chunks:
            while True:
                with deadline.pause():  # A wait for the source says nothing about the hub.
                    chunk = await anext(chunks, None)
                if chunk is None:
                    return
                if is_redundant(deadline):
                    raise UnavailableError("The upload continues at a hub that has received more of it.")
                deadline.record_progress(len(chunk))
                yield chunk

    async def send_segment(link: HubLink) -> None:
        untried.remove(link)
        overdue_links = list(deadlines)
        request = msgspec.structs.replace(upload, slow_hub=overdue_links[0].name if overdue_links else None)
        with monitor.track_transfer(link, upload.size) as deadlines[link]:
            try:
                async with contextlib.aclosing(generate_body(deadlines[link])) as body:
                    await link.channel.put_segment(request, body)
            finally:
                del deadlines[link]
        for competitor in (link, *filter(deadlines.__contains__, overdue_links)):
            competitor.record_upload(is_overtaken=competitor is not link)

    def may_hedge() -> bool:
        is_stalled = deadlines and all(deadline.is_overdue and _is_silent(link) for link, deadline in deadlines.items())
        if is_stalled and (hubs := set(list_hubs())) and hubs.isdisjoint(untried):
            raise UnavailableError(f"Hub {next(iter(deadlines)).name} is silent. A retry can use another hub.")
        # A saturated link fails the syncs with all hubs. One counts against a hub only if another hub still answers.
        is_other_hub_up = any(link.is_up for link in untried)
        return all(
            deadline.is_expired or (deadline.is_overdue and _is_silent(link) and is_other_hub_up)
            for link, deadline in deadlines.items()
        )

    await run_hedged(send_segment, untried.copy(), CHECK_INTERVAL_SECONDS, may_hedge)


def _is_silent(link: HubLink) -> bool:
    return not link.is_up and get_time() - (link.last_contact_time or 0.0) > SILENCE_SECONDS
