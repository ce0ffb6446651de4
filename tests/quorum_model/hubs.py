"""The sampled model's hubs. Each quorum sync is a generator, and the scheduler can act at every `yield`."""

import itertools
import random
from collections import Counter

from tests.quorum_model.rules import (
    EMPTY,
    READY,
    VARIANTS,
    get_quorum_size,
    is_read_complete,
)
from tests.quorum_model.state import (
    AbortedError,
    Node,
    Report,
    Site,
    ViolationError,
    select_latest,
    select_records,
)


class HubModel:
    def __init__(self, seed, hub_count, variant):
        self.random, self.variant, self.ids = random.Random(seed), variant, itertools.count(1)
        self.hubs = [Node(f"hub {index}") for index in range(hub_count)]
        self.sites = [Site(f"site {index}") for index in range(2)]
        self.nodes = [*self.hubs, *self.sites]
        self.tasks, self.trace, self.counts, self.is_faulty = [], [], Counter(), True
        self.pruned, self.confirmed_prunes, self.has_overlapping_loss = set(), set(), False
        self.allows_overlap = variant == "single_add_loss" or (variant is None and seed % 5 == 4)
        self.duplicate_probability = 0 if variant == "absent_streams" else self.random.choice((0.05, 0.4))
        self.segments = []
        for node in self.nodes:
            node.disk = self.create_disk(node)
            self.start_node(node)
        self.heal_network()

    def create_disk(self, node):
        if node in self.hubs:
            return {"records": frozenset(), **{site.name: Report() for site in self.sites}}
        sets = dict.fromkeys(("records", "handed", "outbox", "known_epochs"), frozenset())
        return sets | {"report": Report(), "is_presuming": False, "batch_id": None, "processes": (), "pending": ()}

    def has_rule(self, rule):
        return self.variant != rule

    def log_event(self, kind, detail=""):
        self.counts[kind] += 1
        self.trace.append(f"{kind} {detail}")

    def require(self, condition, message, site=None):
        """A variant stops only at its expected violation. The design stops at any violation."""
        if condition or (site and message.startswith(site.exempt_prefixes)):
            return
        if self.variant is None or message.startswith(tuple(VARIANTS[self.variant][1].split("|"))):
            raise ViolationError(message)

    def record_window(self, name):
        self.counts[name] += 1
        if self.variant == name:
            raise ViolationError(f"window: {VARIANTS[name][0]}")

    def can_reach(self, source, target):
        return source.process and target.process and source.side == target.side

    def list_reachable_hubs(self, source):
        return [hub for hub in self.hubs if hub is not source and self.can_reach(source, hub)]

    def is_serving(self, hub):
        """Q3: a starting hub without a known loss saves, syncs and serves once one peer has answered."""
        may_serve = hub.state != EMPTY and hub.synced_hubs and self.has_rule("starting_hub_service")
        return hub.process and (hub.state == READY or may_serve)

    def is_complete(self, hub):
        return len(hub.synced_hubs) == len(self.hubs) - 1

    def select_item(self, items):
        if not items:
            raise AbortedError
        return self.random.choice(items)

    def select_serving_hub(self, source):
        return self.select_item([hub for hub in self.list_reachable_hubs(source) if self.is_serving(hub)])

    def start_task(self, node, generator):
        speed = self.random.choice((1, 1, 1, 1, 1, 0.05)) if self.is_faulty else 1
        self.tasks.append((node, node.process, generator, speed))

    def repeat_until_done(self, create_generator):
        while True:
            try:
                return (yield from create_generator())
            except AbortedError:
                yield

    def store_batch(self, hub, batch):
        for key, value in batch.items():
            hub.disk[key] = hub.disk[key] | value if key == "records" else select_latest(hub.disk[key], value)

    def copy_records(self, source, target):
        self.store_batch(target, source.disk)
        target.synced_hubs.add(source)

    def sync_quorum(self, source, batch, member_count=None):
        """Q1: hubs store `batch`, then the same processes return their data. Return each hub's (state, disk)."""
        member_count = member_count or get_quorum_size(len(self.hubs), self.variant)
        members, peers = [source] if source in self.hubs else [], self.list_reachable_hubs(source)
        if len(members) + len(peers) < member_count:
            raise AbortedError
        extra_count = self.random.choice((0, 0, 1, len(peers)))
        if self.variant in ("majority_reads", "witness_proof") or not self.is_faulty:
            extra_count = len(peers)
        members += self.random.sample(peers, min(len(peers), member_count - len(members) + extra_count))
        processes, answers = {}, {}
        for round_number in 1, 2:
            for hub in self.random.sample(members, len(members)):
                yield
                if not self.can_reach(source, hub) or processes.setdefault(hub, hub.process) != hub.process:
                    raise AbortedError
                if round_number == 1:
                    self.store_batch(hub, batch)
                else:
                    answers[hub] = hub.state, dict(hub.disk)
                    if source in self.hubs and source is not hub:
                        self.copy_records(hub, source)
        yield
        return answers

    def is_complete_read(self, answers):
        states = [state for state, _ in answers.values()]
        has_quorum = len(states) >= get_quorum_size(len(self.hubs), self.variant)
        return has_quorum and is_read_complete(len(self.hubs), states, self.variant)

    def start_hub(self, hub):
        needs_read = self.has_rule("hub_start") or hub.state == EMPTY
        if needs_read and not self.is_complete_read((yield from self.sync_quorum(hub, {}))):
            raise AbortedError
        hub.state = READY
        self.log_event("ready", hub.name)

    def exchange_records(self, hub=None):
        """Without `hub`, one random pair syncs in one direction. Otherwise, `hub` reads every reachable peer."""
        target = hub or self.random.choice(self.hubs)
        peers = self.list_reachable_hubs(target)
        for source in peers if hub else [self.select_item(peers)]:
            self.copy_records(source, target)
        self.trace.append(f"{target.name} reads {'every reachable hub' if hub else source.name}")

    def create_record(self, source, record_prefix):
        """Q2: two hubs store a record, which then takes effect. A copy on one hub equals a later creation."""
        first = self.select_serving_hub(source)
        second = self.select_item(self.list_reachable_hubs(first))
        record = (*record_prefix, next(self.ids), self.hubs.index(first))
        for hub in first, second:
            hub.disk["records"] |= {record}
        self.log_event(record[0], f"segment {record[1]} on {first.name} and {second.name}")
        return first

    def save_segment(self, site, segment=None):
        """A retried or repeated upload gives the same content a second add."""
        if segment is None and self.segments and self.random.random() < self.duplicate_probability:
            segment = self.random.choice(self.segments[-4:])
        elif segment is None:
            self.segments.append(segment := len(self.segments))
        self.create_record(site, ("add", segment))

    def prune_segment(self, site, segment=None):
        segment = self.select_item(self.segments[-6:]) if segment is None else segment
        hub = self.create_record(site, ("prune", segment))
        self.pruned.add(segment)
        self.start_task(hub, self.confirm_prune(hub, segment))

    def confirm_prune(self, hub, segment):
        if self.has_rule("prune_confirmation"):
            yield from self.sync_quorum(hub, {"records": select_records(hub.disk["records"], "prune", segment)})
        self.confirmed_prunes.add(segment)
        self.log_event("confirmed prune", f"segment {segment}")
