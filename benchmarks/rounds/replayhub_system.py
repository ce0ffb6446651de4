"""replayhub as the system under test, with its default configuration.

The release under test is the one that the interpreter imports. So this package uses only what 0.2.0 has too.
"""

import contextlib
import json
import os
import re
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

from blake3 import blake3

import replayhub
from benchmarks.rounds.payloads import Columns
from benchmarks.rounds.plan import Plan
from benchmarks.rounds.system import Nodes
from replayhub.deployment.config import NodeDirectory
from replayhub.deployment.inventory import HubEntry, Inventory, SiteEntry
from replayhub.deployment.local_network import LocalNetwork
from replayhub.deployment.provision import ADMIN_KIT_NAME, provision_network
from replayhub.store.data_directory import initialize_data_directory
from replayhub.transport.messages.status import GetStatus

NETWORK_DIRECTORY_NAME = "network"
SEGMENT_ID_PATTERN = re.compile("[0-9a-f]{64}")


class ReplayHubClient:
    def __init__(self, name: str, kit_path: Path, timeout_seconds: float, tasks: list[str] | None = None) -> None:
        self._agent = replayhub.Agent(name, kit_path, timeout=timeout_seconds)
        self._timeout_seconds = timeout_seconds
        self._tasks = tasks

    def encode_payload(self, columns: Columns) -> Columns:
        return columns

    def save_payload(self, payload: Columns, task: str, on_queued: Callable[[], None]) -> str:
        receipt = self._agent.publish(payload, task)
        on_queued()
        receipt.wait(self._timeout_seconds)
        return receipt.segment_id

    def pull_payloads(self) -> Iterator[Columns]:
        for segment in (segments := self._agent.pull(tasks=self._tasks)):
            yield segment.arrays
        self._agent.commit()
        if segments.pending_count:
            raise TimeoutError(f"The pull ended with pending_count={segments.pending_count}.")

    def list_segment_ids(self) -> set[str]:
        return {entry.id for entry in self._agent.list_available()}


def list_segment_files(volume_path: Path) -> dict[str, Path]:
    """List the shards of a volume, as docs/formats.md describes them."""
    shards = [entry.path for entry in os.scandir(volume_path) if len(entry.name) == 2]
    entries = (entry for shard in shards for entry in os.scandir(shard))
    return {match[0]: Path(entry) for entry in entries if (match := SEGMENT_ID_PATTERN.match(entry.name))}


class ReplayHubNodes(Nodes):
    def __init__(self, network: LocalNetwork) -> None:
        super().__init__()
        self._nodes = network.nodes

    def get_process_id(self, name: str) -> int | None:
        process = self._nodes[name].process
        return process.pid if process and process.poll() is None else None

    def kill_node(self, name: str) -> None:
        self._nodes[name].kill()

    def start_node(self, name: str) -> None:
        self._nodes[name].start()

    def get_download_counts(self, site: str) -> tuple[int, int] | None:
        with contextlib.suppress(replayhub.ReplayHubError):
            status = self._nodes[site].create_channel().call(GetStatus())
            return status.downloaded_bytes, status.relay.received_bytes if hasattr(status, "relay") else 0
        return None

    def list_replica_files(self, hub: str) -> dict[str, Path]:
        return list_segment_files(NodeDirectory(self._nodes[hub].directory).data_path / "segments")

    def list_cache_files(self, name: str) -> dict[str, Path]:
        return list_segment_files(NodeDirectory(self._nodes[name].directory).data_path / "cache")


class ReplayHubSystem:
    def __init__(self, plan: Plan) -> None:
        self._plan = plan
        self._tasks = plan.tasks if plan.workload.history_segment_count else None  # None selects all.

    def describe_release(self) -> str:
        """A version number would not distinguish two commits."""
        paths = sorted(Path(replayhub.__file__).parent.rglob("*.py"))
        source_hash = blake3(b"".join(map(Path.read_bytes, paths))).hexdigest(4)
        return f"replayhub with source hash {source_hash}"

    def write_configuration(self, plan_directory: Path) -> None:
        plan, network_directory = self._plan, plan_directory / NETWORK_DIRECTORY_NAME
        hubs = [HubEntry(name=hub.name, address=f"{hub.host}:{hub.port}") for hub in plan.hubs]
        sites = [
            SiteEntry(
                name=site.name,
                address=f"127.0.0.1:{site.port}",
                preferred_hub=site.home_hub,
                **({"relay_address": f"{site.host}:{site.relay_port}"} if site.relay_port else {}),
            )
            for site in plan.sites
        ]
        provision_network(network_directory, Inventory(hubs, sites))
        workload = plan.workload
        for role, key, value in [
            ("hub", "cache_size", workload.hub_cache_bytes and f"{workload.hub_cache_bytes} B"),
            ("hub", "repair_delay", workload.repair_delay_seconds and f"{workload.repair_delay_seconds:g}s"),
            ("site", "cache_size", workload.site_cache_bytes and f"{workload.site_cache_bytes} B"),
            ("site", "prefetch_tasks", self._tasks),
        ]:
            for path in network_directory.glob(f"*/{role}.toml") if value else ():
                path.write_text(f"{key} = {json.dumps(value)}\n{path.read_text()}")
        for node in (*hubs, *sites):  # A node would treat a copied data directory as a restored disk.
            shutil.rmtree(NodeDirectory(network_directory / node.name).data_path)

    @contextlib.contextmanager
    def run_nodes(self, host: str, plan_directory: Path, data_directory: Path) -> Iterator[Nodes]:
        network_directory = plan_directory / NETWORK_DIRECTORY_NAME
        shutil.copy(network_directory / ADMIN_KIT_NAME, data_directory)
        for node in self._plan.list_nodes(host):
            shutil.copytree(network_directory / node.name, data_directory / node.name)
            initialize_data_directory(NodeDirectory(data_directory / node.name).data_path)
        with LocalNetwork(data_directory) as network:
            network.start_nodes()
            yield ReplayHubNodes(network)

    def open_client(self, agent: str, site: str, data_directory: Path) -> ReplayHubClient:
        kit_path = data_directory / site / "agent.toml"
        return ReplayHubClient(agent, kit_path, self._plan.workload.timeout_seconds, self._tasks)
