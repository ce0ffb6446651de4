"""replayhub as the system under test, with its default configuration."""

import contextlib
import shutil
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from benchmarks.rounds.records import Records
from benchmarks.rounds.schedule import Plan
from replayhub import Agent, ReplayHubError
from replayhub.deployment.config import NodeDirectory
from replayhub.deployment.inventory import HubEntry, Inventory, SiteEntry
from replayhub.deployment.local_network import LocalNetwork
from replayhub.deployment.provision import ADMIN_KIT_NAME, provision_network
from replayhub.store.data_directory import initialize_data_directory
from replayhub.transport.messages.status import GetStatus, SiteStatus

NETWORK_DIRECTORY_NAME = "network"


class ReplayHubClient:
    def __init__(self, name: str, kit_path: Path, timeout_seconds: float) -> None:
        self._agent = Agent(name, kit_path, timeout=timeout_seconds)
        self._timeout_seconds = timeout_seconds

    def save_payload(self, payload: memoryview, task: str) -> str:
        receipt = self._agent.publish({"payload": np.frombuffer(payload, np.uint8)}, task)
        receipt.wait(self._timeout_seconds)
        return receipt.segment_id

    def pull_payloads(self) -> Iterator[memoryview]:
        for segment in self._agent.pull():
            yield segment.arrays["payload"].data
        self._agent.commit()

    def list_segment_ids(self) -> set[str]:
        return {entry.id for entry in self._agent.list_available()}


class ReplayHubSystem:
    def __init__(self, plan: Plan) -> None:
        self._plan = plan

    def write_configuration(self, plan_directory: Path) -> None:
        plan, network_directory = self._plan, plan_directory / NETWORK_DIRECTORY_NAME
        hubs = [HubEntry(name=hub.name, address=f"{hub.host}:{hub.port}") for hub in plan.hubs]
        sites = [
            SiteEntry(name=site.name, address=f"127.0.0.1:{site.port}", preferred_hub=plan.get_nearest_hub(site).name)
            for site in plan.sites
        ]
        provision_network(network_directory, Inventory(hubs, sites))
        for role, cache_bytes in (("hub", plan.workload.hub_cache_bytes), ("site", plan.workload.site_cache_bytes)):
            for path in network_directory.glob(f"*/{role}.toml") if cache_bytes else ():
                path.write_text(f'cache_size = "{cache_bytes} B"\n{path.read_text()}')
        for node in (*hubs, *sites):  # A node would treat a copied data directory as a restored disk.
            shutil.rmtree(NodeDirectory(network_directory / node.name).data_path)

    @contextlib.contextmanager
    def run_nodes(self, host: str, plan_directory: Path, data_directory: Path) -> Iterator[Records]:
        network_directory = plan_directory / NETWORK_DIRECTORY_NAME
        shutil.copy(network_directory / ADMIN_KIT_NAME, data_directory)
        for node in (*self._plan.hubs, *self._plan.sites):
            if node.host == host:
                shutil.copytree(network_directory / node.name, data_directory / node.name)
                initialize_data_directory(NodeDirectory(data_directory / node.name).data_path)
        with LocalNetwork(data_directory) as network:
            network.start_nodes()
            records = Records()
            yield records
            record_counters(network, records)

    def open_client(self, agent: str, site: str, data_directory: Path) -> ReplayHubClient:
        return ReplayHubClient(agent, data_directory / site / "agent.toml", self._plan.workload.timeout_seconds)


def record_counters(network: LocalNetwork, records: Records) -> None:
    for name, node in network.nodes.items():
        try:
            status = node.create_channel().call(GetStatus())
        except ReplayHubError as error:
            records.errors.append(f"{name}: status: {error!r}")
            continue
        if isinstance(status, SiteStatus):
            records.downloaded_bytes[name] = status.downloaded_bytes
        else:
            records.replica_counts[name] = status.replica_count
