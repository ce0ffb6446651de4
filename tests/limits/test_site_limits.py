"""The limits on a site's agents, rejections and outbox entries are exact, and their remedies work."""

import asyncio

import pytest

from replayhub.errors import LimitExceededError, OutboxFullError
from replayhub.site.outbox.entry import OutboxEntry
from replayhub.transport.messages.agent import OpenAgent, RejectSegment
from replayhub.transport.messages.base import Upload
from replayhub.transport.messages.safety import DiscardOutbox, RemoveAgent
from tests.harness.scripted_world import run_script


def test_agent_limit_holds_for_concurrent_opens():
    async def open_agents(world):
        channel = world.create_channel(world.sites[0])
        await channel.call(OpenAgent("first", "session"))
        requests = [channel.call(OpenAgent(f"agent-{index}", "session")) for index in range(1010)]
        results = await asyncio.gather(*requests, return_exceptions=True)
        assert sum(not isinstance(result, Exception) for result in results) == 999
        with pytest.raises(LimitExceededError, match="1000 agent names"):
            await channel.call(OpenAgent("last", "session"))

        await channel.call(OpenAgent("first", "next-session"))
        await channel.call(RemoveAgent("first"))
        await channel.call(OpenAgent("last", "session"))

    run_script(open_agents)


def test_rejection_limit_counts_only_live_segments():
    async def reject_segments(world):
        channel = world.create_channel(world.sites[0])
        [saved_id] = await world.save_segments(1)
        await channel.call(OpenAgent("learner", "session"))
        for segment_id in [saved_id, *(f"{index:064x}" for index in range(999)), saved_id]:
            await channel.call(RejectSegment("learner", "session", segment_id, "malformed"))
        excess = RejectSegment("learner", "session", "f" * 64, "malformed")
        with pytest.raises(LimitExceededError, match="1000 live segments"):
            await channel.call(excess)

        await world.prune_segments(world.hubs[0], [saved_id])
        await world.wait_until_settled()
        await channel.call(excess)

    run_script(reject_segments)


def test_outbox_entry_limit():
    async def fill_outbox(world):
        site, last, excess = world.sites[0], world.create_upload(0), world.create_upload(1)
        channel = world.create_channel(site)
        world.partition_machines([site])
        await world.wait_until(lambda: not site.node.links.list_reachable())
        uploads = (Upload(f"{index:064x}", 100, "producer") for index in range(99_999))  # Without files, for speed.
        site.node.outbox.entries.update((upload.id, OutboxEntry(upload, 0.0)) for upload in uploads)
        await channel.put_segment(last, world.read_chunks(last))
        with pytest.raises(OutboxFullError, match="holds 100000 unsaved segments"):
            await channel.put_segment(excess, world.read_chunks(excess))

        await channel.call(DiscardOutbox(["0" * 64]))
        assert (await channel.put_segment(excess, world.read_chunks(excess))).status == "queued"

    run_script(fill_outbox)
