import contextlib
import json
import math
import shutil
import subprocess
import sys
import time
import tomllib
import weakref
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from types import SimpleNamespace

import click
import numpy as np
import pytest
import zstandard

from benchmarks.rounds.analysis import Run
from benchmarks.rounds.barrier import Barrier
from benchmarks.rounds.cli import write_plan
from benchmarks.rounds.groups import find_large_indexes, list_groups
from benchmarks.rounds.host import check_disk_space
from benchmarks.rounds.load import AgentLoad
from benchmarks.rounds.payloads import compute_digest, create_columns, get_segment_index, write_volume
from benchmarks.rounds.profiles import PROFILES, create_workload
from benchmarks.rounds.records import RunClock, read_records
from benchmarks.rounds.schedule import create_plan
from replayhub.deployment.local_network import reserve_ports


def draw_plan(profile="steady", **overrides):
    return create_plan(create_workload(profile, **overrides), ["127.0.0.1"], ["127.0.0.1"], 7400)


def run_command(*arguments, prefix=()):
    command = [*prefix, sys.executable, "-m", "benchmarks.rounds", *arguments]
    return subprocess.check_output(command, cwd=Path(__file__).parents[2], text=True)


@pytest.mark.parametrize("profile", PROFILES)
def test_seed_determines_schedule(profile):
    first, same, other = (draw_plan(profile, seed=seed) for seed in (1, 1, 2))
    assert (first.sites, first.rounds, first.segments) == (same.sites, same.rounds, same.segments)
    assert first.rounds != other.rounds


def test_seed_draws_regions_links_and_bursts_unless_the_topology_has_its_own_seed():
    plans = [draw_plan("peak", seed=seed) for seed in range(4)]
    for describe_shape in (
        lambda plan: [site.region for site in plan.sites],
        lambda plan: [site.ingress_rate for site in plan.sites],
        lambda plan: plan.phases,
    ):
        assert len({tuple(describe_shape(plan)) for plan in plans}) > 2
    assert draw_plan("peak", seed=1, topology_seed=2).sites == plans[2].sites


def test_relays_are_the_fastest_sites_of_each_home_hub():
    plan = create_plan(create_workload("peak", relay_count=12), ["hub"], ["site"], 7400)
    ports = [port for node in plan.nodes for port in (node.port, node.relay_port) if port]
    assert len(set(ports)) == len(plan.nodes) + 12
    for hub in plan.hubs:
        sites = [site for site in plan.sites if site.home_hub == hub.name]
        relay_rates = sorted(site.egress_rate for site in sites if site.relay_port)
        assert abs(len(relay_rates) - 0.3 * len(sites)) < 1
        assert relay_rates == sorted(site.egress_rate for site in sites)[-len(relay_rates) :]


def test_steady_has_requested_rate_and_skew():
    plan = draw_plan(warmup_seconds=0, duration_seconds=36_000)
    round_counts = Counter(entry.agent for entry in plan.rounds).values()
    task_counts = Counter(segment.task for segment in plan.segments).values()
    assert len(plan.rounds) == pytest.approx(30_000, rel=0.01)
    assert len(round_counts) == 150
    assert max(round_counts) / min(round_counts) == pytest.approx(4, rel=0.03)
    assert max(task_counts) > 10 * min(task_counts)


@pytest.mark.parametrize("seed", range(3))
def test_peak_kills_the_busiest_hub_in_the_second_burst(seed):
    plan = draw_plan("peak", seed=seed)
    (outage,), site_counts = plan.outages, Counter(site.home_hub for site in plan.sites)
    segment_counts = Counter(plan.get_round(segment.index).phase for segment in plan.segments)
    rates = [segment_counts[phase.name] / (phase.end_time - phase.start_time) * 1.2 for phase in plan.phases]
    assert rates == pytest.approx([1, 3, 1, 3, 1], rel=0.1)
    assert plan.phases[3].start_time < outage.start_time < plan.phases[3].end_time
    assert site_counts[outage.node] == max(site_counts.values()) > 2 * min(site_counts.values())


def test_growth_has_its_rate_from_the_start_and_loses_a_third_hub():
    plan = draw_plan("growth")
    assert len(plan.segments) == pytest.approx(15_000 * plan.load_seconds / 3600, rel=0.1)
    assert [outage.start_time for outage in plan.outages] == [0, 0, 40]
    assert len({outage.node for outage in plan.outages}) == 3


def test_returning_sites_have_a_backlog_of_thousands_and_no_round_while_down():
    plan = draw_plan("small")
    assert len(plan.outages) == 4
    assert not any(plan.is_down(entry.site, entry.end_time) for entry in plan.rounds)
    assert sum(entry.end_time < plan.outages[0].end_time for entry in plan.rounds) > 2000


@pytest.mark.parametrize("profile", ["uneven", "synchronized", "one_region", "mixed_sizes", "returning", "repair"])
def test_hard_case_has_the_topology_of_the_peak_and_at_most_10_gigabytes(profile):
    plan, peak = draw_plan(profile, topology_seed=7, relay_count=12), draw_plan("peak", seed=7, relay_count=12)
    assert plan.nodes == peak.nodes
    assert sum(segment.size for segment in plan.segments) + plan.workload.history_segment_count * 40e6 <= 10e9


def count_group_rounds(plan):
    return Counter(group for entry in plan.rounds for group in list_groups(plan, entry, find_large_indexes(plan)))


def test_uneven_has_the_requested_rate():
    assert len(draw_plan("uneven", segments_per_hour=18_000).segments) == pytest.approx(350, rel=0.05)


def test_synchronized_ends_a_round_of_every_agent_at_once():
    plan = draw_plan("synchronized")
    assert {entry.agent for entry in plan.rounds if entry.end_time == 16} == plan.agent_sites.keys()
    assert count_group_rounds(plan)["synchronized"] == 150


def test_one_region_publishes_four_fifths():
    counts = count_group_rounds(draw_plan("one_region", warmup_seconds=0, duration_seconds=3600))
    assert counts == pytest.approx({"busy region": 3600, "other regions": 900}, rel=0.02)


def test_mixed_sizes_has_large_segments_at_two_sites_that_also_publish_tiny_ones():
    plan = draw_plan("mixed_sizes")
    large_segments, counts = [row for row in plan.segments if row.size > 400_000], count_group_rounds(plan)
    assert [segment.size for segment in large_segments] == [2e9] * counts["large"]
    assert len({plan.get_round(segment.index).site for segment in large_segments}) == 2
    assert counts["tiny"] > 300 > counts["tiny, at the sites of the large"] > 20


def test_returning_sites_have_a_backlog_of_gigabytes():
    plan = draw_plan("returning")
    assert [outage.end_time for outage in plan.outages] == [75] * 3
    assert sum(row.size for row in plan.segments if plan.get_round(row.index).end_time < 75) > 2.5e9
    assert count_group_rounds(plan)["returning sites"] >= 9


def test_repair_starts_in_the_burst_and_its_history_stays_at_the_hubs(tmp_path):
    plan = draw_plan("repair", hub_count=3, site_count=2)
    (outage,), burst = plan.outages, plan.phases[2]
    assert burst.start_time < outage.start_time < outage.start_time + 5 < burst.end_time
    assert sum(plan.get_round(segment.index).phase == burst.name for segment in plan.segments) == 45
    write_plan(plan, tmp_path)
    assert tomllib.loads((tmp_path / "network/hub-1/hub.toml").read_text())["repair_delay"] == "5s"
    assert tomllib.loads((tmp_path / "network/site-1/site.toml").read_text())["prefetch_tasks"] == plan.tasks


def test_agents_save_the_history_before_the_load(tmp_path):
    plan, tasks = draw_plan("repair", scale=0.0001, history_segment_count=200), []
    client = SimpleNamespace(encode_payload=dict, save_payload=lambda _payload, task, _on_queued: tasks.append(task))
    for agent in plan.agent_sites:
        AgentLoad(client, plan, agent, tmp_path)
    assert tasks == ["history"] * 200


def test_scaled_plan_keeps_transfer_times_and_hub_utilization():
    def compute_ratios(plan):
        size, copy_count = plan.segments[0].size, len(plan.nodes) - 1
        return size / plan.sites[0].ingress_rate, copy_count * size / sum(hub.egress_rate for hub in plan.hubs)

    scaled_plan = draw_plan(scale=0.01, site_count=8, hub_count=3)
    assert (scaled_plan.segments[0].size, len(scaled_plan.agent_sites)) == (400_000, 30)
    assert compute_ratios(scaled_plan) == pytest.approx(compute_ratios(draw_plan()))


@pytest.mark.parametrize(
    ("payload", "min_ratio", "max_ratio"),
    [("random", 0.99, 1.01), ("crop_int16", 8, 25), ("crop_float32_normalized", 2, 3.5)],
)
def test_payloads_are_new_and_compress_as_documented(tmp_path, payload, min_ratio, max_ratio):
    write_volume(payload, tmp_path)
    columns, other_columns = (create_columns(payload, tmp_path, 7, 2_000_000) for _ in range(2))
    data = b"".join(column.tobytes() for column in columns.values())
    assert {"observation", "next_observation", "action", "reward", "done"} < columns.keys()
    assert get_segment_index(columns) == 7
    assert len(data) == pytest.approx(2_000_000, rel=0.01)
    assert compute_digest(columns) != compute_digest(other_columns)
    assert min_ratio < len(data) / len(zstandard.compress(data, 3)) < max_ratio


def test_digest_covers_the_last_byte_of_every_column(tmp_path):
    columns = create_columns("random", tmp_path, 0, 20_000)
    for name, column in columns.items():
        changed_column = column.copy()
        changed_column.reshape(-1).view(np.uint8)[-1] ^= 1
        assert compute_digest(columns | {name: changed_column}) != compute_digest(columns)


def test_agent_releases_each_segment_during_a_pull(tmp_path):
    plan, live_counts, references = draw_plan(scale=0.0001, duration_seconds=5), [], []
    idle_agent = min(plan.agent_sites.keys() - {entry.agent for entry in plan.rounds})

    class Client:
        def pull_payloads(self):
            for segment in plan.segments:
                live_counts.append(sum(reference() is not None for reference in references))
                columns = create_columns("random", tmp_path, segment.index, segment.size)
                references.append(weakref.ref(columns["observation"]))
                yield columns

    load = AgentLoad(Client(), plan, idle_agent, tmp_path)
    load.drain_backlog(RunClock(time.time()))
    assert len(load.records.deliveries[idle_agent]) == len(plan.segments) > 5
    assert max(live_counts) == 1


def test_prepare_writes_the_conditions_of_each_host(tmp_path):
    options = "--profile peak --hubs 3 --sites 4 --hub-hosts h1,h2,h3 --site-hosts s1,s2,s3,s4"
    output = run_command("prepare", tmp_path, *options.split())
    topology = json.loads((tmp_path / "topology.json").read_text())
    assert topology["round_trip_ms"] == {"within_region": 10, "between_regions": 60}
    assert [topology["hosts"][host]["region"][-1] for host in ("h1", "h3", "s1", "s2", "s4")] == list("13113")
    assert topology["hosts"]["s1"]["ingress_mbit_s"] in {500, 1000, 2500}
    assert "region-1 (3 hosts): h1 s1 s2\n" in output


def test_host_refuses_a_disk_that_cannot_hold_the_segments_unless_the_cache_is_smaller(tmp_path):
    plan = draw_plan(segment_sizes=(10**15,), site_cache_bytes=1000)
    check_disk_space(plan, plan.sites, tmp_path)
    with pytest.raises(click.ClickException, match="The run may store"):
        check_disk_space(plan, plan.hubs[:1], tmp_path)


def test_plan_directory_has_no_data_directories(tmp_path):
    write_plan(draw_plan(hub_count=2, site_count=2), tmp_path)
    assert len(list(tmp_path.rglob("node.json"))) == 4
    assert not list(tmp_path.rglob("data"))


@pytest.mark.parametrize("late_host", ["127.0.0.1", "127.0.0.3"])
def test_late_host_delays_each_stage_on_every_host(late_host):
    base_port, reservation = reserve_ports()
    plan = create_plan(create_workload("steady"), ["127.0.0.1"], ["127.0.0.2", "127.0.0.3"], base_port)
    with reservation, ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
        barriers = {host: stack.enter_context(Barrier(plan, host)) for host in plan.hosts}
        late_barrier = barriers.pop(late_host)
        futures = [executor.submit(barrier.agree_on_start_time, 0.0) for barrier in barriers.values()]
        assert not wait(futures, timeout=0.3).done
        ready_time = time.time()
        start_time = late_barrier.agree_on_start_time(0.0)
        assert start_time > ready_time
        assert [future.result() for future in futures] == [start_time] * 2

        futures = [executor.submit(barrier.wait_for_hosts, time.time() + 300) for barrier in barriers.values()]
        assert not wait(futures, timeout=0.3).done
        late_barrier.wait_for_hosts(time.time() + 300)
        assert not wait(futures, timeout=60).not_done


def test_loopback_run_verifies_every_delivery_and_keeps_its_records(tmp_path):
    options = "--hubs 2 --sites 2 --agents 3 --segment-size 10kB --segments-per-hour 18000 --warmup 0s --duration 2s"
    output = run_command("local", "--loopback", *options.split(), "--output", tmp_path)
    (file,), figures = read_records(tmp_path), json.loads(run_command("report", tmp_path, "--json"))
    assert figures["runs"][0]["verified deliveries"] == 2 * len(file.plan.segments)
    assert figures["runs"][0]["unfinished"] == 0
    assert min(figures["runs"][0][f"peak {role} memory, MB"] for role in ("hub", "site")) > 10
    assert run_command("report", tmp_path) == output


def test_peak_in_namespaces_limits_the_links_and_kills_a_hub(tmp_path):
    prefix = ["unshare", "--map-root-user", "--net"]
    if not shutil.which("tc") or subprocess.run([*prefix, "ip", "link", "add", "type", "ifb"]).returncode:
        pytest.skip("This machine cannot limit links in a network namespace.")
    options = "--profile peak --hubs 3 --sites 2 --agents 3 --scale 0.01 --segment-size 40MB --duration 5s --json"
    figures = json.loads(run_command("local", *options.split(), "--output", tmp_path, prefix=prefix))
    run = Run(read_records(tmp_path))
    for entry, row in zip(run.plan.rounds, run.compute_turnarounds(), strict=True):
        assert 0.9 * 400_000 / run.plan.get_node(entry.site).egress_rate < row.save_seconds < math.inf
    final_cpu_seconds = {hub.name: run.records.samples[hub.name][-1].cpu_seconds for hub in run.plan.hubs}
    assert [name for name, seconds in final_cpu_seconds.items() if not seconds] == [run.plan.outages[0].node]
    fractions = {row["figure"]: row["fraction of raw"] for row in figures["bytes"]}
    assert fractions["one stored copy"] == pytest.approx(1, abs=0.02)
    assert fractions["WAN: sites sent, of 1 copy"] > 1
    assert all(len(run.records.arrival_times[site.name]) == len(run.plan.segments) for site in run.plan.sites)
