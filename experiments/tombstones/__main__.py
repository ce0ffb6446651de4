"""Prints which policy resurrects a pruned segment in which scenario: `python -m experiments.tombstones`."""

import copy

from experiments.tombstones.model import GRACE_DAYS, POLICIES, Hub, collect_tombstones, sync_hubs

SEGMENT_ID = "x"


def prune_and_collect(policy, reachable_hubs, members):
    reachable_hubs[0].prune_segment(SEGMENT_ID, day=0)
    sync_hubs(reachable_hubs)
    collect_tombstones(policy, reachable_hubs, members, today=GRACE_DAYS + 1)


def run_long_partition(policy, hubs):
    prune_and_collect(policy, hubs[:2], hubs)


def run_restored_backup(policy, hubs):
    backup = copy.deepcopy(hubs[2])
    prune_and_collect(policy, hubs, hubs)
    hubs[2] = backup


def run_old_outbox(policy, hubs):
    prune_and_collect(policy, hubs, hubs)
    hubs[0].upload_segment(SEGMENT_ID)  # The site never received "saved", and has been offline since.


def list_counterexamples(policy):
    names = []
    for run_scenario in (run_long_partition, run_restored_backup, run_old_outbox):
        hubs = [Hub({SEGMENT_ID}) for _ in range(3)]
        run_scenario(policy, hubs)
        sync_hubs(hubs)
        if SEGMENT_ID in hubs[1].live_ids:
            names.append(run_scenario.__name__.removeprefix("run_"))
    return names


if __name__ == "__main__":
    for name in POLICIES:
        print(f"{name}: resurrected by {', '.join(list_counterexamples(name)) or 'no scenario'}")
