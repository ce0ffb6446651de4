"""Failover and hedging: a failed hub is replaced at once, and a silent or slow one gets a concurrent attempt."""

import asyncio
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, TypeVar

from replayhub.concurrency import cancel_tasks
from replayhub.errors import NotFoundError, ReplayHubError, SegmentPrunedError, UnavailableError

C = TypeVar("C")
T = TypeVar("T")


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
