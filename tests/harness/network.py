"""A provisioned network of real processes on loopback."""

import contextlib
import functools
import itertools

import replayhub
from replayhub.demo.fault_proxy import FaultProxy
from replayhub.deployment.config import NodeDirectory
from replayhub.deployment.inventory import create_local_inventory
from replayhub.deployment.local_network import LocalNetwork, reserve_ports
from replayhub.deployment.provision import ADMIN_KIT_NAME, provision_network
from replayhub.transport.messages.quorum import SyncSiteState
from tests.harness.access import create_channel
from tests.harness.commands import run_cli
from tests.harness.node import Node
from tests.harness.waiting import wait_until


class Network(LocalNetwork):
    """Provisions `hub-1`... and `site-1`...; `start_nodes` starts them. `site-N` prefers `hub-N`.

    The last `relay_count` sites are relays.
    `hub_config` and `site_config` are TOML keys for every node of that role. Link faults need `use_proxy`, and
    `pause_background_checks` needs `can_pause_checks`. On exit, a traceback in any log raises AssertionError.
    """

    def __init__(
        self,
        directory,
        hub_count=3,
        site_count=2,
        *,
        relay_count=0,
        hub_config=None,
        site_config=None,
        use_proxy=False,
        can_pause_checks=False,
    ):
        self._can_pause_checks = can_pause_checks
        self._resources = contextlib.ExitStack()
        self._agents = contextlib.ExitStack()
        base_port, reservation = reserve_ports()
        self._resources.enter_context(reservation)
        self._spare_ports = itertools.count(base_port + hub_count + site_count + relay_count)
        self._configs = {"hub": hub_config or {}, "site": site_config or {}}
        self.proxy = self._resources.enter_context(contextlib.closing(FaultProxy())) if use_proxy else None
        self.admin_kit = directory / ADMIN_KIT_NAME
        inventory = create_local_inventory(hub_count, site_count, base_port, relay_count)
        provision_network(directory, inventory)
        for site in inventory.sites[site_count - relay_count :] if self.proxy else ():
            self.proxy.node_names_by_address[site.relay_address] = site.name
        super().__init__(directory)
        for node in list(self.nodes.values()):
            self.register_node(node.config_path)

    def __exit__(self, *details):
        with self._resources:
            self._resources.callback(super().__exit__, *details)
            self._agents.close()
        logs = {name: node.log_path.read_text() for name, node in self.nodes.items() if node.log_path.exists()}
        for name, log in logs.items():
            print(f"--- {name} ---\n{log[-3000:]}")
        for name, log in logs.items():
            assert "Traceback" not in log, f"{name} logged a traceback:\n{log[log.index('Traceback') :][:6000]}"

    @property
    def hubs(self):
        return [node for node in self.nodes.values() if node.role == "hub"]

    @property
    def sites(self):
        return [node for node in self.nodes.values() if node.role == "site"]

    def allocate_address(self):
        return f"127.0.0.1:{next(self._spare_ports)}"

    def register_node(self, config_path):
        """Manage a node whose directory is in this network's directory, such as one that `hub add` wrote."""
        node = self.nodes[config_path.parent.name] = Node(config_path)
        node.update_config(**self._configs[node.role])
        if self._can_pause_checks and node.role == "hub":
            node.make_checks_pausable()
        if self.proxy:
            node.environment |= self.proxy.register_node(node.name, node.channel.url)
        return node

    def get_agent_kit(self, site_name="site-1"):
        return self.directory / site_name / "agent.toml"

    def open_agent(self, name, site_name="site-1", **options):
        """Return an Agent that is closed with the network."""
        options.setdefault("kit", self.get_agent_kit(site_name))
        return self._agents.enter_context(replayhub.Agent(name, **options))

    def create_remote_kit(self, site_name="site-1"):
        """Return the path of a kit whose agents read over HTTPS, as they do on another host."""
        path = self.directory / site_name / "remote-agent.toml"
        path.write_text("memory_map = false\n" + self.get_agent_kit(site_name).read_text())
        return path

    def create_site_channel(self, site, hub):
        """Return a channel to `hub` with the token of `site`. Link faults do not affect it."""
        return create_channel(hub, NodeDirectory(site.directory).load_token())

    def list_holders(self, segment_id):
        """Return the running hubs that have a replica file of the segment."""
        return [hub for hub in self.hubs if hub.is_running and hub.get_segment_path(segment_id).exists()]

    @contextlib.contextmanager
    def pause_background_checks(self):
        """Within the block, no hub looks for damaged or missing replicas by itself."""
        with contextlib.ExitStack() as stack:
            for hub in self.hubs:
                stack.enter_context(hub.pause_background_checks())
            yield

    def wait_until_connected(self):
        """Wait until every link to a hub is up, and every hub has caught up with all others.

        A ready node may still be backing off from a hub that started later, and then acts as if that hub were down.
        A hub also copies the sites' reports from a quorum. Until then, a site's start counts it as starting (Q1).
        """
        for node in self.nodes.values():
            wait_until(lambda node=node: all(link.is_up for link in node.get_status().links))
        wait_until(lambda: not any(hub.get_status().unanswered_hubs for hub in self.hubs))
        for site, hub in itertools.product(self.sites[:1], self.hubs):
            get_state = functools.partial(self.create_site_channel(site, hub).call, SyncSiteState(site.name))
            wait_until(lambda get_state=get_state: get_state().state == "started")

    def wait_until_settled(self, segment_ids):
        """Wait until the running hubs have no repair to do, and exactly two replica files of each segment."""
        wait_until(
            lambda: (
                not any(hub.get_status().repair_backlog_count for hub in self.hubs if hub.is_running)
                and all(len(self.list_holders(segment_id)) == 2 for segment_id in segment_ids)
            )
        )

    def run_admin_cli(self, *arguments, **options):
        return run_cli(*arguments, "--kit", self.admin_kit, **options)

    def wait_until_verified(self):
        wait_until(lambda: self.run_admin_cli("verify", expected_exit_code=None).returncode == 0)

    def wait_until_listed(self, expected_ids, nodes=None):
        """Wait until each of `nodes`, by default every running node, lists exactly `expected_ids`."""
        for node in nodes or [node for node in self.nodes.values() if node.is_running]:
            wait_until(lambda node=node: node.list_segment_ids() == sorted(expected_ids))

    def partition_nodes(self, first_nodes, second_nodes=None, *, one_way=False, silent=False):
        """Cut `first_nodes` off from `second_nodes`, by default from all others.

        With `one_way`, only `first_nodes` cannot dial. With `silent`, connections stall instead of failing.
        """
        second_nodes = second_nodes or [node for node in self.nodes.values() if node not in first_nodes]
        for pair in itertools.product(first_nodes, second_nodes):
            for client, server in [pair] if one_way else [pair, pair[::-1]]:
                self.proxy.configure_link(client.name, server.name, "stalled" if silent else "cut")

    def isolate_site(self):
        """Cut `site-1` off, and wait until it has noticed. No upload then reads a file that is published later."""
        self.partition_nodes(self.sites[:1])
        wait_until(lambda: not any(link.is_up for link in self.sites[0].get_status().links))

    def throttle_links(self, clients, servers, bytes_per_second):
        for client, server in itertools.product(clients, servers):
            self.proxy.configure_link(client.name, server.name, bytes_per_second=bytes_per_second)

    def heal_links(self):
        for client_name, server_name in list(self.proxy.links):
            self.proxy.configure_link(client_name, server_name)
