"""A site's recovery gives an agent's name to its latest process, and keeps the latest cursor."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from replayhub import AgentFencedError
from replayhub.site.agents.cursors import MAX_FENCED_SESSION_COUNT
from replayhub.transport.messages.agent import Commit, OpenAgent, Pull
from tests.harness import pull_segments
from tests.harness.blocking_world import MIRROR_SECONDS
from tests.simulation.agent import AGENT_TOKEN


def test_fence_survives_many_loads_and_a_rebuild(world):
    fenced_agent, successor = world.open_agent(), world.open_agent()
    for _ in range(MAX_FENCED_SESSION_COUNT + 1):
        successor.rewind()
    world.rebuild_site()
    with pytest.raises(AgentFencedError):
        fenced_agent.commit()
    successor.commit()


def test_process_that_has_seen_an_offline_fence_stays_fenced(world):
    fenced_agent = world.open_agent()
    world.advance_time(MIRROR_SECONDS)
    world.partition_machines([world.site])
    successor = world.open_agent()
    with pytest.raises(AgentFencedError):
        fenced_agent.commit()
    world.site.crash()
    world.network.dropped_pairs.clear()
    world.rebuild_site()
    with pytest.raises(AgentFencedError):
        fenced_agent.commit()
    successor.commit()


def test_session_from_an_unchecked_disk_continues_after_that_disk_is_lost(world):
    world.open_agent()
    world.site.take_backup()
    for _ in range(MAX_FENCED_SESSION_COUNT + 5):
        world.open_agent()
    world.roll_back_site()
    agent = world.open_agent()
    world.site.crash()
    world.rebuild_site()
    agent.commit()


def test_open_before_the_start_fences_although_the_site_restarts(world):
    world.open_agent()
    world.site.take_backup()
    fenced_agent = world.open_agent()
    world.roll_back_site(offline_seconds=20)
    successor = world.open_agent()
    world.site.crash()
    world.site.start()
    world.advance_time(40)
    with pytest.raises(AgentFencedError):
        fenced_agent.commit()
    successor.commit()


def commit_after_open_at_clone(world, should_commit_at_clone):
    """`learner` is yielded 2 segments at the site. It commits them after a clone has opened its name."""
    agent = world.open_agent()
    world.add_segments(2)
    world.site.take_backup()
    pull_segments(agent, 2)
    world.advance_time(MIRROR_SECONDS)
    (clone := world.site.create_clone()).start()
    world.advance_time(MIRROR_SECONDS)
    requests = [OpenAgent("learner", "clone")]
    if should_commit_at_clone:
        requests += [Pull("learner", "clone", 1, 1, limit=1, wait_seconds=5), Commit("learner", "clone", 2)]
    for request in requests:
        world.run_coroutine(clone.node.handle_request(clone.node.authenticate(AGENT_TOKEN), request), clone)
    world.advance_time(MIRROR_SECONDS)
    clone.crash()
    agent.commit()
    world.advance_time(60)


def test_commit_at_a_site_outlasts_an_open_at_its_clone(world):
    commit_after_open_at_clone(world, should_commit_at_clone=False)
    assert not list(world.open_agent().pull())


def open_at_rolled_back_site_and_restart(world):
    """Open `learner` before the start of `world.site`, restart the site, and let it recover."""
    world.roll_back_site(offline_seconds=20)
    successor = world.open_agent()
    world.site.crash()
    world.site.start()
    world.advance_time(40)
    return successor


def test_open_before_a_restart_fences_although_the_snapshot_lacks_the_name(world):
    world.open_agent("other")
    world.site.take_backup()
    fenced_agent = world.open_agent()
    successor = open_at_rolled_back_site_and_restart(world)
    with pytest.raises(AgentFencedError):
        fenced_agent.commit()
    successor.commit()


@pytest.mark.parametrize("open_count", [1, 10, MAX_FENCED_SESSION_COUNT + 2])
@pytest.mark.parametrize("should_reissue", [False, True])
def test_restores_of_a_backup_with_a_pending_open_do_not_fence_the_owner(world, open_count, should_reissue):
    for _ in range(MAX_FENCED_SESSION_COUNT):
        world.open_agent()
    world.partition_machines([world.site])
    world.site.crash()
    world.site.start()
    world.run_coroutine(world.wait_until(lambda: world.site.node))
    world.open_agent()
    world.site.take_backup()
    backup = world.site.backup
    world.network.dropped_pairs.clear()
    world.advance_time(30)
    if should_reissue:
        world.reissue_site_token()
        world.rebuild_site()
    for _ in range(open_count):
        agent = world.open_agent()
    for _ in range(2):
        world.rebuild_site(backup)
        agent.commit()


def test_restore_from_before_a_reissue_and_rebuild_does_not_fence_the_owner(world):
    world.rebuild_site()
    world.advance_time(MIRROR_SECONDS)
    world.partition_machines([world.site])
    world.site.crash()
    world.site.start()
    world.run_coroutine(world.wait_until(lambda: world.site.node))
    world.open_agent()
    world.site.take_backup()
    backup = world.site.backup
    world.network.dropped_pairs.clear()
    world.advance_time(30)
    world.reissue_site_token()
    world.rebuild_site()
    agent = world.open_agent()
    world.rebuild_site(backup)
    agent.commit()


def load_after_replacement(world, replaced_agent, open_count, load_count=1, reopen_count=0):
    """Roll back `open_count` opens and a commit, and let `replaced_agent` load offline. Return the last successor."""
    initial_state = replaced_agent.state_dict()
    world.site.take_backup()
    for _ in range(open_count):
        owner = world.open_agent()
    world.add_segments(2)
    list(owner.pull())
    owner.commit()
    world.roll_back_site(offline_seconds=20)
    for _ in range(load_count):
        with pytest.raises(AgentFencedError):
            replaced_agent.load_state_dict(initial_state)
    for _ in range(reopen_count):
        owner = world.open_agent()
    world.advance_time(60)
    return owner


@pytest.mark.parametrize("open_count", [1, MAX_FENCED_SESSION_COUNT, MAX_FENCED_SESSION_COUNT + 1])
@pytest.mark.parametrize(("load_count", "reopen_count"), [(1, 0), (2, 0), (1, 1)])
def test_load_by_a_replaced_process_at_a_rolled_back_site_undoes_no_commit(world, open_count, load_count, reopen_count):
    replaced_agent = world.open_agent()
    owner = load_after_replacement(world, replaced_agent, open_count, load_count, reopen_count)
    with pytest.raises(AgentFencedError):
        replaced_agent.commit()
    owner.commit()
    assert not list(world.open_agent().pull())


def test_later_open_does_not_keep_the_load_of_a_long_replaced_process_that_opened_offline(world):
    world.site.take_backup()
    world.roll_back_site()
    replaced_agent = world.open_agent()
    world.advance_time(30)
    owner = load_after_replacement(world, replaced_agent, MAX_FENCED_SESSION_COUNT + 1, reopen_count=1)
    assert not list(owner.pull())


def rewind_at_rolled_back_site(world, open_count):
    """Roll back `open_count` opens and a commit of 2 segments, and let a new process rewind offline."""
    world.open_agent()
    world.site.take_backup()
    for _ in range(open_count):
        agent = world.open_agent()
    world.add_segments(2)
    pull_segments(agent, 2)
    agent.commit()
    world.roll_back_site(offline_seconds=20)
    world.open_agent().rewind()


def test_offline_load_outlasts_a_later_open_although_the_report_lists_no_session_of_the_disk(world):
    rewind_at_rolled_back_site(world, MAX_FENCED_SESSION_COUNT + 1)
    world.open_agent()
    world.advance_time(60)
    assert len(list(world.open_agent().pull())) == 2


@pytest.mark.parametrize("open_count", [1, MAX_FENCED_SESSION_COUNT + 1])
@pytest.mark.parametrize("loses_power", [False, True])
def test_load_at_a_rolled_back_site_outlasts_a_crash(world, open_count, loses_power):
    rewind_at_rolled_back_site(world, open_count)
    world.site.crash(loses_power=loses_power)
    world.site.start()
    world.advance_time(60)
    assert len(list(world.open_agent().pull())) == 2


def test_adopted_commit_outlasts_a_crash_at_the_end_of_the_recovery(world):
    agent = world.open_agent(auto_commit=True)
    world.site.take_backup()
    world.add_segments(2)
    pull_segments(agent, 2)
    world.roll_back_site()
    world.site.node.disk.finish_recovery = finish_recovery = AsyncMock(side_effect=stall_call)
    world.run_coroutine(world.wait_until(lambda: finish_recovery.await_count))
    world.site.crash()
    world.site.start()
    world.advance_time(60)
    assert not list(world.open_agent().pull())


async def stall_call(*_arguments):
    await asyncio.Event().wait()


def test_open_before_a_restart_fences_although_the_site_has_recovered_since_the_snapshot(world):
    world.open_agent()
    world.site.take_backup()
    world.rebuild_site()
    fenced_agent = world.open_agent()
    open_at_rolled_back_site_and_restart(world)
    with pytest.raises(AgentFencedError):
        fenced_agent.commit()


def test_load_by_a_long_replaced_process_that_opened_offline_undoes_no_commit(world):
    world.site.take_backup()
    world.roll_back_site()
    replaced_agent = world.open_agent()
    world.advance_time(30)
    load_after_replacement(world, replaced_agent, open_count=17)
    assert not list(world.open_agent().pull())


def test_successor_whose_open_was_lost_takes_its_name_back(world):
    replaced_agent = world.open_agent()
    world.advance_time(MIRROR_SECONDS)
    world.partition_machines([world.site])
    successor = world.open_agent()
    world.reconnect_wiped_site()
    replaced_agent.commit()  # Known issue SI5.
    successor.commit()
    with pytest.raises(AgentFencedError):
        replaced_agent.commit()


def test_open_before_a_lost_disk_does_not_fence_a_later_owner_after_a_rollback(world):
    world.open_agent()
    world.site.take_backup()
    world.roll_back_site()
    world.open_agent()
    world.site.take_backup()
    world.site.crash()
    world.rebuild_site()
    owner = world.open_agent()
    world.roll_back_site()
    world.advance_time(40)
    owner.commit()
