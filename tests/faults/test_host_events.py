"""Heartbeats reveal a missing replica, a replaced machine and an isolated hub."""

import pytest

from tests.faults.checker import check_two_copies
from tests.faults.history import Event, History
from tests.faults.host_events import Heartbeat, derive_events


def create_heartbeats(name, start_time, end_time, ids="a", peers="xy", install_time=0):
    sequences = range(10 * start_time, 10 * end_time)
    return [Heartbeat(name, index / 10, index, install_time, frozenset(peers), frozenset(ids)) for index in sequences]


@pytest.mark.parametrize(("ids", "install_time", "is_violation"), [("a", 0, False), ("", 0, True), ("", 5, False)])
def test_only_a_replaced_machine_may_return_without_its_replica(ids, install_time, is_violation):
    events = [Event("saved", 0, 1, ids=frozenset("a")), Event("listing", 4, 4)]
    restarted = create_heartbeats("y", 0, 2) + create_heartbeats("y", 6, 9, ids, install_time=install_time)
    events += derive_events(History(events), {"x": create_heartbeats("x", 0, 9), "y": restarted})
    assert any(check_two_copies(History(events))) == is_violation


def test_isolation_lies_within_the_period_without_peers():
    isolated = create_heartbeats("y", 0, 2) + create_heartbeats("y", 2, 5, peers="y") + create_heartbeats("y", 5, 9)
    (event,) = derive_events(History([]), {"x": create_heartbeats("x", 0, 9), "y": isolated})
    assert (event.kind, event.node) == ("isolation", "y")
    assert (event.start_time, event.end_time) == pytest.approx((2.3, 4.6))
