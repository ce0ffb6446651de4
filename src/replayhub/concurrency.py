"""Coordination primitives for protocol code. They use only the event loop, so they also run on a simulated one."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator
from typing import Any, NoReturn, Protocol, TypeVar

from replayhub.errors import ReplayHubError

T = TypeVar("T")
R = TypeVar("R")

logger = logging.getLogger(__name__)

RETRY_SECONDS = 0.5
BUSY_BACKGROUND_FRACTION = 0.2
MAX_PACED_SECONDS = 0.25
MIN_PACED_ROW_COUNT = 128


class BlockingRunner(Protocol):
    """Runs a blocking function outside the event loop. Cancellation takes effect only after it has returned."""

    def __call__(self, function: Callable[[], T], /) -> Awaitable[T]: ...


def get_time() -> float:
    """Return monotonic seconds. They schedule work and never decide safety (R3)."""
    return asyncio.get_running_loop().time()


async def defer_cancellation(future: "asyncio.Future[T]") -> T:
    """Await `future`; if cancelled, still wait for it, so that the caller's locks and files outlive the work."""
    try:
        return await asyncio.shield(future)
    except asyncio.CancelledError:
        while not future.done():
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.wait([future])
        if not future.cancelled():
            future.exception()
        raise


async def run_in_thread(function: Callable[[], T], /) -> T:
    """The production `BlockingRunner`."""
    return await defer_cancellation(asyncio.get_running_loop().run_in_executor(None, function))


class TimedRunner:
    """A `BlockingRunner` that knows how long its functions have been waiting."""

    def __init__(self, run_blocking: BlockingRunner) -> None:
        self._run_blocking = run_blocking
        self._start_times: list[float] = []

    async def __call__(self, function: Callable[[], T], /) -> T:
        self._start_times.append(start_time := get_time())
        try:
            return await self._run_blocking(function)
        finally:
            self._start_times.remove(start_time)

    def get_backlog_seconds(self) -> float:
        """Return the age of the oldest unfinished call."""
        return get_time() - self._start_times[0] if self._start_times else 0.0


async def cancel_tasks(tasks: Iterable["asyncio.Future[Any]"]) -> None:
    """Cancel `tasks`, wait for their cleanup and discard their outcomes."""
    tasks = list(tasks)
    for task in tasks:
        task.cancel()
    await defer_cancellation(asyncio.gather(*tasks, return_exceptions=True))


async def gather_all(*awaitables: Awaitable[T]) -> list[T]:
    """Like `asyncio.gather`, but the first exception cancels the other awaitables."""
    tasks = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    try:
        return await asyncio.gather(*tasks)
    except (Exception, asyncio.CancelledError):
        await cancel_tasks(tasks)
        raise


async def map_concurrently(function: Callable[[T], Awaitable[R]], items: Iterable[T], concurrency: int) -> list[R]:
    """Apply `function` to `items`, at most `concurrency` at a time, and return the results in order."""
    slots = asyncio.Semaphore(concurrency)

    async def apply_function(item: T) -> R:
        async with slots:
            return await function(item)

    return await gather_all(*map(apply_function, items))


async def repeat_forever(step: Callable[[], Awaitable[object]], interval_seconds: float = 0.0) -> NoReturn:
    """Run `step` repeatedly. An expected error is logged and retried; any other exception stops the node."""
    last_message = None
    while True:
        try:
            await step()
        except ReplayHubError as error:
            if str(error) != last_message:
                logger.warning("Background work failed and will be retried: %s", error)
            last_message = str(error)
            await asyncio.sleep(RETRY_SECONDS)
        else:
            last_message = None
            await asyncio.sleep(interval_seconds)


class Signal:
    """Wakes the tasks that wait for a condition on state which the notifier has changed."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self) -> None:
        self._event.set()
        self._event.clear()

    async def wait(self, timeout_seconds: float | None = None) -> None:
        """Wait for the next notification, or for the timeout."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._event.wait()

    async def wait_until(self, condition: Callable[[], object], timeout_seconds: float | None = None) -> bool:
        """Wait until `condition` is true, or for the timeout, and return its final value."""
        if condition():
            return True
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while not condition():
                    await self._event.wait()
        return bool(condition())


class KeyedLock:
    """One mutex for each key, allocated only while it is held."""

    def __init__(self) -> None:
        self._released: dict[str, asyncio.Event] = {}

    @contextlib.asynccontextmanager
    async def hold(self, *keys: str) -> AsyncIterator[None]:
        """Acquire all `keys` in one step, which rules out deadlock between holders of several keys."""
        while busy := next((self._released[key] for key in keys if key in self._released), None):
            await busy.wait()
        released = asyncio.Event()
        self._released.update(dict.fromkeys(keys, released))
        try:
            yield
        finally:
            for key in keys:
                self._released.pop(key, None)
            released.set()


class RateLimiter:
    """Spaces work out so that it averages `units_per_second`."""

    def __init__(self, units_per_second: float) -> None:
        self._units_per_second = units_per_second
        self._next_start = 0.0

    async def consume(self, unit_count: float) -> None:
        now = get_time()
        start = max(now, self._next_start)
        self._next_start = start + unit_count / self._units_per_second
        await asyncio.sleep(start - now)


class BackgroundPacer:
    """Limits the background tasks that share it to a fraction of the time, together.

    Yielding alone is not enough. A loop that never sleeps keeps the GIL from the threads that write and commit.
    """

    def __init__(self, idle_fraction: float = 0.5) -> None:
        self.has_foreground_work: Callable[[], bool] = lambda: False
        self._idle_fraction = idle_fraction
        self._measured_time = 0.0
        self._resume_time = 0.0

    @contextlib.contextmanager
    def measure_work(self) -> Iterator[None]:
        """Overlapping contexts count once. One that lasts over MAX_PACED_SECONDS was waiting for a peer or a disk."""
        start_time = get_time()
        yield
        now = get_time()
        start_time, self._measured_time = max(start_time, self._measured_time, now - MAX_PACED_SECONDS), now
        fraction = BUSY_BACKGROUND_FRACTION if self.has_foreground_work() else self._idle_fraction
        self._resume_time = max(self._resume_time, start_time) + (now - start_time) / fraction

    @contextlib.asynccontextmanager
    async def pace_batch(self, row_count: int) -> AsyncIterator[None]:
        """Measure the context, and pause after it. A short batch shows that there is no backlog, and is exempt."""
        if row_count < MIN_PACED_ROW_COUNT:
            yield
            return
        with self.measure_work():
            yield
        await self.pause()

    async def pause(self, min_seconds: float = 0.0) -> None:
        await asyncio.sleep(max(min_seconds, self._resume_time - get_time()))
