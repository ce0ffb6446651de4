"""Runs each node in a network namespace, behind a link with a round trip and a rate. It needs `ip`, and root."""

import ctypes
import fcntl
import heapq
import multiprocessing
import os
import select
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from replayhub.deployment.inventory import HubEntry, Inventory, SiteEntry
from replayhub.deployment.local_network import LocalNetwork

CLONE_NEWNET = 0x40000000
TUNSETIFF, TUN_WITHOUT_PACKET_INFO = 0x400454CA, 0x1001
MTU_BYTES = 60_000
LOCAL_ROUND_TRIP_SECONDS, REMOTE_ROUND_TRIP_SECONDS = 0.01, 0.06
SITE_BYTES_PER_SECOND, HUB_BYTES_PER_SECOND = 125e6, 425e6
SITE_COUNT = 2  # Hosts 0 and 1. Host 0 also has the agents. Site n is in the region of hub n, which is host n + 1.
SYSCTL_PATH = Path(__file__).parents[2] / "deploy/sysctl/60-replayhub.conf"


def get_address(host_index: int) -> str:
    return f"192.0.2.{host_index + 1}"


def create_regional_inventory(hub_count: int) -> Inventory:
    addresses = [f"{get_address(index)}:7400" for index in range(SITE_COUNT + hub_count)]
    return Inventory(
        [HubEntry(name=f"hub-{index}", address=item) for index, item in enumerate(addresses[SITE_COUNT:], 1)],
        [
            SiteEntry(name=f"site-{index}", address=item, preferred_hub=f"hub-{index}")
            for index, item in enumerate(addresses[:SITE_COUNT], 1)
        ],
    )


def get_delay_seconds(source: int, target: int) -> float:
    if max(source, target) < SITE_COUNT:
        return 0.0  # The reading agent and its site.
    is_local = min(source, target) < SITE_COUNT == abs(source - target)
    return (LOCAL_ROUND_TRIP_SECONDS if is_local else REMOTE_ROUND_TRIP_SECONDS) / 2


def enter_namespace(host_index: int) -> int:
    """Move the calling thread, and whatever it starts later, to a new namespace. Return its TUN descriptor."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET):
        raise SystemExit("Cannot create a network namespace. Run this benchmark as root.")
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"wan", TUN_WITHOUT_PACKET_INFO))
    commands = (
        f"link set lo up\nlink set wan up qlen 10000 mtu {MTU_BYTES}\naddress add {get_address(host_index)}/24 dev wan"
    )
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
    for line in SYSCTL_PATH.read_text().splitlines():
        if not line.startswith("#"):
            name, value = line.split(" = ")
            Path("/proc/sys", *name.split(".")).write_text(value)
    return descriptor


def forward_packets(descriptors: list[int], network: LocalNetwork) -> None:
    for node in network.nodes.values():
        node.process.stdin.close()  # An inherited pipe would keep the node running after the benchmark died.
    parent_id, idle_times = os.getppid(), [0.0] * len(descriptors)
    delayed: list[tuple[float, int, bytes]] = []
    while os.getppid() == parent_id:
        while delayed and delayed[0][0] <= time.monotonic():
            os.write(*heapq.heappop(delayed)[1:])
        timeout_seconds = max(0, delayed[0][0] - time.monotonic()) if delayed else 1
        for descriptor in select.select(descriptors, [], [], timeout_seconds)[0]:
            packet, source = os.read(descriptor, MTU_BYTES), descriptors.index(descriptor)
            if packet[0] >> 4 == 4 and (target := packet[19] - 1) < len(descriptors):
                rate = SITE_BYTES_PER_SECOND if source < SITE_COUNT else HUB_BYTES_PER_SECOND
                idle_times[source] = max(idle_times[source], time.monotonic()) + len(packet) / rate
                arrival_time = idle_times[source] + get_delay_seconds(source, target)
                heapq.heappush(delayed, (arrival_time, descriptors[target], packet))


def start_in_regions(network: LocalNetwork) -> None:
    """Start all nodes, and move the calling thread to the namespace of host 0."""
    first_site, *other_nodes = sorted(network.nodes.values(), key=lambda node: (node.role == "hub", node.name))
    descriptors = [enter_namespace(0)]
    first_site.start()
    for host_index, node in enumerate(other_nodes, 1):
        with ThreadPoolExecutor(1) as thread:
            descriptors.append(thread.submit(enter_namespace, host_index).result())
            thread.submit(node.start).result()
    multiprocessing.get_context("fork").Process(
        target=forward_packets, args=(descriptors, network), daemon=True
    ).start()
