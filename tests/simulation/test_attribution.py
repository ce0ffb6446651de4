"""Only a publication attributes a segment to a site and an agent."""

import asyncio

import msgspec
import pytest

from replayhub.catalog.records import Add, Kind
from replayhub.errors import InvalidRequestError, UnavailableError
from replayhub.transport.messages.admin import RemoveHub
from replayhub.transport.messages.agent import GetReceipts
from replayhub.transport.messages.safety import SetSchemaPolicy
from replayhub.transport.messages.status import GetStatus, ListSegments, SegmentFilter
from tests.harness.scripted_world import list_segment_ids, run_script

COMPLETION_SECONDS = 40  # Several times what a hub needs to complete an interrupted upload.


def list_publishers(world, segment_id):
    lookups = [hub.node.catalog.look_up([segment_id]) for hub in world.hubs]
    return {(add.site, add.agent) for lookup in lookups for add in lookup.adds.get(segment_id, {}).values()}


async def store_interrupted_upload(world, hub, site_name, agent="producer"):
    upload = msgspec.structs.replace(world.create_upload(0), site=site_name, agent=agent, is_replica=True)
    await world.create_channel(hub, "hub-2").put_segment(upload, world.read_chunks(upload))
    return upload.id


async def isolate_cached_copy(world):
    """Leave site-1 with the only reachable copy of a segment of site-0, which hub-2 and hub-3 do not list."""
    first, second, *others = world.hubs
    for hub in others:
        hub.crash()
    upload = world.create_upload(0)
    await world.publish_segment(upload)
    await world.wait_until(lambda: upload.id in list_segment_ids(world.sites[1]))
    async with world.create_channel(world.sites[1]).get_segment(upload.id):
        pass
    await world.wait_until(lambda: not world.sites[0].node.outbox.entries)
    world.sites[0].crash()
    second.crash()
    world.oracle.has_unrepaired_loss = True
    del first.disk.durable.names[upload.id]
    await world.wait_until(lambda: world.sites[1].node.lost_segments.is_unavailable(upload.id))
    await asyncio.sleep(5)
    return upload.id


def test_cached_copy_of_another_site_does_not_enter_the_outbox():
    async def script(world):
        await isolate_cached_copy(world)
        assert (await world.create_channel(world.sites[1]).call(GetStatus())).outbox_count == 0

    run_script(script, hub_count=4)


def test_repair_from_a_cache_keeps_the_publisher():
    async def script(world):
        segment_id = await isolate_cached_copy(world)
        world.hubs[0].crash()
        for hub in world.hubs[2:]:
            hub.start()
        await asyncio.sleep(COMPLETION_SECONDS)
        await world.start_machines()
        assert list_publishers(world, segment_id) == {("site-0", "producer")}

    run_script(script, hub_count=4)


@pytest.mark.parametrize(("role", "expected_error"), [("hub", UnavailableError), ("site", InvalidRequestError)])
def test_repair_upload_of_an_unlisted_segment_is_refused(role, expected_error):
    async def script(world):
        upload = msgspec.structs.replace(world.create_upload(0), agent="replayhub-repair")
        channel = world.create_channel(world.machines[f"{role}-1"], "site-1" if role == "hub" else None)
        with pytest.raises(expected_error, match="repair"):
            await channel.put_segment(upload, world.read_chunks(upload))
        assert world.list_holders(upload.id) == []

    run_script(script)


@pytest.mark.parametrize("is_publication_first", [False, True])
@pytest.mark.parametrize(("site", "agent"), [("site-1", "replayhub-repair"), ("unknown", "unknown")])
def test_selectors_ignore_a_stored_add_that_no_publication_created(is_publication_first, site, agent):
    async def script(world):
        hub, upload = world.hubs[0], world.create_upload(0)
        await store_interrupted_upload(world, hub, "site-0")
        published = Add(bytes.fromhex(upload.id), "liver", upload.size, 100, "site-0", "producer", 1.8e9)
        adds = [published, msgspec.structs.replace(published, site=site, agent=agent)]
        world.oracle.observe_message = lambda _message: None  # It forbids the add of an earlier release.
        for add in adds if is_publication_first else reversed(adds):
            await hub.process.start_task(hub.node.author.publish_records(Kind.ADD, [add]))
        for sites, expected in [(None, ["site-0"]), (["site-0"], ["site-0"]), ([site], [])]:
            page = await world.create_channel(hub).call(ListSegments(SegmentFilter(sites=sites)))
            assert [entry.site for entry in page.segments] == expected

    run_script(script)


def test_adopted_file_is_reported_and_stays_unlisted_until_its_site_uploads_it():
    async def script(world):
        hub = world.hubs[0]
        segment_id = await store_interrupted_upload(world, hub, "site-0")
        hub.replace_disk((hub.disk.durable, hub.disk.cache, b""))
        hub.start()
        await asyncio.sleep(COMPLETION_SECONDS)
        assert list_publishers(world, segment_id) == set()
        holders = world.list_holders(segment_id)
        assert len(holders) == 2
        assert (await world.create_channel(holders[0]).call(GetStatus())).unlisted_ids == {"unknown": [segment_id]}

        await world.publish_segment(world.create_upload(0))
        await world.wait_until_settled()
        assert list_publishers(world, segment_id) == {("site-0", "producer")}
        assert (await world.create_channel(holders[0]).call(GetStatus())).unlisted_ids == {}

    run_script(script)


def test_drain_moves_a_replica_that_cannot_be_listed():
    async def script(world):
        hub = world.hubs[0]
        segment_id = await store_interrupted_upload(world, hub, "unknown", "unknown")
        await world.create_channel(world.hubs[1]).call(RemoveHub(hub.name))
        await world.wait_until(hub.node.membership.is_drained)
        assert world.list_holders(segment_id) == world.hubs[1:]
        assert list_publishers(world, segment_id) == set()

    run_script(script)


def test_interrupted_upload_is_listed_only_while_the_schemas_allow_it():
    async def script(world):
        channel = world.create_channel(world.hubs[0])
        segment_id = await store_interrupted_upload(world, world.hubs[0], "site-0")
        await channel.call(SetSchemaPolicy(is_required=True))
        await asyncio.sleep(COMPLETION_SECONDS)
        assert list_publishers(world, segment_id) == set()

        await channel.call(SetSchemaPolicy(is_required=False))
        await world.wait_until_settled()
        assert list_publishers(world, segment_id) == {("site-0", "producer")}

    run_script(script)


def test_held_segment_is_saved_once_hubs_without_the_schema_have_listed_it():
    async def script(world):
        site, upload = world.sites[0], world.create_upload(0)
        world.partition_machines([site])
        await world.publish_segment(upload)
        await asyncio.sleep(COMPLETION_SECONDS)
        await store_interrupted_upload(world, world.hubs[0], "site-0")
        world.partition_machines(world.hubs[:2])
        await asyncio.sleep(COMPLETION_SECONDS)
        await world.create_channel(world.hubs[2]).call(SetSchemaPolicy(is_required=True))
        world.network.dropped_pairs.clear()
        world.partition_machines(world.hubs[:2])
        await world.wait_until(lambda: site.node.get_status().held_count == 1)

        world.network.dropped_pairs.clear()
        await world.wait_until(lambda: upload.id in list_segment_ids(site))
        assert await world.create_channel(site).call(GetReceipts([upload.id], wait_seconds=5)) == ["saved"]

    run_script(script, hub_count=5)
