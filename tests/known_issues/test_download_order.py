"""A site's link serves the downloads of one priority strictly in the order of their starts."""

import pytest

from replayhub.transfer.events import AddTransfer, Direction, Priority
from tests.transfer.test_planner import HUBS, Driver

LARGE_BYTES = 2_000_000_000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="OL1: a large download delays every later one")
def test_pull_of_a_tiny_segment_does_not_wait_for_a_large_download():
    driver = Driver()
    for key, size in (("large", LARGE_BYTES), ("tiny", 4000)):
        driver.submit_events(AddTransfer(key, key, Direction.DOWNLOAD, size, Priority.PULL, HUBS))
    for _ in range(3):
        if "tiny" not in {part.key for part in driver.list_ranges()}:
            driver.complete_ranges(size=LARGE_BYTES)
    assert "tiny" in {part.key for part in driver.list_ranges()}
