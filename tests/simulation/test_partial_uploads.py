"""A hub's partial uploads: private, invisible, bounded, and acknowledged only as a verified whole (P1)."""

import asyncio

import pytest
from msgspec.structs import replace

from replayhub.errors import (
    AuthenticationError,
    ConflictError,
    HashMismatchError,
    InvalidRequestError,
    LimitExceededError,
    NotFoundError,
    OverloadedError,
    SegmentPrunedError,
)
from replayhub.hub.replication import partial_uploads
from replayhub.transport.messages.access import SetSiteAccess
from replayhub.transport.messages.replication import AbortUpload
from tests.harness.scripted_world import run_script


class Sender:
    def __init__(self, world, index=0, site_name="site-0"):
        self.hub = world.hubs[0]
        self.upload = replace(world.create_upload(index), upload_id=f"upload-{index}")
        self.data = world.oracle.payloads[self.upload.id]
        self.size = len(self.data)
        self.channel = world.create_channel(self.hub, site_name)

    async def send_range(self, start, stop, **fields):
        request = replace(self.upload, start=start, stop=stop, **fields)
        return await self.channel.put_range(request, self.data[start:stop], 10)

    async def commit(self):
        while (result := await self.send_range(self.size, self.size)).status == "received":
            pass
        return result


def count_incoming_bytes(world):
    return [hub.node.durable_files.incoming_bytes for hub in world.hubs if hub.node]


def test_ranges_may_overlap_repeat_and_arrive_in_any_order():
    async def run_scenario(world):
        sender = Sender(world)
        for start, stop in [(600, sender.size), (100, 300), (100, 300), (150, 200), (0, 120), (250, 700)]:
            await sender.send_range(start, stop)
        result = await sender.commit()  # The oracle checks both copies and the add.
        assert result.status == "saved"
        assert {hub.name for hub in world.list_holders(sender.upload.id)} == {sender.hub.name, result.second_hub}
        assert (await sender.send_range(0, 120)).status == (await sender.commit()).status == "saved"

    run_script(run_scenario)


def test_incomplete_upload_is_invisible_reserves_space_and_cannot_be_committed():
    async def run_scenario(world):
        sender = Sender(world)
        assert (await sender.send_range(0, sender.size - 1)).status == "received"
        await asyncio.sleep(5)
        assert count_incoming_bytes(world)[0] == sender.size
        with pytest.raises(ConflictError, match=f"lacks the bytes from offset {sender.size - 1}"):
            await sender.commit()
        with pytest.raises(NotFoundError):
            async with sender.channel.get_segment(sender.upload.id):
                pass
        assert not world.list_holders(sender.upload.id)

    run_script(run_scenario)


def test_damaged_range_fails_the_upload_at_both_hubs():
    async def run_scenario(world):
        sender = Sender(world)
        sender.data = sender.data[:500] + b"damage" + sender.data[506:]
        await sender.send_range(0, 600)
        with pytest.raises(HashMismatchError):
            await sender.send_range(600, sender.size)
            await sender.commit()
        await asyncio.sleep(1)
        assert not world.list_holders(sender.upload.id)
        assert not any(count_incoming_bytes(world))

    run_script(run_scenario)


def test_another_site_can_neither_continue_nor_abort_an_upload():
    async def run_scenario(world):
        sender, other = Sender(world), Sender(world, site_name="site-1")
        await sender.send_range(0, 400)
        with pytest.raises(ConflictError, match="expired"):
            await other.send_range(400, other.size, is_open=True)
        await other.channel.call(AbortUpload(sender.upload.upload_id))
        await sender.send_range(400, sender.size, is_open=True)
        assert (await sender.commit()).status == "saved"

    run_script(run_scenario)


@pytest.mark.parametrize("cause", ["abort", "prune", "suspension", "restart", "idleness"])
def test_partial_upload_vanishes(cause):
    async def run_scenario(world):
        sender = Sender(world)
        await sender.send_range(0, 400)
        await sender.send_range(500, 600)
        assert any(count_incoming_bytes(world))
        if cause == "abort":
            await sender.channel.call(AbortUpload(sender.upload.upload_id))
        elif cause == "prune":
            await world.prune_segments(world.hubs[1], [sender.upload.id])
        elif cause == "suspension":
            await world.create_channel(world.hubs[1]).call(SetSiteAccess("site-0", "suspended", "test"))
        elif cause == "restart":
            sender.hub.crash()
            sender.hub.start()
        await asyncio.sleep(32 if cause in ("restart", "idleness") else 2)
        assert not any(count_incoming_bytes(world))
        assert not sender.hub.node.upload_requests.partial_uploads.count_buffered_bytes()
        assert not sender.hub.node.upload_requests.upload_pool.active_count
        with pytest.raises({"prune": SegmentPrunedError, "suspension": AuthenticationError}.get(cause, ConflictError)):
            await sender.send_range(400, 500, is_open=True)

    run_script(run_scenario)


def test_upload_that_is_kept_active_expires():
    async def run_scenario(world):
        sender = Sender(world)
        with pytest.raises(ConflictError, match="expired"):
            for offset in range(4):
                await sender.send_range(offset, offset + 1)
                await asyncio.sleep(12)

    run_script(run_scenario)


def test_range_that_arrives_after_the_abort_opens_no_upload():
    async def run_scenario(world):
        sender = Sender(world)
        await sender.channel.call(AbortUpload(sender.upload.upload_id))
        with pytest.raises(ConflictError, match="aborted"):
            await sender.send_range(0, 400)
        assert not any(count_incoming_bytes(world))

    run_script(run_scenario)


def test_number_of_uploads_is_bounded_for_each_client(monkeypatch):
    async def run_scenario(world):
        first, second, third = (Sender(world, index) for index in range(3))
        for sender in (first, second):
            await sender.send_range(400, sender.size)
        with pytest.raises(OverloadedError, match="2 unfinished uploads"):
            await third.send_range(400, third.size)
        await Sender(world, 3, "site-1").send_range(400, 500)
        await first.send_range(0, 400)
        await first.commit()
        await third.send_range(400, third.size)

    monkeypatch.setattr(partial_uploads, "MAX_CLIENT_UPLOAD_COUNT", 2)
    run_script(run_scenario)


@pytest.mark.parametrize("limit_name", ["MAX_CLIENT_BUFFERED_BYTES", "MAX_BUFFERED_BYTES"])
def test_range_waits_while_the_buffers_are_full_unless_it_is_next(limit_name):
    async def run_scenario(world):
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(partial_uploads, limit_name, 300)
            sender = Sender(world)
            await sender.send_range(400, 600)
            last_range = asyncio.create_task(sender.send_range(600, sender.size))
            await asyncio.sleep(3)
            assert not last_range.done()
            assert sender.hub.node.upload_requests.partial_uploads.count_buffered_bytes() == 200
            await sender.send_range(0, 400)
            await last_range
            assert (await sender.commit()).status == "saved"

    run_script(run_scenario)


def test_invalid_ranges_are_refused(monkeypatch):
    async def run_scenario(world):
        sender = Sender(world)
        with pytest.raises(LimitExceededError, match="501 bytes"):
            await sender.send_range(0, 501)
        await sender.send_range(0, 100)
        with pytest.raises(InvalidRequestError, match=f"with {sender.size} bytes"):
            await sender.send_range(100, 200, size=sender.size + 1)
        sender.channel = world.create_channel(world.sites[0])
        with pytest.raises(InvalidRequestError, match="only whole segments"):
            await sender.send_range(0, sender.size)

    monkeypatch.setattr(partial_uploads, "MAX_RANGE_BYTES", 500)
    run_script(run_scenario)


@pytest.mark.parametrize(
    "get_runner", [lambda node: node.durable_files.incoming_runner, lambda node: node.database.runner]
)
def test_answers_state_how_long_a_write_has_waited(get_runner):
    async def run_scenario(world):
        sender, is_released = Sender(world), asyncio.Event()
        runner = get_runner(sender.hub.node)
        run_blocking = runner._run_blocking

        async def run_after_release(function):
            await is_released.wait()
            return await run_blocking(function)

        runner._run_blocking = run_after_release
        assert (await sender.send_range(0, 400)).disk_seconds < 0.5
        await sender.send_range(400, sender.size)
        await asyncio.sleep(2)
        result = await sender.send_range(sender.size, sender.size)
        assert result.status == "received"
        assert 1 < result.disk_seconds < 5
        is_released.set()
        assert (await sender.commit()).status == "saved"

    run_script(run_scenario)


def test_site_records_the_stages_and_hubs_of_a_save():
    async def run_scenario(world):
        upload, uploader = world.create_upload(0), world.sites[0].node.uploader
        await world.publish_segment(upload)
        await world.wait_until(lambda: upload.id in uploader.recent_saves)
        timings = uploader.recent_saves[upload.id]
        assert set(timings.hubs) == {hub.name for hub in world.list_holders(upload.id)}
        assert min(timings.upload_seconds, timings.store_seconds, timings.add_seconds) > 0

    run_script(run_scenario)
