"""A relay that fails changes no result. tests/simulation/test_relays.py checks what it costs."""

import asyncio
import re
import tomllib

import msgspec
import pytest

from replayhub.names import parse_address
from replayhub.transport.messages.base import ErrorResponse
from replayhub.transport.messages.relay import AnnounceRelay, RelayListener
from tests.harness import Network, create_segment, publish_saved, pull_segments, upload_segment, wait_until
from tests.harness.mock_server import run_mock_server
from tests.harness.segments import compute_sorted_hashes
from tests.relays.helpers import (
    SEGMENT_BYTES,
    create_relay_channel,
    exchange_segment,
    exchange_until_relayed,
    list_relays,
    request_range,
    wait_for_relays,
)


def test_relay_is_used_again_after_a_pause_a_cut_and_a_restart(start_network):
    network = start_network(2, 3, relay_count=1, use_proxy=True)
    _, site, relay = network.sites
    agents = network.open_agent("publisher"), network.open_agent("learner", "site-2")
    exchange_until_relayed(*agents, site)

    relay.pause()
    exchange_segment(*agents)
    relay.resume()
    network.partition_nodes([site], [relay])
    exchange_segment(*agents)
    network.heal_links()
    relay.kill()
    exchange_segment(*agents)
    relay.restart()

    exchange_until_relayed(*agents, site)


def test_site_that_is_revoked_during_a_download_is_refused(start_network):
    network = start_network(2, 3, relay_count=1, use_proxy=True)
    _, site, relay = network.sites
    wait_for_relays(site)
    network.throttle_links([site], [*network.hubs, relay], 20_000)
    [segment_id] = publish_saved(network.open_agent("publisher"), size_bytes=10 * SEGMENT_BYTES)
    wait_until(lambda: site.get_status().downloaded_bytes)
    [entry] = wait_until(lambda: list_relays(network, site))

    network.run_admin_cli("site", "revoke", "site-2", "--yes")

    channel = create_relay_channel(network, entry)
    wait_until(lambda: request_range(channel, segment_id).status == 401)
    wait_until(lambda: not any(link.is_up for link in site.get_status().links))
    network.heal_links()
    wait_until(lambda: not site.list_temporary_files())
    assert not site.get_segment_path(segment_id, "cache").exists()


def format_response(status, headers, body):
    headers = {"connection": "close", "content-length": len(body), **headers}
    lines = [f"HTTP/1.1 {status} Mock", *(f"{name}: {value}" for name, value in headers.items()), "", ""]
    return "\r\n".join(lines).encode() + body


def create_response(fault, segment, start, stop):
    size = 2**32 if fault == "claims another size" else segment.size
    headers = {"etag": f'"{segment.id}"', "content-range": f"bytes {start}-{stop - 1}/{size}"}
    errors = {
        "claims a prune": (410, "SegmentPrunedError"),
        "lacks the segment": (404, "NotFoundError"),
        "runs another release": (503, "UnavailableError"),
    }
    if fault in errors:
        status, name = errors[fault]
        body = msgspec.msgpack.encode(ErrorResponse(name, f"It {fault}."))
        return format_response(status, {"content-type": "application/msgpack"}, body)
    if fault == "ignores ranges":
        return format_response(200, {"etag": f'"{segment.id}"'}, bytes(segment.size))
    if fault == "claims another file":
        headers["etag"] = '"other"'
    response = format_response(206, headers, bytes(stop - start))
    return response[:-1000] if fault == "stalls" else response


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    """A mock takes the place of `site-3`, which is not started."""
    with Network(tmp_path_factory.mktemp("network"), 2, 3, relay_count=1) as network:
        for node in (*network.hubs, *network.sites[:2]):
            node.start()
        for node in (*network.hubs, *network.sites[:2]):
            node.wait_until_ready()
        yield network


@pytest.mark.parametrize(
    "fault",
    [
        "claims a prune",
        "lacks the segment",
        "runs another release",
        "claims another size",
        "claims another file",
        "ignores ranges",
        "stalls",
        "sends other bytes",
    ],
)
def test_hubs_replace_the_ranges_of_a_relay_that(network, fault, tmp_path, unique_name):
    publisher, site, relay = network.sites
    site.restart()  # It forgets its suspicion of the relay.
    learner = network.open_agent(unique_name, "site-2")
    network.wait_until_listed(network.hubs[0].list_segment_ids())
    learner.skip_backlog()
    segments, range_requests = {}, []

    async def handle_request(_reader, writer, request):
        if match := re.search(r"segments/(\w+).*bytes=(\d+)-(\d+)", request.decode(), re.DOTALL):
            range_requests.append(request)
            writer.write(create_response(fault, segments[match[1]], int(match[2]), int(match[3]) + 1))
            await (asyncio.Event().wait() if fault == "stalls" else writer.drain())

    def exchange_through_mock(listener):
        for hub in network.hubs:
            network.create_site_channel(relay, hub).call(AnnounceRelay("hub-1", 0, listener))
        segment = create_segment(SEGMENT_BYTES)
        segments[segment.id] = segment
        assert upload_segment(network.create_site_channel(publisher, network.hubs[0]), segment) == "saved"
        assert compute_sorted_hashes(pull_segments(learner, 1)) == [segment.id]
        return any(b"rhr1_site-2/" in request for request in range_requests)

    async def run_mock():
        address = tomllib.loads(relay.config_path.read_text())["relay_listen"]
        async with run_mock_server(tmp_path, handle_request, parse_address(address)[1], passes_request=True) as kit:
            listener = RelayListener(address, kit.ca_certificate, bytes(32), 1.0)
            await asyncio.to_thread(wait_until, lambda: exchange_through_mock(listener))

    asyncio.run(run_mock())

    assert all(b"Bearer rhr1_" in request and b"rh1_" not in request for request in range_requests)
