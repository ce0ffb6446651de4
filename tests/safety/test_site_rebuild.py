"""Agents keep their progress, rejections and names when their site is rebuilt or restored."""

import contextlib

import pytest
from msgspec.structs import replace

from replayhub import AgentFencedError
from replayhub.transport.messages.agent import Checkpoint, Commit, OpenAgent
from replayhub.transport.messages.status import MAX_REJECTION_COUNT, GetStatus
from tests.harness import create_arrays, get_sorted_ids, publish_saved, pull_segments
from tests.harness.blocking_world import MIRROR_SECONDS


def test_fenced_process_stays_fenced_after_a_rebuild(world):
    fenced_agent, successor = world.open_agent(), world.open_agent()
    with pytest.raises(AgentFencedError):
        fenced_agent.commit()
    world.rebuild_site()
    with contextlib.suppress(AgentFencedError):
        fenced_agent.commit()
    successor.commit()


def test_restore_keeps_rejections_within_their_limit(world):
    agent, segment_ids = world.open_agent(), [f"{index:04x}" * 16 for index in range(MAX_REJECTION_COUNT + 2)]
    for segment_id in segment_ids[::2]:
        agent.reject(segment_id, "before the backup")
    world.site.take_backup()
    world.apply_prune(segment_ids[::2])
    for segment_id in segment_ids[1::2]:
        agent.reject(segment_id, "after the backup")
    world.rebuild_site(world.site.backup)
    [status] = world.call_node(world.site, GetStatus()).agents
    assert status.rejection_count <= MAX_REJECTION_COUNT


@pytest.mark.parametrize("world", [4], indirect=True)
def test_checkpoint_loads_after_a_hub_import_and_a_rebuild(world):
    dead_hubs, upload = world.hubs[2:], world.create_upload(0)
    world.advance_time(10)
    world.partition_machines([world.site, *dead_hubs])
    world.run_coroutine(world.publish_segment(upload))
    world.run_coroutine(world.wait_until(lambda: not world.site.node.outbox.entries))
    world.run_coroutine(world.wait_until(lambda: world.site.node.catalog.get_add(upload.id)))
    for hub in dead_hubs:
        world.destroy_machine(hub)
        world.remove_hub(hub)
    world.network.dropped_pairs.clear()
    imported_upload = replace(upload, site=world.site.name)  # As `hub import` sends it.
    world.run_coroutine(world.create_channel(world.hubs[0]).put_segment(imported_upload, world.read_chunks(upload)))
    world.advance_time(30)
    pull_segments(agent := world.open_agent(), 1)
    checkpoint = agent.state_dict()
    world.rebuild_site()
    agent = world.open_agent()
    agent.load_state_dict(checkpoint)
    assert not list(agent.pull())


def test_open_whose_response_was_lost_can_be_repeated_after_a_rebuild(world):
    world.call_node(world.site, OpenAgent("learner", "first" * 8))
    request = OpenAgent("learner", "second" * 8, previous_session="first" * 8)
    world.call_node(world.site, request)
    world.rebuild_site()
    checkpoint = world.call_node(world.site, request)
    expected = Checkpoint(*(getattr(checkpoint, name) for name in Checkpoint.__struct_fields__))
    assert world.call_node(world.site, Commit("learner", request.session, 1)) == expected


def test_rewind_after_the_backup_outlasts_a_restore(world):
    segment_ids, agent = world.add_segments(2), world.open_agent()
    pull_segments(agent, 2)
    agent.commit()
    world.site.take_backup()
    agent.rewind()
    world.rebuild_site(world.site.backup)
    assert get_sorted_ids(world.open_agent().pull()) == sorted(segment_ids)


def test_agent_that_only_a_backup_knows_skips_nothing_after_its_restore(world):
    world.partition_machines([world.site])
    world.open_agent(start="now")
    world.site.take_backup()
    world.reconnect_wiped_site()
    segment_ids = world.add_segments(1)
    world.rebuild_site(world.site.backup)
    assert get_sorted_ids(world.open_agent(start="now").pull()) == segment_ids


def test_commit_at_a_site_outlasts_the_report_of_its_stopped_clone(world):
    agent = world.open_agent()
    world.add_segments(2)
    world.site.take_backup()
    pull_segments(agent, 2)
    world.advance_time(MIRROR_SECONDS)
    clone = world.site.create_clone()
    clone.start()
    world.advance_time(MIRROR_SECONDS)
    clone.crash()
    agent.commit()
    world.advance_time(30)
    assert not list(world.open_agent().pull())


def test_running_agent_keeps_all_uncommitted_segments_across_a_rebuild(world, monkeypatch):
    monkeypatch.setattr("replayhub.client.session.MAX_BATCH_ID_COUNT", 4)
    world.add_segments(5)
    pull_segments(agent := world.open_agent(), 5)
    for _ in range(2):
        world.rebuild_site()
        assert not list(agent.pull())
    assert len(list(world.open_agent().pull())) == 5  # None was committed.


def test_second_publisher_is_not_delivered_its_own_segment_after_a_rebuild(world):
    arrays, agent = create_arrays(), world.open_agent()
    for publisher in (world.open_agent("first"), agent):
        publisher.publish(arrays, "liver").wait()
    agent.commit()
    world.rebuild_site()
    assert not list(agent.pull())


@pytest.mark.parametrize("is_report_void", [False, True])
def test_concurrent_repeat_is_restored_from_a_report_or_checkpoint(world, is_report_void):
    arrays, publishers = create_arrays(), [world.open_agent("first"), world.open_agent()]
    world.partition_machines([world.site])
    for publisher in publishers:
        publisher.publish(arrays, "liver")
    world.network.dropped_pairs.clear()
    world.advance_time(60)
    checkpoint = publishers[1].state_dict()
    publishers[1].commit()
    if is_report_void:
        world.reissue_site_token()
    world.rebuild_site()
    agent = world.open_agent()
    if is_report_void:
        agent.load_state_dict(checkpoint)
    assert not list(agent.pull())
    agent.rewind()
    assert len(list(agent.pull())) == 1
    assert len(list(world.open_agent("third").pull())) == 1


def test_rejections_that_a_checkpoint_merges_beyond_the_limit_stay_in_effect(world):
    agent, [segment_id] = world.open_agent(), world.add_segments(1)
    world.advance_time(MIRROR_SECONDS)
    agent.reject(segment_id, "before the checkpoint")
    checkpoint = agent.state_dict()
    world.reissue_site_token()
    world.rebuild_site()
    agent = world.open_agent()
    for index in range(MAX_REJECTION_COUNT):
        agent.reject(f"{index:064x}", "after the rebuild")
    agent.load_state_dict(checkpoint)
    world.rebuild_site()
    assert not list(world.open_agent(start="all").pull())


@pytest.mark.parametrize("load_count", [1, 2])
@pytest.mark.parametrize("has_successor", [False, True])
def test_load_before_the_start_does_not_change_the_owner(world, load_count, has_successor):
    agent = world.open_agent()
    checkpoint = agent.state_dict()
    world.site.take_backup()
    owner = world.open_agent("learner" if has_successor else "other")
    world.roll_back_site()
    for _ in range(load_count):
        with pytest.raises(AgentFencedError) if has_successor else contextlib.nullcontext():
            agent.load_state_dict(checkpoint)
    world.advance_time(30)
    with pytest.raises(AgentFencedError) if has_successor else contextlib.nullcontext():
        agent.commit()
    owner.commit()


@pytest.mark.parametrize("tasks", [None, ["liver"]])
@pytest.mark.parametrize("should_rewind", [False, True])
def test_restore_after_a_reissue_keeps_only_commits_that_were_not_rewound(world, should_rewind, tasks):
    publisher, agent = world.open_agent("publisher"), world.open_agent()

    def publish_and_commit():
        segment_ids = publish_saved(publisher, 2)
        world.advance_time(MIRROR_SECONDS)
        assert get_sorted_ids(agent.pull(tasks=tasks)) == sorted(segment_ids)
        agent.commit()
        return segment_ids

    earlier_ids = publish_and_commit()
    world.site.take_backup()
    expected_ids = publish_and_commit()
    if should_rewind:
        agent.rewind()
        expected_ids += earlier_ids
    world.reissue_site_token()
    world.rebuild_site(world.site.backup)
    assert get_sorted_ids(world.open_agent().pull()) == sorted(expected_ids)
