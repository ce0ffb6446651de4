"""Each check fails on a history that breaks its promise, and passes on the nearest one that does not."""

import pytest

from tests.faults.checker import CHECKS, find_violations
from tests.faults.history import Event, History

CAP = {"size": 100, "count": 3}
ABSENT = {"absent_hubs": frozenset(["hub-2"])}

# A step is "KIND [IDS [NODE]]", with one letter for each ID, or a pair of that and more fields. A step that starts
# with "+" is only in the violating history, and one that starts with "-" is only in the correct history.
CASES = [
    ("check_two_copies", ["saved a", "-data_loss a", ("replica_scan a", {"count": 1})]),
    ("check_two_copies", ["data_loss a", "+verified", ("replica_scan a", {"count": 1})]),
    ("check_two_copies", ["data_loss a", "-prune_request a", ("replica_scan a", {"count": 0})]),
    ("check_two_copies", ["-prune_request a", ("replica_scan a", {"count": 1}), "prune_request a"]),
    ("check_isolated_hubs", ["publish a", "publish b", "listing a", "+listing ab", ("isolation", {"start_time": 0.8})]),
    ("check_isolated_hubs", ["prune_request a", "+pruned a", ("isolation", {"start_time": 0}), "pruned a"]),
    ("check_outbox", ["publish a", "-data_loss", ("outbox_loss a", {"start_time": 0})]),
    ("check_no_loss", ["saved a", "read a", "final_listing a", "-read a"]),
    ("check_listings_grow", ["listing ab", "-prune_request a", "listing b", "prune_request a"]),
    ("check_listings_grow", ["listing a", "-data_loss", ("listing", ABSENT)]),
    ("check_listings_grow", ["listing a", "data_loss", "+listing", ("listing", ABSENT)]),
    ("check_listings_grow", ["listing a", "listing a hub-2", "+listing a hub-3", "data_loss", ("listing", ABSENT)]),
    ("check_listings_grow", ["listing a", "data_loss", ("+listing a", ABSENT), ("listing", ABSENT)]),
    ("check_unseen_once", ["delivery a", "open", "+delivery a", ("-delivery a", {"redelivered": True})]),
    ("check_exactly_once", ["delivery a", "commit_request", "+commit", "open", "delivery a"]),
    ("check_exactly_once", ["delivery a", "-commit_request", "open", "complete_pull a"]),
    ("check_exactly_once", ["delivery a", "commit", "load b", "-delivery a", "complete_pull ab"]),
    ("check_exactly_once", ["load b", "delivery a", "+delivery b"]),
    ("check_exactly_once", ["delivery a", "commit", "data_loss", "-open", "delivery a"]),
    ("check_exactly_once", ["+publish a", ("-publish a", {"agent": "other"}), "delivery a"]),
    ("check_exactly_once", ["publish a", "data_loss", "-load b", "delivery a"]),
    ("check_exactly_once", ["publish a", "load b", "-delivery a", "complete_pull a"]),
    ("check_exactly_once", ["publish a", "commit_request", "+commit", "open", "delivery a"]),
    ("check_fencing", ["fence", ("+fence", {"is_valid": False})]),
    ("check_convergence", ["saved a", "+saved b", "final_listing a"]),
    ("check_convergence", ["+pruned a other", "final_listing a"]),
    ("check_convergence", ["final_listing a", "+final_listing ab other"]),
    ("check_convergence", ["-final_listing"]),
    ("check_integrity", ["publish a", "delivery a", ("+delivery a", {"is_valid": False})]),
    ("check_catch_up", ["listing ab", "+listing a other", ("connected ab", {"start_time": -61})]),
    ("check_catch_up", ["listing", ("-connected a", {"start_time": -59}), ("+connected a", {"start_time": -61})]),
    ("check_integrity", ["-publish a", "listing a"]),
    ("check_pruned", ["pruned a", "listing a other", "+listing a"]),
    ("check_pruned", ["listing a", "listing", "+delivery a"]),
    ("check_pruned", ["pruned a", ("saved a", {"start_time": 0}), "+saved a"]),
    ("check_prune_order", ["publish b", "saved b", ("prune_barrier a", {"start_time": 0}), "listing a", "+listing ab"]),
    ("check_deliberate_prunes", ["-prune_request a", "pruned a"]),
    (
        "check_deliberate_prunes",
        [("storage_cap", CAP), ("publish abc", {"size": 40}), "pruned a", "+final_listing c", "-final_listing bc"],
    ),
    ("check_failures", ["+failure"]),
]


def create_history(steps, excluded_prefix):
    events = []
    for index, step in enumerate(steps):
        text, fields = (step, {}) if isinstance(step, str) else step
        if not text.startswith(excluded_prefix):
            kind, ids, node, *_ = *text.lstrip("+-").split(), "", ""
            defaults = {"start_time": index, "end_time": index + 0.5, "node": node or "node", "agent": "agent"}
            events.append(Event(kind, ids=frozenset(ids), **defaults | fields))
    return History(events)


@pytest.mark.parametrize(("check_name", "steps"), CASES)
def test_check_fails_only_on_the_violating_history(check_name, steps):
    assert check_name in find_violations(create_history(steps, excluded_prefix="-"))
    assert check_name not in find_violations(create_history(steps, excluded_prefix="+"))


def test_every_check_has_a_case():
    assert {check.__name__ for check in CHECKS} == {check_name for check_name, _steps in CASES}
