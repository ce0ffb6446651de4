"""Runs the agents, restarts and prunes of a soak run, and verifies the deliveries."""

import contextlib
import itertools
import sched
import time
from collections.abc import Callable, Iterable
from pathlib import Path

import click

from benchmarks.scale.network import check_lookups, require
from benchmarks.soak.controls import HostControls
from benchmarks.soak.figures import Samples
from benchmarks.soak.load import TASK_COUNT, AgentProcess, Event
from replayhub.client.listing import iterate_segments
from replayhub.transport.messages.status import ListSegments
from tests.harness import Network, wait_until

HUB_COUNT = SITE_COUNT = 4
HUB_CONFIG = {"storage_cap": "1 GB", "cache_size": "150 MB", "repair_delay": "10s"}
SITE_CONFIG = {"cache_size": "300 MB"}
AGENTS = {  # The site, the share of all saves, and whether the agent reads over HTTPS.
    "agent-1": ("site-1", 0.4, False),
    "agent-2": ("site-1", 0.1, False),
    "agent-3": ("site-2", 0.3, False),
    "agent-4": ("site-3", 0.15, True),
    "agent-5": ("site-4", 0.05, False),
}
TIMED_AGENT_NAMES = ("agent-1", "agent-4")  # Neither they nor their sites restart.

# The three lengths are coprime, so that all 30 combinations occur once in each third of an hour.
RESTARTED_NAMES = ("hub-3", "site-2", "hub-4", "agent-2", "site-4")
STOP_METHODS = ("kill", "stop")
DOWNTIMES_SECONDS = (0, 3, 20)
RESTART_INTERVAL_SECONDS = 40

PRUNE_INTERVAL_SECONDS = 50
SAMPLE_INTERVAL_SECONDS = 2
DELIVERY_TIMEOUT_SECONDS = 60


def collect_delivered_ids(agent_name: str, events: Iterable[Event]) -> set[str]:
    delivered_ids = set()
    for event in events:
        if event.kind == "delivery":
            require(event.segment_id not in delivered_ids, f"that {agent_name} gets {event.segment_id} as unseen once")
        if event.kind in {"delivery", "redelivery"}:
            delivered_ids.add(event.segment_id)
    return delivered_ids


class SoakRun:
    def __init__(self, network: Network, duration_seconds: float, rate: float, output_directory: Path) -> None:
        self._network = network
        self._stable_hub = network.nodes["hub-1"]
        self._start_time = time.monotonic()
        self._end_time = self._start_time + duration_seconds
        self.samples = Samples(self._start_time, duration_seconds)
        self._controls = HostControls(self._stable_hub.data_path.with_name("fsync-control"))
        self._agents = {}
        for name, (site_name, share, is_remote) in AGENTS.items():
            kit_path = network.create_remote_kit(site_name) if is_remote else network.get_agent_kit(site_name)
            self._agents[name] = AgentProcess(name, kit_path, share * rate, self._end_time, output_directory)
        self._running = network.nodes | self._agents
        self._scheduler = sched.scheduler()
        self._restarts = zip(*map(itertools.cycle, (RESTARTED_NAMES, STOP_METHODS, DOWNTIMES_SECONDS)), strict=True)
        self._pruned_task_numbers = itertools.cycle(range(TASK_COUNT, 0, -1))
        self._first_listed_times: dict[str, float] = {}
        self._due_publishers: dict[str, str] = {}  # By the ID of each segment that all other agents must receive.

    def run_load(self) -> str:
        """Return a summary of what was verified."""
        with contextlib.ExitStack() as stack:
            for agent in self._agents.values():
                agent.start()
                stack.callback(agent.kill)
            self._schedule_periodically(SAMPLE_INTERVAL_SECONDS, self._take_samples)
            self._schedule_periodically(RESTART_INTERVAL_SECONDS, self._restart_next)
            self._schedule_periodically(PRUNE_INTERVAL_SECONDS, self._prune_next)
            self._scheduler.run()
            for name in TIMED_AGENT_NAMES:
                self.samples.add_latencies(name, self._agents[name].read_events())
            return self._verify_outcome()

    def _schedule_periodically(self, interval_seconds: int, action: Callable[[], None]) -> None:
        for elapsed_seconds in range(interval_seconds, round(self._end_time - self._start_time), interval_seconds):
            self._scheduler.enterabs(self._start_time + elapsed_seconds, 0, action)

    def _take_samples(self) -> None:
        for name, member in self._running.items():
            member.check_running()
            self.samples.sample_process(name, member.process.pid)
        for node in self._network.nodes.values():
            self.samples.sample_files(node)
        self.samples.add_values("host", time.monotonic(), self._controls.measure_values())
        self._observe_listing(DELIVERY_TIMEOUT_SECONDS)

    def _observe_listing(self, due_age_seconds: float) -> None:
        now = time.monotonic()
        for entry in iterate_segments(self._stable_hub.channel.call, ListSegments()):
            if now - self._first_listed_times.setdefault(entry.id, now) >= due_age_seconds:
                self._due_publishers[entry.id] = entry.agent

    def _restart_next(self) -> None:
        name, stop_method, downtime_seconds = next(self._restarts)
        elapsed_seconds = time.monotonic() - self._start_time
        click.echo(f"{elapsed_seconds:.0f} s: {stop_method} {name} for {downtime_seconds} s", err=True)
        member = self._running.pop(name)
        member.check_running()
        getattr(member, stop_method)()

        def start_member() -> None:
            member.start()
            self._running[name] = member

        self._scheduler.enter(downtime_seconds, 0, start_member)

    def _prune_next(self) -> None:
        selectors = "--task", f"task-{next(self._pruned_task_numbers)}", "--site", "site-1"
        result = self._network.run_admin_cli("prune", *selectors, "--reason", "soak", "--yes", expected_exit_code=None)
        # While a hub is down, a prune by site takes effect, and then reports that the hub may keep unlisted uploads.
        is_incomplete = "may keep unlisted uploads" in result.stderr
        require(result.returncode == 0 or is_incomplete, f"a successful prune, not: {result.stderr}")

    def _verify_outcome(self) -> str:
        self._network.start_nodes()
        agents = self._agents.values()
        wait_until(lambda: all(any(event.kind == "flush" for event in agent.read_events()) for agent in agents))
        self._network.wait_until_verified()
        self._observe_listing(due_age_seconds=0)
        with contextlib.suppress(AssertionError):  # The next check names what is missing.
            wait_until(lambda: not self._list_missing_deliveries(), DELIVERY_TIMEOUT_SECONDS)
        missing = self._list_missing_deliveries()
        require(not missing, f"{len(missing)} more deliveries, such as {missing[:5]}")
        saved_ids = {event.segment_id for agent in agents for event in agent.read_events() if event.kind == "save"}
        live_ids = self._stable_hub.list_segment_ids()
        self._network.wait_until_listed(live_ids)
        check_lookups(self._stable_hub, live_ids, saved_ids.difference(live_ids))
        wait_until(lambda: not any(node.list_temporary_files() for node in self._network.nodes.values()))
        for member in self._running.values():
            member.check_running()
        return (
            f"{len(saved_ids):,} segments were saved; {len(live_ids):,} are listed and the others are pruned. "
            f"All {len(self._due_publishers):,} that were listed for {DELIVERY_TIMEOUT_SECONDS} s or at the end "
            "reached every other agent."
        )

    def _list_missing_deliveries(self) -> list[tuple[str, str]]:
        return [
            (name, segment_id)
            for name, agent in self._agents.items()
            for segment_id in self._due_publishers.keys() - collect_delivered_ids(name, agent.read_events())
            if self._due_publishers[segment_id] != name
        ]
