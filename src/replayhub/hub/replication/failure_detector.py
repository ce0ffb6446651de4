"""Decides when a peer has been unusable for `repair_delay`, in one outage or in many short ones."""

from replayhub.concurrency import get_time

DECAY_RATE = 0.1  # The seconds of earlier downtime that each second of uptime cancels.


class FailureDetector:
    def __init__(self, repair_delay_seconds: float) -> None:
        self._repair_delay_seconds = repair_delay_seconds
        self._downtime_seconds = 0.0  # Of the short outages that have ended.
        self._outage_start_time: float | None = None
        self._sample_time = get_time()

    def record_sample(self, *, is_usable: bool) -> None:
        now, delay_seconds = get_time(), self._repair_delay_seconds
        if self._outage_start_time is None:
            self._downtime_seconds = max(0.0, self._downtime_seconds - DECAY_RATE * (now - self._sample_time))
            self._outage_start_time = None if is_usable else now
        elif is_usable:
            # A longer outage has started its own repair, which the hub's return should end at once.
            if (outage_seconds := now - self._outage_start_time) < delay_seconds:
                # With this bound, the hub is present again after at most `repair_delay` of uptime.
                self._downtime_seconds = min(self._downtime_seconds + outage_seconds, (1 + DECAY_RATE) * delay_seconds)
            self._outage_start_time = None
        self._sample_time = now

    @property
    def is_absent(self) -> bool:
        """It stays true between the crashes of a loop, so that the substitutes keep their copies."""
        if self._outage_start_time is None:
            return self._downtime_seconds > self._repair_delay_seconds
        return self._downtime_seconds + get_time() - self._outage_start_time >= self._repair_delay_seconds
