"""Failover and hedging: a failed hub is replaced at once, and a slow one as soon as it is unusually slow."""

import asyncio
import statistics
from collections import defaultdict, deque
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, TypeVar

from replayhub.concurrency import cancel_tasks, get_time
from replayhub.errors import NotFoundError, ReplayHubError, SegmentPrunedError, UnavailableError

C = TypeVar("C")
T = TypeVar("T")

MAX_CONCURRENT_ATTEMPTS = 3
MIN_HEDGE_DELAY_SECONDS = 0.5
INITIAL_BYTES_PER_SECOND = 50e6
SAMPLE_COUNT = 9


async def run_hedged(
    attempt: Callable[[C], Coroutine[Any, Any, T]],
    candidates: Iterable[C],
    delay_seconds: float,
    may_hedge: Callable[[], bool] = lambda: True,
) -> T:
    """Return the first successful `attempt`, and cancel the others.

    The next candidate is tried when an attempt fails, or after `delay_seconds` for each one that is running. If all
    fail, the error is NotFoundError only if every candidate raised it.
    """
    untried = deque(candidates)
    running: list[asyncio.Task[T]] = []
    failure: ReplayHubError | None = None
    try:
        while untried or running:
            if untried and len(running) < (MAX_CONCURRENT_ATTEMPTS if may_hedge() else 1):
                running.append(asyncio.create_task(attempt(untried.popleft())))
            await asyncio.wait(running, timeout=delay_seconds * len(running), return_when=asyncio.FIRST_COMPLETED)
            for task in [task for task in running if task.done()]:
                running.remove(task)
                try:
                    return task.result()
                except SegmentPrunedError:
                    raise
                except ReplayHubError as error:
                    if failure is None or isinstance(failure, NotFoundError):
                        failure = error
    finally:
        await cancel_tasks(running)
    raise failure or UnavailableError("No suitable hub is reachable.")


class TransferHedger:
    """Hedges transfers after a delay that follows recent transfers of similar size, so a slow link is not flooded."""

    def __init__(self, delay_factor: float = 1.0) -> None:
        self._delay_factor = delay_factor
        self._durations: defaultdict[int, deque[float]] = defaultdict(lambda: deque(maxlen=SAMPLE_COUNT))

    async def run_transfer(
        self,
        attempt: Callable[[C], Coroutine[Any, Any, T]],
        candidates: Iterable[C],
        size: int,
        may_hedge: Callable[[], bool] = lambda: True,
    ) -> T:
        durations = self._durations[size.bit_length()]
        expected_seconds = statistics.median(durations) if durations else size / INITIAL_BYTES_PER_SECOND

        async def run_timed_attempt(candidate: C) -> T:
            start_time = get_time()
            result = await attempt(candidate)
            durations.append(get_time() - start_time)
            return result

        delay_seconds = self._delay_factor * (MIN_HEDGE_DELAY_SECONDS + 1.5 * expected_seconds)
        return await run_hedged(run_timed_attempt, candidates, delay_seconds, may_hedge)
