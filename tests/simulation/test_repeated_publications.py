"""A repeated publication is queued durably, and only a hub's answer to its upload makes it saved."""

import asyncio

import pytest

from replayhub.errors import InvalidRequestError, NotFoundError, OutboxFullError, StorageFullError
from replayhub.transport.messages.agent import Flush, GetReceipts
from replayhub.transport.messages.safety import AcknowledgeLosses, DiscardOutbox
from tests.harness import create_arrays
from tests.harness.scripted_world import run_script


@pytest.mark.parametrize("stopped_hub_count", [1, 2])
def test_repeat_of_a_lost_segment_is_queued_while_no_hub_can_save(stopped_hub_count):
    async def script(world):
        segment_ids, channel = await world.save_segments(1), world.create_channel(world.sites[0])
        for hub in world.hubs[:stopped_hub_count]:
            hub.crash()
        await asyncio.sleep(60)
        for hub in world.hubs:
            hub.disk.durable.names.clear()
        await world.publish_segment(world.create_upload(0))
        assert list(world.sites[0].disk.durable.synced_names) == segment_ids
        assert await channel.call(GetReceipts(segment_ids)) == ["queued"]
        assert await channel.call(Flush("producer")) == 1

    run_script(script, hub_count=2)


def test_repeat_needs_no_space_in_the_cache(monkeypatch):
    def fail_creation(*_):
        raise StorageFullError("The disk of the cache is full.")

    async def script(world):
        segment_ids, channel = await world.save_segments(1), world.create_channel(world.sites[0])
        upload = world.create_upload(0)
        monkeypatch.setattr(world.sites[0].node.cache, "create_incoming", fail_creation)
        await channel.put_segment(upload, world.read_chunks(upload))
        assert await channel.call(GetReceipts(segment_ids, 10)) == ["saved"]

    run_script(script, hub_count=2)


async def fill_outbox(world):
    """Save upload 0, and fill the outbox with upload 1 while no hub can save."""
    await world.save_segments(1)
    world.sites[0].node.outbox.capacity_bytes = world.create_upload(1).size
    world.hubs[0].crash()
    await world.publish_segment(world.create_upload(1))


@pytest.mark.parametrize(("index", "expected_indexes"), [(0, [1, 0]), (1, [1])], ids=["saved", "queued"])
def test_full_outbox_accepts_a_repeat(index, expected_indexes):
    async def script(world):
        await fill_outbox(world)
        site, upload = world.sites[0], world.create_upload(index)
        await world.create_channel(site).put_segment(upload, world.read_chunks(upload))
        assert list(site.node.outbox.entries) == [world.create_upload(item).id for item in expected_indexes]

    run_script(script, hub_count=2)


def restart_site(world):
    world.site.crash()
    world.site.start()
    world.advance_time(20)


@pytest.mark.parametrize("restarts", [False, True])
def test_repeats_and_new_segments_have_separate_limits(world, restarts):
    agent, arrays = world.open_agent(timeout=3), [create_arrays() for _ in range(4)]
    for item in arrays[:2]:
        agent.publish(item, "liver").wait()
    world.partition_machines([world.site])
    agent.publish(arrays[0], "liver")
    if restarts:
        restart_site(world)
    world.site.node.outbox.capacity_bytes = world.site.node.outbox.used_bytes
    agent.publish(arrays[2], "liver")
    for item in (arrays[1], arrays[3]):
        with pytest.raises(OutboxFullError):
            agent.publish(item, "liver")


@pytest.mark.parametrize("restarts", [False, True])
def test_each_receipt_has_the_status_of_its_own_publication(world, monkeypatch, restarts):
    agent, arrays, receipts = world.open_agent(), create_arrays(), []
    for _ in range(2):  # No request tells these receipts that they are saved.
        receipts.append(agent.publish(arrays, "liver"))
        world.advance_time(10)
    with monkeypatch.context() as patch:
        patch.setattr("replayhub.site.outbox.uploader.Uploader._list_hubs", lambda _self: [])
        receipts.append(agent.publish(arrays, "liver"))
        if restarts:
            restart_site(world)
        start_time = world.loop.time()
        receipts[0].wait()
        assert world.loop.time() - start_time < 1
        assert [receipt.status for receipt in receipts] == ["saved", "saved", "queued"]
        with pytest.raises(TimeoutError):
            agent.flush(3)
    restart_site(world)
    agent.flush()
    assert [receipt.status for receipt in receipts] == ["saved"] * 3


@pytest.mark.parametrize("is_uploaded_before_the_loss", [False, True])
def test_saved_repeat_outlasts_the_database(world, is_uploaded_before_the_loss):
    agent, arrays = world.open_agent(), create_arrays()
    agent.publish(arrays, "liver").wait()
    if not is_uploaded_before_the_loss:
        world.partition_machines([world.site])
    receipt = agent.publish(arrays, "liver")
    if is_uploaded_before_the_loss:
        agent.flush()
    world.site.take_backup()
    world.site.crash()
    world.network.dropped_pairs.clear()
    world.rebuild_site((*world.site.backup[:2], b""))
    world.advance_time(30)
    assert receipt.status == "saved"


def test_receipt_ids_must_match_the_segment_ids(world):
    with pytest.raises(InvalidRequestError, match="receipt_ids has 2 items, but ids has 1"):
        world.call_node(world.site, GetReceipts(["a" * 64], receipt_ids=["first", None]))


def test_repeat_of_a_lost_segment_is_not_saved_by_the_loss_of_its_file():
    async def script(world):
        segment_ids, site = await world.save_segments(1), world.sites[0]
        for hub in world.hubs:
            hub.crash()
        await world.publish_segment(world.create_upload(0))
        for machine in (*world.hubs, site):
            machine.disk.durable.names.clear()
        await world.wait_until(lambda: not site.node.outbox.entries)
        return await world.create_channel(site).call(GetReceipts(segment_ids))

    assert run_script(script, hub_count=2) != ["saved"]


@pytest.mark.parametrize("request_type", [AcknowledgeLosses, DiscardOutbox])
def test_only_an_upload_saves_a_repeat_whose_file_was_lost(world, request_type):
    agent, arrays = world.open_agent(), create_arrays()
    agent.publish(arrays, "liver").wait()
    world.advance_time(10)
    world.partition_machines([world.site])
    receipt = agent.publish(arrays, "liver")
    world.site.disk.durable.names.clear()
    world.advance_time(20)
    with pytest.raises(NotFoundError, match="lost 1 unsaved segment"):
        agent.flush()
    world.call_node(world.site, request_type([receipt.segment_id]))
    with pytest.raises(NotFoundError):
        receipt.wait()
    world.network.dropped_pairs.clear()
    agent.publish(arrays, "liver").wait(300)
    assert receipt.status == "saved"


def lose_repeated_publication(world):
    """Save a segment, publish it again at a partitioned site, and delete its outbox file. Return both receipts."""
    agent, arrays = world.open_agent(), create_arrays()
    first_receipt = agent.publish(arrays, "liver")
    world.advance_time(10)
    world.partition_machines([world.site])
    second_receipt = agent.publish(arrays, "liver")
    world.site.disk.durable.names.clear()
    world.advance_time(20)
    return first_receipt, second_receipt


def test_first_receipt_stays_saved_after_the_loss_of_a_repeat(world):
    receipt, _ = lose_repeated_publication(world)
    assert receipt.status == "saved"


def lose_repeat_and_database(world):
    _, receipt = lose_repeated_publication(world)
    for hub in world.hubs:
        hub.disk.durable.names.clear()
        hub.disk.cache.names.clear()
    world.site.crash()
    world.network.dropped_pairs.clear()
    world.rebuild_site()
    return receipt


def test_repeat_of_a_lost_segment_is_not_saved_by_the_loss_of_the_database(world):
    receipt = lose_repeat_and_database(world)
    with pytest.raises(NotFoundError):
        receipt.wait()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="RC1: a request without receipt_ids follows the listing.")
def test_request_without_receipt_ids_does_not_confirm_a_lost_repeat(world):
    receipt = lose_repeat_and_database(world)
    assert world.call_node(world.site, GetReceipts([receipt.segment_id])) != ["saved"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="RC1: an add that the site lists late counts as a save.")
def test_late_listing_of_a_lost_segment_does_not_confirm_a_lost_publication():
    async def script(world):
        (site, other_site), upload = world.sites, world.create_upload(0)
        world.oracle.require = lambda _condition, _message: None  # The script itself destroys both replicas.
        world.partition_machines([site])
        await world.publish_segment(upload, other_site)
        await world.wait_until(lambda: not other_site.node.outbox.entries)
        other_site.crash()
        for hub in world.hubs:
            hub.disk.durable.names.clear()
            hub.disk.cache.names.clear()
        result = await world.publish_segment(upload, site)
        site.disk.durable.names.clear()
        await world.wait_until(lambda: site.node.outbox.lost_entries)
        world.network.dropped_pairs.clear()
        await world.wait_until(lambda: site.node.catalog.get_add(upload.id))
        await asyncio.sleep(30)
        return await world.create_channel(site).call(GetReceipts([upload.id], receipt_ids=[result.receipt_id]))

    assert run_script(script) != ["saved"]


def test_receipt_stays_saved_after_the_discard_of_a_repeat_by_another_agent(world):
    arrays = create_arrays()
    receipt, second_agent = world.open_agent("first").publish(arrays, "liver"), world.open_agent("second")
    world.advance_time(10)
    world.partition_machines([world.site])
    second_agent.publish(arrays, "liver")
    world.call_node(world.site, DiscardOutbox([receipt.segment_id]))
    world.network.dropped_pairs.clear()
    world.advance_time(60)
    assert receipt.status == "saved"


@pytest.mark.xfail(strict=True, raises=NotFoundError, reason="HO2: only the site's database confirms a repeat.")
def test_saved_repeat_stays_saved_after_a_restore(world):
    arrays = create_arrays()
    world.open_agent("first").publish(arrays, "liver").wait()
    world.advance_time(1)  # A backup that still had the outbox file would upload it again.
    world.site.take_backup()
    receipt = world.open_agent("second").publish(arrays, "liver")
    world.advance_time(10)
    world.rebuild_site(world.site.backup)
    receipt.wait()
