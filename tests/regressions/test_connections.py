"""Public reports of frozen servers, unsafe retries and leaked connections."""

import asyncio
import os
import re
import time
from pathlib import Path

import pytest

from replayhub.concurrency import cancel_tasks
from replayhub.node.hedging import run_hedged
from replayhub.transport import client
from replayhub.transport.messages.agent import GetReceipts
from replayhub.transport.messages.sync import Ping
from tests.harness import (
    create_segment,
    get_sorted_ids,
    publish_saved,
    pull_segments,
    upload_segment,
    wait_until,
)
from tests.harness.https import sum_metric

IDLE_CONNECTION_COUNT = 6  # An allowance for keep-alive connections: two of the client, and those of other nodes.


def count_descriptors(process_id):
    return len(list(Path(f"/proc/{process_id}/fd").iterdir()))


def test_frozen_hub_is_bypassed_and_named(start_network):
    """A frozen MinIO node still accepted connections, so uploads failed and nothing said why.

    https://github.com/minio/minio/issues/20641
    """
    network = start_network(3, 2)
    producer, learner = network.open_agent("producer"), network.open_agent("learner", "site-2")
    for frozen_hub in network.hubs:
        frozen_hub.pause()
        start_time = time.monotonic()
        segment_ids = publish_saved(producer, 6)
        assert get_sorted_ids(pull_segments(learner, 6)) == sorted(segment_ids)
        assert time.monotonic() - start_time < client.INACTIVITY_TIMEOUT_SECONDS
        result = network.run_admin_cli("status", "--check", "--timeout=1s", expected_exit_code=1)
        assert re.search(f"{frozen_hub.name}.*unreachable", result.stdout + result.stderr)
        frozen_hub.resume()
        wait_until(lambda: all(link.is_up for hub in network.hubs for link in hub.get_status().links))
    assert not list(learner.pull())


@pytest.mark.parametrize(("sender_name", "receiver_name"), [("site-1", "hub-1"), ("hub-1", "hub-2")])
def test_retry_after_a_reset_sends_the_whole_segment(start_network, sender_name, receiver_name):
    """When a reused connection closed, aiohttp retried a PUT with only the part of the file that it had not read.

    https://github.com/aio-libs/aiohttp/issues/13329
    """
    network = start_network(2, 1, use_proxy=True)
    sender, receiver = network.nodes[sender_name], network.nodes[receiver_name]
    network.partition_nodes(network.sites, network.hubs[1:])  # Otherwise a hedged upload avoids the slow link.
    earlier_ids = publish_saved(network.open_agent("producer"), 4)  # Leaves idle connections in both pools.
    network.wait_until_listed(earlier_ids)
    link, segment = network.proxy.links[sender_name, receiver_name], create_segment(4_000_000)
    network.throttle_links([sender], network.hubs, 200_000)
    initial_bytes = link.forwarded_bytes
    upload_segment(network.sites[0].channel, segment)
    wait_until(lambda: receiver.list_temporary_files() and link.forwarded_bytes > initial_bytes + 100_000)

    network.partition_nodes([sender], network.hubs, one_way=True)

    wait_until(lambda: not receiver.list_temporary_files())
    expected_bytes = b"".join(segment.buffers)
    assert all(path.read_bytes() == expected_bytes for path in receiver.find_segment_files(segment.id))
    network.heal_links()
    network.wait_until_listed([*earlier_ids, segment.id])
    assert all(hub.read_segment(segment.id) == expected_bytes for hub in network.hubs)
    wait_until(lambda: network.sites[0].channel.call(GetReceipts([segment.id])) == ["saved"])


def test_cancelled_requests_leak_no_connection_slot_or_descriptor(start_network, monkeypatch):
    """In aiohttp and httpcore, cancelled requests could keep their pool slots until every later request hung.

    https://github.com/aio-libs/aiohttp/issues/9670
    https://github.com/encode/httpcore/issues/1093
    """
    network = start_network(2, 1, site_config={"prefetch_tasks": []})
    hub, segment = network.hubs[0], create_segment(8_000_000)
    site_channel = network.create_site_channel(network.sites[0], hub)
    upload_segment(site_channel, segment)
    create_builder = client.ClientBuilder
    monkeypatch.setattr(client, "ClientBuilder", lambda: create_builder().max_connections(2))
    initial_counts = {process_id: count_descriptors(process_id) for process_id in (os.getpid(), hub.process.pid)}

    def has_released_resources():
        is_idle = sum_metric(hub, "admission_active") == 0
        return is_idle and all(
            count_descriptors(key) <= count + IDLE_CONNECTION_COUNT for key, count in initial_counts.items()
        )

    async def cancel_downloads(channel, delay_seconds):
        """Cancel five hedged requests, most of them queued: after `delay_seconds`, or if None, while reading."""
        is_reading = asyncio.Event()

        async def read_first_chunk(channel):
            async with channel.get_segment(segment.id) as download:
                await anext(download.chunks)
                is_reading.set()
                await asyncio.Event().wait()

        tasks = [asyncio.create_task(run_hedged(read_first_chunk, [channel] * 2, 0.001)) for _ in range(5)]
        await (is_reading.wait() if delay_seconds is None else asyncio.sleep(delay_seconds))
        await cancel_tasks(tasks)

    async def run_requests():
        async with client.create_client(site_channel.kit.ca_certificate) as http_client, asyncio.timeout(120):
            channel = client.HttpsChannel(http_client, site_channel.url, lambda: site_channel.kit.token)
            await channel.call(Ping())
            initial_counts[os.getpid()] = count_descriptors(os.getpid())  # Now with those of the event loops.
            for delay_seconds in [0, 0.001, 0.003, None] * 10:
                await cancel_downloads(channel, delay_seconds)

            async with channel.get_segment(segment.id) as first, channel.get_segment(segment.id) as second:
                for download in first, second:
                    assert b"".join([chunk async for chunk in download.chunks]) == b"".join(segment.buffers)
            await asyncio.to_thread(wait_until, has_released_resources)

    monkeypatch.setenv("NO_PROXY", "127.0.0.1")
    asyncio.run(run_requests())
