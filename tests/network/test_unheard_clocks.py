"""A wrong clock that is a minority of the network ages no segment, although few other clocks answer."""

import time
from datetime import UTC, datetime, timedelta

import pytest

from replayhub.errors import InvalidRequestError
from replayhub.transport.messages.status import ListSegments, SegmentFilter
from tests.harness import publish_saved, wait_until
from tests.harness.node import HOOK_DIRECTORY

OFFSET_SECONDS = 20 * 86_400


def start_nodes(nodes):
    for node in nodes:
        node.start()
    for node in nodes:
        node.wait_until_ready()


def test_slow_clocks_that_are_most_of_those_heard_set_no_segment_time(create_network):
    network, start_time = create_network(2, 3), time.time()
    for name in ("hub-1", "site-1"):
        network.nodes[name].set_clock_offset(-OFFSET_SECONDS)
    start_nodes([*network.hubs, network.sites[0]])
    wait_until(lambda: all("site-1" in hub.get_status().clock_offsets for hub in network.hubs))
    publish_saved(network.open_agent("writer"))
    (entry,) = wait_until(lambda: network.hubs[0].channel.call(ListSegments()).segments)
    assert entry.time >= start_time


def test_fast_clock_that_is_half_of_those_heard_prunes_nothing(start_network, monkeypatch):
    network = start_network(2, 1)
    network.wait_until_listed(publish_saved(network.open_agent("writer")))
    for node in network.nodes.values():
        node.kill()
    network.hubs[0].set_clock_offset(OFFSET_SECONDS)
    start_nodes(network.hubs)
    monkeypatch.setenv("PYTHONPATH", str(HOOK_DIRECTORY), prepend=":")
    monkeypatch.setenv("CLOCK_OFFSET_SECONDS", str(OFFSET_SECONDS))  # The command runs on the host of that hub.
    network.run_admin_cli("prune", "--older-than", "7d", "--reason", "old", "--yes")
    assert len(network.hubs[0].list_segment_ids()) == 1


@pytest.mark.parametrize("offset_seconds", [OFFSET_SECONDS, -OFFSET_SECONDS])
def test_one_site_clock_does_not_overrule_hubs_that_agree(create_network, offset_seconds):
    network = create_network(2, 5)
    network.sites[0].set_clock_offset(offset_seconds)
    start_nodes([*network.hubs, network.sites[0]])
    wait_until(lambda: all("site-1" in hub.get_status().clock_offsets for hub in network.hubs))
    publish_saved(network.open_agent("writer"))
    network.run_admin_cli("prune", "--older-than", "0.001s", "--dry-run", "--expect-count", 1)


@pytest.mark.parametrize(("site_count", "fast_names"), [(5, ["hub-2"]), (2, ["site-1", "site-2"])])
def test_prune_by_time_keeps_and_names_a_segment_of_uncertain_time(create_network, site_count, fast_names):
    network = create_network(2, site_count)
    for name in fast_names:
        network.nodes[name].set_clock_offset(OFFSET_SECONDS)
    start_nodes([*network.hubs, *network.sites[:2]])
    wait_until(lambda: all({"site-1", "site-2"} <= hub.get_status().clock_offsets.keys() for hub in network.hubs))
    publish_saved(network.open_agent("writer"))
    (segment_id,) = wait_until(network.hubs[0].list_segment_ids)
    tomorrow = (datetime.now(UTC) + timedelta(days=1)).isoformat()

    for option in ("--since", "--until"):
        result = network.run_admin_cli(
            "prune", option, tomorrow, "--reason", "recall", "--yes", expected_exit_code=None
        )
        assert segment_id in network.hubs[0].list_segment_ids()
        assert result.returncode == 1
        assert f"prune them by ID: {segment_id}" in result.stderr
    network.run_admin_cli("prune", "--since", "2020-01-01", "--reason", "recall", "--expect-count", 1)


def test_hub_refuses_a_time_range_that_omits_a_possible_match(create_network):
    network, start_time = create_network(2, 5), time.time()
    network.hubs[1].set_clock_offset(-OFFSET_SECONDS)
    start_nodes([*network.hubs, *network.sites[:2]])
    wait_until(lambda: all({"site-1", "site-2"} <= hub.get_status().clock_offsets.keys() for hub in network.hubs))
    publish_saved(network.open_agent("writer"))
    (segment_id,) = wait_until(network.hubs[0].list_segment_ids)

    channel = network.hubs[0].channel
    for segment_filter in (SegmentFilter(since=start_time), SegmentFilter(until=start_time)):
        with pytest.raises(InvalidRequestError, match=segment_id):
            channel.call(ListSegments(segment_filter))
    assert len(channel.call(ListSegments(SegmentFilter(since=1.0))).segments) == 1
    assert channel.call(ListSegments(SegmentFilter(sites=["site-2"], since=start_time))).segments == []
