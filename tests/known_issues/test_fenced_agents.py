"""Processes that continue although they were fenced."""

import pytest

from replayhub import AgentFencedError
from replayhub.transport.messages.safety import RemoveAgent
from tests.safety.test_fenced_agents import commit_after_open_at_clone, open_at_rolled_back_site_and_restart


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="HA3: the site never learned the earlier creation_id")
def test_checkpoint_from_before_a_reissue_restores_no_rejections_after_a_removal(world):
    [segment_id], agent = world.add_segments(1), world.open_agent()
    agent.reject(segment_id, "by mistake")
    checkpoint = agent.state_dict()
    world.reissue_site_token()
    world.rebuild_site()
    world.open_agent()
    world.call_node(world.site, RemoveAgent("learner"))
    (successor := world.open_agent()).load_state_dict(checkpoint)
    assert [segment.id for segment in successor.pull()] == [segment_id]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="JS5: the report no longer names the replaced session")
def test_load_by_a_long_replaced_process_at_a_rolled_back_site_undoes_no_commit(world):
    replaced_agent = world.open_agent()
    initial_state = replaced_agent.state_dict()
    world.site.take_backup()
    for _ in range(17):
        owner = world.open_agent()
    world.add_segments(2)
    list(owner.pull())
    owner.commit()
    world.roll_back_site(offline_seconds=20)
    replaced_agent.load_state_dict(initial_state)
    world.advance_time(60)
    assert not list(world.open_agent().pull())
