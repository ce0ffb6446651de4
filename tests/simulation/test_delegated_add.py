"""The second hub of a save creates the add, once both copies are durable (R4)."""

import asyncio

import pytest

from replayhub.catalog.records import Kind, get_kind
from replayhub.errors import UnavailableError
from replayhub.transport.messages.replication import CreateAdd
from tests.harness.scripted_world import list_segment_ids, run_script
from tests.regressions.test_lost_copies import start_upload


def list_authors(world):
    return [hub for hub in world.hubs if hub.node and Kind.ADD in map(get_kind, hub.node.catalog.own_streams)]


def find_second_hub(world, first_hub, upload):
    return world.machines[first_hub.node.list_sources(upload.id)[0].name]


def pause_storing(hub):
    """Return the events that `hub` sets before it syncs a replica, and that it then awaits."""
    paused, resumed, publish_replica = asyncio.Event(), asyncio.Event(), hub.node.replicas.publish_replica

    async def wait_and_publish(*arguments):
        paused.set()
        await resumed.wait()
        await publish_replica(*arguments)

    hub.node.replicas.publish_replica = wait_and_publish
    return paused, resumed


@pytest.mark.parametrize(("hub_count", "is_delegated"), [(3, True), (2, False)])
def test_second_hub_creates_the_only_add_if_a_third_can_confirm_it(hub_count, is_delegated):
    async def run_scenario(world):
        upload, first_hub = world.create_upload(0), world.hubs[0]
        assert await start_upload(world, first_hub, upload) == "saved"
        world.oracle.observe_saved(upload.id)
        add = first_hub.node.catalog.get_add(upload.id)
        assert (add.site, add.agent) == (world.sites[0].name, upload.agent)
        await asyncio.sleep(30)
        assert list_authors(world) == [find_second_hub(world, first_hub, upload) if is_delegated else first_hub]

    run_script(run_scenario, hub_count=hub_count)


@pytest.mark.parametrize("slow_hub", ["first", "second"])
def test_no_add_precedes_either_copy(slow_hub):
    async def run_scenario(world):
        upload, first_hub = world.create_upload(0), world.hubs[0]
        second_hub = find_second_hub(world, first_hub, upload)
        paused, resumed = pause_storing(first_hub if slow_hub == "first" else second_hub)
        upload_task = start_upload(world, first_hub, upload)
        await paused.wait()
        await asyncio.sleep(0.3)
        assert len(world.list_holders(upload.id)) == 1
        assert not list_authors(world)
        resumed.set()
        assert await upload_task == "saved"
        assert list_authors(world) == [second_hub]

    run_script(run_scenario)


@pytest.mark.parametrize("fault", ["refusal", "stall"])
def test_first_hub_creates_the_add_if_the_second_does_not(fault):
    async def run_scenario(world):
        async def fail_append(*_arguments):
            if fault == "stall":
                await asyncio.Event().wait()
            raise UnavailableError("Injected.")

        upload, first_hub = world.create_upload(0), world.hubs[0]
        find_second_hub(world, first_hub, upload).node.author.append_add = fail_append
        async with asyncio.timeout(2):
            assert await start_upload(world, first_hub, upload) == "saved"
        world.oracle.observe_saved(upload.id)
        assert list_authors(world) == [first_hub]

    run_script(run_scenario)


@pytest.mark.parametrize("had_copy", [False, True])
def test_hub_without_a_copy_creates_no_add(had_copy):
    async def run_scenario(world):
        upload, (sender, receiver, _) = world.create_upload(0), world.hubs
        if had_copy:
            await receiver.process.start_task(
                receiver.node.uploads.store_second_copy(upload, world.read_chunks(upload))
            )
            del receiver.disk.durable.names[upload.id]
        with pytest.raises(UnavailableError, match="no second copy"):
            await world.create_channel(receiver, sender.name).call(CreateAdd(upload), 2)
        assert not list_segment_ids(receiver)
        assert not list_authors(world)

    run_script(run_scenario)


@pytest.mark.parametrize("is_pruned", [False, True])
def test_second_hub_that_is_paused_before_its_add_loses_and_resurrects_nothing(is_pruned):
    async def run_scenario(world):
        upload, first_hub = world.create_upload(0), world.hubs[0]
        author = find_second_hub(world, first_hub, upload).node.author
        paused, resumed, append_add = asyncio.Event(), asyncio.Event(), author.append_add

        async def wait_and_append(*arguments):
            paused.set()
            await resumed.wait()
            return await append_add(*arguments)

        author.append_add = wait_and_append
        assert await start_upload(world, first_hub, upload) == "saved"
        assert paused.is_set()
        world.oracle.observe_saved(upload.id)
        await asyncio.sleep(120)  # Several scrub passes and every retry of repair.
        if is_pruned:
            await world.prune_segments(first_hub, [upload.id])
        resumed.set()
        await asyncio.sleep(10)
        await world.wait_until_settled()
        assert world.oracle.count_copies(upload.id) == (0 if is_pruned else 2)
        assert all((upload.id in list_segment_ids(hub)) != is_pruned for hub in world.hubs)

    run_script(run_scenario)
