"""Each check must fail on a history that breaks its promise."""

import json
import math

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from replayhub.cli import demo
from replayhub.demo.plan import AgentPlan, DemoPlan, Source
from replayhub.demo.promises import PromiseChecker
from replayhub.demo.records import (
    AgentFailure,
    CopyCount,
    Delivery,
    Evaluation,
    Exchange,
    Fault,
    History,
    Listing,
    Prune,
    Publication,
)
from replayhub.demo.report import compute_turnarounds
from replayhub.learning.tasks import TASKS

PLAN = DemoPlan(
    hub_count=2,
    site_count=2,
    duration_seconds=10,
    round_seconds=1,
    agents=[
        AgentPlan("writer", "site-1", 0, True, [1], [[Source(0, TASKS[0])]]),
        AgentPlan("reader", "site-2", 1, False, [9], [[Source(1, TASKS[1])]]),
    ],
)
VALID_RECORDS = {
    **{agent.name: Evaluation(0, agent.name, agent.site, 0, dict.fromkeys(TASKS, 14.0)) for agent in PLAN.agents},
    "publication": Publication(1.5, "writer", "live"),
    "pruned_publication": Publication(1.5, "writer", "pruned"),
    "writer_exchange": Exchange(2, "writer", 0),
    "first_hub_listing": Listing(2, "hub-1", {"live"}, set()),
    "second_hub_listing": Listing(2, "hub-2", {"live"}, set()),
    "reader_listing": Listing(2, "reader", {"live", "pruned"}, set()),
    "outage_count": CopyCount(3, 1, 2, 0),
    "prune": Prune(4, "pruned"),
    "removal": Listing(5, "reader", set(), {"pruned"}),
    "restart": Fault(6, "hub-1 restarted", ends_outage=True),
    "delivery": Delivery(9.25, "reader", "live", "live", False),
    "reader_exchange": Exchange(9.5, "reader", 0),
    "final_count": CopyCount(10, 2, 1, 0),
}
DELIVERY = VALID_RECORDS["delivery"]


def create_history(**changes):
    return History(record for record in (VALID_RECORDS | changes).values() if record)


@pytest.mark.parametrize(
    ("changes", "expected_failures"),
    [
        ({}, []),
        ({"final_count": CopyCount(10, 2, 1, 1)}, ["P1"]),
        ({"final_count": CopyCount(10, 2, 0, 0)}, ["P1"]),
        ({"final_count": None}, ["P1"]),
        ({"outage_count": CopyCount(3, 1, 2, 1)}, ["P2"]),
        ({"outage_count": CopyCount(3, 1, 2, 1), "second_outage_count": CopyCount(7, 1, 1, 0)}, ["P2"]),
        ({"delivery": None}, ["P2"]),
        ({"delivery": replace(DELIVERY, content_hash="other")}, ["P2"]),
        ({"extra": DELIVERY}, ["P3"]),
        ({"extra": replace(DELIVERY, agent="writer")}, ["P3"]),
        ({"extra": Listing(10, "reader", set(), {"live"})}, ["P3"]),
        ({"prune": Prune(6, "pruned")}, ["P3"]),
        ({"prune": Prune(6, "pruned"), "cap_prune": Prune(4, "pruned"), "repeat": Prune(7, "pruned")}, []),
        ({"second_hub_listing": None}, ["P4"]),
        ({"first_hub_listing": Listing(66, "hub-1", {"live"}, set())}, []),
        ({"first_hub_listing": Listing(67, "hub-1", {"live"}, set())}, ["P4"]),
        ({"removal": None}, ["P5"]),
        ({"extra": Listing(7, "hub-1", {"pruned"}, set())}, ["P5"]),
        (
            {"added": Listing(7, "reader", {"pruned"}, set()), "removed": Listing(8, "reader", set(), {"pruned"})},
            ["P5"],
        ),
        ({"extra": Delivery(7, "reader", "pruned", "pruned", False)}, ["P5"]),
        ({"reader_exchange": None}, ["Rounds"]),
        ({"extra": AgentFailure(10, "reader", "timeout")}, ["Rounds"]),
    ],
)
def test_exactly_the_broken_promise_fails(changes, expected_failures):
    results = PromiseChecker(PLAN, create_history(**changes)).check_promises()
    assert [result.name.split()[0] for result in results if not result.passed] == expected_failures


@pytest.mark.parametrize(
    ("changes", "expected_seconds"),
    [
        ({}, 0.5),
        ({"delivery": replace(DELIVERY, time=12)}, 3),
        ({"delivery": replace(DELIVERY, time=12), "publication": Publication(4.5, "writer", "live")}, 0.5),
        ({"delivery": None}, math.inf),
        ({"reader_exchange": None}, math.inf),
    ],
)
def test_turnaround_includes_every_delivery_that_was_due(changes, expected_seconds):
    results = compute_turnarounds(PLAN, create_history(**changes))
    assert [result.turnaround_seconds for result in results] == [1, expected_seconds]


def test_a_broken_promise_gives_exit_status_1_and_an_escaped_report(monkeypatch, tmp_path):
    history = create_history(delivery=None, extra=AgentFailure(10, "reader", "<script>"))
    monkeypatch.setattr("replayhub.demo.scenario.run_scenario", lambda *_arguments: history)
    monkeypatch.setattr("replayhub.demo.plan.create_plan", lambda *_arguments: PLAN)
    monkeypatch.setattr(demo.signal, "signal", lambda *_arguments: None)
    result = CliRunner().invoke(demo.command, ["--output", str(tmp_path)], catch_exceptions=False)
    assert result.exit_code == 1
    assert "FAIL  P2" in result.stdout
    assert "reader never received live" in result.stdout
    assert json.loads((tmp_path / "report.json").read_text())["passed"] is False
    page = (tmp_path / "report.html").read_text()
    assert "&lt;script&gt;" in page
    assert "<script>" not in page
