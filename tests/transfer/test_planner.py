"""The planner's rules, one at a time."""

import pytest

from replayhub.transfer.events import (
    AddTransfer,
    CancelRange,
    CancelTransfer,
    Direction,
    EndTransfer,
    Failure,
    FileVerified,
    Peer,
    Priority,
    RangeCompleted,
    RangeFailed,
    RangeReadable,
    SendRequest,
    SetPaused,
    SetPriority,
    Version,
)
from replayhub.transfer.flow_control import LONG_RANGE_BYTES, MAX_REQUEST_COUNT, MIN_TIMEOUT_SECONDS, RANGE_BYTES
from replayhub.transfer.invariants import check_invariants
from replayhub.transfer.planner import MAX_BUSY_SECONDS, Planner
from replayhub.transfer.state import MAX_FAILURE_COUNT

SIZE = 40_000_000
HUBS = Peer("a"), Peer("b"), Peer("c")
RELAYS = Peer("site", weight=1), Peer("relay-1", weight=1), Peer("relay-2", weight=2)


class Driver:
    """Records the outstanding ranges of a planner, and checks its invariants."""

    def __init__(self, node_name="site"):
        self.planner, self.now = Planner(node_name), 0.0
        self.outstanding, self.requests, self.results = {}, [], {}

    def submit_events(self, *events, delay_seconds=0.0):
        self.now += delay_seconds
        for event in events:
            self.outstanding.pop(getattr(event, "range_id", None), None)
        instructions = self.planner.handle_events(self.now, events)
        check_invariants(self.planner)
        for instruction in instructions:
            if isinstance(instruction, SendRequest):
                self.requests.append(instruction)
                self.outstanding |= {part.id: (instruction.peer, part) for part in instruction.ranges}
            elif isinstance(instruction, CancelRange):
                del self.outstanding[instruction.range_id]
            elif isinstance(instruction, EndTransfer):
                self.results[instruction.key] = instruction.version
        return instructions

    def list_ranges(self, peer=None):
        return [part for name, part in self.outstanding.values() if peer in (None, name)]

    def complete_ranges(self, peer=None, delay_seconds=0.01, size=SIZE):
        events = [RangeCompleted(part.id, Version("etag", size)) for part in self.list_ranges(peer)]
        return self.submit_events(*events, delay_seconds=delay_seconds)

    def fail_ranges(self, failure, peer=None, delay_seconds=0.01):
        events = [RangeFailed(part.id, failure) for part in self.list_ranges(peer)]
        return self.submit_events(*events, delay_seconds=delay_seconds)


def create_transfer(key="x", direction=Direction.DOWNLOAD, size=SIZE, priority=Priority.PREFETCH, **fields):
    return AddTransfer(key, f"segment-{key}", direction, size, priority, **{"hubs": HUBS, **fields})


def test_ranges_follow_the_priorities_and_their_changes():
    driver = Driver()
    driver.submit_events(*(create_transfer(priority.name, priority=priority) for priority in reversed(Priority)))
    assert {part.key for part in driver.list_ranges()} == {"SAVE"}
    driver.submit_events(CancelTransfer("SAVE"))
    assert {part.key for part in driver.list_ranges()} == {"RESTORATION"}
    driver.submit_events(SetPriority("MOVE", Priority.SAVE))
    driver.complete_ranges()
    assert {part.key for part in driver.list_ranges()} == {"MOVE"}


def test_late_prefetch_does_not_overtake_an_earlier_prefetch():
    driver = Driver()
    driver.submit_events(
        *(create_transfer(item.name, priority=item) for item in (Priority.PREFETCH, Priority.LATE_PREFETCH))
    )
    assert {part.key for part in driver.list_ranges()} == {"PREFETCH"}


@pytest.mark.parametrize("failure", [Failure.BUSY, Failure.PERMANENT])
def test_refused_range_goes_to_the_next_hub_at_once(failure):
    driver = Driver()
    driver.submit_events(create_transfer())
    offsets = [part[2:] for part in driver.list_ranges("a")]
    driver.fail_ranges(failure)
    assert [part[2:] for part in driver.list_ranges("b") if part.start < SIZE / 2] == offsets  # A probe takes the end.


@pytest.mark.parametrize("direction", Direction)
def test_interrupted_range_is_repeated_once_before_it_goes_to_the_next_hub(direction):
    driver = Driver()
    driver.submit_events(create_transfer(direction=direction))
    driver.fail_ranges(Failure.INTERRUPTED)
    assert driver.list_ranges("a") == driver.list_ranges() != []
    driver.fail_ranges(Failure.INTERRUPTED)
    assert driver.list_ranges("b") == driver.list_ranges() != []


@pytest.mark.parametrize("direction", Direction)
@pytest.mark.parametrize("winner", ["a", "b"])
def test_timeout_races_one_range_and_only_a_lost_race_moves_the_others(direction, winner):
    driver = Driver()
    driver.submit_events(create_transfer(direction=direction))
    driver.submit_events(delay_seconds=MIN_TIMEOUT_SECONDS)
    [rival] = driver.list_ranges("b")
    assert (rival[2:] in [part[2:] for part in driver.list_ranges("a")]) == (direction is Direction.UPLOAD)
    driver.complete_ranges(winner)
    assert driver.list_ranges(winner)
    assert ("a" in driver.planner.list_suspects(direction)) == (winner == "b")
    assert winner == "a" or not driver.list_ranges("a")


def test_stall_of_the_own_link_repeats_one_range_for_each_hub_and_is_no_sample():
    driver = Driver()
    driver.submit_events(create_transfer())
    for _ in range(100):
        driver.submit_events(delay_seconds=1)
    assert (len(driver.list_ranges("b")), len(driver.list_ranges("c"))) == (1, 1)
    driver.fail_ranges(Failure.INTERRUPTED)
    assert driver.planner.links[Direction.DOWNLOAD].get_timeout_seconds() == MIN_TIMEOUT_SECONDS


def test_transfer_fails_when_every_hub_keeps_failing():
    driver = Driver()
    driver.submit_events(create_transfer(size=1000))
    for _ in range(100):
        driver.fail_ranges(Failure.INTERRUPTED, delay_seconds=0.1)
    assert driver.results == {"x": None}
    assert len(driver.requests) == MAX_FAILURE_COUNT * len(HUBS)


def test_suspected_hub_supplies_the_whole_file_if_the_other_sender_fails():
    driver, size = Driver(), 1_000_000
    driver.submit_events(create_transfer(size=size, hubs=HUBS[:2]))
    driver.submit_events(RangeFailed(driver.list_ranges()[0].id, Failure.BUSY))
    while driver.outstanding:
        driver.complete_ranges(size=size, delay_seconds=0.3)
    assert {request.peer for request in driver.requests} == {"a", "b"}
    driver.submit_events(FileVerified("x", is_correct=False))
    [replacement] = {peer for peer, _ in driver.outstanding.values()}
    driver.fail_ranges(Failure.PERMANENT)
    assert driver.list_ranges(replacement) == [] and driver.list_ranges()[0].start == 0


def test_directions_are_estimated_separately():
    driver = Driver()
    driver.submit_events(create_transfer("up", Direction.UPLOAD))
    driver.complete_ranges(delay_seconds=30)
    assert max(part.stop - part.start for part in driver.list_ranges()) < 100_000
    driver.submit_events(CancelTransfer("up"), create_transfer("down"))
    fresh = Driver()
    fresh.submit_events(create_transfer("down"))
    assert [part[1:] for part in driver.list_ranges()] == [part[1:] for part in fresh.list_ranges()]


def test_growing_upload_sends_only_readable_bytes():
    driver = Driver()
    assert driver.submit_events(create_transfer(direction=Direction.UPLOAD, is_growing=True)) == []
    driver.submit_events(RangeReadable("x", RANGE_BYTES, RANGE_BYTES + 65536))
    assert [part[2:] for part in driver.list_ranges()] == [(RANGE_BYTES, RANGE_BYTES + 65536)]


def test_paused_transfer_starts_no_range():
    driver = Driver()
    driver.submit_events(create_transfer())
    driver.submit_events(SetPaused("x", is_paused=True))
    driver.complete_ranges()
    assert driver.list_ranges() == []
    driver.submit_events(SetPaused("x", is_paused=False))
    assert driver.list_ranges()[0].start > 0


@pytest.mark.parametrize(("other_size", "expected_peers"), [(100_000, {"a"}), (SIZE, {"a", "b", "c"})])
def test_small_downloads_are_no_backlog(other_size, expected_peers):
    driver = Driver()
    driver.submit_events(create_transfer(), *(create_transfer(key, size=other_size) for key in range(40)))
    for _ in range(10):
        driver.complete_ranges(delay_seconds=0.3)
    assert {request.peer for request in driver.requests} == expected_peers


def test_backlog_on_a_slow_link_probes_few_of_24_hubs():
    driver, hubs = Driver(), tuple(Peer(f"hub-{index}") for index in range(24))
    driver.submit_events(*(create_transfer(key, hubs=hubs) for key in range(10)))
    while driver.now < 25:
        driver.complete_ranges(delay_seconds=0.4)
    assert len({request.peer for request in driver.requests}) <= len(hubs) / 4


def test_standby_hub_gets_no_diverted_range():
    driver = Driver()
    driver.submit_events(create_transfer(standby_names=frozenset("b")))
    driver.fail_ranges(Failure.BUSY)
    assert {request.peer for request in driver.requests} == {"a", "c"}


def test_refusals_fail_a_transfer_only_after_a_long_time():
    driver = Driver()
    driver.submit_events(create_transfer())
    while not driver.results:
        driver.fail_ranges(Failure.BUSY, delay_seconds=0.1)
    assert MAX_BUSY_SECONDS < driver.now < 2 * MAX_BUSY_SECONDS


def count_upload_requests(driver, key, round_trip_seconds, delay_seconds, size=4_000_000, **fields):
    """Upload `size` bytes. Each round of ranges takes the round trip and `delay_seconds`."""
    driver.requests.clear()
    hubs = (Peer("a", round_trip_seconds),)
    driver.submit_events(create_transfer(key, Direction.UPLOAD, size, hubs=hubs, **fields))
    while key not in driver.results:
        driver.complete_ranges(delay_seconds=round_trip_seconds + delay_seconds)
    return sum(part.start < part.stop for request in driver.requests for part in request.ranges)


@pytest.mark.parametrize(("round_trip_seconds", "expected_count"), [(0.001, 2), (0.06, 6)])
def test_upload_uses_full_ranges_only_if_one_connection_is_fast(round_trip_seconds, expected_count):
    driver = Driver()
    request_counts = [count_upload_requests(driver, key, round_trip_seconds, 0.005) for key in range(5)]
    assert request_counts[-1] == expected_count


def test_upload_returns_to_short_ranges_after_its_connections_slow_down():
    driver = Driver()
    request_counts = [count_upload_requests(driver, key, 0.001, 0.005 if key < 5 else 0.08) for key in range(15)]
    assert (request_counts[4], request_counts[-1]) == (2, 6)


@pytest.mark.parametrize(
    ("round_trip_seconds", "decoding_seconds", "expected_count"), [(0.001, 0.0, 1), (0.02, 0.0, 4), (0.001, 0.2, 4)]
)
def test_medium_upload_is_one_request_only_if_it_is_fast_and_uncompressed(
    round_trip_seconds, decoding_seconds, expected_count
):
    driver = Driver()
    request_counts = [
        count_upload_requests(driver, key, round_trip_seconds, 0.008, 1_000_000, decoding_seconds=decoding_seconds)
        for key in range(3)
    ]
    assert request_counts == [4, expected_count, expected_count]


def test_medium_upload_returns_to_short_ranges_after_a_slowdown():
    driver = Driver()
    delays = [0.008] * 2 + [0.04] * 6
    request_counts = [count_upload_requests(driver, key, 0.001, delay, 1_000_000) for key, delay in enumerate(delays)]
    assert (request_counts[1], request_counts[-1]) == (1, 4)


def test_rate_of_medium_uploads_does_not_lengthen_the_ranges_of_a_large_one():
    driver = Driver()
    count_upload_requests(driver, "medium", 0.001, 0.008, 1_000_000)
    driver.submit_events(create_transfer(direction=Direction.UPLOAD, size=6_000_000, hubs=HUBS[:1]))
    assert 0 < max(part.stop - part.start for part in driver.list_ranges()) < RANGE_BYTES / 2


def test_full_ranges_respect_the_rate_limit():
    driver = Driver()
    for key in range(5):
        count_upload_requests(driver, key, 0.001, 0.005)
    driver.planner.links[Direction.UPLOAD].rate_limit = 1e6
    driver.submit_events(create_transfer(direction=Direction.UPLOAD, hubs=HUBS[:1]))
    assert 0 < max(part.stop - part.start for part in driver.list_ranges()) <= 200_000


def test_small_upload_is_one_request():
    driver = Driver()
    driver.submit_events(create_transfer(direction=Direction.UPLOAD, size=400_000))
    driver.complete_ranges()
    assert (len(driver.requests), driver.results) == (1, {"x": Version("a", 400_000)})


def test_small_files_that_arrive_singly_are_batched_once_the_connections_are_busy():
    driver = Driver()
    for index in range(200):
        driver.submit_events(create_transfer(index, size=4000))
    assert len(driver.requests) == MAX_REQUEST_COUNT
    driver.complete_ranges(size=4000)
    assert len(driver.list_ranges()) == 200 - MAX_REQUEST_COUNT
    assert len(driver.requests) <= MAX_REQUEST_COUNT + 3


def test_sites_agree_on_each_relay_and_a_relay_fetches_its_own_ranges_first():
    size, owners = 200 * LONG_RANGE_BYTES, {}
    for name in ("site", "other"):
        driver = Driver(name)
        driver.submit_events(create_transfer(size=size, relays=RELAYS))
        while driver.outstanding:
            driver.complete_ranges(delay_seconds=0.001, size=size)
        peers = [("site" if request.is_relay_fill else request.peer, request.ranges[0]) for request in driver.requests]
        owners[name] = {part.start // LONG_RANGE_BYTES: peer for peer, part in peers}
        assert name == "other" or all(request.is_relay_fill for request in driver.requests[:10])
    assert owners["site"] == owners["other"]
    assert 80 < list(owners["site"].values()).count("relay-2") < 120


@pytest.mark.parametrize("event", [create_transfer("x"), create_transfer("y", size=0)])
def test_invalid_transfer_is_rejected(event):
    driver = Driver()
    driver.submit_events(create_transfer("x"))
    with pytest.raises(ValueError, match="unused key and a positive size"):
        driver.submit_events(event)


def test_hub_that_has_refused_a_transfer_gets_one_of_its_ranges_until_it_sends_one():
    """It may be waiting for the bytes itself, and a relay's own ranges have no other limit."""
    driver = Driver()
    driver.submit_events(create_transfer(hubs=HUBS[:1], relays=RELAYS[:1]))
    driver.fail_ranges(Failure.BUSY)
    driver.submit_events(delay_seconds=0.3)
    assert len(driver.list_ranges()) == 1
    driver.complete_ranges()
    assert len(driver.list_ranges()) > 1


def test_waits_and_refusals_at_a_hub_reduce_the_requests_but_not_their_size():
    driver = Driver()
    driver.submit_events(*(create_transfer(key, hubs=HUBS[:1]) for key in range(20)))
    for _ in range(4):
        driver.complete_ranges()
    for _ in range(10):
        completions = [RangeCompleted(part.id, Version("etag", SIZE), 0.3) for part in driver.list_ranges()]
        driver.submit_events(*completions, delay_seconds=0.32)
    driver.fail_ranges(Failure.BUSY)
    driver.submit_events(delay_seconds=0.3)
    assert [part.stop - part.start for part in driver.list_ranges()] == [LONG_RANGE_BYTES]


@pytest.mark.parametrize(("priority", "min_share", "max_share"), [(Priority.PREFETCH, 0.3, 0.6), (Priority.MOVE, 0, 0)])
def test_backlog_of_small_files_takes_about_half_of_the_link_from_a_large_file(priority, min_share, max_share):
    driver, sizes = Driver(), {"large": 2_000_000_000} | dict.fromkeys(range(1000), 50_000)
    driver.submit_events(create_transfer("large", size=sizes["large"], priority=Priority.PULL, hubs=HUBS[:1]))
    driver.submit_events(*(create_transfer(key, size=50_000, priority=priority, hubs=HUBS[:1]) for key in range(1000)))
    byte_counts = {True: 0, False: 0}  # By whether the file is small.
    for _ in range(400):
        part = driver.list_ranges()[0]
        byte_counts[part.key != "large"] += part.stop - part.start
        completion = RangeCompleted(part.id, Version("etag", sizes[part.key]))
        driver.submit_events(completion, delay_seconds=(part.stop - part.start) / 10e6)
    assert min_share <= byte_counts[True] / sum(byte_counts.values()) <= max_share


def test_small_file_gets_the_first_room_that_a_large_download_frees():
    driver = Driver()
    for key, size in (("large", SIZE), ("small", 4000)):
        driver.submit_events(create_transfer(key, size=size, priority=Priority.PULL))
    driver.complete_ranges()
    assert driver.list_ranges()[0].key == "small"
