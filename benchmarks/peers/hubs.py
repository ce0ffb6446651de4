"""replayhub with its default configuration, behind the same interface as the peers."""

import functools
import os
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

from benchmarks.peers.http_client import HttpClient
from benchmarks.peers.store import PEER_COUNT, TIMEOUT_SECONDS, Store
from replayhub import Agent
from replayhub.deployment.config import NodeDirectory
from replayhub.deployment.inventory import create_local_inventory
from replayhub.deployment.local_network import LocalNetwork
from replayhub.deployment.provision import provision_network
from replayhub.segment.encoding import decode_arrays
from replayhub.transport.messages.base import SEGMENTS_PATH
from replayhub.transport.release import RELEASE_PREFIX

TASK = "benchmark"
SITE_COUNT = 40


class TlsStore(Store):
    def provision_nodes(self) -> HttpClient:
        """Write credentials, and return a client with which the sites reach a server that has hub-1's certificate."""
        inventory = create_local_inventory(PEER_COUNT, SITE_COUNT, self.base_port)
        for site, hub in zip(inventory.sites, inventory.hubs, strict=False):
            site.preferred_hub = hub.name
        provision_network(self.directory, inventory)
        sites = [NodeDirectory(self.directory / site.name) for site in inventory.sites]
        tokens = tuple(site.token_path.read_text().strip() for site in sites)
        url = f"https://127.0.0.1:{self.base_port}{SEGMENTS_PATH}"
        return HttpClient(url, sites[0].ca_path.read_text(), tokens)


class Hubs(TlsStore):
    """A PUT to a hub, which answers once two hubs have verified and synced the segment and its catalog record."""

    running_sites: tuple[str, ...] = ()

    def start_nodes(self) -> HttpClient:
        self._client = self.provision_nodes()
        for name in self.running_sites:  # No peer downloads what it stores, and all nodes share one disk.
            config_path = self.directory / name / "site.toml"
            config_path.write_text(f'prefetch_tasks = ["other"]\n{config_path.read_text()}')
        network = self.stack.enter_context(LocalNetwork(self.directory))
        network.nodes = {
            name: node for name, node in network.nodes.items() if node.role == "hub" or name in self.running_sites
        }
        network.start_nodes()
        self.process_ids = [node.process.pid for node in network.nodes.values()]
        return self.create_client(0)

    def create_client(self, index: int) -> HttpClient:
        return replace(
            self._client, base_url=f"https://127.0.0.1:{self.base_port + index}{RELEASE_PREFIX}{SEGMENTS_PATH}"
        )


@dataclass(frozen=True)
class PublishingClient(HttpClient):
    kit_path: Path | None = None

    @functools.cached_property
    def _agent(self) -> Agent:
        return Agent(f"agent-{os.getpid()}", self.kit_path)

    def prepare_upload(self, object_id: str, data: bytes) -> Callable[[], str]:
        agent, arrays = self._agent, decode_arrays(data)

        def publish_segment() -> str:
            receipt = agent.publish(arrays, TASK)
            receipt.wait(TIMEOUT_SECONDS)
            return receipt.segment_id

        return publish_segment


class HubsWithSite(Hubs):
    """`publish` until "saved". It adds encoding, hashing and a third synced copy in the site's outbox."""

    running_sites = ("site-1", "site-2", "site-3")

    def start_nodes(self) -> PublishingClient:
        super().start_nodes()
        return self.create_client(0)

    def create_client(self, index: int) -> PublishingClient:
        kit_path = self.directory / self.running_sites[index] / "agent.toml"
        return PublishingClient(**vars(super().create_client(index)), kit_path=kit_path)
