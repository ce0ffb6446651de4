"""A site on a slow link saves its uploads, before it prefetches."""

import asyncio
from types import SimpleNamespace

import pytest

from replayhub.errors import UnreachableError
from replayhub.node import range_uploader
from replayhub.transport import client
from replayhub.transport.messages.base import Upload
from replayhub.transport.messages.sync import Ping
from tests.harness import create_arrays, create_segment, get_sorted_ids, publish_saved, pull_segments, wait_until


@pytest.mark.parametrize(("size", "bytes_per_second"), [(450_000, 150_000), (1_500_000, 500_000)])
def test_upload_does_not_time_out_while_buffers_drain(start_network, monkeypatch, size, bytes_per_second):
    network = start_network(2, 1, use_proxy=True)
    site_channel, segment = network.create_site_channel(network.sites[0], network.hubs[0]), create_segment(size)
    network.proxy.limit_total_rate("site-1", "hub-1", bytes_per_second)
    monkeypatch.setattr(range_uploader, "INACTIVITY_TIMEOUT_SECONDS", 2.0)
    data, errors = b"".join(segment.buffers), []

    async def read_chunks(start, stop):
        yield data[start:stop]

    async def send_segment():
        async def put_range(upload, body, timeout_seconds):
            try:  # A commit's answer depends on the load of this machine, and not on the link.
                return await channel.put_range(upload, body, timeout_seconds if body else 60)
            except UnreachableError as error:
                errors.append(error)
                raise

        async with client.create_client(site_channel.kit.ca_certificate, network.proxy.get_url("site-1")) as https:
            channel = client.HttpsChannel(https, site_channel.url, lambda: site_channel.kit.token)
            await channel.call(Ping())  # Excludes the TLS handshake from the timeout.
            link = SimpleNamespace(name="hub-1", round_trip_seconds=0, channel=SimpleNamespace(put_range=put_range))
            upload = Upload(segment.id, segment.size, "uploader")
            uploader = range_uploader.RangeUploader("site-1", lambda: 1, asyncio.create_task)
            return await uploader.upload_file(
                range_uploader.OutgoingFile(upload, read_chunks, lambda: [link], len(data))
            )

    assert (asyncio.run(send_segment())[1].status, errors) == ("saved", [])


def test_range_on_a_stalled_connection_times_out(start_network):
    network = start_network(2, 1, use_proxy=True)
    site_channel, segment = network.create_site_channel(network.sites[0], network.hubs[0]), create_segment(400_000)

    async def send_segment():
        async with client.create_client(site_channel.kit.ca_certificate, network.proxy.get_url("site-1")) as https:
            channel = client.HttpsChannel(https, site_channel.url, lambda: site_channel.kit.token)
            await channel.call(Ping())
            network.proxy.configure_link("site-1", "hub-1", "stalled")
            sending = channel.put_range(Upload(segment.id, segment.size, "uploader"), b"".join(segment.buffers), 0.5)
            await asyncio.wait_for(sending, 25)

    with pytest.raises(UnreachableError, match="did not answer in time"):
        asyncio.run(send_segment())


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
