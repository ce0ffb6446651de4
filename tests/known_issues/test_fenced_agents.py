"""Processes that continue although they were fenced."""

import contextlib

import pytest

from replayhub import AgentFencedError
from tests.safety.test_fenced_agents import commit_after_open_at_clone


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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="HA6: a restart drops the pending opens")
@pytest.mark.parametrize("is_replaced_open_pending", [False, True])
def test_pending_open_fences_although_the_site_restarts(world, is_replaced_open_pending):
    replaced_agent = world.open_agent()
    world.site.take_backup()
    world.roll_back_site(offline_seconds=20)
    if is_replaced_open_pending:
        replaced_agent = world.open_agent()
    successor = world.open_agent()
    world.site.crash()
    world.site.start()
    world.advance_time(40)
    if is_replaced_open_pending:
        successor.commit()
    with pytest.raises(AgentFencedError):
        replaced_agent.commit()
    successor.commit()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="HA6: a rebuild forgets the replaced session IDs")
def test_process_with_an_unanswered_open_stays_fenced_after_a_rebuild(world):
    world.site.take_backup()
    world.roll_back_site()
    replaced_agent = world.open_agent()
    world.advance_time(40)
    successor = world.open_agent()
    world.rebuild_site()
    with pytest.raises(AgentFencedError):
        replaced_agent.commit()
    successor.commit()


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
