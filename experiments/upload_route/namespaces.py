"""Rate-limited links between one site, in this process's network namespace, and hubs in namespaces of their own.

The site reaches all hubs over one link between two bridges. Each pair of hubs has its own link. No delay is added.
"""

import ctypes
import itertools
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CLONE_NEWNET = 0x40000000
SYSCTL_PATH = Path(__file__).parents[2] / "deploy/sysctl/60-replayhub.conf"


class Namespace:
    """A network namespace, held by a thread. Processes that the thread starts inherit it."""

    def __init__(self, index, *, is_new=True):
        self.index = index
        self.address = f"10.0.0.{index + 1}"
        self._executor = ThreadPoolExecutor(1)
        if is_new and self.call_function(ctypes.CDLL(None).unshare, CLONE_NEWNET):
            raise OSError("Cannot create a network namespace.")
        self.thread_id = self.call_function(threading.get_native_id)
        self.run_commands("ip link set lo up", f"sysctl -qp {SYSCTL_PATH}")

    def call_function(self, function, *arguments, **options):
        return self._executor.submit(function, *arguments, **options).result()

    def run_commands(self, *commands):
        self.call_function(subprocess.run, ["sh", "-ec", "\n".join(commands)], check=True)

    def limit_rate(self, device, megabits, queue_seconds):
        limits = f"rate {megabits:.1f}mbit burst {max(16, megabits):.0f}kb latency {queue_seconds}s"
        # pfifo empties the queue, which a packet larger than the new burst size would block forever.
        self.run_commands(*(f"tc qdisc replace dev {device} root {qdisc}" for qdisc in ("pfifo", f"tbf {limits}")))


class Topology:
    def __init__(self, hub_count, site_megabits, hub_megabits, queue_seconds):
        if len(Path("/proc/net/route").read_text().splitlines()) > 1 or os.getuid():
            raise SystemExit("This changes its network namespace. Run it as root under 'unshare --net'.")
        self.site = site = Namespace(0, is_new=False)
        self.hubs = [Namespace(index + 1) for index in range(hub_count)]
        self._queue_seconds = queue_seconds
        self._megabits = {(site, "uplink"): site_megabits, (site, "downlink"): site_megabits}
        site.run_commands(
            "sysctl -q net.ipv4.conf.all.arp_ignore=1",  # Otherwise the second bridge would answer for the site.
            *(f"ip link add name {name} up type bridge" for name in ("lan", "wan")),
            "ip link add name uplink up master lan type veth peer name downlink",
            "ip link set downlink up master wan",
            "ip link add name port up master lan type veth peer name eth0",
            f"ip link set eth0 up; ip address add {site.address}/24 dev eth0",
        )
        for hub in self.hubs:
            site.run_commands(f"ip link add to{hub.index} up master wan type veth peer name to0 netns {hub.thread_id}")
        for hub, peer in itertools.combinations(self.hubs, 2):
            hub.run_commands(f"ip link add to{peer.index} type veth peer name to{hub.index} netns {peer.thread_id}")
        for hub, peer in itertools.product(self.hubs, [site, *self.hubs]):
            if hub is not peer:
                device = f"to{peer.index}"
                hub.run_commands(
                    f"ip link set {device} up; ip address add {hub.address} peer {peer.address} dev {device}"
                )
                self._megabits[hub, device] = hub_megabits
        self.set_rates()

    def set_rates(self, get_factor=lambda: 1.0):
        """Scale the links that leave each node by one `get_factor()`. This also ends a cut."""
        factors = {node: get_factor() for node in [self.site, *self.hubs]}
        for (node, device), megabits in self._megabits.items():
            node.limit_rate(device, megabits * factors[node], self._queue_seconds)

    def cut_hub(self, hub):
        """Drop all packets that `hub` sends."""
        devices = [device for node, device in self._megabits if node is hub]
        hub.run_commands(*(f"tc qdisc replace dev {device} root pfifo limit 0" for device in devices))
