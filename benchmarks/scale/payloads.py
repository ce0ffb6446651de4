"""Every segment of the history has two real files, so that start-up, scrub, verify, pull and repair meet that count."""

import dataclasses
import functools
import json
import os
import random
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from blake3 import blake3

import replayhub
from benchmarks.scale import history
from benchmarks.scale.agent import measure_mirroring
from benchmarks.scale.network import (
    Scale,
    ScaleNetwork,
    create_network,
    create_site_channel,
    get_status,
    read_cpu_seconds,
    read_peak_megabytes,
    report_duration,
    report_figure,
    require,
    start_nodes,
    wait_until,
)
from benchmarks.scale.restart import measure_restart
from benchmarks.scale.upload_probe import save_segment
from replayhub.catalog.vectors import VectorSummary
from replayhub.client.listing import iterate_segments
from replayhub.deployment.local_network import LocalNode
from replayhub.hub.replication.repair import TOPOLOGY_INTERVAL_SECONDS
from replayhub.segment.encoding import encode_segment
from replayhub.transport.messages.status import ListSegments
from replayhub.transport.messages.sync import Sync

DELETED_FILE_COUNT = 3000
PULLED_COUNT = 3000
LARGE_SEGMENT_COUNT = 150
LARGE_SEGMENT_BYTES = 40_000_000


def wait_until_replicated(hubs: list[LocalNode], segment_count: int) -> None:
    def is_replicated() -> bool:
        statuses = list(map(get_status, hubs))
        is_idle = not any(status.repair_backlog_count or status.under_replicated_count for status in statuses)
        return is_idle and sum(status.replica_count for status in statuses) == 2 * segment_count

    wait_until(is_replicated, "two confirmed replicas of every segment", 0.5)


def start_with_payloads(
    hubs: list[LocalNode], site: LocalNode, segment_count: int, start_hubs: Callable[[list], None] = start_nodes
) -> None:
    """The hubs run once before, because that creates the disk generations to which replicas refer."""
    start_hubs(hubs)
    request = Sync(VectorSummary({}), id_limit=0)
    generations = {hub.name: create_site_channel(site, hub).call(request).hub.disk.generation for hub in hubs}
    time.sleep(6 * TOPOLOGY_INTERVAL_SECONDS)
    for hub in hubs:
        hub.stop()
    with ProcessPoolExecutor(len(hubs)) as pool:
        write_replicas = functools.partial(history.write_home_replicas, segment_count, generations)
        list(pool.map(write_replicas, generations, [hub.directory / "data" for hub in hubs]))
    os.sync()
    start_hubs(hubs)
    wait_until_replicated(hubs, segment_count)


def _measure_new_agent(site: LocalNode, name: str, tasks: list[str] | None) -> None:
    with report_duration(f"first segment of a new {name} agent"):
        agent = replayhub.Agent(name, site.directory / "agent.toml")
        pull = agent.pull(PULLED_COUNT, tasks)
        first_segment = next(pull)
    with agent:
        segments = [first_segment, *pull]
        numbers = [int(segment.arrays["number"][0]) for segment in segments]
        require([segment.id for segment in segments] == list(map(history.get_segment_id, numbers)), "correct bytes")
        require(len(set(numbers)) == len(numbers), "no repeated delivery")
        require(set(map(history.get_task, numbers)) <= set(tasks or history.TASKS), "only the requested tasks")
        report_figure(f"its state_dict after {len(segments):,} segments", len(json.dumps(agent.state_dict())), "B")


def _measure_verify(network: ScaleNetwork, segment_count: int) -> None:
    hubs = network.list_nodes("hub")
    paths = random.sample(_list_files(hubs[0]), DELETED_FILE_COUNT)
    contents = {path: path.read_bytes() for path in paths}
    for path in paths:
        path.unlink()
    with report_duration(f"verify, and repair of {len(paths):,} lost files"):
        audits = json.loads(network.run_command("verify", "--json", should_succeed=False))["hubs"].values()
        wait_until_replicated(hubs, segment_count)
    require(sum(audit["replicas"]["checked_count"] for audit in audits) >= 2 * segment_count, "a scrub of every file")
    require(all(path.read_bytes() == content for path, content in contents.items()), "every lost file restored")


def _list_files(hub: LocalNode) -> list[Path]:
    return list(hub.directory.glob("data/segments/??/*"))


def _wait_for_replicas(hub: LocalNode, expected_count: int, interval_seconds: float) -> None:
    """Report the hub's replica count every `interval_seconds`. Only a lack of progress times out."""
    while (replica_count := get_status(hub).replica_count) < expected_count:
        report_figure("  replicas so far", replica_count)
        report_time = time.monotonic() + interval_seconds

        def is_report_due(previous_count: int = replica_count, report_time: float = report_time) -> bool:
            count = get_status(hub).replica_count
            return count >= expected_count or (count > previous_count and time.monotonic() >= report_time)

        wait_until(is_report_due, f"more than {replica_count} replicas", 0.5)


def _measure_rebuild(hubs: list[LocalNode], segment_count: int, duration_seconds: float) -> None:
    """Replace one hub's disk with an empty one, and wait until the hub has all its replicas again."""
    hub = hubs[0]
    hub.kill()
    lost_ids = {path.name for path in _list_files(hub)}
    shutil.rmtree(hub.directory / "data")
    with report_duration(f"empty disk until {len(lost_ids):,} replicas are restored and confirmed"):
        with report_duration("empty disk until ready"):
            hub.start("--rebuild")
            wait_until(lambda: get_status(hub).state == "ready", "a recovered catalog", 0.2)
        require(get_status(hub).segment_count == segment_count, "a complete catalog once the hub is ready")
        _wait_for_replicas(hub, len(lost_ids), duration_seconds)
        wait_until_replicated(hubs, segment_count)
    report_figure("the rebuilt hub's CPU time", read_cpu_seconds(hub), "s")
    report_figure("hubs' peak resident memory", max(map(read_peak_megabytes, hubs)), "MB")
    paths = _list_files(hub)
    require({path.name for path in paths} == lost_ids, "exactly the lost replicas")
    require(all(blake3(path.read_bytes()).hexdigest() == path.name for path in paths), "correct bytes")


def run_rebuild_scenario(scale: Scale, duration_seconds: float) -> None:
    with create_network(scale) as network:
        hubs, (site,) = network.list_nodes("hub"), network.list_nodes("site")
        start_with_payloads(hubs, site, scale.segment_count)
        _measure_rebuild(hubs, scale.segment_count, duration_seconds)


def run_large_rebuild_scenario(scale: Scale, duration_seconds: float) -> None:
    """The byte rate of a rebuild: there is no history, and every segment has 40 MB."""
    with create_network(dataclasses.replace(scale, segment_count=0)) as network:
        hubs, (site,) = network.list_nodes("hub"), network.list_nodes("site")
        start_nodes(hubs)
        payload = np.random.default_rng().integers(2**63, size=LARGE_SEGMENT_BYTES // 8)
        for number in range(LARGE_SEGMENT_COUNT):
            payload[0] = number
            save_segment(create_site_channel(site, hubs[0]), encode_segment({"payload": payload}, "large"))
        wait_until_replicated(hubs, LARGE_SEGMENT_COUNT)
        _measure_rebuild(hubs, LARGE_SEGMENT_COUNT, duration_seconds)


def run_scenario(scale: Scale, duration_seconds: float) -> None:
    with create_network(scale) as network:
        hubs, (site,) = network.list_nodes("hub"), network.list_nodes("site")
        start_with_payloads(hubs, site, scale.segment_count)
        measure_restart(hubs[0], scale.segment_count, duration_seconds)
        measure_mirroring(site, scale.segment_count)
        _measure_new_agent(site, "unfiltered", None)
        _measure_new_agent(site, "filtering", history.TASKS[-3:])
        with report_duration("listing"):
            listed_count = sum(1 for _ in iterate_segments(hubs[0].create_channel().call, ListSegments()))
        require(listed_count == scale.segment_count, "a complete listing")
        _measure_verify(network, scale.segment_count)
        with report_duration("hub check-stop"):
            network.run_command("hub", "check-stop", hubs[1].name)
        report_figure("hubs' peak resident memory", max(map(read_peak_megabytes, hubs)), "MB")
