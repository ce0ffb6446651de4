"""Runs a demo: starts the nodes and agents, injects the faults, and observes the hubs."""

import contextlib
import itertools
import shutil
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from replayhub.client.listing import iterate_pages, iterate_segments
from replayhub.demo.fault_proxy import FaultProxy
from replayhub.demo.plan import DemoPlan, FaultKind
from replayhub.demo.progress import ProgressListener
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
from replayhub.demo.relay_step import run_relay_step
from replayhub.demo.worker_pool import WorkerPool
from replayhub.deployment.inventory import create_local_inventory
from replayhub.deployment.local_network import READY_TIMEOUT_SECONDS, LocalNetwork, LocalNode, reserve_ports
from replayhub.deployment.provision import provision_network
from replayhub.errors import ReplayHubError, UnavailableError
from replayhub.transport.messages.admin import CountCopies, PruneSegments
from replayhub.transport.messages.agent import ListPruned
from replayhub.transport.messages.status import ListSegments

POLL_SECONDS = 0.5
KILLED_HUBS = ("hub-1", "hub-3")  # In turn. They are the preferred hubs of site-1 and site-3, which are fast.
OPERATOR_HUB = "hub-2"


def run_scenario(plan: DemoPlan, log_directory: Path, display: ProgressListener) -> History:
    """Run `plan` on a temporary network, whose logs are copied into the existing `log_directory`."""
    # The directory is deleted afterwards: it holds only this run's synthetic data and credentials.
    with tempfile.TemporaryDirectory(prefix="replayhub-demo-") as directory_name:
        network_directory = Path(directory_name)
        try:
            return _run_network(plan, network_directory, display)
        except ReplayHubError as error:
            raise ReplayHubError(f"{error} The logs are in {log_directory}.") from error
        finally:
            for log_path in network_directory.glob("*/node.log"):
                shutil.copyfile(log_path, log_directory / f"{log_path.parent.name}.log")
            for log_path in network_directory.glob("*.log"):
                shutil.copy(log_path, log_directory)


def _run_network(plan: DemoPlan, network_directory: Path, display: ProgressListener) -> History:
    history = History()
    base_port, reservation = reserve_ports()
    with reservation, contextlib.closing(FaultProxy()) as proxy:
        display.print_message(f"Starting {plan.hub_count} hubs and {plan.site_count} sites, each in its own process.")
        inventory = create_local_inventory(plan.hub_count, plan.site_count, base_port, int(plan.has_relay))
        provision_network(network_directory, inventory)
        for config_path in network_directory.glob("*/hub.toml") if plan.storage_cap_bytes else ():
            config_path.write_text(f'storage_cap = "{plan.storage_cap_bytes} B"\n{config_path.read_text()}')
        with LocalNetwork(network_directory) as network:
            with WorkerPool(network_directory, history) as workers:
                scenario = _Scenario(plan, network, proxy, workers, history, display)
                scenario.start_nodes()
                scenario.start_agents()
                scenario.inject_faults()
                scenario.wait_for_convergence()
            if plan.has_relay:
                publisher, *readers, relay = (network.nodes[site.name] for site in inventory.sites)
                history.relay_transfer = run_relay_step(publisher, readers, relay)
    return history


class _Scenario:
    def __init__(
        self,
        plan: DemoPlan,
        network: LocalNetwork,
        proxy: FaultProxy,
        workers: WorkerPool,
        history: History,
        display: ProgressListener,
    ) -> None:
        self._plan = plan
        self._network = network
        self._proxy = proxy
        self._victim_names = itertools.cycle(KILLED_HUBS)
        self._prune_position: str | None = None
        self._workers = workers
        self._history = history
        self._display = display
        self._channels = {name: node.create_channel() for name, node in network.nodes.items() if node.role == "hub"}
        self._listings = {name: ListingTracker(name) for name in self._channels}
        self._start_time = time.monotonic()

    def start_nodes(self) -> None:
        for node in self._network.nodes.values():
            self._start_node(node)
        for node in self._network.nodes.values():
            node.wait_until_ready()
        self._start_time = time.monotonic()

    def start_agents(self) -> None:
        self._display.print_message(
            f"Starting {len(self._plan.agents)} agents. Each explores one task, and learns the rest from the others.\n"
            f"Fast sites end a round every {self._plan.round_seconds:g} s, four times as often as slow sites."
        )
        self._workers.start_workers(self._plan)
        while len({record.agent for record in self._history.get_records(Evaluation)}) < len(self._plan.agents):
            self._workers.check_running()
            if failures := self._history.get_records(AgentFailure):
                raise ReplayHubError(f"{failures[0].agent} could not start: {failures[0].message}")
            if self._get_time() > READY_TIMEOUT_SECONDS:
                raise ReplayHubError(f"The agents did not start within {READY_TIMEOUT_SECONDS:g} s. Reduce --agents.")
            time.sleep(0.05)
        self._start_time = time.monotonic()
        self._workers.start_rounds(self._start_time)

    def inject_faults(self) -> None:
        injectors: dict[FaultKind, Callable[[], None]] = {
            "kill": self._kill_hub,
            "prune": self._prune_first_segment,
            "restart": self._restart_hubs,
            "partition": lambda: self._set_partition(is_partitioned=True),
            "heal": lambda: self._set_partition(is_partitioned=False),
        }
        self._observe_until(CONVERGENCE_LIMIT_SECONDS, lambda: bool(self._history.get_records(Publication)))
        for fraction, kind in sorted(self._plan.faults.items()):
            self._observe_until(fraction * self._plan.duration_seconds)
            injectors[kind]()

    def wait_for_convergence(self) -> None:
        """Let the agents receive the last segments. A check that still fails at the limit is a broken promise."""
        self._observe_until(self._plan.duration_seconds)
        self._display.print_event(self._get_time(), "waiting for the last deliveries")
        # On an overloaded machine the rounds end late, so the limit counts from the latest exchange.
        deadline = self._get_time() + CONVERGENCE_LIMIT_SECONDS
        while self._get_time() < deadline and not self._is_outcome_final():
            self._observe_until(self._get_time() + POLL_SECONDS)
            if exchanges := self._history.get_records(Exchange):
                deadline = max(deadline, exchanges[-1].time + CONVERGENCE_LIMIT_SECONDS)

    def _start_node(self, node: LocalNode) -> None:
        needs_proxy = "partition" in self._plan.faults.values()
        node.start(environment=self._proxy.register_node(node.name, node.create_channel().url) if needs_proxy else None)

    def _kill_hub(self) -> None:
        for hub_name in self._channels:  # P2 covers the loss of one hub at a time.
            self._network.nodes[hub_name].wait_until_ready()
        name = next(self._victim_names)
        self._network.nodes[name].kill()
        self._record_fault(f"{name} killed")
        self._count_copies(required_count=1)

    def _prune_first_segment(self) -> None:
        for publication in self._history.get_records(Publication)[:1]:
            # This deletes synthetic data of the demo's own network. The killed hub restarts without knowing of it.
            self._history.append(Prune(self._get_time(), publication.segment_id))
            self._channels[OPERATOR_HUB].call(PruneSegments([publication.segment_id], "Recalled by the demo"))
            self._record_fault("segment pruned")

    def _restart_hubs(self) -> None:
        for node in self._network.nodes.values():
            if node.process is None:
                self._start_node(node)
                self._record_fault(f"{node.name} restarted", ends_outage=True)

    def _set_partition(self, *, is_partitioned: bool) -> None:
        """Cut or restore the links between odd and even nodes, and thus between fast and slow sites."""
        parities = {name: int(name.rpartition("-")[2]) % 2 for name in self._network.nodes}
        for client, server in itertools.permutations(parities, 2):
            if parities[client] != parities[server]:
                self._proxy.configure_link(client, server, "cut" if is_partitioned else "open")
        self._record_fault("partition" if is_partitioned else "partition ended", ends_outage=not is_partitioned)

    def _record_cap_prunes(self) -> None:
        """Record every prune in the catalog. A cap may have pruned the operator's segment before the operator did."""
        start_wall_time = time.time() - self._get_time()
        channel, is_complete = self._network.nodes["site-1"].create_channel(), False
        while not is_complete:
            page = channel.call(ListPruned(self._prune_position))
            self._prune_position, is_complete = page.position, page.is_complete
            for prune in page.prunes:
                for segment_id in prune.ids:
                    self._history.append(Prune(prune.time - start_wall_time, segment_id))

    def _is_outcome_final(self) -> bool:
        if self._plan.storage_cap_bytes:  # Without a cap, any further prune must fail the checks.
            self._record_cap_prunes()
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
        pages = list(iterate_pages(self._channels[OPERATOR_HUB].call, CountCopies(required_count=required_count)))
        checked_count, fault_count = sum(page.checked_count for page in pages), sum(page.fault_count for page in pages)
        self._history.append(CopyCount(self._get_time(), required_count, checked_count, fault_count))

    def _record_fault(self, description: str, *, ends_outage: bool = False) -> None:
        self._history.append(Fault(self._get_time(), description, ends_outage))
        self._display.print_event(self._get_time(), description)
