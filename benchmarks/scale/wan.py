"""A wide-area network between hubs that delays, counts and silently drops IP packets.

Each host has a network namespace with one TUN device, and one process forwards what that host sends. TCP's handshakes,
slow start and retransmission back-off are the kernel's own. It needs `ip`, and `unshare --map-root-user` or root.
"""

import collections
import contextlib
import ctypes
import fcntl
import multiprocessing
import os
import select
import struct
import subprocess
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from replayhub.deployment.inventory import HubEntry, Inventory, SiteEntry
from replayhub.deployment.local_network import LocalNode

CLONE_NEWNET = 0x40000000
TUNSETIFF, TUN_WITHOUT_PACKET_INFO = 0x400454CA, 0x1001
MAX_PACKET_BYTES = 1500


def get_address(host_index: int) -> str:
    """Host 0 is the benchmark, whose packets are never delayed or dropped. The hubs follow."""
    return f"192.0.2.{host_index + 1}"


def create_wan_inventory(hub_count: int) -> Inventory:
    hubs = [HubEntry(name=f"hub-{index}", address=f"{get_address(index)}:7400") for index in range(1, hub_count + 1)]
    return Inventory(hubs, [SiteEntry(name="site-1", address=f"{get_address(0)}:7400")])


def _enter_new_namespace(host_index: int) -> int:
    """Move the calling thread, and whatever it starts later, to a new namespace. Return its TUN descriptor."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET):
        raise SystemExit("Cannot create a network namespace. Run this scenario under 'unshare --map-root-user'.")
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"wan", TUN_WITHOUT_PACKET_INFO))
    commands = f"link set lo up\nlink set wan up qlen 10000\naddress add {get_address(host_index)}/24 dev wan\n"
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
    return descriptor


class Wan:
    def __init__(self, hubs: Sequence[LocalNode], round_trip_seconds: float) -> None:
        """Start `hubs`, and move the calling thread to the namespace of host 0."""
        context = multiprocessing.get_context("fork")
        self._sides = context.RawArray("b", len(hubs) + 1)
        self._sent_bytes = [context.RawArray("q", len(self._sides)) for _ in self._sides]  # By source and target.
        self._delay_seconds = round_trip_seconds / 2
        self._descriptors = [_enter_new_namespace(0)]
        self._threads = {hub.name: ThreadPoolExecutor(1) for hub in hubs}  # Each stays in its hub's namespace.
        for host_index, thread in enumerate(self._threads.values(), 1):
            self._descriptors.append(thread.submit(_enter_new_namespace, host_index).result())
        for host_index in range(len(self._descriptors)):
            context.Process(target=self._forward_packets, args=(host_index,), daemon=True).start()
        self.start_hubs(hubs)

    def start_hubs(self, hubs: Sequence[LocalNode]) -> None:
        """Start those of `hubs` that are not running, and wait until all are ready."""
        for hub in hubs:
            if not hub.is_running:
                self._threads[hub.name].submit(hub.start, environment={"NO_PROXY": "192.0.2.0/24"}).result()
        for hub in hubs:
            hub.wait_until_ready()

    def partition_hubs(self, first_side_count: int) -> None:
        self._sides[1 : first_side_count + 1] = [1] * first_side_count

    def heal_partition(self) -> None:
        self._sides[:] = [0] * len(self._sides)

    def get_delivered_bytes(self, host_index: int) -> int:
        """Return the size of all packets that a hub has exchanged with other hubs, headers included."""
        return sum(self._sent_bytes[host_index]) + sum(counts[host_index] for counts in self._sent_bytes)

    def _forward_packets(self, source: int) -> None:
        descriptor, parent_id = self._descriptors[source], os.getppid()
        delayed: collections.deque[tuple[float, int, bytes]] = collections.deque()
        while os.getppid() == parent_id:
            while delayed and delayed[0][0] <= time.monotonic():
                os.write(*delayed.popleft()[1:])
            if not select.select([descriptor], [], [], max(0, delayed[0][0] - time.monotonic()) if delayed else 1)[0]:
                continue
            packet = os.read(descriptor, MAX_PACKET_BYTES)
            is_ipv4, target = packet[0] >> 4 == 4, packet[19] - 1
            with contextlib.suppress(IndexError):
                if is_ipv4 and 0 in (source, target):
                    os.write(self._descriptors[target], packet)
                elif is_ipv4 and self._sides[source] == self._sides[target]:
                    self._sent_bytes[source][target] += len(packet)
                    delayed.append((time.monotonic() + self._delay_seconds, self._descriptors[target], packet))
