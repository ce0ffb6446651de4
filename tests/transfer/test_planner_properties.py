"""Random peers, faults and orders of events. Every transfer must end, and a file must come from one correct version."""

import heapq
import itertools
import math
import random
from collections import defaultdict

import pytest

from replayhub.transfer import events
from replayhub.transfer.events import Direction, Failure, Peer, Priority, Version
from replayhub.transfer.flow_control import BLOCK_BYTES, LONG_RANGE_BYTES, RANGE_BYTES
from replayhub.transfer.invariants import check_invariants
from replayhub.transfer.planner import Planner

BEHAVIOURS = ["correct", "slow", "frozen", "killed", "lacking", "busy", "flaky", "lying", "other version"]
SIZES = [1, 5000, BLOCK_BYTES, 400_000, 600_000, RANGE_BYTES, 5_000_001, 9_000_000]
CONNECTION_TIMEOUT_SECONDS = 30


class Scenario:
    def __init__(self, seed):
        self.random = generator = random.Random(seed)
        self.planner, self.now = Planner("site"), 0.0
        self.hubs = [Peer(f"hub-{index}", generator.uniform(0, 0.1)) for index in range(generator.randint(1, 4))]
        self.relays = [Peer(name) for name in ("site", "relay-0", "relay-1") if generator.random() < 0.4]
        self.behaviours = {peer.name: generator.choice(BEHAVIOURS) for peer in self.hubs + self.relays}
        if generator.random() < 0.7:
            self.behaviours[generator.choice(self.hubs).name] = "correct"
        if generator.random() < 0.2:
            self.planner.links[Direction.DOWNLOAD].rate_limit = 5e6
        self.size_change = generator.choice([0.3, 0.999, 1, 1.001, 2])
        self.queue, self.sequence = [], itertools.count()
        self.transfers, self.results, self.cancelled_keys = {}, {}, set()
        self.ranges, self.live_ids = {}, set()
        self.files = defaultdict(dict)  # By key and version: the stop and the sender of each block.
        for key in range(generator.randint(1, 6)):
            self.add_transfer(key)

    def schedule_event(self, delay_seconds, event):
        heapq.heappush(self.queue, (self.now + delay_seconds, next(self.sequence), event))

    def add_transfer(self, key):
        generator, start_time = self.random, self.random.choice([0, self.random.uniform(0, 3)])
        direction, size = generator.choice(list(Direction)), generator.choice(SIZES)
        hubs, priority = tuple(generator.sample(self.hubs, len(self.hubs))), generator.choice(list(Priority))
        self.transfers[key] = events.AddTransfer(key, str(key), direction, size, priority, hubs, tuple(self.relays))
        self.schedule_event(start_time, self.transfers[key])
        self.schedule_event(start_time + generator.random(), events.SetPriority(key, generator.choice(list(Priority))))
        if generator.random() < 0.1:
            self.cancelled_keys.add(key)
            self.schedule_event(start_time + generator.random(), events.CancelTransfer(key))

    def get_version(self, peer, key):
        size = self.transfers[key].size
        if self.transfers[key].direction is Direction.UPLOAD:
            return Version(peer, size)
        if self.behaviours[peer] == "other version":
            return Version("other", math.ceil(size * self.size_change))
        return Version("usual", size)

    def answer_range(self, peer, part):
        behaviour, seconds = self.behaviours[peer], self.random.expovariate(10)
        if behaviour == "flaky":
            behaviour = self.random.choice(["correct"] * 4 + ["busy", "killed", "frozen", "slow"])
        failures = {"killed": Failure.INTERRUPTED, "lacking": Failure.PERMANENT, "busy": Failure.BUSY}
        if self.transfers[part.key].direction is Direction.DOWNLOAD and self.random.random() < 0.5:
            version = self.get_version(peer, part.key)
            received_bytes = self.random.randint(0, max(0, min(part.stop, version.size) - part.start))
            self.planner.record_progress(part.id, version, received_bytes)
        if behaviour == "frozen":
            self.schedule_event(CONNECTION_TIMEOUT_SECONDS, events.RangeFailed(part.id, Failure.INTERRUPTED))
        elif behaviour in failures:
            self.schedule_event(seconds, events.RangeFailed(part.id, failures[behaviour]))
        else:
            event = events.RangeCompleted(part.id, self.get_version(peer, part.key))
            self.schedule_event(seconds * (20 if behaviour == "slow" else 1), event)

    def write_blocks(self, key, version, start, stop, sender):
        for offset in range(start, stop, BLOCK_BYTES):
            self.files[key, version][offset] = min(stop, offset + BLOCK_BYTES), sender

    def list_senders(self, key, version):
        """Fail unless the file is complete."""
        blocks, offsets = self.files[key, version], range(0, version.size, BLOCK_BYTES)
        assert [blocks[offset][0] for offset in offsets] == [*offsets[1:], version.size]
        return {sender for _, sender in blocks.values()}

    def is_correct(self, key, version):
        return all(self.behaviours[sender] != "lying" for sender in self.list_senders(key, version))

    def execute_instruction(self, instruction):
        match instruction:
            case events.SendRequest(peer=peer):
                assert peer != "site"
                max_bytes = RANGE_BYTES if instruction.direction is Direction.UPLOAD else LONG_RANGE_BYTES
                for part in instruction.ranges:
                    assert 0 <= part.stop - part.start <= max_bytes
                    if part.start == part.stop:
                        assert self.list_senders(part.key, self.get_version(peer, part.key)) == {peer}
                    self.ranges[part.id] = peer, part
                    self.live_ids.add(part.id)
                    self.answer_range(peer, part)
            case events.CancelRange(range_id=range_id):
                self.live_ids.remove(range_id)
            case events.WriteRange(range_id, key, version, start, stop):
                peer, part = self.ranges[range_id]
                assert version == self.get_version(peer, key) and part.start <= start < stop <= part.stop
                self.write_blocks(key, version, start, stop, peer)
            case events.VerifyFile(key, version):
                self.schedule_event(0.01, events.FileVerified(key, self.is_correct(key, version)))
            case events.ReportCorruption(peer=peer):
                assert self.behaviours[peer] == "lying"
            case events.EndTransfer(key, version):
                assert key not in self.results
                assert not version or self.list_senders(key, version)
                assert not version or self.transfers[key].direction is Direction.UPLOAD or self.is_correct(key, version)
                self.results[key] = version

    def pop_events(self):
        """Return the next events, which may arrive together. Late answers to cancelled ranges are included."""
        due_events = []
        while self.queue and self.queue[0][0] <= self.now:
            due_events.append(event := heapq.heappop(self.queue)[2])
            if isinstance(event, events.RangeCompleted):
                peer, part = self.ranges[event.range_id]
                if self.transfers[part.key].direction is Direction.UPLOAD:
                    self.write_blocks(part.key, event.version, part.start, part.stop, peer)
        return due_events

    def run_to_end(self):
        for _ in range(20_000):
            self.now = min(self.queue[0][0] if self.queue else math.inf, self.planner.wake_time)
            if self.now == math.inf:
                return
            self.now += self.random.choice([0, 0, 0.05])
            due_events = self.pop_events()
            for instruction in self.planner.handle_events(self.now, due_events):
                self.execute_instruction(instruction)
            self.live_ids -= {getattr(event, "range_id", None) for event in due_events}
            assert self.live_ids == set(self.planner.attempts)
            check_invariants(self.planner)
        pytest.fail("The transfers do not end.")


def check_scenario(seed):
    scenario = Scenario(seed)
    scenario.run_to_end()
    assert not scenario.planner.transfers
    if any(scenario.behaviours[hub.name] in ("correct", "slow", "other version") for hub in scenario.hubs):
        assert all(scenario.results[key] for key in scenario.transfers.keys() - scenario.cancelled_keys)


@pytest.mark.parametrize("first_seed", range(0, 1000, 250))
def test_every_transfer_ends_and_succeeds_if_one_hub_is_correct(first_seed):
    for seed in range(first_seed, first_seed + 250):
        print(f"seed {seed}")
        check_scenario(seed)


@pytest.mark.parametrize("seed", [1829, 7859, 8388])
def test_race_requests_no_range_beyond_the_end_of_a_shorter_file(seed):
    check_scenario(seed)
