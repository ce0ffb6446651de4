"""Agents keep their progress, rejections and names when their site is rebuilt or restored."""

import pytest

from tests.harness import pull_segments


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K24: a reissue voids the mirrored commits")
def test_commits_outlast_a_reissue_and_rebuild(world):
    world.add_segments(2)
    pull_segments(world.open_agent(auto_commit=True), 2)
    world.reissue_site_token()
    world.rebuild_site()
    assert not list(world.open_agent().pull())
