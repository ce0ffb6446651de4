"""Times the saves of one site through three hubs, on links with delay and loss. See journal/range-uploads.md."""

import fcntl
import heapq
import itertools
import multiprocessing
import os
import random
import select
import signal
import statistics
import struct
import tempfile
import threading
import time
from collections import defaultdict
from pathlib import Path

import click
import numpy as np

from benchmarks.rounds.payloads import create_random_bytes
from experiments.upload_route.namespaces import Namespace
from replayhub import Agent
from replayhub.deployment.inventory import DEFAULT_BASE_PORT, HubEntry, Inventory, SiteEntry
from replayhub.deployment.local_network import LocalNetwork
from replayhub.deployment.provision import provision_network

HUB_COUNT = 3
ROW_BYTES = 4000
SITE_DELAY_SECONDS = 0.005
HUB_DELAY_SECONDS = 0.03
TUNSETIFF = 0x400454CA
TUN_FLAGS = 0x1001  # IFF_TUN | IFF_NO_PI


def create_tunnel(namespace, mtu):
    descriptor = namespace.call_function(os.open, "/dev/net/tun", os.O_RDWR)
    namespace.call_function(fcntl.ioctl, descriptor, TUNSETIFF, struct.pack("16sH22x", b"wan", TUN_FLAGS))
    namespace.run_commands(
        f"ip link set wan up mtu {mtu} txqueuelen 20000", f"ip address add {namespace.address}/24 dev wan"
    )
    return descriptor


def route_packets(tunnels, loss_percent, slow_hub_megabits):
    """Forward IP packets among `tunnels`, of which the first is the site's. Some kernels lack netem."""
    queue, idle_times, order, generator = [], defaultdict(float), itertools.count(), random.Random()
    while True:
        readable, _, _ = select.select(tunnels, [], [], max(0, queue[0][0] - time.monotonic()) if queue else None)
        now = time.monotonic()
        for descriptor in readable:
            packet, source = os.read(descriptor, 65536), tunnels.index(descriptor)
            if packet[0] >> 4 == 4 and (source or generator.random() * 100 >= loss_percent):
                target = packet[19] - 1
                link, megabits = ((source, target), 3400) if source else ("site", 1000)
                if slow_hub_megabits and (source, target) == (0, 1):
                    link, megabits = "slow", slow_hub_megabits
                idle_times[link] = max(now, idle_times[link]) + len(packet) * 8e-6 / megabits
                delay_seconds = HUB_DELAY_SECONDS if source and target else SITE_DELAY_SECONDS
                heapq.heappush(queue, (idle_times[link] + delay_seconds, next(order), tunnels[target], packet))
        while queue and queue[0][0] <= now:
            os.write(*heapq.heappop(queue)[2:])


def create_payload(size, repeat_count):
    rows = np.frombuffer(create_random_bytes(size // repeat_count // ROW_BYTES * ROW_BYTES), np.uint8)
    return np.repeat(rows.reshape(-1, ROW_BYTES), repeat_count, axis=0)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--size", default=40_000_000)
@click.option("--ratio", "repeat_count", default=1, help="The payload shrinks by this factor.")
@click.option("--count", "save_count", default=10)
@click.option("--loss", "loss_percent", default=0.0, help="Percent of the site's packets.")
@click.option("--slow-hub-megabits", type=float, help="The rate from the site to its preferred hub.")
@click.option("--fault", type=click.Choice(["SIGKILL", "SIGSTOP"]), help="Sent to the preferred hub in the last save.")
@click.option("--fault-delay", "fault_delay_seconds", default=0.3)
@click.option("--mtu", default=60000)
@click.option("--congestion-control", default="cubic")
@click.option("--sysctl", "settings", multiple=True, help="For every node, such as net.ipv4.tcp_rmem='4096 131072'.")
def main(
    size,
    repeat_count,
    save_count,
    loss_percent,
    slow_hub_megabits,
    fault,
    fault_delay_seconds,
    mtu,
    congestion_control,
    settings,
):
    if len(Path("/proc/net/dev").read_text().splitlines()) > 3:
        raise click.UsageError("This changes its network namespace. Run it as root under 'unshare --net'.")
    site_namespace, *hub_namespaces = namespaces = [
        Namespace(index, is_new=index > 0) for index in range(HUB_COUNT + 1)
    ]
    tunnels = [create_tunnel(namespace, mtu) for namespace in namespaces]
    router_arguments = tunnels, loss_percent, slow_hub_megabits
    multiprocessing.get_context("fork").Process(target=route_packets, args=router_arguments, daemon=True).start()
    for namespace in namespaces:
        namespace.run_commands(f"ip route replace 10.0.0.0/24 dev wan congctl {congestion_control}")
        namespace.run_commands(*(f"sysctl -q {setting}" for setting in settings))
    hubs = [HubEntry(name=f"hub-{hub.index}", address=f"{hub.address}:{DEFAULT_BASE_PORT}") for hub in hub_namespaces]
    site = SiteEntry(name="site", address=f"127.0.0.1:{DEFAULT_BASE_PORT}", preferred_hub="hub-1")
    with tempfile.TemporaryDirectory() as directory:
        provision_network(Path(directory), Inventory(hubs, [site]))
        with LocalNetwork(Path(directory)) as network:
            for node, namespace in zip(network.nodes.values(), [*hub_namespaces, site_namespace], strict=True):
                namespace.call_function(node.start)
            for node in network.nodes.values():
                node.wait_until_ready()
            durations = []
            with Agent("agent", Path(directory) / "site/agent.toml") as agent:
                for index in range(save_count):
                    payload = create_payload(size, repeat_count)
                    time.sleep(1.5)
                    if fault and index == save_count - 1:
                        send_signal = network.nodes["hub-1"].process.send_signal
                        threading.Timer(fault_delay_seconds, send_signal, [signal.Signals[fault]]).start()
                    start_time = time.monotonic()
                    agent.publish({"payload": payload}, "task").wait(120)
                    durations.append(time.monotonic() - start_time)
            for node in network.nodes.values():
                node.kill()  # A frozen hub would ignore SIGTERM.
    click.echo(f"median {statistics.median(durations):.2f} s of {' '.join(f'{value:.2f}' for value in durations)}")


if __name__ == "__main__":
    main()
