"""A site on a slow link saves its uploads, before it prefetches."""

import asyncio

import pytest

from replayhub.errors import UnreachableError
from replayhub.transport import client
from replayhub.transport.messages.base import Upload
from replayhub.transport.messages.sync import Ping
from tests.harness import create_arrays, create_segment, get_sorted_ids, publish_saved, pull_segments, wait_until


def test_upload_does_not_time_out_while_buffers_drain(start_network, monkeypatch):
    network = start_network(2, 1, use_proxy=True)
    site_channel, segment = network.create_site_channel(network.sites[0], network.hubs[0]), create_segment(1_500_000)
    network.throttle_links(network.sites, network.hubs, 500_000)

    async def generate_body():
        yield b"".join(segment.buffers)

    async def send_segment():
        async with client.create_client(site_channel.kit.ca_certificate, network.proxy.get_url("site-1")) as https:
            monkeypatch.setattr(client, "INACTIVITY_TIMEOUT_SECONDS", 2.0)
            channel = client.HttpsChannel(https, site_channel.url, lambda: site_channel.kit.token)
            await channel.call(Ping())  # Excludes the TLS handshake from the timeout.
            return await channel.put_segment(Upload(segment.id, segment.size, "uploader"), generate_body())

    assert asyncio.run(send_segment()).status == "saved"


def test_stalled_upload_on_a_fast_link_times_out_early(start_network, monkeypatch):
    network = start_network(2, 1)
    site_channel, segment = network.create_site_channel(network.sites[0], network.hubs[0]), create_segment(5_000_000)
    upload, data = Upload(segment.id, segment.size, "uploader"), b"".join(segment.buffers)

    async def generate_body(stall_seconds):
        yield data[:-1]
        await asyncio.sleep(stall_seconds)
        yield data[-1:]

    async def send_segments():
        async with client.create_client(site_channel.kit.ca_certificate) as https:
            channel = client.HttpsChannel(https, site_channel.url, lambda: site_channel.kit.token)
            await channel.put_segment(upload, generate_body(0))
            monkeypatch.setattr(client, "INACTIVITY_TIMEOUT_SECONDS", 0.5)
            with pytest.raises(UnreachableError, match="did not answer in time"):
                await channel.put_segment(upload, generate_body(25))  # An unmeasured link would get 100 s.

    asyncio.run(send_segments())


def test_slow_upload_suspends_prefetch_but_not_pulls_of_small_segments(start_network):
    network = start_network(2, 2, use_proxy=True)
    site, local_agent = network.sites[0], network.open_agent("local")
    remote_agent = network.open_agent("remote", "site-2")
    network.throttle_links([site], network.hubs, 100_000)
    receipt = local_agent.publish(create_arrays(20_000_000), task="spleen")
    segment_ids = []

    def has_prefetch_backlog():
        segment_ids.extend(publish_saved(remote_agent))
        return site.get_status().prefetch_backlog_count > 10

    wait_until(has_prefetch_backlog)
    assert get_sorted_ids(pull_segments(local_agent, len(segment_ids))) == sorted(segment_ids)
    [last_id] = publish_saved(remote_agent)
    network.wait_until_listed([*segment_ids, last_id])
    assert not site.find_segment_files(last_id)

    network.heal_links()
    receipt.wait(timeout=60)
    wait_until(lambda: site.find_segment_files(last_id))
