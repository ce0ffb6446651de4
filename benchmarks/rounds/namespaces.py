"""Gives each host of a plan a network namespace on this machine, with a veth link to one router.

The namespaces have no names, so they disappear with their processes. Creating them needs root, or
`unshare --map-root-user`. Links have no delay and no loss, because those need netem, which many kernels lack.
"""

import contextlib
import ipaddress
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import click

from benchmarks.rounds.plan import Plan
from benchmarks.rounds.profiles import Workload
from benchmarks.rounds.shaping import run_command

FIRST_ADDRESS = ipaddress.IPv4Address("198.18.0.2")  # RFC 2544 reserves this block for benchmarks.
ROOT = Path(__file__).parents[2]
SYSCTL_PATH = ROOT / "deploy/sysctl/60-replayhub.conf"
DEFAULT_MTU = 1500
POLL_SECONDS = 0.2


def list_addresses(host_count: int) -> list[str]:
    return [str(FIRST_ADDRESS + 4 * index) for index in range(host_count)]


class Namespace:
    def __init__(self, process_id: int) -> None:
        self.process_id = process_id
        self.command_prefix = ["nsenter", f"--net=/proc/{process_id}/ns/net"]

    def run_ip_commands(self, *lines: str) -> None:
        run_command(*self.command_prefix, "ip", "-batch", "-", input_text="\n".join(lines) + "\n")


@contextlib.contextmanager
def create_namespace() -> Iterator[Namespace]:
    """A process holds the namespace until its standard input is closed."""
    command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        if not holder.stdout.readline():
            raise click.ClickException("Cannot create a network namespace. Run under `unshare --map-root-user`.")
        yield Namespace(holder.pid)


def connect_host(router: Namespace, namespace: Namespace, address: str, workload: Workload) -> None:
    gateway, link, mtu = ipaddress.IPv4Address(address) - 1, f"host{namespace.process_id}", workload.mtu or DEFAULT_MTU
    router.run_ip_commands(
        f"link add {link} mtu {mtu} up type veth peer name wan mtu {mtu} netns {namespace.process_id}",
        f"address add {gateway}/30 dev {link}",
    )
    namespace.run_ip_commands(
        "link set lo up",
        "link set wan up",
        f"address add {address}/30 dev wan",
        f"route add default via {gateway} congctl {workload.congestion_control}",
    )
    if workload.has_tuned_buffers:
        run_command(*namespace.command_prefix, "sysctl", f"--load={SYSCTL_PATH}")


@contextlib.contextmanager
def create_network(plan: Plan) -> Iterator[dict[str, Namespace]]:
    """Yield the namespace of each host. A router, unlike a bridge, needs few entries in the kernel's one ARP table."""
    with contextlib.ExitStack() as stack:
        router = stack.enter_context(create_namespace())
        run_command(*router.command_prefix, "sysctl", "net.ipv4.ip_forward=1")
        namespaces = {host: stack.enter_context(create_namespace()) for host in sorted(plan.hosts)}
        for host, namespace in namespaces.items():
            connect_host(router, namespace, host, plan.workload)
        yield namespaces


def run_hosts(plan: Plan, plan_directory: Path, data_directory: Path, output_directory: Path) -> None:
    """Run the command `host` in each namespace. If one fails, stop the others."""
    environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
    with create_network(plan) as namespaces, contextlib.ExitStack() as stack:
        processes = {}
        for host, namespace in namespaces.items():
            command = [*namespace.command_prefix, sys.executable, "-m", "benchmarks.rounds", "host", plan_directory]
            command += ["--name", host, "--data", data_directory / host, "--output", output_directory, "--limit-link"]
            processes[host] = stack.enter_context(subprocess.Popen(command, env=environment, cwd=ROOT))
        for process in processes.values():
            stack.callback(process.terminate)
        while processes:
            time.sleep(POLL_SECONDS)
            for host, process in list(processes.items()):
                if process.poll():
                    raise click.ClickException(f"Host {host} failed with exit status {process.returncode}.")
                if process.returncode == 0:
                    del processes[host]
