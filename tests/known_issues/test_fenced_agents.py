"""Processes that continue although they were fenced."""

import contextlib
import copy

import pytest

from replayhub import AgentFencedError
from replayhub.site.agents.cursors import MAX_FENCED_SESSION_COUNT
from tests.safety.test_fenced_agents import commit_after_open_at_clone
from tests.safety.test_pending_opens import check_owner, restart_offline, roll_back_across_a_start, start_online


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="SI5: an unreported fence is lost with the disk")
def test_offline_fence_survives_the_loss_of_the_site_disk(world):
    agent = world.open_agent()
    world.add_segments(1)
    world.advance_time(7)
    world.partition_machines([world.site])
    world.open_agent()
    world.reconnect_wiped_site()
    with pytest.raises(AgentFencedError):
        next(agent.pull())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="CO4: a commit at a clone replaces the cursor")
def test_commit_at_a_site_outlasts_a_commit_at_its_clone(world):
    commit_after_open_at_clone(world, should_commit_at_clone=True)
    assert not list(world.open_agent().pull())


@pytest.mark.xfail(strict=True, raises=AgentFencedError, reason="SI5: a load takes a ticket above the successor's")
def test_load_of_a_replaced_process_does_not_fence_its_successor(world):
    replaced_agent = world.open_agent()
    state = replaced_agent.state_dict()
    world.advance_time(7)
    world.partition_machines([world.site])
    successor = world.open_agent()
    world.reconnect_wiped_site()
    with contextlib.suppress(AgentFencedError):
        replaced_agent.load_state_dict(state)
    successor.commit()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="HA6: no node has stored the replaced open")
def test_open_that_was_pending_on_a_lost_disk_stays_fenced_after_a_restart(world):
    restart_offline(world)
    replaced_agent = world.open_agent()
    world.reconnect_wiped_site()
    world.advance_time(40)
    successor = world.open_agent()
    restart_offline(world)
    start_online(world)
    check_owner(successor, replaced_agent)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="HA6: the open may precede the missing start")
def test_pending_open_on_an_old_disk_fences_although_the_host_reboots(world):
    replaced_agent = roll_back_across_a_start(world)
    successor = world.open_agent()
    restart_offline(world, loses_power=True)
    start_online(world)
    check_owner(successor, replaced_agent)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="HA6: the former host has seen no later start")
def test_pending_open_at_a_former_host_does_not_fence_its_successor(world):
    restart_offline(world)
    replaced_agent = world.open_agent()
    world.site.take_backup()
    former_memory = copy.copy(world.site.memory)
    world.reconnect_wiped_site()
    world.advance_time(40)
    successor = world.open_agent()
    world.advance_time(7)
    world.site.replace_disk(world.site.backup)
    world.site.memory = former_memory
    world.site.start()
    world.advance_time(40)
    check_owner(successor, replaced_agent)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="HA6: a site stores 16 pending opens of a name")
def test_pending_open_stays_fenced_after_many_later_ones_and_a_restart(world):
    restart_offline(world)
    agents = [world.open_agent() for _ in range(MAX_FENCED_SESSION_COUNT + 1)]
    restart_offline(world)
    start_online(world)
    check_owner(agents[-1], agents[0])
