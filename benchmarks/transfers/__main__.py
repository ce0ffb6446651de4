"""The commands of `python -m benchmarks.transfers`."""

from functools import partial

import click

from benchmarks.peers.garage import Garage, SmallBlockGarage
from benchmarks.peers.hubs import Hubs, HubsWithSite
from benchmarks.peers.nats_store import Nats
from benchmarks.peers.nginx import Nginx
from benchmarks.peers.seaweedfs import SeaweedCluster, SeaweedFiler, SeaweedVolumes
from benchmarks.transfers.scenarios import measure_durable_writes, measure_saves, measure_serving
from benchmarks.transfers.table import compare_alternately, runs_option
from replayhub.units import parse_size

STORES = {
    "replayhub-put": Hubs,
    "replayhub-publish": HubsWithSite,
    "garage-5MiB": Garage,
    "garage-1MiB": SmallBlockGarage,
    "seaweedfs-volume": SeaweedVolumes,
    "seaweedfs-filer": SeaweedFiler,
    "seaweedfs-filers": SeaweedCluster,
    "nats": Nats,
}

size_option = click.option("--size", type=parse_size, default="40MB", show_default=True)


@click.group()
def main() -> None:
    """Compare replayhub with the peers on PATH. Every stored and served byte is verified."""


@main.command("save")
@click.option("--store", "names", type=click.Choice(STORES), multiple=True, default=list(STORES))
@click.option("--readers", "reader_count", type=click.IntRange(min=1), default=150, show_default=True)
@size_option
@runs_option
def compare_saves(names: tuple[str, ...], reader_count: int, size: int, run_count: int) -> None:
    """One save, 8 writers, and a save behind many readers."""
    measurements = {name: partial(measure_saves, STORES[name], size, reader_count) for name in names}
    compare_alternately({"three durable writes": partial(measure_durable_writes, size), **measurements}, run_count)


@main.command("serve")
@size_option
@runs_option
def compare_serving(size: int, run_count: int) -> None:
    """Throughput and CPU time of serving over TLS on four cores."""
    stores = {"replayhub": Hubs, "nginx": Nginx}
    compare_alternately({name: partial(measure_serving, store, size) for name, store in stores.items()}, run_count)


if __name__ == "__main__":
    main()
