import math
import subprocess
import sys
import time
import zlib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import click
import pytest
from msgspec.structs import replace

from benchmarks.rounds.analysis import Run, compute_percentile
from benchmarks.rounds.barrier import agree_on_start_time
from benchmarks.rounds.cli import WORKLOAD_OPTIONS, create_plan, write_plan
from benchmarks.rounds.load import create_payload
from benchmarks.rounds.records import Delivery, Records, RecordsFile, RoundRecord
from benchmarks.rounds.report import print_report, print_window
from benchmarks.rounds.schedule import Round, Workload, create_rounds
from replayhub.deployment.local_network import reserve_ports


def create_workload(**overrides):
    defaults = click.Command("defaults", params=WORKLOAD_OPTIONS).make_context("defaults", []).params
    return Workload(**defaults | overrides)


def run_command(*arguments):
    command = [sys.executable, "-m", "benchmarks.rounds", *arguments]
    return subprocess.check_output(command, cwd=Path(__file__).parents[2], text=True)


@pytest.fixture
def file():
    """The reader's round ends at 20 s. Segment 0 was saved 5 s before that, and segment 1 only 4 s before."""
    plan = create_plan(create_workload(hub_count=2, site_count=2), ["127.0.0.1"], ["127.0.0.1"], 7400)
    plan.rounds = [
        Round(0, 9, "writer", "site-1", True, "task-1"),
        Round(1, 14, "writer", "site-1", True, "task-1"),
        Round(2, 20, "reader", "site-2", False, "task-1"),
    ]
    records = Records(
        rounds=[
            RoundRecord(0, "a", start_time=9, saved_time=15, pulled_time=9),
            RoundRecord(1, "b", start_time=15, saved_time=16, pulled_time=15),
            RoundRecord(2, "c", start_time=20, saved_time=21, pulled_time=20),
        ],
        deliveries={"reader": [Delivery(0, 23, "a"), Delivery(1, 30, "b")], "writer": [Delivery(2, 30, "c")]},
        replica_counts={"hub-1": 3, "hub-2": 3},
    )
    return RecordsFile(plan=plan, host="127.0.0.1", start_unix_time=0, records=records)


def test_seed_determines_schedule():
    assert create_rounds(create_workload()) == create_rounds(create_workload())
    assert create_rounds(create_workload()) != create_rounds(create_workload(seed=2))


def test_schedule_has_requested_rate_and_skew():
    rounds = create_rounds(create_workload(warmup_seconds=0, duration_seconds=36_000))
    fast_counts = Counter(entry.agent for entry in rounds if entry.is_fast)
    slow_counts = Counter(entry.agent for entry in rounds if not entry.is_fast)
    assert len(rounds) == pytest.approx(30_000, rel=0.01)
    assert len(fast_counts) + len(slow_counts) == 150
    assert max(fast_counts.values()) / max(slow_counts.values()) == pytest.approx(4, rel=0.03)
    for field in ("site", "task"):
        counts = Counter(getattr(entry, field) for entry in rounds).values()
        assert max(counts) > 10 * min(counts)


def test_payloads_are_new_and_incompressible():
    payload = create_payload(7, 100_001)
    assert len(payload) == 100_001
    assert payload != create_payload(7, 100_001)
    assert len(zlib.compress(payload)) >= len(payload)


@pytest.mark.parametrize(("infinite_count", "expected"), [(10, 1), (11, math.inf)])
def test_p99_counts_unfinished_rounds(infinite_count, expected):
    assert compute_percentile([math.inf] * infinite_count + [1] * (1000 - infinite_count), 99) == expected


def test_turnaround_starts_at_scheduled_end_and_requires_segments_saved_five_seconds_earlier(file):
    assert list(Run([file]).compute_turnarounds()) == [(20, False, 1, 3), (14, True, 2, 0)]


@pytest.mark.parametrize(("saved_time", "handed_time"), [(None, 23), (81, 23), (21, 81)])
def test_unfinished_round_is_infinite(file, saved_time, handed_time):
    file.records.rounds[2].saved_time = saved_time
    file.records.deliveries["reader"][0].time = handed_time
    assert next(Run([file]).compute_turnarounds()).total_seconds == math.inf


@pytest.mark.parametrize(
    ("inject_fault", "expected"),
    [
        (lambda file: file.records.deliveries["reader"].append(Delivery(0, 31, "a")), "more than once"),
        (lambda file: file.records.deliveries["reader"].append(Delivery(2, 31, "c")), "its own"),
        (lambda file: setattr(file.records.deliveries["reader"][0], "digest", "x"), "matches no"),
        (lambda file: file.records.deliveries["reader"].pop(), "lacked 1"),
        (lambda file: file.records.replica_counts.update({"hub-2": 2}), "5 replicas"),
        (lambda file: file.records.violations.append("listing shrank"), "listing shrank"),
        (lambda file: setattr(file, "host", "127.0.0.2"), "are missing"),
    ],
)
def test_violation_voids_run(file, capsys, inject_fault, expected):
    inject_fault(file)
    with pytest.raises(SystemExit, match="1"):
        print_report([file])
    output = capsys.readouterr().out
    assert expected in output
    assert output.endswith("p99 round turnaround: VOID\n")


def test_report_pools_runs(file, capsys):
    print_report([file, replace(file, plan=replace(file.plan, run_id="other"))])
    assert "3000.0 ms over 4 rounds (provisional" in capsys.readouterr().out.splitlines()[-1]


def test_window_contains_only_its_rounds(file, capsys):
    print_window([file], 15, 25)
    print_window([file], 25, 35)
    assert capsys.readouterr().out == "15 to 25 s: 1 rounds, p50 3000.0 ms, max 3000.0 ms\n25 to 35 s: 0 rounds\n"


def test_report_rejects_inconsistent_files(file):
    for other_file, message in [
        (replace(file), "two records files"),
        (replace(file, host="127.0.0.2", start_unix_time=1), "different start times"),
        (replace(file, plan=replace(file.plan, workload=create_workload())), "different workloads"),
    ]:
        with pytest.raises(click.ClickException, match=message):
            print_report([file, other_file])


def test_plan_directory_has_no_data_directories(file, tmp_path):
    write_plan(file.plan, tmp_path)
    assert len(list(tmp_path.rglob("node.json"))) == 4
    assert not list(tmp_path.rglob("data"))


@pytest.mark.parametrize("late_host", ["127.0.0.1", "127.0.0.3"])
def test_late_host_delays_the_start_on_every_host(late_host):
    base_port, reservation = reserve_ports()
    plan = create_plan(create_workload(), ["127.0.0.1"], ["127.0.0.2", "127.0.0.3"], base_port)
    with reservation, ThreadPoolExecutor() as executor:
        futures = [executor.submit(agree_on_start_time, plan, host, 0.0) for host in plan.hosts - {late_host}]
        assert not wait(futures, timeout=0.3).done
        ready_time = time.time()
        start_time = agree_on_start_time(plan, late_host, 0.0)
    assert start_time > ready_time
    assert [future.result() for future in futures] == [start_time] * 2


def test_local_run_verifies_every_delivery_and_keeps_its_records(tmp_path):
    options = "--hubs 2 --sites 2 --agents 3 --segment-size 10kB --rounds-per-hour 18000 --warmup 0s --duration 2s"
    output = run_command("local", *options.split(), "--output", tmp_path)
    workload = create_workload(site_count=2, agent_count=3, rounds_per_hour=18000, warmup_seconds=0, duration_seconds=2)
    assert f"verified deliveries: {2 * len(create_rounds(workload))}\nunfinished rounds: 0\n" in output
    assert "plain TCP transfer" in output
    assert run_command("report", *tmp_path.iterdir()) == output
