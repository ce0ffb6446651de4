"""Limits a host's link in both directions with `tc`. It needs root, and the kernel's tbf, ifb, u32 and mirred."""

import contextlib
import json
import socket
import subprocess
from collections.abc import Iterator

import click
import psutil

from benchmarks.rounds.plan import Plan

INGRESS_INTERFACE = "rounds-ingress"
BURST_SECONDS = 0.004
MIN_BURST_PACKET_COUNT = 4
QUEUE_MILLISECONDS = 50


def run_command(*arguments: str, input_text: str | None = None) -> str:
    result = subprocess.run(arguments, input=input_text, capture_output=True, text=True)
    if result.returncode:
        raise click.ClickException(f"`{' '.join(arguments)}` failed: {result.stderr.strip()}")
    return result.stdout


def find_interface(plan: Plan, host: str) -> str:
    """Return the interface by which `host` reaches the other hosts."""
    if not (other_hosts := plan.hosts - {host}):
        return "lo"
    return json.loads(run_command("ip", "-json", "route", "get", socket.gethostbyname(min(other_hosts))))[0]["dev"]


@contextlib.contextmanager
def limit_link(interface: str, egress_rate: float, ingress_rate: float) -> Iterator[None]:
    """Apply the rates, in bytes a second, until exit. It fails if `interface` already has a configured qdisc."""
    if interface == "lo":
        raise click.UsageError("--limit-link needs hosts that are not connected by the loopback interface.")
    mtu = psutil.net_if_stats()[interface].mtu

    def describe_bucket(rate: float) -> str:
        burst_bytes = max(rate * BURST_SECONDS, mtu * MIN_BURST_PACKET_COUNT)
        return f"root tbf rate {8 * rate:.0f}bit burst {burst_bytes:.0f} latency {QUEUE_MILLISECONDS}ms"

    redirection = f"protocol all u32 match u32 0 0 action mirred egress redirect dev {INGRESS_INTERFACE}"
    steps = [
        (f"tc qdisc add dev {interface} {describe_bucket(egress_rate)}", f"tc qdisc del dev {interface} root"),
        (f"ip link add {INGRESS_INTERFACE} mtu {mtu} up type ifb", f"ip link del {INGRESS_INTERFACE}"),
        (f"tc qdisc add dev {INGRESS_INTERFACE} {describe_bucket(ingress_rate)}", None),
        (f"tc qdisc add dev {interface} ingress", f"tc qdisc del dev {interface} ingress"),
        (f"tc filter add dev {interface} ingress {redirection}", None),
    ]
    with contextlib.ExitStack() as stack:
        for command, undo_command in steps:
            run_command(*command.split())
            if undo_command:
                stack.callback(run_command, *undo_command.split())
        yield
