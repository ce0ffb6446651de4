"""A pull delivers every obtainable segment, interleaves tasks, and downloads each segment once."""

import pytest

from tests.harness.scripted_world import run_script
from tests.simulation.test_prefetch import Learner, read_segment, save_segment, set_cache_size


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SI10: prefetch evicts handed segments that are unread")
def test_handed_segments_are_downloaded_once():
    async def run_scenario(world):
        site, learner = set_cache_size(world, 8), Learner(world, "learner")
        await learner.pull_ids()
        for _ in range(8):
            await save_segment(world)
        entries = await learner.pull_entries()
        await save_segment(world)
        for entry in entries:
            await read_segment(world, entry.id)
        return site.get_status().downloaded_bytes / entries[0].size

    assert run_script(run_scenario) <= 9
