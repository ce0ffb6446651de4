"""The windows' response to delays, on a link that serves ranges in order and adds a delay of other traffic."""

import heapq
import random

import pytest

from replayhub.transfer.events import Direction, FileVerified, RangeCompleted, VerifyFile, Version
from replayhub.transfer.flow_control import LONG_TARGET_DELAY_SECONDS, TARGET_DELAY_SECONDS
from replayhub.transfer.foreign_delay import HOLD_SECONDS
from tests.transfer.test_planner import HUBS, SIZE, Driver, create_transfer

RATE = 10e6


class DelayedLink(Driver):
    """It always has four transfers with one hub."""

    def __init__(self, direction, target_seconds):
        super().__init__()
        self.link = self.planner.links[direction]
        self.link.set_target(target_seconds)
        self.rate, self.draw_delay = RATE, lambda: 0.0
        self.max_queue_seconds = 0.0
        self._direction = direction
        self._arrivals, self._known_ids, self._idle_time, self._key = [], set(), 0.0, 0

    def measure_rate(self, seconds):
        end_time, byte_count, self.max_queue_seconds = self.now + seconds, 0, 0.0
        while self.now < end_time:
            while len(self.planner.transfers) < 4:
                self._key += 1
                self.submit_events(create_transfer(self._key, self._direction, hubs=HUBS[:1]))
            for part in [part for part in self.list_ranges() if part.id not in self._known_ids]:
                self._known_ids.add(part.id)
                self._idle_time = max(self._idle_time, self.now) + (part.stop - part.start) / self.rate
                self.max_queue_seconds = max(self.max_queue_seconds, self._idle_time - self.now)
                heapq.heappush(self._arrivals, (self._idle_time + self.draw_delay(), part))
            time, part = heapq.heappop(self._arrivals)
            byte_count += (part.stop - part.start) * (part.id in self.outstanding)
            event = RangeCompleted(part.id, Version("etag", SIZE))
            for instruction in self.submit_events(event, delay_seconds=time - self.now):
                if isinstance(instruction, VerifyFile):
                    self.submit_events(FileVerified(instruction.key, is_correct=True))
        return byte_count / seconds


pytestmark = [
    pytest.mark.parametrize("direction", Direction),
    pytest.mark.parametrize("target_seconds", [TARGET_DELAY_SECONDS, LONG_TARGET_DELAY_SECONDS]),
]


@pytest.mark.parametrize(("min_seconds", "max_seconds"), [(0.7, 0.7), (1, 1), (0.8, 1.2)])
@pytest.mark.parametrize("is_warm", [False, True])
def test_foreign_delay_above_the_target_leaves_most_of_the_rate(
    direction, target_seconds, min_seconds, max_seconds, is_warm
):
    link, generator = DelayedLink(direction, target_seconds), random.Random(0)
    link.measure_rate(10 if is_warm else 1e-9)
    link.draw_delay = lambda: generator.uniform(min_seconds, max_seconds)
    assert link.measure_rate(3 * HOLD_SECONDS) > 0.5 * RATE


def test_queue_is_short_again_after_a_foreign_delay_has_ended(direction, target_seconds):
    link = DelayedLink(direction, target_seconds)
    link.draw_delay = lambda: 1.0
    link.measure_rate(40)
    link.draw_delay = lambda: 0.0
    link.measure_rate(HOLD_SECONDS)
    assert link.measure_rate(10) == pytest.approx(RATE, rel=0.05)
    assert link.max_queue_seconds < 1.5 * target_seconds


@pytest.mark.parametrize("rate", [RATE / 4, RATE / 20, RATE / 100])
def test_slower_link_is_not_taken_for_a_foreign_delay(direction, target_seconds, rate):
    link = DelayedLink(direction, target_seconds)
    link.measure_rate(10)
    link.rate = rate
    for _ in range(30):
        link.measure_rate(3)
        assert link.link.foreign_delay.seconds == 0
