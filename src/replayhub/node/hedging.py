"""Failover and hedging: a failed hub is replaced at once, and a slow one as soon as it is unusually slow."""

import asyncio
import statistics
from collections import defaultdict, deque
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, TypeVar

from replayhub.concurrency import cancel_tasks, get_time
from replayhub.errors import NotFoundError, ReplayHubError, SegmentPrunedError, UnavailableError
from replayhub.node.links import HubLink

C = TypeVar("C")
T = TypeVar("T")

MAX_CONCURRENT_ATTEMPTS = 3
MIN_HEDGE_DELAY_SECONDS = 0.5
INITIAL_BYTES_PER_SECOND = 50e6
SAMPLE_COUNT = 9
SILENCE_SECONDS = 5.0
SILENCE_CHECK_INTERVAL_SECONDS = 1.0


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

    async def run_upload(
        self,
        attempt: Callable[[HubLink], Coroutine[Any, Any, None]],
        list_hubs: Callable[[], list[HubLink]],
        size: int,
        may_hedge: Callable[[], bool] = lambda: True,
    ) -> None:
        """Like `run_transfer`, but fail once all running attempts wait for silent hubs and a retry has a better one."""
        untried, active = list_hubs(), list[HubLink]()

        async def run_tracked_attempt(link: HubLink) -> None:
            untried.remove(link)
            active.append(link)
            try:
                await attempt(link)
            finally:
                active.remove(link)

        transfer = asyncio.create_task(self.run_transfer(run_tracked_attempt, untried.copy(), size, may_hedge))
        try:
            while not (await asyncio.wait([transfer], timeout=SILENCE_CHECK_INTERVAL_SECONDS))[0]:
                if active and all(map(_is_silent, active)) and (hubs := set(list_hubs())) and hubs.isdisjoint(untried):
                    raise UnavailableError(f"Hub {active[0].name} is silent. A retry can use another hub.")
        except BaseException:
            await cancel_tasks([transfer])
            raise
        transfer.result()


def _is_silent(link: HubLink) -> bool:
    return not link.is_up and get_time() - (link.last_contact_time or 0.0) > SILENCE_SECONDS
