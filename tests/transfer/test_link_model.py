"""The planner's targets in the link model. Its time is simulated, so the results do not depend on the machine."""

from collections import Counter

import pytest

from benchmarks.transfer_model import faults
from replayhub.transfer.events import Direction, SendRequest
from replayhub.transfer.planner import Planner


@pytest.mark.parametrize("fault", faults.FAULTS)
@pytest.mark.parametrize("target", ["hub-0", "relay-0"])
def test_faulty_source_adds_at_most_one_second_to_a_download(target, fault):
    added_seconds, _ = faults.measure_fault(Direction.DOWNLOAD, target, fault, is_warm=True)
    assert 0 < added_seconds <= 1


@pytest.mark.parametrize("megabits", [8, 16])
def test_saves_avoid_a_preferred_hub_that_has_always_been_slow(megabits):
    assert faults.measure_slow_preferred_hub(megabits)[0] <= 2.5


@pytest.mark.parametrize("direction", Direction)
def test_transfer_resumes_after_a_proxy_closes_its_tunnels(direction):
    assert faults.measure_closing_tunnels(direction)[0] <= 35


@pytest.mark.parametrize("direction", Direction)
def test_ranges_shrink_if_none_ends_before_its_tunnel_closes(direction):
    assert faults.measure_closing_tunnels(direction, megabits=0.5, size=4_000_000)[0] <= 200


@pytest.mark.parametrize("direction", Direction)
def test_lossy_link_gets_several_connections(direction):
    assert faults.measure_lossy_link(direction)[0] <= 2


@pytest.mark.parametrize("direction", Direction)
def test_full_link_repeats_under_one_percent(direction):
    assert faults.measure_slow_link(direction, 100)[1] < 0.01


def test_rate_limit_is_kept_and_used():
    assert faults.measure_rate_limit() == (pytest.approx(20, rel=0.03), pytest.approx(0, abs=0.01))


def test_small_files_arrive_at_over_1000_a_second():
    assert faults.measure_small_backlog(count=1000)[0] < 1


def test_lying_relay_is_identified_and_not_asked_again():
    world, site = faults.create_world(relay_count=3)
    liar = site.relays[1]
    liar.is_lying = True
    faults.time_transfers(world, site, Direction.DOWNLOAD)
    sent_bytes = liar.egress.byte_count
    faults.time_transfers(world, site, Direction.DOWNLOAD, count=20)
    assert (site.reported_peers, liar.egress.byte_count) == ([liar.name], sent_bytes)


def test_recovered_hub_becomes_the_source_again():
    world, site = faults.create_world()
    world.hubs[0].is_frozen = True
    faults.time_transfers(world, site, Direction.DOWNLOAD)
    world.hubs[0].is_frozen = False
    for _ in range(2):  # A probe clears the suspicion, and then the hub's window grows from that sample.
        assert faults.time_transfers(world, site, Direction.DOWNLOAD)[0] < 0.4
    sent_bytes = world.hubs[0].egress.byte_count
    faults.time_transfers(world, site, Direction.DOWNLOAD)
    assert world.hubs[0].egress.byte_count - sent_bytes == faults.SIZE


@pytest.mark.parametrize("megabits", [500, 1000, 2500])
def test_site_gets_each_compressed_segment_from_its_own_hub_in_one_request(megabits, monkeypatch):
    def record_requests(planner, now, events=()):
        instructions = handle_events(planner, now, events)
        peers.extend(instruction.peer for instruction in instructions if isinstance(instruction, SendRequest))
        return instructions

    world, site = faults.create_world(megabits * faults.MEGABIT)
    for index in range(len(world.hubs), 24):
        world.add_node(f"hub-{index}", index % 4, 425e6, is_hub=True)
    peers, handle_events = [], Planner.handle_events
    monkeypatch.setattr(Planner, "handle_events", record_requests)
    for _ in range(3):  # The slow start.
        faults.time_transfers(world, site, Direction.DOWNLOAD, 2_700_000)
    assert set(peers) == {"hub-0"}
    peers.clear()
    for count in [1, 1, 2, 4, 1, 8] * 20:  # Longer than the interval between probes.
        faults.time_transfers(world, site, Direction.DOWNLOAD, 2_700_000, count)
    assert Counter(peers) == {"hub-0": pytest.approx(17 * 20, abs=8)}  # The window needs a few more files to grow.
