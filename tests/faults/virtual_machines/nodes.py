"""Provisions four hubs and two sites, and installs each on a machine."""

import contextlib
import http.client
import shutil
import ssl
import time

import tomli_w

from tests.faults.virtual_machines.image import create_disk_image
from tests.faults.virtual_machines.machine import Machine
from tests.faults.virtual_machines.router import HOST_ADDRESS, get_guest_address
from tests.harness import run_cli

EAST_HUBS, WEST_HUBS, SITES = (0, 1), (2, 3), (4, 5)
ALL_NODES = (*EAST_HUBS, *WEST_HUBS, *SITES)
NODE_PORT, HEARTBEAT_PORT = 7400, 7401
READY_TIMEOUT_SECONDS = 40
COLLECTOR_ADDRESS = f"{HOST_ADDRESS}:{HEARTBEAT_PORT}"


def provision_network(directory, segment_megabytes):
    """Caches and outboxes hold the same number of segments at every segment size."""
    entries = [{"name": f"n{index}", "address": f"{get_guest_address(index)}:{NODE_PORT}"} for index in ALL_NODES]
    sites = [entries[4] | {"preferred_hub": "n0"}, entries[5] | {"preferred_hub": "n2"}]
    inventory_path = directory.with_name("inventory.toml")
    inventory_path.write_text(tomli_w.dumps({"hubs": entries[:4], "sites": sites}))
    run_cli("init", directory, "--inventory", inventory_path)
    for name, options in {
        "hub.toml": {"cache_size": f"{25 * segment_megabytes}MB", "repair_delay": "30s"},
        "site.toml": {"cache_size": f"{100 * segment_megabytes}MB", "outbox_size": f"{25 * segment_megabytes}MB"},
    }.items():
        for path in directory.glob(f"*/{name}"):
            path.write_text(path.read_text() + tomli_w.dumps(options))


class NodeMachine(Machine):
    def __init__(self, directory, index, disk_bytes):
        super().__init__(directory, f"n{index}", index)
        self._provisioned_path, self._disk_bytes = directory / "network" / self.name, disk_bytes
        self._ready_deadline = 0

    def install_disk(self, is_replacement=False):
        """A replacement disk has the node's configuration and credentials, but no data directory."""
        root = self.disk_path.with_suffix(".files")
        ignore = shutil.ignore_patterns("data") if is_replacement else None
        shutil.copytree(self._provisioned_path, root / self.name, ignore=ignore)
        create_disk_image(self.disk_path, root, self._disk_bytes)
        shutil.rmtree(root)

    def boot_heartbeat(self, *other_programs):
        peers = [f"{get_guest_address(index)}:{HEARTBEAT_PORT}" for index in ALL_NODES]
        options = ["--listen", f"0.0.0.0:{HEARTBEAT_PORT}", "--collector", COLLECTOR_ADDRESS, "--peers", *peers]
        self.power_on(["heartbeat", f"/data/{self.name}", *options], *other_programs)

    def boot_node(self, *options):
        role = "site" if self.index in SITES else "hub"
        self.boot_heartbeat(["replayhub", role, "serve", f"/data/{self.name}/{role}.toml", *options])
        self._ready_deadline = time.time() + READY_TIMEOUT_SECONDS

    def wait_until_ready(self):
        """Wait for the first success of /readyz since the boot, but not beyond the timeout: a fault may prevent it."""
        self.wait_for_output(f"{self.name} is listening")
        if time.time() > self._ready_deadline:
            return
        context = ssl.create_default_context(cafile=self._provisioned_path / "ca.pem")
        connection = http.client.HTTPSConnection(get_guest_address(self.index), NODE_PORT, timeout=30, context=context)
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            while time.time() < self._ready_deadline:
                connection.request("GET", "/readyz")
                response = connection.getresponse()
                response.read()
                if response.status == 200:
                    break
                time.sleep(0.3)
        self._ready_deadline = 0
