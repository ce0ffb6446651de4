"""A restore does not undo the removal of an agent whose name is in use again."""

import contextlib

from replayhub import AgentFencedError
from replayhub.transport.messages.safety import RemoveAgent
from tests.harness import get_sorted_ids


def replace_agent_and_restore(world):
    """Back up the site, remove `learner`, open that name again, and restore the backup. Return the new agent."""
    world.site.take_backup()
    world.call_node(world.site, RemoveAgent("learner"))
    successor = world.open_agent()
    world.rebuild_site(world.site.backup)
    return successor


def test_successor_receives_a_segment_that_the_removed_agent_rejected(world):
    segment_ids = world.add_segments(2)
    world.open_agent().reject(segment_ids[0], "other columns")
    assert get_sorted_ids(replace_agent_and_restore(world).pull()) == sorted(segment_ids)


def test_removed_process_does_not_fence_its_successor(world):
    removed_agent = world.open_agent()
    successor = replace_agent_and_restore(world)
    with contextlib.suppress(AgentFencedError):
        removed_agent.commit()
    successor.commit()
