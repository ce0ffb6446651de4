"""Sites report the segments whose adds only removed hubs stored."""

import pytest

from replayhub.catalog.settings import HubMember
from replayhub.transport.messages.admin import AbandonedSegments, ListAbandonedSegments, RemoveHub
from replayhub.transport.messages.status import GetStatus, SegmentFilter

pytestmark = pytest.mark.parametrize("world", [4], indirect=True)


def abandon_segment(world, *, is_site_running=True, earlier_uploads=()):
    for hub in world.hubs[:2]:
        hub.crash()
    for upload in (*earlier_uploads, world.create_upload(0)):
        world.run_coroutine(world.publish_segment(upload))
        world.run_coroutine(world.wait_until(lambda key=upload.id: key in world.site.node.cache))
        world.run_coroutine(world.wait_until(lambda key=upload.id: world.site.node.catalog.get_add(key)))
    if not is_site_running:
        world.site.crash()
    for hub in (removed_hubs := world.hubs[2:]):
        world.destroy_machine(hub)
    for hub in world.hubs[:2]:
        hub.start()
    world.advance_time(20)
    for hub in removed_hubs:
        world.call_node(world.hubs[0], RemoveHub(hub.name, is_dead=True, abandon_last_copies=True))
    world.advance_time(5)
    return upload


def list_abandoned(world, **selectors):
    return world.call_node(world.hubs[0], ListAbandonedSegments(SegmentFilter(**selectors)))


def test_hub_names_the_matching_segments_after_its_restart_without_the_site(world):
    upload = abandon_segment(world)
    world.site.crash()
    world.hubs[0].crash()
    world.hubs[0].start()
    world.advance_time(10)
    assert list_abandoned(world, tasks=["liver"]) == AbandonedSegments([upload.id], [], [])
    assert list_abandoned(world, tasks=["brain"]) == AbandonedSegments([], [], [])


def test_truncated_report_is_named_until_its_segments_are_listed_again(world, monkeypatch):
    for module in ("site.catalog.orphaned_adds", "hub.membership.recall_requests"):
        monkeypatch.setattr(f"replayhub.{module}.MAX_ABANDONED_ADD_COUNT", 1)
    upload = abandon_segment(world)
    assert list_abandoned(world, tasks=["liver"]) == AbandonedSegments([upload.id], [world.site.name], [])
    world.run_coroutine(world.publish_segment(upload))
    world.advance_time(15)
    assert list_abandoned(world) == AbandonedSegments([], [], [])


def test_site_that_is_down_since_the_removal_is_named_until_it_reports(world):
    upload = abandon_segment(world, is_site_running=False)
    assert list_abandoned(world) == AbandonedSegments([], [], [world.site.name])
    world.site.start()
    world.advance_time(30)
    assert list_abandoned(world) == AbandonedSegments([upload.id], [], [])


def test_truncated_report_is_named_only_if_an_omitted_segment_may_match(world, monkeypatch):
    for module in ("site.catalog.orphaned_adds", "hub.membership.recall_requests"):
        monkeypatch.setattr(f"replayhub.{module}.MAX_ABANDONED_ADD_COUNT", 1)
    uploads = [world.create_upload(1, "spleen")]
    uploads.append(abandon_segment(world, earlier_uploads=uploads))
    first_time, last_time = (world.site.node.catalog.get_add(upload.id).time for upload in uploads)
    for selectors in ({"tasks": ["liver"]}, {"tasks": ["spleen"]}, {"since": last_time}, {"until": first_time + 1}):
        assert list_abandoned(world, **selectors).truncated_sites == [world.site.name]
    for selectors in ({"tasks": ["brain"]}, {"agents": ["other"]}, {"since": last_time + 1}, {"until": 1.0}):
        assert list_abandoned(world, **selectors) == AbandonedSegments([], [], [])


def test_site_names_and_keeps_its_cached_copy_until_a_hub_lists_the_segment(world):
    upload = abandon_segment(world)
    assert world.call_node(world.site, GetStatus()).abandoned_ids == [upload.id]
    world.site.crash()
    world.partition_machines([world.site])
    world.site.start()
    world.advance_time(10)
    assert world.site.node.cache.may_be_last_copy(upload.id)

    world.network.dropped_pairs.clear()
    world.run_coroutine(world.publish_segment(upload))
    world.advance_time(60)

    assert not world.site.node.cache.may_be_last_copy(upload.id)
    assert world.call_node(world.site, GetStatus()).abandoned_ids == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="GO7: no site uploads a segment that no hub lists")
def test_cached_copy_returns_to_the_hubs(world):
    upload = abandon_segment(world)
    world.advance_time(120)
    assert world.hubs[0].node.catalog.get_add(upload.id)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="HO3: 0.1.0 records a drain like an unchecked removal.")
def test_drain_by_the_first_release_needs_no_report(world):
    world.advance_time(10)
    world.site.crash()
    hub = world.hubs[-1]
    member = HubMember(name=hub.name, url=f"https://{hub.name}", state="leaving")  # 0.1.0 writes no `successors`.
    world.publish_setting(world.hubs[0], member)
    world.run_coroutine(world.wait_until(world.hubs[0].node.catalog.settings.list_removed_hub_names))
    assert list_abandoned(world).unreported_sites == []


def test_sample_omits_an_abandoned_segment_without_a_cached_copy(world):
    upload = abandon_segment(world)
    world.run_coroutine(world.publish_segment(listed_upload := world.create_upload(1)))
    world.advance_time(10)
    world.site.node.cache.discard([upload.id])
    samples = world.open_agent(timeout=10).create_reader().sample_segments(8)
    assert {segment.id for segment in samples} == {listed_upload.id}


def test_sample_omits_the_abandoned_segments_beyond_the_report_until_they_return(world, monkeypatch):
    monkeypatch.setattr("replayhub.site.catalog.orphaned_adds.MAX_ABANDONED_ADD_COUNT", 1)
    uploads = [world.create_upload(index) for index in (1, 2, 3)]
    uploads.append(abandon_segment(world, earlier_uploads=uploads))
    cached_upload, returned_upload = uploads[:2]
    world.advance_time(10)
    world.site.node.cache.discard(upload.id for upload in uploads[1:])
    reader = world.open_agent(timeout=10).create_reader()
    assert {segment.id for segment in reader.sample_segments(8)} == {cached_upload.id}

    world.run_coroutine(world.publish_segment(returned_upload))
    world.advance_time(10)
    world.site.node.cache.discard([returned_upload.id])

    assert {segment.id for segment in reader.sample_segments(8)} == {cached_upload.id, returned_upload.id}
