"""Agents keep their progress, rejections and names when their site is rebuilt or restored."""

import pytest

from tests.harness import create_arrays, pull_segments


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K24: a reissue voids the mirrored commits")
def test_commits_outlast_a_reissue_and_rebuild(world):
    world.add_segments(2)
    pull_segments(world.open_agent(auto_commit=True), 2)
    world.reissue_site_token()
    world.rebuild_site()
    assert not list(world.open_agent().pull())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SI9: only the site records a repeated publication")
def test_second_publisher_is_not_delivered_its_own_segment_after_a_rebuild(world):
    arrays, agent = create_arrays(), world.open_agent()
    for publisher in (world.open_agent("first"), agent):
        publisher.publish(arrays, "liver").wait()
    agent.commit()
    world.rebuild_site()
    assert not list(agent.pull())
