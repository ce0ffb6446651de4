"""Many hubs and sites on one machine: their start, their idle cost, and small saves while three hubs are killed."""

import itertools
import json
import os
import random
import re
import time
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil

import replayhub
from benchmarks.scale.network import (
    Scale,
    count_requests,
    create_network,
    read_cpu_seconds,
    read_peak_megabytes,
    report_duration,
    report_figure,
    require,
    start_nodes,
    wait_until,
)
from replayhub.deployment.inventory import create_local_inventory
from replayhub.deployment.local_network import LocalNode, reserve_ports
from replayhub.transport.messages.status import ListSegments

SEGMENT_BYTES = 10_000
SAVES_PER_SECOND = 15_000 / 3600
DOWN_HUB_COUNT = 2
THREAD_COUNT = 32
SETTLING_SECONDS = 10.0
PULL_INTERVAL_SECONDS = 0.02


def _measure_phase(name: str, hubs: Sequence[LocalNode], sites: Sequence[LocalNode], run: Callable[[], object]) -> None:
    """Print the CPU time of the nodes while `run` runs, and the hubs' most frequent requests."""
    count_time, initial_counts = time.monotonic(), sum(map(count_requests, hubs), Counter())
    initial_seconds, start_time = [sum(map(read_cpu_seconds, nodes)) for nodes in (hubs, sites)], time.monotonic()
    run()
    seconds = time.monotonic() - start_time
    hub_percent, site_percent = (
        100 * (sum(map(read_cpu_seconds, nodes)) - initial) / seconds / len(nodes)
        for nodes, initial in zip((hubs, sites), initial_seconds, strict=True)
    )
    count_seconds = time.monotonic() - count_time
    counts = sum(map(count_requests, hubs), Counter()) - initial_counts
    rates = ", ".join(f"{route} {count / count_seconds:.0f}" for route, count in counts.most_common(5))
    print(f"{name}: a hub {hub_percent:.1f}% and a site {site_percent:.1f}% of a core; a second: {rates}", flush=True)


def _report_resources(nodes: Sequence[LocalNode]) -> None:
    processes = [psutil.Process(node.process.pid) for node in nodes]
    print(
        f"largest {nodes[0].role}: {max(map(read_peak_megabytes, nodes)):.0f} MB, "
        f"{max(item.num_fds() for item in processes)} descriptors, "
        f"{max(item.num_threads() for item in processes)} threads"
    )


def _report_warnings(directory: Path) -> None:
    lines = (line for path in directory.glob("*/node.log") for line in path.read_text().splitlines())
    entries = (json.loads(line) for line in lines if line.startswith("{"))
    counts = Counter(re.sub(r"\d+", "N", item["message"])[:120] for item in entries if item["level"] != "INFO")
    for message, count in counts.most_common(4):
        print(f"logged {count} times: {message}")


class _Load:
    """Agents at random sites publish. Each segment is timed until an agent at another random site has pulled it."""

    def __init__(self, agents: list[replayhub.Agent], pool: ThreadPoolExecutor) -> None:
        self._agents = agents
        self._pool = pool
        self._published: dict[str, tuple[replayhub.Agent, bytes]] = {}
        self._deliveries: dict[replayhub.Agent, list[tuple[str, bytes]]] = {agent: [] for agent in agents}
        self._idle_agents = random.sample(agents, len(agents))

    def run_saves(self, name: str, duration_seconds: float) -> None:
        start_time, futures = time.monotonic(), []
        for number in range(int(duration_seconds * SAVES_PER_SECOND)):
            time.sleep(max(0.0, (due_time := start_time + number / SAVES_PER_SECOND) - time.monotonic()))
            futures.append(self._pool.submit(self._save_segment, due_time))
        percentiles = np.percentile([future.result() for future in futures], [50, 100], axis=0) * 1e3
        (save_p50, pull_p50), (save_max, pull_max) = percentiles
        print(f"{name}: p50/max saved {save_p50:.0f}/{save_max:.0f} ms, then pulled {pull_p50:.0f}/{pull_max:.0f} ms")

    def _save_segment(self, due_time: float) -> tuple[float, float]:
        publisher, payload = random.choice(self._agents), os.urandom(SEGMENT_BYTES)
        receipt = publisher.publish({"payload": np.frombuffer(payload, "u1")}, "probe")
        self._published[receipt.segment_id] = publisher, payload
        receipt.wait()
        saved_time = time.monotonic()
        while True:  # Only one thread at a time may pull with an agent.
            wait_until(lambda: self._idle_agents, "an idle agent")
            if (reader := self._idle_agents.pop(0)) is not publisher:
                break
            self._idle_agents.append(reader)
        wait_until(lambda: receipt.segment_id in self._pull_segments(reader), "a delivery", PULL_INTERVAL_SECONDS)
        self._idle_agents.append(reader)
        return saved_time - due_time, time.monotonic() - saved_time

    def _pull_segments(self, agent: replayhub.Agent) -> set[str]:
        self._deliveries[agent] += [(item.id, item.arrays["payload"].tobytes()) for item in agent.pull()]
        return {segment_id for segment_id, _ in self._deliveries[agent]}

    def verify_deliveries(self) -> int:
        def verify_agent(agent: replayhub.Agent) -> None:
            expected = {key: payload for key, (publisher, payload) in self._published.items() if publisher is not agent}
            wait_until(lambda: self._pull_segments(agent) >= expected.keys(), "every delivery")
            require(sorted(self._deliveries[agent]) == sorted(expected.items()), "each segment once, with its bytes")

        list(self._pool.map(verify_agent, self._agents))
        return sum(map(len, self._deliveries.values()))


def run_scenario(scale: Scale, duration_seconds: float, site_count: int) -> None:
    base_port, reservation = reserve_ports()
    inventory, start_time = create_local_inventory(scale.hub_count, site_count, base_port), time.monotonic()
    for site, hub in zip(inventory.sites, itertools.cycle(inventory.hubs)):
        site.preferred_hub = hub.name
    empty_scale = Scale(scale.hub_count, 0, 1, scale.cache_directory)
    with (
        reservation,
        create_network(empty_scale, inventory=inventory) as network,
        ThreadPoolExecutor(THREAD_COUNT) as pool,
    ):
        report_figure("provisioning", time.monotonic() - start_time, "s")
        hubs, sites = network.list_nodes("hub"), network.list_nodes("site")
        try:
            with report_duration("all nodes start at once"):
                start_nodes(hubs + sites)
            print(f"requests of the start: {sum(map(count_requests, hubs), Counter()).most_common(6)}")
            with report_duration("an agent opens at each site"):
                agents = list(pool.map(lambda site: replayhub.Agent("learner", site.directory / "agent.toml"), sites))
            time.sleep(SETTLING_SECONDS)
            _measure_phase("idle", hubs, sites, lambda: time.sleep(duration_seconds))
            load = _Load(agents, pool)
            for name, killed_count in ("all up", 0), ("two hubs killed", DOWN_HUB_COUNT), ("a third killed", 1):
                for _ in range(killed_count):
                    hubs.pop(random.randrange(len(hubs))).kill()
                _measure_phase(name, hubs, sites, lambda name=name: load.run_saves(name, duration_seconds))
            with report_duration("`replayhub status`"):
                network.run_command("status")
            for node in (sites[0], next(hub for hub in network.list_nodes("hub") if hub not in hubs)):
                node.stop()
                with report_duration(f"a {node.role} restarts"):
                    node.start()
                    wait_until(
                        lambda node=node: node.create_channel().call(ListSegments()), f"a listing at {node.name}"
                    )
            report_figure("verified deliveries", load.verify_deliveries())
            list(pool.map(replayhub.Agent.close, agents))
            _report_resources(hubs)
            _report_resources(sites)
        finally:
            _report_warnings(network.directory)
