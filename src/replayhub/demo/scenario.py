"""Runs a demo: starts the nodes and agents, injects the faults, and observes the hubs."""

import contextlib
import time
from collections.abc import Callable
from pathlib import Path

from replayhub.client.listing import iterate_segments
from replayhub.demo.plan import DemoPlan
from replayhub.demo.progress import ProgressDisplay
from replayhub.demo.promises import CONVERGENCE_LIMIT_SECONDS, PromiseChecker
from replayhub.demo.records import (
    AgentFailure,
    CopyCount,
    Evaluation,
    Exchange,
    Fault,
    History,
    ListingTracker,
    Prune,
    Publication,
)
from replayhub.demo.worker_pool import WorkerPool
from replayhub.deployment.inventory import create_local_inventory
from replayhub.deployment.local_network import READY_TIMEOUT_SECONDS, LocalNetwork, reserve_ports
from replayhub.deployment.provision import provision_network
from replayhub.errors import ReplayHubError, UnavailableError
from replayhub.transport.messages.admin import CountCopies, PruneSegments
from replayhub.transport.messages.status import ListSegments

POLL_SECONDS = 0.5
KILLED_HUB = "hub-1"  # The preferred hub of site-1, which is fast.
OPERATOR_HUB = "hub-2"
KILL_FRACTION = 0.35
RESTART_FRACTION = 0.65


def run_scenario(plan: DemoPlan, network_directory: Path, display: ProgressDisplay) -> History:
    history = History()
    base_port, reservation = reserve_ports()
    with reservation:
        display.print_message(f"Starting {plan.hub_count} hubs and {plan.site_count} sites, each in its own process.")
        provision_network(network_directory, create_local_inventory(plan.hub_count, plan.site_count, base_port))
        with LocalNetwork(network_directory) as network, WorkerPool(network_directory, history) as workers:
            network.start_nodes()
            scenario = _Scenario(plan, network, workers, history, display)
            scenario.start_agents()
            scenario.inject_faults()
            scenario.wait_for_convergence()
    return history


class _Scenario:
    def __init__(
        self, plan: DemoPlan, network: LocalNetwork, workers: WorkerPool, history: History, display: ProgressDisplay
    ) -> None:
        self._plan = plan
        self._network = network
        self._workers = workers
        self._history = history
        self._display = display
        self._channels = {name: node.create_channel() for name, node in network.nodes.items() if node.role == "hub"}
        self._listings = {name: ListingTracker(name) for name in self._channels}
        self._start_time = time.monotonic()

    def start_agents(self) -> None:
        self._display.print_message(
            f"Starting {len(self._plan.agents)} agents. Each explores one task, and learns the rest from the others.\n"
            f"Fast sites end a round every {self._plan.round_seconds:g} s, four times as often as slow sites."
        )
        self._workers.start_workers(self._plan)
        while len(self._history.get_records(Evaluation)) < len(self._plan.agents):
            self._workers.check_running()
            for failure in self._history.get_records(AgentFailure):
                raise ReplayHubError(f"{failure.agent} could not start: {failure.message}")
            if self._get_time() > READY_TIMEOUT_SECONDS:
                raise ReplayHubError(f"The agents did not start within {READY_TIMEOUT_SECONDS:g} s. Reduce --agents.")
            time.sleep(0.05)
        self._start_time = time.monotonic()
        self._workers.start_rounds(self._start_time)

    def inject_faults(self) -> None:
        hub = self._network.nodes[KILLED_HUB]
        self._observe_until(KILL_FRACTION * self._plan.duration_seconds)
        self._observe_until(
            self._get_time() + CONVERGENCE_LIMIT_SECONDS, lambda: bool(self._history.get_records(Publication))
        )
        hub.kill()
        self._record_fault(f"{KILLED_HUB} killed")
        self._count_copies(required_count=1)
        self._observe_until((KILL_FRACTION + RESTART_FRACTION) / 2 * self._plan.duration_seconds)
        for publication in self._history.get_records(Publication)[:1]:
            # This deletes synthetic data of the demo's own network. The killed hub restarts without knowing of it.
            self._history.append(Prune(self._get_time(), publication.segment_id))
            self._channels[OPERATOR_HUB].call(PruneSegments([publication.segment_id], "Recalled by the demo"))
            self._record_fault("segment pruned")
        self._observe_until(RESTART_FRACTION * self._plan.duration_seconds)
        hub.start()
        self._record_fault(f"{KILLED_HUB} restarted", ends_outage=True)

    def wait_for_convergence(self) -> None:
        """Let the agents receive the last segments. A check that still fails at the limit is a broken promise."""
        self._observe_until(self._plan.duration_seconds)
        self._display.print_event(self._get_time(), "waiting for the last deliveries")
        # On an overloaded machine the rounds end late, so the limit counts from the latest exchange.
        deadline = self._get_time() + CONVERGENCE_LIMIT_SECONDS
        while self._get_time() < deadline and not self._is_outcome_final():
            self._observe_until(self._get_time() + POLL_SECONDS)
            for exchange in self._history.get_records(Exchange)[-1:]:
                deadline = max(deadline, exchange.time + CONVERGENCE_LIMIT_SECONDS)

    def _is_outcome_final(self) -> bool:
        self._count_copies(required_count=2)
        results = PromiseChecker(self._plan, self._history).check_promises()
        return all(result.passed for result in results) or bool(self._history.get_records(AgentFailure))

    def _get_time(self) -> float:
        return time.monotonic() - self._start_time

    def _observe_until(self, end_time: float, is_done: Callable[[], bool] = lambda: False) -> None:
        while self._get_time() < end_time and not is_done():
            self._workers.check_running()
            for node in self._network.nodes.values():
                if node.process:
                    node.check_running()
            for name, channel in self._channels.items():
                with contextlib.suppress(UnavailableError):  # P4 fails for a hub that stays unavailable.
                    listed_ids = {entry.id for entry in iterate_segments(channel.call, ListSegments())}
                    self._history.append(self._listings[name].create_record(listed_ids, self._get_time()))
            self._display.update_progress(self._get_time(), self._history)
            time.sleep(POLL_SECONDS)

    def _count_copies(self, required_count: int) -> None:
        channel = self._channels[OPERATOR_HUB]
        pages = [channel.call(CountCopies(None, required_count))]
        while pages[-1].next_page_token is not None:
            pages.append(channel.call(CountCopies(pages[-1].next_page_token, required_count)))
        checked_count, fault_count = sum(page.checked_count for page in pages), sum(page.fault_count for page in pages)
        self._history.append(CopyCount(self._get_time(), required_count, checked_count, fault_count))

    def _record_fault(self, description: str, *, ends_outage: bool = False) -> None:
        self._history.append(Fault(self._get_time(), description, ends_outage))
        self._display.print_event(self._get_time(), description)
