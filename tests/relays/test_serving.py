"""What a relay's port serves, and to whom. `site-3` and `site-4` are relays without agents."""

import ssl

import msgspec
import pytest

from replayhub.transport.messages.sync import Ping
from tests.harness import Network, publish_saved, wait_until
from tests.harness.access import is_token_accepted, read_token
from tests.harness.https import send_request, sum_metric
from tests.harness.stored_files import create_transitions
from tests.relays.helpers import (
    SEGMENT_BYTES,
    create_relay_channel,
    exchange_until_relayed,
    list_relays,
    request_range,
    wait_for_relays,
)


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    options = {"relay_count": 2, "site_config": {"preferred_hub": "hub-1"}, "use_proxy": True}
    with Network(tmp_path_factory.mktemp("network"), 2, 4, **options) as network:
        network.start_nodes()
        wait_for_relays(network.sites[1], 2)
        yield network


@pytest.fixture
def agents(network, unique_name):
    with (
        network.open_agent(f"publisher-{unique_name}") as publisher,
        network.open_agent(f"learner-{unique_name}", "site-2") as learner,
    ):
        network.wait_until_listed(network.hubs[0].list_segment_ids())
        learner.skip_backlog()
        yield publisher, learner


def open_relay(network, index=0):
    """Return a channel with a fresh ticket of `site-2`."""
    entries = wait_until(lambda: (entries := list_relays(network, network.sites[1]))[1:] and entries)
    return create_relay_channel(network, entries[index])


def wait_for_status(network, segment_id, status, *byte_range):
    def request_once():
        response = request_range(open_relay(network), segment_id, *byte_range)
        return response.status == status and response

    return wait_until(request_once)


@pytest.mark.parametrize("is_compressed", [False, True])
def test_relay_serves_the_stored_file_of_the_hubs_until_it_is_pruned(network, agents, is_compressed):
    def create_arrays():
        return create_transitions(SEGMENT_BYTES * 3, value_count=16) if is_compressed else None

    segment_id = exchange_until_relayed(*agents, network.sites[1], create_arrays)

    assert any(network.proxy.links["site-2", name].forwarded_bytes > 60_000 for name in ("site-3", "site-4"))
    wait_until(network.sites[2].get_segment_path(segment_id, "cache").exists)
    relayed = wait_for_status(network, segment_id, 206, 70_000, 1_500_000)
    stored = request_range(network.list_holders(segment_id)[0].channel, segment_id, 70_000, 1_500_000)
    assert relayed.body == stored.body and len(relayed.body) == 1_430_000
    assert [relayed.headers[name] for name in ("etag", "content-range")] == [
        stored.headers[name] for name in ("etag", "content-range")
    ]
    assert (segment_id not in relayed.headers["etag"]) == is_compressed
    assert sum_metric(network.sites[1], "relay_received_bytes_total") > 0
    assert sum_metric(network.sites[2], "relay_sent_bytes_total") >= 1_430_000
    assert sum_metric(network.sites[2], "transfer_bytes_total", route="relay-download") >= 1_430_000

    network.run_admin_cli("prune", segment_id, "--reason", "recalled", "--yes")
    wait_until(lambda: segment_id not in network.sites[2].list_segment_ids())
    assert request_range(open_relay(network), segment_id).status == 410


def test_relay_does_not_serve_what_its_own_site_published(network, unique_name):
    with network.open_agent(unique_name, "site-3") as agent:
        [segment_id] = publish_saved(agent, size_bytes=SEGMENT_BYTES)
    wait_until(lambda: segment_id in network.sites[2].list_segment_ids())
    wait_until(network.sites[2].get_segment_path(segment_id, "cache").exists)

    assert b"of another site" in wait_for_status(network, segment_id, 404).body


def test_ticket_is_valid_at_one_relay_only(network):
    first, second = open_relay(network, 0), open_relay(network, 1)
    first.call(Ping())

    assert not is_token_accepted(network.hubs[0], first.kit.token)
    assert not is_token_accepted(network.sites[2], first.kit.token)
    for token in (first.kit.token, read_token(network.sites[1]), network.sites[3].channel.kit.token):
        assert request_range(second, "0" * 64, token=token).status == 401


def test_certificates_of_relays_and_hubs_have_no_common_authority(network):
    relay, hub = open_relay(network), network.hubs[0].channel
    for channel, other in ((relay, hub), (hub, relay), (relay, open_relay(network, 1))):
        kit = msgspec.structs.replace(channel.kit, ca_certificate=other.kit.ca_certificate)
        with pytest.raises(ssl.SSLCertVerificationError):
            send_request(type(channel)(kit, channel.url), "GET", "/healthz")


@pytest.mark.parametrize(
    ("method", "path", "expected_status"),
    [
        ("POST", "/v1/get-status", 404),
        ("POST", "/v1/list-segments", 404),
        ("POST", "/v1/pull", 404),
        ("GET", "/metrics", 404),
        ("PUT", f"/v1/segments/{'0' * 64}", 403),
        ("GET", f"/v1/segments/{'0' * 64}", 400),
    ],
)
def test_relay_port_has_none_of_the_agents_routes(network, method, path, expected_status):
    assert send_request(open_relay(network), method, path, b"{}" if method != "GET" else None).status == expected_status
