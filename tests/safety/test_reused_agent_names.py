"""A restore does not undo the removal of an agent whose name is in use again."""

import contextlib

import pytest

from replayhub import AgentFencedError
from replayhub.site.agents.cursors import MAX_FENCED_SESSION_COUNT
from replayhub.transport.messages.safety import RemoveAgent
from tests.harness import create_arrays, get_sorted_ids, pull_segments
from tests.harness.blocking_world import MIRROR_SECONDS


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


def reject_and_commit(world):
    """Add two segments, of which `learner` rejects one and commits the other. Return their sorted IDs."""
    segment_ids, agent = world.add_segments(2), world.open_agent()
    agent.reject(segment_ids[0], "other columns")
    pull_segments(agent, 1)
    agent.commit()
    return sorted(segment_ids)


@pytest.mark.parametrize("should_rewind", [False, True])
def test_successor_that_opens_before_the_start_inherits_nothing(world, should_rewind):
    segment_ids = reject_and_commit(world)
    world.site.take_backup()
    world.call_node(world.site, RemoveAgent("learner"))
    world.roll_back_site()
    successor = world.open_agent()
    if should_rewind:
        successor.rewind()
    world.advance_time(30)
    assert get_sorted_ids(successor.pull()) == segment_ids


def test_successor_inherits_nothing_from_the_report_of_a_stopped_clone(world):
    world.site.take_backup()
    segment_ids = reject_and_commit(world)
    world.advance_time(MIRROR_SECONDS)
    clone = world.site.create_clone()
    clone.start()
    world.advance_time(MIRROR_SECONDS)
    clone.crash()
    world.call_node(world.site, RemoveAgent("learner"))
    world.open_agent()
    world.advance_time(30)
    assert get_sorted_ids(world.open_agent().pull()) == segment_ids


@pytest.mark.parametrize("should_rebuild", [False, True])
def test_checkpoint_does_not_restore_the_rejections_of_a_removed_agent(world, should_rebuild):
    segment_ids, agent = world.add_segments(2), world.open_agent()
    world.advance_time(MIRROR_SECONDS)
    agent.reject(segment_ids[0], "by mistake")
    checkpoint = agent.state_dict()
    world.call_node(world.site, RemoveAgent("learner"))
    successor = world.open_agent()
    if should_rebuild:
        world.rebuild_site()
    successor.load_state_dict(checkpoint)
    assert get_sorted_ids(successor.pull()) == sorted(segment_ids)


@pytest.mark.parametrize("is_name_reused", [False, True])
def test_successor_inherits_nothing_after_a_reissue_and_restore(world, is_name_reused):
    segment_ids, other_agent = reject_and_commit(world), world.open_agent("other")
    pull_segments(other_agent, 2)
    other_agent.commit()
    world.site.take_backup()
    world.call_node(world.site, RemoveAgent("learner"))
    if is_name_reused:
        world.open_agent()
    world.reissue_site_token()
    world.rebuild_site(world.site.backup)
    assert get_sorted_ids(world.open_agent().pull()) == segment_ids
    assert not list(world.open_agent("other").pull())


@pytest.mark.parametrize("is_removal_reported", [False, True])
def test_void_report_that_is_older_than_the_disk_keeps_the_progress_of_a_successor(world, is_removal_reported):
    segment_ids = world.add_segments(2)
    pull_segments(world.open_agent(), 2)
    world.advance_time(MIRROR_SECONDS)
    if not is_removal_reported:
        world.partition_machines([world.site])
    world.call_node(world.site, RemoveAgent("learner"))
    world.advance_time(MIRROR_SECONDS)
    world.partition_machines([world.site])
    for _ in range(MAX_FENCED_SESSION_COUNT + 1):
        successor = world.open_agent()
    successor.reject(segment_ids[0], "other columns")
    pull_segments(successor, 1)
    successor.commit()
    world.site.take_backup()
    world.site.crash()
    world.network.dropped_pairs.clear()
    world.reissue_site_token()
    world.rebuild_site(world.site.backup)
    assert not list(world.open_agent().pull())


def test_void_report_applies_a_second_removal_of_a_name(world):
    world.open_agent()
    world.call_node(world.site, RemoveAgent("learner"))
    segment_ids = reject_and_commit(world)
    world.site.take_backup()
    world.call_node(world.site, RemoveAgent("learner"))
    world.reissue_site_token()
    world.rebuild_site(world.site.backup)
    assert get_sorted_ids(world.open_agent().pull()) == segment_ids


def test_checkpoint_of_a_successor_restores_its_rejections_after_a_reissue_and_restore(world):
    [segment_id] = world.add_segments(1)
    world.open_agent()
    world.call_node(world.site, RemoveAgent("learner"))
    world.site.take_backup()
    world.advance_time(10)
    agent = world.open_agent()
    agent.reject(segment_id, "other columns")
    checkpoint = agent.state_dict()
    world.reissue_site_token()
    world.rebuild_site(world.site.backup)
    agent = world.open_agent()
    agent.load_state_dict(checkpoint)
    assert not list(agent.pull())


def test_removed_process_does_not_publish_after_its_name_is_reopened(world):
    agent = world.open_agent()
    world.call_node(world.site, RemoveAgent(agent.name))
    world.open_agent()
    with pytest.raises(AgentFencedError):
        agent.publish(create_arrays(), "liver")


@pytest.mark.parametrize("should_rebuild", [False, True])
def test_removed_process_stays_removed_after_many_sessions_and_a_second_removal(world, should_rebuild):
    removed_agent = world.open_agent()
    for _ in range(2):
        world.call_node(world.site, RemoveAgent("learner"))
        for _ in range(MAX_FENCED_SESSION_COUNT + 1):
            fenced_agent = world.open_agent()
    successor = world.open_agent()
    if should_rebuild:
        world.rebuild_site()
    with pytest.raises(AgentFencedError, match="was removed"):
        removed_agent.publish(create_arrays(), "liver")
    with pytest.raises(AgentFencedError):
        removed_agent.commit()
    for agent in (fenced_agent, successor):
        agent.publish(create_arrays(), "liver")
    successor.commit()


def test_void_report_names_a_removed_agent_that_the_backup_lacks(world):
    [segment_id] = world.add_segments(1)
    world.site.take_backup()
    (agent := world.open_agent()).reject(segment_id, "by mistake")
    checkpoint = agent.state_dict()
    world.call_node(world.site, RemoveAgent("learner"))
    world.reissue_site_token()
    world.rebuild_site(world.site.backup)
    (successor := world.open_agent()).load_state_dict(checkpoint)
    assert get_sorted_ids(successor.pull()) == [segment_id]


@pytest.mark.parametrize("should_reissue", [False, True])
def test_unreported_session_of_a_successor_continues_after_a_restore(world, should_reissue):
    for _ in range(MAX_FENCED_SESSION_COUNT + 5):
        world.open_agent()
    world.site.take_backup()
    world.call_node(world.site, RemoveAgent("learner"))
    world.open_agent()
    world.advance_time(MIRROR_SECONDS)
    world.partition_machines([world.site])
    successor = world.open_agent()
    world.site.crash()
    world.network.dropped_pairs.clear()
    if should_reissue:
        world.reissue_site_token()
    world.rebuild_site(world.site.backup)
    successor.commit()


def test_successor_inherits_nothing_if_the_site_restarts_before_its_start(world):
    segment_ids = reject_and_commit(world)
    world.site.take_backup()
    world.call_node(world.site, RemoveAgent("learner"))
    world.roll_back_site(offline_seconds=20)
    successor = world.open_agent()
    world.site.crash()
    world.site.start()
    world.advance_time(40)
    assert get_sorted_ids(successor.pull()) == segment_ids


@pytest.mark.parametrize("should_restart_agent", [False, True])
def test_removal_covers_a_checkpoint_from_before_a_reissue_and_rebuild(world, should_restart_agent):
    [segment_id], agent = world.add_segments(1), world.open_agent()
    agent.reject(segment_id, "by mistake")
    checkpoint = agent.state_dict()
    world.reissue_site_token()
    world.rebuild_site()
    if should_restart_agent:
        (agent := world.open_agent()).load_state_dict(checkpoint)
    assert not list(agent.pull())
    world.site.crash()
    world.site.start()
    world.advance_time(10)
    world.call_node(world.site, RemoveAgent("learner"))
    (successor := world.open_agent()).load_state_dict(checkpoint)
    assert get_sorted_ids(successor.pull()) == [segment_id]


def load_checkpoint_of_removed_agent(world, rebuild_count):
    """Return what a new `learner` pulls after it loads a checkpoint that rejects the only segment."""
    [segment_id], agent = world.add_segments(1), world.open_agent()
    agent.reject(segment_id, "by mistake")
    checkpoint = agent.state_dict()
    world.reissue_site_token()
    for _ in range(rebuild_count):
        world.rebuild_site()
    world.open_agent()
    world.call_node(world.site, RemoveAgent("learner"))
    (successor := world.open_agent()).load_state_dict(checkpoint)
    return list(successor.pull())


@pytest.mark.parametrize("rebuild_count", [1, 2])
def test_removal_covers_a_checkpoint_that_no_process_has_presented_since_a_reissue(world, rebuild_count):
    assert len(load_checkpoint_of_removed_agent(world, rebuild_count)) == 1


@pytest.mark.parametrize("reopen_count", [0, 1])
@pytest.mark.parametrize("is_replaced", [False, True])
def test_offline_load_by_a_long_removed_process_skips_no_segment(world, is_replaced, reopen_count):
    segment_ids, removed_agent = world.add_segments(2), world.open_agent()
    pull_segments(removed_agent, 2)
    removed_agent.commit()
    checkpoint = removed_agent.state_dict()
    world.site.take_backup()
    for _ in range(is_replaced * MAX_FENCED_SESSION_COUNT):  # The removal then lists only the creation ID.
        world.open_agent()
    world.call_node(world.site, RemoveAgent("learner"))
    for _ in range(MAX_FENCED_SESSION_COUNT + 1):
        successor = world.open_agent()
    world.roll_back_site(offline_seconds=20)
    with pytest.raises(AgentFencedError):
        removed_agent.load_state_dict(checkpoint)
    for _ in range(reopen_count):
        successor = world.open_agent()
    world.advance_time(60)
    with pytest.raises(AgentFencedError):
        removed_agent.commit()
    assert get_sorted_ids(successor.pull()) == sorted(segment_ids)
