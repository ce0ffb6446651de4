"""Wrong clocks are reported, and make no segment look old."""

import datetime
import time

import pytest

from replayhub.transport.messages.status import ListSegments
from tests.harness import publish_saved, wait_until
from tests.harness.node import HOOK_DIRECTORY

DAY_SECONDS = 86_400


def format_day(offset_days):
    return (datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=offset_days)).isoformat()


@pytest.mark.parametrize(
    ("hub_count", "offset_days"),
    [(2, {"hub-1": -20}), (2, {"hub-1": 20}), (3, {"hub-1": -20, "hub-2": -20}), (2, {"site-1": -20})],
)
def test_wrong_node_clocks_are_named_and_change_no_segment_time(create_network, hub_count, offset_days):
    network, start_time = create_network(hub_count, 1), time.time()
    for name, day_count in offset_days.items():
        network.nodes[name].set_clock_offset(day_count * DAY_SECONDS)
    network.start_nodes()
    wait_until(lambda: all("site-1" in hub.get_status().clock_offsets for hub in network.hubs))
    network.wait_until_listed(publish_saved(network.open_agent("writer"), 10))

    for entry in network.hubs[0].channel.call(ListSegments()).segments:  # Caps order segments by this time.
        assert start_time <= entry.time <= time.time()
    network.run_admin_cli("prune", "--older-than", "7d", "--reason", "old", "--expect-count", 0)
    for command in (["status", "--check"], ["doctor"]):
        output = network.run_admin_cli(*command, expected_exit_code=1).stdout
        assert {name for name in [*network.nodes, "this host"] if f"The clock of {name} " in output} == set(offset_days)


def test_operator_clock_that_is_ahead_prunes_nothing(start_network, monkeypatch):
    network = start_network(2, 1)
    segment_ids = publish_saved(network.open_agent("writer"), 3)
    monkeypatch.setenv("PYTHONPATH", str(HOOK_DIRECTORY), prepend=":")
    monkeypatch.setenv("CLOCK_OFFSET_SECONDS", str(20 * DAY_SECONDS))

    network.run_admin_cli("prune", "--older-than", "7d", "--reason", "old", "--yes")
    refusal = network.run_admin_cli(
        "prune", "--until", format_day(13), "--reason", "old", "--yes", expected_exit_code=1
    )

    assert "The clock of this host" in refusal.stderr
    status = network.run_admin_cli("status", "--check", expected_exit_code=1).stdout
    assert "The clock of this host" in status
    assert "last reported" not in status
    network.wait_until_listed(segment_ids)
