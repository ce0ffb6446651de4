"""Estimates the part of a link's delay that other traffic causes, which no window of this node can remove.

A slower link and a foreign delay look alike until the window has shrunk. Then a slower link delivers the same rate with
a shorter delay, whereas under a foreign delay the rate falls with the window (journal/restored-tests.md).
"""

import math
import statistics
from dataclasses import dataclass, field

REDUCTION_FACTOR = 3  # How much the outstanding bytes must have shrunk.
MIN_FOREIGN_SHARE = 0.5  # Of the delay. A smaller remainder may be noise.
SAMPLE_COUNT = 4
HOLD_SECONDS = 60.0  # A full window hides the end of a foreign delay, so it is measured again after this time.


@dataclass(eq=False, slots=True)
class ForeignDelay:
    """It stays zero while any sample meets the target. A wrong estimate keeps a queue, but adds only the target."""

    seconds: float = 0.0
    _end_time: float = math.inf
    _max_bytes: int = 0  # The most outstanding bytes since the last sample that met the target.
    _min_rate: float = math.inf  # Among the samples with at least half as many. The link can carry this much.
    _rate_count: int = 0  # Of those samples. A small range can overtake the others.
    _foreign_delays: list[float] = field(default_factory=list)  # Successive ones that this rate does not explain.

    def record_sample(self, now: float, outstanding_bytes: int, delay_seconds: float, target_seconds: float) -> float:
        """Return the part of `delay_seconds` that the windows should follow."""
        if now > self._end_time or delay_seconds < self.seconds / 2:
            self.seconds, self._end_time = 0.0, math.inf
        if delay_seconds <= self.seconds + target_seconds:
            self._reset_samples()
        elif 2 * outstanding_bytes >= self._max_bytes:
            if outstanding_bytes > 2 * self._max_bytes:
                self._reset_samples()
            self._rate_count += 1
            self._max_bytes = max(self._max_bytes, outstanding_bytes)
            self._min_rate = min(self._min_rate, outstanding_bytes / delay_seconds)
        elif REDUCTION_FACTOR * outstanding_bytes <= self._max_bytes and self._rate_count >= SAMPLE_COUNT:
            excess_seconds = delay_seconds - outstanding_bytes / self._min_rate
            is_foreign = excess_seconds >= MIN_FOREIGN_SHARE * delay_seconds
            self._foreign_delays = [*self._foreign_delays, delay_seconds] if is_foreign else []
            if len(self._foreign_delays) == SAMPLE_COUNT:
                self.seconds, self._end_time = statistics.fmean(self._foreign_delays), now + HOLD_SECONDS
                self._reset_samples()
        # The difference is noisy, so it lets a window at most triple.
        return max(delay_seconds - self.seconds, target_seconds / 3) if self.seconds else delay_seconds

    def _reset_samples(self) -> None:
        self._max_bytes, self._min_rate, self._rate_count = 0, math.inf, 0
        self._foreign_delays.clear()
