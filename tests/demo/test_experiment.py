import json
from xml.etree import ElementTree

import numpy as np
import pytest

from replayhub.cli.experiment import CONDITION_NAMES, POLICY_NAMES
from replayhub.demo.experiment import pace, pace_report
from replayhub.demo.experiment.analysis import (
    compute_t_quantile,
    estimate_mean,
    evaluate_targets,
    summarize_experiment,
    summarize_run,
)
from replayhub.demo.experiment.conditions import CONDITIONS, SLOW_ROUND_COUNT, create_sharing_plan, list_segment_sources
from replayhub.demo.experiment.rendering import render_page
from replayhub.demo.plan import create_plan
from replayhub.demo.records import Evaluation, History
from replayhub.learning.tasks import TASKS
from tests.harness import run_cli


@pytest.mark.parametrize(("site_count", "agent_count"), [(4, 4), (40, 150)])
def test_conditions_have_equal_gradient_steps_data_and_replay_budgets(site_count, agent_count):
    sharing = create_sharing_plan(create_plan(4, site_count, agent_count, None, 1, SLOW_ROUND_COUNT), seed=3)
    assert tuple(CONDITIONS) == CONDITION_NAMES
    for condition in CONDITIONS.values():
        plan = condition.adapt_plan(sharing)
        assert {agent.batch_count * len(agent.round_sources) for agent in plan.agents} == {6400}
        assert len(list_segment_sources(plan)) == 20 * agent_count
        assert set(list_segment_sources(plan)) == set(list_segment_sources(sharing))
        assert (plan.learning.dataset_seed, plan.learning.replay_bytes) == (3, 2_000_000)


def test_intervals_match_the_table_of_students_distribution():
    assert list(map(compute_t_quantile, [1, 4, 9, 99])) == pytest.approx([12.706, 2.776, 2.262, 1.984], abs=1e-3)
    assert (str(estimate_mean([1, 2, 3, 4, 5])), str(estimate_mean([1]))) == ("3.00 ± 1.96", "1.00")


@pytest.mark.parametrize(
    ("name", "errors", "expected"),
    [
        ("alone", [9, 9, 10], True),
        ("alone", [3, 9, 10], False),  # The mean ratio is below one half, but its interval is not.
        ("pooled", [1.5, 1.5, 1.6], True),
        ("pooled", [0.5, 0.5, 0.6], False),
        ("faults", [1.9, 2.1, 2.2], True),
        ("faults", [2.5, 2.5, 2.6], False),
    ],
)
def test_targets_are_judged_by_their_intervals(name, errors, expected):
    (target,) = evaluate_targets({"sharing": np.full(3, 2.0), name: np.array(errors)})
    assert target.is_met == expected


def test_metrics_follow_their_definitions_and_a_failed_run_is_reported():
    plan = create_sharing_plan(create_plan(4, 2, 2, None, 1, SLOW_ROUND_COUNT), seed=0)
    history = History(
        Evaluation(step_count / 200, agent.name, agent.site, step_count, dict(zip(TASKS, errors, strict=True)))
        for step_count, errors in {0: [14] * 4, 3200: [1, 1, 14, 14], 6400: [3, 5, 0, 8]}.items()
        for agent in plan.agents
    )
    history.append(Evaluation(33, "agent-2", "site-2", 6400, dict(zip(TASKS, [12, 5, 7, 0], strict=True))))
    run = summarize_run(plan, history)
    assert run.metrics == {"mean_error": 5, "own_task_error": 2, "worst_task_error": 10, "forgetting": 3}
    page = render_page(summarize_experiment({"sharing": [run, run], "alone": [run, run]}))
    assert all(text in page for text in ("FAILED", "held in 0 of 2 runs", "not met", "5.00 ± 0.00"))


def test_sharing_under_faults_keeps_the_promises_and_halves_the_error(tmp_path):
    options = "--condition alone --condition faults --seeds 1 --sites 3 --round-interval 0.5s --jobs 2 --json"
    report = json.loads(run_cli("experiment", *options.split(), "--output", tmp_path).stdout)
    (alone,), (faults,) = (result["runs"] for result in report["conditions"].values())
    assert report["passed"]
    assert faults["pruned_count"] > 1  # The operator prunes one, and the caps the others.
    assert faults["metrics"]["mean_error"] < alone["metrics"]["mean_error"] / 2
    assert "partition ended" in (tmp_path / "report.html").read_text()
    assert len(ElementTree.parse(tmp_path / "learning-curves.svg").findall("{*}polyline")) == 2


def test_pace_reports_every_metric(tmp_path):
    """It asserts no upper bound, because times depend on the machine's load."""
    options = "--policy", "sample", "--rounds", "2", "--seeds", "1", "--link-rate", "1 Mbit/s", "--bottleneck", "link"
    report = json.loads(run_cli("experiment", "pace", *options, "--output", tmp_path, "--json").stdout)
    [(bottleneck, policies)] = report["bottlenecks"].items()
    assert (bottleneck, list(policies)) == ("link", ["sample"])
    [metrics] = policies["sample"]["runs"]
    assert list(metrics) == list(pace_report.METRIC_LABELS)
    assert metrics["median_round_seconds"] >= pace.ROUND_SECONDS - 0.01
    assert "Max group age" in (tmp_path / "report.html").read_text()
    assert tuple(pace.POLICIES) == POLICY_NAMES
    assert "after 'pace'" in run_cli("experiment", "--seeds", "1", "pace", expected_exit_code=2).stderr
