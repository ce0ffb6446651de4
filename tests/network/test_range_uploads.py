"""Ranges of an upload over HTTPS, between real processes."""

import asyncio

import pytest
from msgspec.structs import replace

from replayhub.errors import InvalidRequestError, UnreachableError
from replayhub.transport import client
from replayhub.transport.messages.base import Upload
from replayhub.transport.messages.safety import DiscardOutbox
from tests.harness import create_arrays, create_segment, wait_until
from tests.harness.waiting import TIMEOUT_SECONDS


def test_ranges_in_reverse_order_are_saved_and_a_request_ends_at_its_timeout(start_network):
    network = start_network(2, 1, use_proxy=True)
    site_channel, segment = network.create_site_channel(network.sites[0], network.hubs[0]), create_segment(5_000_000)
    upload, data = Upload(segment.id, segment.size, "uploader", upload_id="first"), b"".join(segment.buffers)

    async def send_segment():
        async with client.create_client(site_channel.kit.ca_certificate, network.proxy.get_url("site-1")) as https:
            channel = client.HttpsChannel(https, site_channel.url, lambda: site_channel.kit.token)

            async def send_range(start, body, timeout_seconds=TIMEOUT_SECONDS):
                return await channel.put_range(replace(upload, start=start, stop=start), body, timeout_seconds)

            with pytest.raises(InvalidRequestError, match="not within size"):
                await send_range(len(data) - 1, b"xx")
            for start in reversed(range(0, len(data), 2_000_000)):
                result = await send_range(start, data[start : start + 2_000_000])
            while result.status == "received":
                result = await send_range(len(data), b"")
            assert (result.status, result.second_hub) == ("saved", network.hubs[1].name)
            network.throttle_links(network.sites, network.hubs, 10_000)
            with pytest.raises(UnreachableError):
                await send_range(0, data[:2_000_000], 0.5)

    asyncio.run(send_segment())
    assert len(network.list_holders(segment.id)) == 2


def test_discard_ends_an_upload_in_progress(start_network):
    network = start_network(2, 1, use_proxy=True)
    network.throttle_links(network.sites, network.hubs, 50_000)
    segment_id = network.open_agent("writer").publish(create_arrays(40_000_000), "liver").segment_id
    wait_until(lambda: any(hub.list_temporary_files() for hub in network.hubs))

    result = network.sites[0].channel.call(DiscardOutbox([segment_id]), TIMEOUT_SECONDS)
    network.heal_links()

    assert (result.discarded_ids, result.needs_prune_ids) == ([segment_id], [segment_id])
    wait_until(lambda: not any(hub.list_temporary_files() for hub in network.hubs))
    assert not network.list_holders(segment_id)
