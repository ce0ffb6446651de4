"""An agent's counts in the status of its site."""

from replayhub.transport.messages.status import GetStatus
from tests.harness import publish_saved, pull_segments


def test_filtered_pull_counts_only_its_segments_as_uncommitted(world):
    world.add_segments(3)
    publish_saved(world.open_agent("writer"), task="spleen")
    pull_segments(world.open_agent(), 1, tasks="spleen")
    learner_status, _ = world.call_node(world.site, GetStatus()).agents
    assert learner_status.uncommitted_count == 1


def test_agent_that_only_publishes_has_no_backlog(world):
    publish_saved(world.open_agent(), 2)
    world.run_coroutine(world.wait_until_settled())
    [status] = world.call_node(world.site, GetStatus()).agents
    assert status.backlog_count == 0


def test_counts_follow_pulls_with_different_filters_and_commits(world):
    world.add_segments(3)
    publish_saved(world.open_agent("writer"), task="spleen")
    agent = world.open_agent()

    def get_agent_status():
        return world.call_node(world.site, GetStatus()).agents[0]

    pull_segments(agent, 1, tasks="spleen")
    agent.commit()
    assert get_agent_status().uncommitted_count == 0
    pull_segments(agent, 3)
    assert get_agent_status().uncommitted_count == 3
    agent.commit()
    publish_saved(world.open_agent("writer"), 2)
    world.run_coroutine(world.wait_until_settled())
    assert (get_agent_status().uncommitted_count, get_agent_status().backlog_count) == (0, 2)
