"""Times plain TCP transfers between idle hosts, which bounds what a save can reach."""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor

import click

from benchmarks.rounds.payloads import create_random_bytes
from benchmarks.rounds.probe import measure_transfer, serve_probes
from replayhub.deployment.inventory import DEFAULT_BASE_PORT
from replayhub.units import parse_duration, parse_size

TIMEOUT_SECONDS = 60.0
PORT_OPTION = click.option("--port", type=int, default=DEFAULT_BASE_PORT, show_default=True)


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command("receive")
@click.argument("host")
@click.option("--duration", "duration_seconds", type=parse_duration, default="60s", show_default=True)
@PORT_OPTION
def receive_transfers(host: str, duration_seconds: float, port: int) -> None:
    """Discard the transfers to HOST, which is this host."""
    with serve_probes(host, port):
        time.sleep(duration_seconds)


@main.command("send")
@click.argument("hosts", nargs=-1, required=True)
@click.option("--streams", "stream_count", type=click.IntRange(min=1), default=1, help="Connections to each host.")
@click.option("--count", "repeat_count", type=click.IntRange(min=1), default=7, show_default=True)
@click.option("--size", type=parse_size, default="40MB", show_default=True)
@PORT_OPTION
def send_transfers(hosts: tuple[str, ...], stream_count: int, repeat_count: int, size: int, port: int) -> None:
    """Send --size bytes to each of HOSTS at once, and print the time of the slowest stream."""
    part = create_random_bytes(size // stream_count)
    addresses = [(host, port) for host in hosts] * stream_count
    with ThreadPoolExecutor(len(addresses)) as executor:
        seconds = [
            max(executor.map(lambda address: measure_transfer(address, part, TIMEOUT_SECONDS), addresses))
            for _ in range(repeat_count)
        ]
    summary = f"median {statistics.median(seconds):.3f} s, range {min(seconds):.3f} to {max(seconds):.3f} s"
    click.echo(f"{stream_count} streams to each of {', '.join(hosts)}: {summary}")


if __name__ == "__main__":
    main()
