"""Processes that continue although they were fenced."""

import pytest

from replayhub import AgentFencedError
from tests.safety.test_fenced_agents import (
    commit_after_open_at_clone,
    load_after_replacement,
    open_at_rolled_back_site_and_restart,
    rewind_at_rolled_back_site,
)
from tests.safety.test_reused_agent_names import load_checkpoint_of_removed_agent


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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="HA6: a recovery has merged the reported sessions")
def test_open_before_a_restart_fences_although_the_site_has_recovered_since_the_snapshot(world):
    world.open_agent()
    world.site.take_backup()
    world.rebuild_site()
    fenced_agent = world.open_agent()
    open_at_rolled_back_site_and_restart(world)
    with pytest.raises(AgentFencedError):
        fenced_agent.commit()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="HA3: no stored report has the earlier creation_id")
def test_checkpoint_from_before_a_reissue_and_two_rebuilds_restores_no_rejections_after_a_removal(world):
    assert len(load_checkpoint_of_removed_agent(world, rebuild_count=2)) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="JS5: an unchecked disk gives a session no number")
def test_load_by_a_long_replaced_process_that_opened_offline_undoes_no_commit(world):
    world.site.take_backup()
    world.roll_back_site()
    replaced_agent = world.open_agent()
    world.advance_time(30)
    load_after_replacement(world, replaced_agent, open_count=17)
    assert not list(world.open_agent().pull())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LS2: the report cannot order the load and the snapshot")
def test_offline_load_outlasts_a_restart_although_the_report_lists_no_session_of_the_disk(world):
    rewind_at_rolled_back_site(world, open_count=17)
    world.site.crash()
    world.site.start()
    world.advance_time(60)
    assert len(list(world.open_agent().pull())) == 2
