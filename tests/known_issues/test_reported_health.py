"""The status of a network shows its faults, and no others."""

import pytest

from replayhub.transport.messages.status import GetStatus
from tests.harness import publish_saved, pull_segments


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K44: segments of other tasks count as uncommitted")
def test_filtered_pull_counts_only_its_segments_as_uncommitted(world):
    world.add_segments(3)
    publish_saved(world.open_agent("writer"), task="spleen")
    pull_segments(world.open_agent(), 1, tasks="spleen")
    learner_status, _ = world.call_node(world.site, GetStatus()).agents
    assert learner_status.uncommitted_count == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K44: an agent's own segments count as its backlog")
def test_agent_that_only_publishes_has_no_backlog(world):
    publish_saved(world.open_agent(), 2)
    world.run_coroutine(world.wait_until_settled())
    [status] = world.call_node(world.site, GetStatus()).agents
    assert status.backlog_count == 0
