"""Leaves the event loop to uploads for a moment (R18). The send window protects only the link."""

from replayhub.concurrency import Signal, get_time

UPLOAD_PAUSE_SECONDS = 0.2
MAX_PAUSED_FRACTION = 0.2
MAX_BUDGET_SECONDS = 1.0


class UploadPause:
    """A token bucket keeps slow or continuous uploads from starving the responses that wait here."""

    def __init__(self) -> None:
        self._budget_seconds = MAX_BUDGET_SECONDS
        self._refill_time = self._end_time = 0.0
        self._ended = Signal()

    def start_pause(self) -> None:
        now = get_time()
        refill_seconds, self._refill_time = (now - self._refill_time) * MAX_PAUSED_FRACTION, now
        self._budget_seconds = min(MAX_BUDGET_SECONDS, self._budget_seconds + refill_seconds)
        added_seconds = now + UPLOAD_PAUSE_SECONDS - max(now, self._end_time)
        if added_seconds <= self._budget_seconds:
            self._budget_seconds -= added_seconds
            self._end_time = now + UPLOAD_PAUSE_SECONDS

    def end_pause(self) -> None:
        self._budget_seconds += max(0.0, self._end_time - get_time())
        self._end_time = 0.0
        self._ended.notify()

    async def wait_for_end(self) -> None:
        if (seconds := self._end_time - get_time()) > 0:
            await self._ended.wait(seconds)
