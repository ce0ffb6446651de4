"""Samples executions in which hubs join and leave while records are confirmed and hubs lose their disks (Q8).

Members change on any two hubs, also on both sides of a partition. Any hub may propose voters at any time.
"""

import contextlib
import itertools
import random
from dataclasses import dataclass, field

from tests.quorum_model.rules import EMPTY, READY, ROLLED_BACK, STARTING, get_quorum_size, is_read_complete
from tests.quorum_model.state import AbortedError, ViolationError, select_records, select_values

VOTER_RULES = {
    "joint_quorums": "Q8: a sync also needs a quorum of each later proposal",
    "transfer": "Q8: a proposer's second sync confirms what its first one has read",
    "successors": "Q8: all members include the successors that each removal names",
    "unanimous_first_set": "Q8: until voters are installed, a sync needs all members",
}
# Sampling rarely finds a counterexample without one of these, so test_model.py scripts them.
SCRIPTED_VOTER_RULES = {
    "voter_sets": "Q8: quorums are of the voters, not of the members that a hub knows",
    "initial_voter_sets": "Q8: a sync keeps needing the voters that were installed when it began",
    "complete_writes": "Q8: a confirmation needs a complete read, because it must find every proposal",
    "three_voters": "Q8: two of three voters confirm without one, so a transfer needs all three",
}
MAX_HUB_COUNT = 10


@dataclass(eq=False)
class Hub:
    name: int
    records: frozenset
    process: int
    state: str
    initial_records: frozenset  # Those of node.json, which survive the loss of the disk.
    snapshots: list = field(default_factory=list)
    side: int = 0
    has_loss: bool = False  # Only the checker reads it.


def list_members(records):
    return select_values(records, "member") - select_values(records, "removed")


def get_installed_number(records):
    return max(select_values(records, "installed"), default=None)


class VoterWorld:
    def __init__(self, seed, variant):
        self.random, self.variant, self.ids = random.Random(seed), variant, itertools.count(1)
        self.hub_count = self.random.choice((2, 3, 4, 6, 8, 8, 8))
        members = frozenset(("member", name) for name in range(self.hub_count))
        self.hubs = [Hub(name, members, next(self.ids), READY, members) for name in range(self.hub_count)]
        # The variants treat three voters like any odd number, because small sets give short counterexamples.
        self.small_count = 3 if variant in (None, "three_voters") else None
        self.tasks, self.trace, self.installed_count = [], [], 0
        self.confirmed = {("prune", 0)}  # Release 0.2.0 acknowledged a prune on two hubs.
        for hub in self.random.sample(self.hubs, 2):
            hub.records |= self.confirmed
        if self.random.random() < 0.8:  # Otherwise, the hubs have just been upgraded.
            number, names = (0, 0.0), self.select_voters(self.hubs[0])
            for hub in self.hubs:
                hub.records |= self.confirmed | {("proposal", number, names), ("installed", number)}
        for hub in self.hubs:
            hub.snapshots.append(hub.records)

    def has_rule(self, rule):
        return self.variant != rule

    def list_peers(self, hub):
        names = list_members(hub.records)
        return [peer for peer in self.hubs if peer is not hub and peer.side == hub.side and peer.name in names]

    def select_peers(self, hub, count):
        if len(peers := self.list_peers(hub)) < count:
            raise AbortedError
        return self.random.sample(peers, count)

    def select_voters(self, hub):
        """Small sets of voters have disjoint quorums more often than the product's, which follow the members."""
        members = sorted(list_members(hub.records))
        return frozenset(self.random.sample(members, min(len(members), self.random.choice((2, 3, 3, 3, 4, 9)))))

    def select_quorum(self, hub, purpose):
        """Return any peers, or more often just those that `hub` believes it needs, which spreads the least."""
        peers, names = self.list_peers(hub), set()
        if self.random.random() < 0.15:
            return self.random.sample(peers, self.random.randint(0, len(peers)))
        for voters in self.list_voter_sets(hub.records, get_installed_number(hub.records)):
            needs_all = purpose == "transfer" and len(voters) == self.small_count and self.has_rule("three_voters")
            size = get_quorum_size(len(voters), None) + (self.random.random() < 0.2 or needs_all)
            names.update(sorted(sorted(voters), key=lambda name: self.random.random() - (name == hub.name))[:size])
        return [peer for peer in peers if peer.name in names or not names]

    def copy_records(self, source, target, records):
        """Streams are independent, but an installation follows its proposal in one stream."""
        numbers = select_values(records, "installed")
        target.records |= records | {item for item in source.records if item[0] == "proposal" and item[1] in numbers}

    def publish_record(self, hub, record):
        """Q2: a record takes effect on two hubs."""
        [peer] = self.select_peers(hub, 1)
        hub.records |= {record}
        self.copy_records(hub, peer, {record})
        self.trace.append(f"hubs {hub.name} and {peer.name} store {record}")

    def sync_quorum(self, hub, purpose="read"):
        """Q1: a write's batch is all that `hub` holds. A peer that is cut off or restarts gives no answer."""
        batch, peers = frozenset() if purpose == "read" else hub.records, self.select_quorum(hub, purpose)
        required, first_number = set(self.confirmed), get_installed_number(hub.records)
        processes, states = {}, {hub.name: hub.state}
        for is_second_round in False, True:
            for peer in self.random.sample(peers, len(peers)):
                yield
                if peer.side != hub.side or peer not in self.hubs:
                    continue
                if not is_second_round:
                    peer.records, processes[peer] = peer.records | batch, peer.process
                elif processes.get(peer) == peer.process:
                    hub.records, states[peer.name] = hub.records | peer.records, peer.state
        yield
        if not self.has_rule("initial_voter_sets") and first_number is not None:
            first_number = get_installed_number(hub.records)
        if not self.is_complete(hub.records, states, first_number, purpose):
            raise AbortedError
        self.trace.append(f"hub {hub.name} completes a sync with {states}")
        if self.is_complete(hub.records, states, first_number, "read") and not required <= hub.records:
            raise ViolationError(f"hub {hub.name} misses the confirmed {required - hub.records}")

    def list_voter_sets(self, records, first_number):
        if not self.has_rule("voter_sets" if first_number else "unanimous_first_set"):
            return [list_members(records)]
        installed = select_values(records, "installed")
        return [
            names
            for _, number, names in sorted(select_records(records, "proposal"), key=lambda record: record[1])
            if first_number and number >= first_number and (number in installed or self.has_rule("joint_quorums"))
        ]

    def is_complete(self, records, states, first_number, purpose):
        members, voter_sets = list_members(records), self.list_voter_sets(records, first_number)

        def has_quorum(names):
            answers = [states[name] for name in names & members & states.keys()]
            needs_all = purpose == "transfer" and len(names) == self.small_count and self.has_rule("three_voters")
            if needs_all and names - select_values(records, "removed") - states.keys():
                return False
            is_exempt = purpose == "confirm" and (
                len(names) == self.small_count or not self.has_rule("complete_writes")
            )
            has_majority = len(answers) >= get_quorum_size(len(names), None)
            return has_majority and (is_exempt or is_read_complete(len(names), answers, None))

        removals = select_records(records, "removed") if self.has_rule("successors") else ()
        all_names = members.union(*(removal[2] for removal in removals)) - select_values(records, "removed")
        return all_names <= states.keys() or (bool(voter_sets) and all(map(has_quorum, voter_sets)))

    def confirm_prune(self, hub):
        self.publish_record(hub, record := ("prune", next(self.ids)))
        yield from self.sync_quorum(hub, "confirm")
        self.confirmed.add(record)

    def start_hub(self, hub):
        while hub.state != READY:
            with contextlib.suppress(AbortedError):
                yield from self.sync_quorum(hub)
                hub.state, hub.has_loss = READY, False

    def change_voters(self, hub):
        """No consensus: proposals are ordered by (counter, nonce), and an installation ends all lower ones."""
        counter = max((number[0] for number in select_values(hub.records, "proposal")), default=0) + 1
        number = counter, self.random.random()
        self.publish_record(hub, ("proposal", number, self.select_voters(hub)))
        for _ in range(2 if self.has_rule("transfer") else 1):
            yield from self.sync_quorum(hub, "transfer")
        self.publish_record(hub, ("installed", number))
        self.installed_count += 1

    def add_hub(self, hub):
        if self.hub_count < MAX_HUB_COUNT:
            self.publish_record(hub, ("member", name := self.hub_count))
            self.hub_count += 1
            records = select_records(hub.records, "member") | select_records(hub.records, "removed")
            self.hubs.append(added := Hub(name, records, next(self.ids), EMPTY, records, side=hub.side))
            self.start_task(added, self.start_hub(added))

    def remove_hub(self, hub):
        """R13: two members without a loss first take all its records. It never answers again."""
        successors = self.select_peers(hub, 2)
        if hub.state == READY and all(peer.state == READY for peer in successors):
            self.hubs.remove(hub)
            for peer in successors:
                peer.records |= hub.records | {("removed", hub.name, frozenset(list_members(hub.records)))}
            hub.process = None
            self.trace.append(f"hub {hub.name} leaves")

    def restart_hub(self, hub):
        """Hubs lose data one at a time, and a loss ends with the hub's start."""
        fault = self.random.choice((STARTING, ROLLED_BACK, ROLLED_BACK, EMPTY))
        if fault != STARTING and not any(other.has_loss for other in self.hubs if other is not hub):
            has_snapshot = fault == ROLLED_BACK and hub.snapshots
            hub.records = self.random.choice(hub.snapshots) if has_snapshot else hub.initial_records
            hub.state, hub.has_loss = fault, True
        elif hub.state == READY:
            hub.state = STARTING
        hub.process = next(self.ids)
        self.trace.append(f"hub {hub.name} restarts: {hub.state}")
        self.start_task(hub, self.start_hub(hub))

    def exchange_records(self, hub):
        kind = self.random.choice(("installed", "installed", "proposal", "member", "removed", "prune"))
        for peer in self.list_peers(hub):
            if self.random.random() < 0.5:
                self.copy_records(hub, peer, select_records(hub.records, kind))

    def partition_hubs(self, _hub):
        probability = self.random.choice((0, 0.2, 0.5))
        for hub in self.hubs:
            hub.side = int(self.random.random() < probability)

    def move_hub(self, hub):
        hub.side = 1 - hub.side

    def start_task(self, hub, generator):
        self.tasks.append((hub, hub.process, generator, self.random.choice((1, 1, 0.3, 0.03))))

    def advance_task(self):
        self.tasks = [task for task in self.tasks[-30:] if task[0].process == task[1]]
        if self.tasks and self.random.random() < (task := self.random.choice(self.tasks))[3]:
            try:
                next(task[2])
            except (StopIteration, AbortedError):
                self.tasks.remove(task)

    def run_faults(self, step_count):
        actions = {
            lambda hub: self.start_task(hub, self.confirm_prune(hub)): 4,
            lambda hub: self.start_task(hub, self.sync_quorum(hub)): 4,
            lambda hub: self.start_task(hub, self.change_voters(hub)): 3,
            lambda hub: hub.snapshots.append(hub.records): 1,
            self.add_hub: 1,
            self.remove_hub: 0.3,
            self.restart_hub: 1,
            self.exchange_records: 3,
            self.partition_hubs: 0.2,
            self.move_hub: 0.1,
        }
        weights = [weight * self.random.choice((0.2, 1, 1, 3)) for weight in actions.values()]
        for action in self.random.choices(list(actions), weights, k=step_count):
            with contextlib.suppress(AbortedError):
                action(self.random.choice(self.hubs))
            for _ in range(self.random.randrange(self.random.choice((3, 60)))):
                self.advance_task()


def search_voters(seed_count, variant=None, first_seed=0):
    """Return the number of installed voter sets, and the first (seed, violation, trace) or None."""
    installed_count = 0
    for seed in range(first_seed, first_seed + seed_count):
        world = VoterWorld(seed, variant)
        try:
            world.run_faults(60)
        except ViolationError as violation:
            return installed_count, (seed, f"{violation} (seed {seed})", world.trace)
        installed_count += world.installed_count
    return installed_count, None
