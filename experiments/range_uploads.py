"""Times the saves of one site through three hubs, on links with delay and loss. See journal/range-uploads.md."""

import signal
import statistics
import tempfile
import threading
import time
from pathlib import Path

import click
import numpy as np

from benchmarks.rounds.payloads import create_random_bytes
from experiments.upload_route.namespaces import Topology
from replayhub import Agent
from replayhub.deployment.inventory import DEFAULT_BASE_PORT, HubEntry, Inventory, SiteEntry
from replayhub.deployment.local_network import LocalNetwork
from replayhub.deployment.provision import provision_network

HUB_COUNT = 3
ROW_BYTES = 4000
SITE_DELAY_MILLISECONDS = 5
HUB_DELAY_MILLISECONDS = 30


def shape_link(namespace, device, delay_milliseconds, megabits, loss_percent=0.0):
    netem = f"netem delay {delay_milliseconds}ms rate {megabits}mbit loss {loss_percent}% limit 100000"
    namespace.run_commands(f"tc qdisc replace dev {device} root {netem}")
    if loss_percent:  # Otherwise netem would drop aggregates of 64 kB, and so 44 times too rarely.
        namespace.run_commands(
            *(f"ip link set {name} gso_max_segs 1" for name in {device, "eth0"} if has_device(namespace, name))
        )


def has_device(namespace, device):
    return namespace.call_function(lambda: f"{device}:" in Path("/proc/thread-self/net/dev").read_text())


def create_payload(size, repeat_count):
    rows = np.frombuffer(create_random_bytes(size // repeat_count // ROW_BYTES * ROW_BYTES), np.uint8)
    return np.repeat(rows.reshape(-1, ROW_BYTES), repeat_count, axis=0)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--size", default=40_000_000)
@click.option("--ratio", "repeat_count", default=1, help="The payload shrinks by this factor.")
@click.option("--count", "save_count", default=10)
@click.option("--loss", "loss_percent", default=0.0, help="Percent of the packets of the site and between hubs.")
@click.option("--slow-hub-megabits", type=float, help="The rate from the site to its preferred hub.")
@click.option("--fault", type=click.Choice(["SIGKILL", "SIGSTOP"]), help="Sent to the preferred hub in the last save.")
@click.option("--fault-delay", "fault_delay_seconds", default=0.3)
@click.option("--sysctl", "settings", multiple=True, help="For every node, such as net.ipv4.tcp_rmem='4096 131072'.")
def main(size, repeat_count, save_count, loss_percent, slow_hub_megabits, fault, fault_delay_seconds, settings):
    topology = Topology(HUB_COUNT, 1000, 3400, 0.05)
    shape_link(topology.site, "uplink", SITE_DELAY_MILLISECONDS, 1000, loss_percent)
    shape_link(topology.site, "downlink", SITE_DELAY_MILLISECONDS, 1000)
    if slow_hub_megabits:
        topology.site.limit_rate("to1", slow_hub_megabits, 0.05)
    for hub in topology.hubs:
        for peer in set(topology.hubs) - {hub}:
            shape_link(hub, f"to{peer.index}", HUB_DELAY_MILLISECONDS, 3400, loss_percent)
    for namespace in [topology.site, *topology.hubs]:
        namespace.run_commands(*(f"sysctl -q {setting}" for setting in settings))
    hubs = [HubEntry(name=f"hub-{hub.index}", address=f"{hub.address}:{DEFAULT_BASE_PORT}") for hub in topology.hubs]
    site = SiteEntry(name="site", address=f"127.0.0.1:{DEFAULT_BASE_PORT}", preferred_hub="hub-1")
    with tempfile.TemporaryDirectory() as directory:
        provision_network(Path(directory), Inventory(hubs, [site]))
        with LocalNetwork(Path(directory)) as network:
            for node, namespace in zip(network.nodes.values(), [*topology.hubs, topology.site], strict=True):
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
