import json
import math

import click
import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.rounds.analysis import Run, compute_percentile, group_runs
from benchmarks.rounds.bound import FluidBound, share_fairly
from benchmarks.rounds.cli import print_report
from benchmarks.rounds.figures import collect_figures
from benchmarks.rounds.plan import Outage, Round, Segment
from benchmarks.rounds.profiles import create_workload
from benchmarks.rounds.records import Delivery, PullRecord, Records, RecordsFile, Sample, SaveRecord
from benchmarks.rounds.schedule import create_plan
from benchmarks.rounds.time_shares import TimeShares

SITE_RATE = 125e6
SIZE = 125_000_000  # One second on a site's link.


@pytest.fixture
def file():
    """The reader's round ends at 20 s. Segment 0 was saved 5 s before that, and segment 1 only 4 s before."""
    plan = create_plan(create_workload("steady", hub_count=2, site_count=2), ["h1", "h2"], ["s1", "s2"], 7400)
    plan.agent_sites = {"writer": "site-1", "reader": "site-2"}
    plan.rounds = [
        Round(0, 9, "writer", "site-1", "warmup", (0,)),
        Round(1, 14, "writer", "site-1", "steady", (1,)),
        Round(2, 20, "reader", "site-2", "steady", (2,)),
    ]
    plan.segments = [Segment(index, index, "task-1", SIZE) for index in range(3)]
    records = Records(
        saves=[
            SaveRecord(0, "a", SIZE, "A", saved_time=15),
            SaveRecord(1, "b", SIZE, "B", saved_time=16),
            SaveRecord(2, "c", SIZE, "C", saved_time=21),
        ],
        pulls=[PullRecord(0, 9, 9), PullRecord(1, 14, 14.5), PullRecord(2, 20, 31)],
        deliveries={"reader": [Delivery(0, 23, "a"), Delivery(1, 30, "b")], "writer": [Delivery(2, 30, "c")]},
        arrival_times={"site-2": {"A": 22, "B": 25}},
        replica_sizes={hub: dict.fromkeys("ABC", SIZE) for hub in ("hub-1", "hub-2")},
    )
    return RecordsFile(plan=plan, host="s1", release="new", start_unix_time=0, records=records)


def add_second_host(file):
    return [file, replace(file, host="s2", records=Records())]


def get_row(figures, table, figure, phase="all"):
    return next(row for row in figures[table] if row["figure"] == figure and row.get("phase", phase) == phase)


@pytest.mark.parametrize(("infinite_count", "expected"), [(10, 1), (11, math.inf)])
def test_p99_counts_unfinished_rounds(infinite_count, expected):
    assert compute_percentile([math.inf] * infinite_count + [1] * (1000 - infinite_count), 99) == expected


def test_turnaround_starts_at_scheduled_end_and_requires_segments_saved_five_seconds_earlier(file):
    assert [row[1:] for row in Run([file]).compute_turnarounds()] == [(2, 0, 0.5, 0), (1, 3, 11, 2)]


@pytest.mark.parametrize(("saved_time", "handed_time"), [(None, 23), (81, 23), (21, 81)])
def test_unfinished_round_is_infinite(file, capsys, saved_time, handed_time):
    file.records.saves[2].saved_time = saved_time
    file.records.deliveries["reader"][0].time = handed_time
    print_report(add_second_host(file), is_json=True)
    assert json.loads(capsys.readouterr().out)["p99_turnaround_seconds"] == "inf"


@pytest.mark.parametrize(
    ("inject_fault", "expected"),
    [
        (lambda file: file.records.deliveries["reader"].append(Delivery(0, 31, "a")), "more than once"),
        (lambda file: file.records.deliveries["reader"].append(Delivery(2, 31, "c")), "its own"),
        (lambda file: setattr(file.records.deliveries["reader"][0], "digest", "x"), "matches no"),
        (lambda file: file.records.deliveries["reader"].pop(), "lacked 1"),
        (lambda file: file.records.replica_sizes["hub-2"].pop("B"), "1 replicas of the saved segment 1"),
        (lambda file: file.records.violations.append("listing shrank"), "listing shrank"),
        (lambda file: setattr(file, "host", "h1"), "are missing"),
    ],
)
def test_violation_voids_run(file, capsys, inject_fault, expected):
    inject_fault(file)
    with pytest.raises(SystemExit, match="1"):
        print_report(add_second_host(file), is_json=False)
    output = capsys.readouterr().out
    assert expected in output
    assert output.endswith("p99 round turnaround: VOID\n")


def test_site_whose_link_cannot_carry_the_load_may_end_with_a_backlog(file):
    file.plan.sites[1] = replace(file.plan.sites[1], ingress_rate=SITE_RATE / 100)
    file.records.deliveries["reader"].pop()
    figures = collect_figures(group_runs(add_second_host(file)))
    assert (figures["violations"], figures["overloaded_sites"]) == ([], ["site-2"])
    assert get_row(figures, "rounds", "turnaround", "sites that can keep up")["count"] == 1


def test_report_pools_runs(file, capsys):
    other_file = replace(file, plan=replace(file.plan, run_id="other"))
    print_report(add_second_host(file) + add_second_host(other_file), is_json=False)
    assert "3.000 s over 4 rounds, bound 1.130 s (provisional" in capsys.readouterr().out.splitlines()[-1]


def test_tiny_rounds_are_reported_apart_and_also_without_the_large_segments(file):
    file.plan.workload = replace(file.plan.workload, large_segment_fractions=(0,), large_segment_bytes=2 * SIZE)
    file.plan.segments[0] = replace(file.plan.segments[0], size=2 * SIZE)
    figures = collect_figures([Run([file])])
    assert get_row(figures, "rounds", "turnaround", "tiny")["max"] == 3
    assert get_row(figures, "rounds", "turnaround without the large", "tiny")["max"] == 2
    assert get_row(figures, "segments", "saved", "tiny, at the sites of the large")["count"] == 1


def test_repair_is_timed_until_the_second_copy_on_another_hub(file):
    file.plan.workload = replace(file.plan.workload, repair_delay_seconds=5)
    file.plan.outages = [Outage("hub-1", 30)]
    file.records.replica_times = {"hub-1": dict.fromkeys("ABC", 1), "hub-2": dict.fromkeys("ABC", 1)}
    file.records.replica_times["hub-3"] = {"A": 36, "B": 38}
    (row,) = collect_figures([Run([file])])["repairs"]
    assert [row[name] for name in ("segments", "unrepaired", "first", "p50", "last")] == [3, 1, 6, 8, math.inf]


def test_window_contains_only_its_rounds(file):
    row = get_row(collect_figures([Run([file])], windows=[(15, 25)]), "rounds", "turnaround", "15 to 25 s")
    assert (row["count"], row["max"]) == (1, 3)


def test_report_rejects_inconsistent_files(file):
    for other_file, message in [
        (replace(file), "two records files"),
        (replace(file, host="s2", start_unix_time=1), "different start times"),
        (replace(file, host="s2", release="old"), "different releases"),
        (replace(file, plan=replace(file.plan, workload=create_workload("peak"))), "different workloads"),
    ]:
        with pytest.raises(click.ClickException, match=message):
            group_runs([file, other_file])


def test_bound_and_disk_fraction_use_the_stored_sizes(file):
    file.records.replica_sizes = {hub: dict.fromkeys("ABC", SIZE // 10) for hub in ("hub-1", "hub-2")}
    figures = collect_figures([Run([file])])
    assert get_row(figures, "rounds", "(a) saved")["bound p99"] == pytest.approx(0.1 + 0.13)
    assert get_row(figures, "bytes", "hub disks: replicas, of 2 copies")["fraction of raw"] == pytest.approx(0.1)


def test_fair_share_gives_the_surplus_of_small_demands_to_the_others():
    assert share_fairly(np.array([10.0, 1, 3, 10]), 14).tolist() == [5, 1, 3, 5]


@pytest.mark.parametrize(
    ("hub_rate", "outages", "expected_seconds"),
    [
        (math.inf, [], 1),  # The site's link is the limit.
        (SITE_RATE / 4, [], 3),  # Two hubs send a third of their bytes to each other.
        (SITE_RATE / 4, [Outage("hub-1", 0)], 4),
        (math.inf, [Outage("site-2", 0, 12.13)], 3),
    ],
)
def test_bound_of_one_download(file, hub_rate, outages, expected_seconds):
    file.plan.outages = outages
    assert FluidBound(file.plan, [SIZE] * 3, hub_rate).list_lags(0) == pytest.approx([expected_seconds], abs=0.045)


def test_bound_requires_the_backlog_of_a_slow_link(file):
    """Segment 0 is saved at 10.13 s and needs 20 s. Segment 1, at 15.13 s, belongs only to the complete pull."""
    file.plan.sites[1] = replace(file.plan.sites[1], ingress_rate=SITE_RATE / 20)
    row = FluidBound(file.plan, [SIZE] * 3, math.inf).compute_turnaround(file.plan.rounds[2])
    assert row[1:4] == pytest.approx((1.13, 10.13, 30.13), abs=0.045)


def test_time_shares_blame_the_hub_only_while_its_link_is_full(file):
    """site-2 lacks segments from 15 to 25 s, and uses a quarter of its link. Its hub's link is full until 21 s."""
    file.records.samples = {
        "site-2": [Sample(time, 0, time * SITE_RATE / 4, 0, time / 10, time / 20, 0, False) for time in range(40)],
        "hub-2": [Sample(time, min(time, 21) * SITE_RATE, 0, 0, 0, 0, 0, False) for time in range(40)],
    }
    totals = TimeShares(Run([file]), hub_rate=SITE_RATE).sum_activities([file.plan.sites[1]], 0, 40)
    expected = {"work": 10, "sending or receiving": 2.5, "computing": 1, "on disk": 0, "waiting for a core": 0.5}
    expected |= {"waiting for a full hub link": 6 * 0.7, "other waiting": 4 * 0.7}
    assert {name: totals[name] for name in expected} == pytest.approx(expected)
