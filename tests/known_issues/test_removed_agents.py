"""Removals of agents that a restore undoes."""

import pytest

from replayhub.transport.messages.safety import RemoveAgent

UNREPORTED_REMOVAL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K35: only the site's lost disk had the removal"
)


@pytest.mark.parametrize("is_offline", [False, pytest.param(True, marks=UNREPORTED_REMOVAL)])
def test_removal_outlasts_a_restore(world, is_offline):
    world.open_agent()
    world.site.take_backup()
    if is_offline:
        world.partition_machines([world.site])
    world.call_node(world.site, RemoveAgent("learner"))
    world.site.crash()
    world.network.dropped_pairs.clear()
    world.rebuild_site(world.site.backup)
    assert [agent.name for agent in world.site.node.get_status().agents] == []
