"""Agents keep their progress, rejections and names when their site is rebuilt or restored."""

import contextlib

import pytest
from msgspec.structs import replace

from replayhub import AgentFencedError, InvalidCheckpointError
from replayhub.transport.messages.status import MAX_REJECTION_COUNT
from tests.harness import create_arrays, get_sorted_ids, pull_segments


@pytest.mark.xfail(strict=True, raises=AgentFencedError, reason="SI5: the fenced process fences its successor")
def test_fenced_process_stays_fenced_after_a_rebuild(world):
    fenced_agent, successor = world.open_agent(), world.open_agent()
    with pytest.raises(AgentFencedError):
        fenced_agent.commit()
    world.rebuild_site()
    with contextlib.suppress(AgentFencedError):
        fenced_agent.commit()
    successor.commit()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SI8: a reissue voids the mirrored rejections")
def test_rejections_outlast_a_reissue_and_rebuild(world):
    agent, (rejected_id, other_id) = world.open_agent(), world.add_segments(2)
    agent.reject(rejected_id, "other columns")
    checkpoint = agent.state_dict()
    world.reissue_site_token()
    world.rebuild_site()
    agent = world.open_agent()
    agent.load_state_dict(checkpoint)
    assert get_sorted_ids(agent.pull()) == [other_id]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K24: a reissue voids the mirrored commits")
def test_commits_outlast_a_reissue_and_rebuild(world):
    world.add_segments(2)
    pull_segments(world.open_agent(auto_commit=True), 2)
    world.reissue_site_token()
    world.rebuild_site()
    assert not list(world.open_agent().pull())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="CN1: start is applied again, and skips segments")
@pytest.mark.parametrize("start", ["now", 1])
def test_existing_name_skips_nothing_after_a_reissue_and_rebuild(world, start):
    world.open_agent(start=start).commit()
    segment_ids = world.add_segments(2)
    world.reissue_site_token()
    world.rebuild_site()
    assert get_sorted_ids(world.open_agent(start=start).pull()) == sorted(segment_ids)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SI9: only the site records a repeated publication")
def test_second_publisher_is_not_delivered_its_own_segment_after_a_rebuild(world):
    arrays, agent = create_arrays(), world.open_agent()
    for publisher in (world.open_agent("first"), agent):
        publisher.publish(arrays, "liver").wait()
    agent.commit()
    world.rebuild_site()
    assert not list(agent.pull())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K23: an agent retains only 4,096 uncommitted IDs")
def test_running_agent_keeps_all_uncommitted_segments_across_a_rebuild(world, monkeypatch):
    monkeypatch.setattr("replayhub.client.session.MAX_BATCH_ID_COUNT", 4)
    world.add_segments(5)
    pull_segments(agent := world.open_agent(), 5)
    world.rebuild_site()
    assert not list(agent.pull())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SI11: merged rejections make the status undecodable")
def test_restore_keeps_rejections_within_their_limit(world):
    agent, segment_ids = world.open_agent(), [f"{index:04x}" * 16 for index in range(MAX_REJECTION_COUNT + 2)]
    for segment_id in segment_ids[::2]:
        agent.reject(segment_id, "before the backup")
    world.site.take_backup()
    world.apply_prune(segment_ids[::2])
    for segment_id in segment_ids[1::2]:
        agent.reject(segment_id, "after the backup")
    world.rebuild_site(world.site.backup)
    [status] = world.site.node.get_status().agents
    assert status.rejection_count <= MAX_REJECTION_COUNT


@pytest.mark.xfail(strict=True, raises=InvalidCheckpointError, reason="OP7: it covers records of the removed hubs")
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
