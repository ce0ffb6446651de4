"""Hubs that merge sets of adds and tombstones, and the policies that decide when a tombstone may be forgotten."""

import itertools
from dataclasses import dataclass, field

GRACE_DAYS = 10


@dataclass
class Hub:
    live_ids: set = field(default_factory=set)
    tombstones: dict = field(default_factory=dict)  # The day of the prune, by segment ID.
    acknowledged_ids: set = field(default_factory=set)  # The prunes that this hub has told the others it holds.

    def upload_segment(self, segment_id):
        if segment_id not in self.tombstones:
            self.live_ids.add(segment_id)

    def prune_segment(self, segment_id, day):
        self.tombstones.setdefault(segment_id, day)
        self.acknowledged_ids.add(segment_id)
        self.live_ids.discard(segment_id)


def sync_hubs(hubs):
    for receiver, sender in itertools.permutations(hubs, 2):
        for segment_id, day in sender.tombstones.items():
            receiver.prune_segment(segment_id, day)
        for segment_id in sender.live_ids:
            receiver.upload_segment(segment_id)


POLICIES = {
    "timer": lambda age_days, _is_stable: age_days > GRACE_DAYS,
    "causal stability": lambda _age_days, is_stable: is_stable,
    "compaction": lambda _age_days, _is_stable: False,  # Drops the add and the bytes, and keeps the bare ID.
}


def collect_tombstones(policy, reachable_hubs, members, today):
    for hub in reachable_hubs:
        for segment_id, day in list(hub.tombstones.items()):
            if POLICIES[policy](today - day, all(segment_id in member.acknowledged_ids for member in members)):
                del hub.tombstones[segment_id]
