"""One directed scenario for each safety check. `tests/mutants.py` names the scenario that fails without each check."""

import asyncio
import contextlib

import pytest
import zstandard
from msgspec.structs import replace

from replayhub.catalog.settings import HubMember
from replayhub.errors import (
    HashMismatchError,
    InvalidRequestError,
    ReplayHubError,
    SegmentPrunedError,
    UnavailableError,
)
from replayhub.transport.messages.admin import RemoveHub
from replayhub.transport.messages.replication import VouchForReplicas
from tests.harness.caps import SMALL_CAP, restart_hubs, save_at_site
from tests.harness.scripted_world import list_segment_ids, run_script
from tests.harness.stored_files import build_stored_file
from tests.simulation.agent import yield_once


def raise_unavailable(*_arguments, **_options):
    raise UnavailableError("An injected fault.")


async def upload_segment(world, hub, upload):
    await world.create_channel(hub, "site-0").put_segment(upload, world.read_chunks(upload))


async def send_second_copy(world, hub, upload, chunks):
    sender = next(other for other in world.hubs if other is not hub)
    upload = replace(upload, is_replica=True, site="site-0")
    return await world.create_channel(hub, sender.name).put_segment(upload, chunks)


async def start_second_copy(world, hub, upload):
    """Send all but the last byte to `hub`. Return a coroutine function that sends it, and returns the error or None."""
    data, may_finish = world.oracle.payloads[upload.id], asyncio.Event()

    async def generate_body():
        yield data[:-1]
        await may_finish.wait()
        yield data[-1:]

    async def finish_copy():
        may_finish.set()
        [result] = await asyncio.gather(sending, return_exceptions=True)
        return result if isinstance(result, Exception) else None

    sending = asyncio.create_task(send_second_copy(world, hub, upload, generate_body()))
    await asyncio.sleep(1)
    assert not sending.done()
    return finish_copy


def get_member_state(world, hub):
    return world.hubs[0].node.catalog.settings.get(HubMember, hub.name).state


def test_hubs_that_save_concurrently_store_two_copies_of_distinct_records():
    async def run_scenario(world):
        uploads = {hub: world.create_upload(index) for index, hub in enumerate(world.hubs)}
        await asyncio.gather(*(upload_segment(world, hub, upload) for hub, upload in uploads.items()))
        await world.wait_until_settled()
        assert list_segment_ids(world.sites[0]) == {upload.id for upload in uploads.values()}

    run_script(run_scenario)


def test_hub_that_was_rolled_back_reuses_no_dot():
    async def run_scenario(world):
        hub, informed_hub, uninformed_hub = world.hubs
        await asyncio.sleep(10)
        world.partition_machines([uninformed_hub])
        hub.take_backup()
        await asyncio.sleep(10)
        await upload_segment(world, hub, world.create_upload(0))
        world.network.dropped_pairs.clear()
        world.partition_machines([hub, uninformed_hub])
        hub.replace_disk(hub.backup)
        hub.disk.is_stale, world.oracle.has_unrepaired_loss = False, True
        world.oracle.undetected_rollback_names.add(hub.name)
        hub.start()
        await asyncio.sleep(20)
        await upload_segment(world, hub, world.create_upload(1))
        world.network.dropped_pairs.clear()
        await world.wait_until_settled()
        assert len(list_segment_ids(informed_hub)) == 2

    run_script(run_scenario)


def test_hub_that_lost_its_catalog_keeps_the_last_copy():
    async def run_scenario(world):
        [segment_id] = await world.save_segments(1)
        hub, partner = world.list_holders(segment_id)
        world.oracle.has_unrepaired_loss = True
        del partner.disk.durable.names[segment_id]
        hub.replace_disk((hub.disk.durable, hub.disk.cache, b""))
        await world.start_machines()
        assert world.oracle.count_copies(segment_id) == 2

    run_script(run_scenario)


def test_replica_stays_away_from_its_home_while_that_hub_is_down():
    async def run_scenario(world):
        world.hubs[-1].crash()
        await save_at_site(world, world.sites[0], 8)
        await asyncio.sleep(60)
        assert world.oracle.get_lowest_copy_count() == 2

    run_script(run_scenario, repair_delay_seconds=5)


def test_earlier_vouches_do_not_evict_a_copy_that_was_acknowledged_again():
    async def run_scenario(world):
        await world.publish_segment(upload := world.create_upload(0))
        await asyncio.sleep(10)
        homes = world.list_holders(upload.id)
        [surplus_hub] = (hub for hub in world.hubs if hub not in homes)
        vouches, may_answer = [], asyncio.Event()

        def delay_vouches(node, handle):
            async def handle_request(principal, request):
                if isinstance(request, VouchForReplicas) and may_answer.is_set():
                    raise_unavailable()
                response = await handle(principal, request)
                if isinstance(request, VouchForReplicas):
                    vouches.append(response)
                    await may_answer.wait()
                return response

            node.handle_request = handle_request

        for home in homes:
            delay_vouches(home.node, home.node.handle_request)
        await send_second_copy(world, surplus_hub, upload, world.read_chunks(upload))
        await world.wait_until(lambda: len(vouches) == 2)
        # The sender of this copy counts it, and cannot know whether the vouchers still have theirs.
        await send_second_copy(world, surplus_hub, upload, world.read_chunks(upload))
        may_answer.set()
        await asyncio.sleep(5)
        assert surplus_hub in world.list_holders(upload.id), "R6: an earlier vouch evicted an acknowledged copy"

    run_script(run_scenario)


def test_hub_refuses_bytes_that_do_not_match_their_id():
    async def run_scenario(world):
        upload = world.create_upload(0)
        data = world.oracle.payloads[upload.id][:-1] + b"\xff"
        with pytest.raises(HashMismatchError):
            await send_second_copy(world, world.hubs[0], upload, yield_once(data))
        assert not world.list_holders(upload.id)

    run_script(run_scenario)


def test_hub_refuses_a_compressed_file_that_matches_its_checksum_but_not_its_id():
    async def run_scenario(world):
        upload = world.create_upload(0)
        data = world.oracle.payloads[upload.id]
        content = build_stored_file(data, zstandard.compress(data[:-1] + b"\xff"))
        with pytest.raises(InvalidRequestError):
            await send_second_copy(world, world.hubs[0], replace(upload, size=len(content)), yield_once(content))
        assert not world.list_holders(upload.id)

    run_script(run_scenario)


@pytest.mark.parametrize("is_compressed", [False, True])
@pytest.mark.parametrize("server", ["hub", "hub without space", "site", "site without space"])
def test_node_never_forwards_the_whole_of_a_damaged_segment(server, is_compressed):
    async def run_scenario(world):
        upload, site = world.create_upload(0), world.sites[0]
        content = world.oracle.payloads[upload.id]
        content = build_stored_file(content) if is_compressed else content
        channel = world.create_channel(world.hubs[0], site.name)
        await channel.put_segment(replace(upload, size=len(content)), yield_once(content))
        await asyncio.sleep(5)
        world.oracle.has_unrepaired_loss = True
        for holder in (holders := world.list_holders(upload.id)):
            holder.disk.durable.names[upload.id].damage_byte()
        [hub] = (other for other in world.hubs if other not in holders)
        machine, token = (hub, site.name) if server.startswith("hub") else (site, None)
        for other in world.machines.values():
            other.node.cache.discard([upload.id])
        await asyncio.sleep(1)
        if server.endswith("without space"):
            machine.node.cache.files.volume.get_free_bytes = lambda: 0
        start_bytes, received = machine.node.downloader.downloaded_bytes, b""
        with contextlib.suppress(ReplayHubError):
            async with world.create_channel(machine, token).get_segment(upload.id) as download:
                async for chunk in download.chunks:
                    received += chunk
        assert machine.node.downloader.downloaded_bytes > start_bytes
        assert len(received) < upload.size, "R7: a reader received the last byte of a damaged segment"

    run_script(run_scenario, block_bytes=256)


def test_add_that_arrives_after_its_prune_is_not_listed():
    async def run_scenario(world):
        upload = world.create_upload(0)
        world.partition_machines(world.hubs[:2])
        await asyncio.sleep(10)
        await upload_segment(world, world.hubs[0], upload)
        await world.prune_segments(world.hubs[2], [upload.id])
        world.network.dropped_pairs.clear()
        await world.wait_until_settled()
        assert not any(map(list_segment_ids, world.machines.values()))

    run_script(run_scenario, hub_count=4)


def test_segment_that_is_pruned_during_its_transfer_is_not_stored():
    async def run_scenario(world):
        hub, upload = world.hubs[0], world.create_upload(0)
        finish_copy = await start_second_copy(world, hub, upload)
        await world.prune_segments(hub, [upload.id])
        error = await finish_copy()
        assert not world.list_holders(upload.id), "R8: a hub stored a pruned segment"
        assert isinstance(error, SegmentPrunedError)

    run_script(run_scenario)


def test_returning_site_gets_a_prune_no_later_than_the_gap_of_its_add():
    async def run_scenario(world):
        world.partition_machines(world.sites[1:])
        await save_at_site(world, world.sites[0], 4)
        await world.prune_segments(world.hubs[0], sorted(world.oracle.saved_ids)[:2])
        await asyncio.sleep(10)
        world.network.dropped_pairs.clear()
        await world.wait_until_settled()
        assert len(list_segment_ids(world.sites[1])) == 2

    run_script(run_scenario)


def test_cap_prunes_remove_only_the_excess():
    async def run_scenario(world):
        await save_at_site(world, world.sites[0], 30)
        await world.wait_until_settled()
        assert world.counts["R10: cap prune"] > 1

    run_script(run_scenario, storage_cap=10_000)


def test_lower_caps_prune_nothing_without_consent(hub_options):
    async def run_scenario(world):
        await world.save_segments(20)
        await restart_hubs(world.hubs, hub_options, SMALL_CAP)
        assert not world.oracle.pruned_ids, "R10: caps pruned without consent"

    run_script(run_scenario)


@pytest.mark.parametrize("disk", ["empty", "replaced"])
def test_hub_with_an_old_disk_lists_nothing_until_it_has_synced_with_every_member(disk):
    async def run_scenario(world):
        hub, partner, uninformed_hub = world.hubs
        if disk == "replaced":  # The disk from before a rebuild returns, and looks current.
            hub.take_backup()
            hub.replace_disk()
            world.oracle.has_unrepaired_loss = True
            await world.start_machines()
            await asyncio.sleep(5)
        world.partition_machines([hub, partner])
        await asyncio.sleep(10)
        await upload_segment(world, hub, upload := world.create_upload(0))
        await asyncio.sleep(1)
        world.network.dropped_pairs.clear()
        world.partition_machines([partner])
        world.oracle.has_unrepaired_loss = True
        hub.replace_disk(hub.backup)
        hub.disk.is_stale = disk == "empty"
        hub.start()
        await asyncio.sleep(30)
        assert not hub.node.is_ready
        world.network.dropped_pairs.clear()
        await world.wait_until_settled()
        assert list_segment_ids(hub) == list_segment_ids(uninformed_hub) == {upload.id}

    run_script(run_scenario)


def test_hub_leaves_only_after_its_replicas_have_moved():
    async def run_scenario(world):
        segment_ids, (*others, hub) = await world.save_segments(6), world.hubs
        volumes = [other.node.durable_files.volume for other in others]
        for volume in volumes:
            volume.create_temporary_file = raise_unavailable
        await world.create_channel(others[0]).call(RemoveHub(hub.name))
        await asyncio.sleep(20)
        assert get_member_state(world, hub) == "leaving", "R13: a hub left with one of two copies"
        for volume in volumes:
            del volume.create_temporary_file
        await world.wait_until(lambda: get_member_state(world, hub) == "removed")
        world.destroy_machine(hub)
        assert all(world.oracle.count_copies(segment_id) == 2 for segment_id in segment_ids)

    run_script(run_scenario)


def test_leaving_hub_awaits_its_incoming_copy_and_then_refuses_it():
    async def run_scenario(world):
        hub, upload = world.hubs[-1], world.create_upload(0)
        finish_copy = await start_second_copy(world, hub, upload)
        await world.create_channel(world.hubs[0]).call(RemoveHub(hub.name))
        await asyncio.sleep(20)
        assert get_member_state(world, hub) == "leaving", "R13: a hub left during a transfer"
        assert isinstance(await finish_copy(), UnavailableError), "R13: a leaving hub acknowledged a copy"
        await world.wait_until(lambda: get_member_state(world, hub) == "removed")

    run_script(run_scenario)


@pytest.mark.parametrize("fault", ["crash", "wipe"])
def test_site_hands_no_segment_twice_as_unseen_after_a_fault(fault):
    async def run_scenario(world):
        agent = world.agents[1]
        await agent.save_checkpoint()
        segment_ids = await world.save_segments(3)
        await asyncio.sleep(10)
        world.partition_machines([agent.site])  # No hub hears of the pull.
        await agent.pull_segments(abandon_probability=1.0)
        agent.site.crash()
        if fault == "wipe":
            agent.site.replace_disk()
        world.network.dropped_pairs.clear()
        await world.start_machines()
        await agent.restart()
        await world.check_learning_is_complete(agent)
        assert agent.learned_ids == set(segment_ids)

    run_script(run_scenario)


def test_checkpoint_omits_segments_that_were_handed_but_not_yielded():
    async def run_scenario(world):
        agent, segment_ids = world.agents[1], await world.save_segments(3)
        await agent.pull_segments(abandon_probability=1.0)
        await agent.save_checkpoint()
        await agent.restart()
        await world.check_learning_is_complete(agent)
        assert agent.learned_ids == set(segment_ids)

    run_script(run_scenario)


def test_segment_whose_download_fails_is_handed_later():
    async def run_scenario(world):
        for hub in world.hubs:
            hub.node.check_read_access = raise_unavailable
        agent, segment_ids = world.agents[1], await world.save_segments(3)
        for _ in range(3):
            with contextlib.suppress(UnavailableError):
                await agent.pull_segments()
        assert not agent.learned_ids
        for hub in world.hubs:
            del hub.node.check_read_access
        await world.check_learning_is_complete(agent)
        assert agent.learned_ids == set(segment_ids)

    run_script(run_scenario)
