"""Records which background passes keep failing, so that the health checks can name them."""

from collections.abc import Awaitable, Callable
from typing import NamedTuple, NoReturn

from replayhub.concurrency import get_time, repeat_forever
from replayhub.errors import ReplayHubError

MIN_FAILURE_SECONDS = 10.0
FAILURE_LIFETIME_SECONDS = 60.0  # A step that has stopped failing may wait for work instead of returning.


class _Failure(NamedTuple):
    first_time: float
    last_time: float
    message: str

    @property
    def is_current(self) -> bool:
        return get_time() - self.last_time < FAILURE_LIFETIME_SECONDS


class TaskMonitor:
    def __init__(self) -> None:
        self._failures: dict[str, _Failure] = {}

    async def repeat_step(self, pass_name: str, step: Callable[[], Awaitable[object]]) -> NoReturn:
        async def run_step() -> None:
            try:
                await step()
            except ReplayHubError as error:
                previous = self._failures.get(pass_name)
                first_time = previous.first_time if previous and previous.is_current else get_time()
                self._failures[pass_name] = _Failure(first_time, get_time(), str(error))
                raise
            self._failures.pop(pass_name, None)

        await repeat_forever(run_step)

    def list_faults(self) -> list[str]:
        return [
            f"Its {pass_name} makes no progress. {failure.message}"
            for pass_name, failure in self._failures.items()
            if failure.is_current and failure.last_time - failure.first_time >= MIN_FAILURE_SECONDS
        ]
