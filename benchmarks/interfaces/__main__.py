"""The command `python -m benchmarks.interfaces`."""

import tempfile
from collections import defaultdict
from pathlib import Path

import click

from benchmarks.interfaces.calls import CallTimer
from benchmarks.peers.hubs import TASK
from benchmarks.scale.network import Scale, ScaleNetwork, create_network, get_status, start_nodes, wait_until
from benchmarks.scale.payloads import start_with_payloads
from benchmarks.transfers.table import Figures, print_table, runs_option
from replayhub.units import parse_size

HUB_COUNT = 6


def start_with_history(network: ScaleNetwork, segment_count: int, has_payloads: bool) -> None:
    """The sites list the history, and prefetch only new segments."""
    hubs, sites = network.list_nodes("hub"), network.list_nodes("site")
    for site in sites:
        site.config_path.write_text(f'prefetch_tasks = ["{TASK}"]\n{site.config_path.read_text()}')
    if has_payloads:
        start_with_payloads(hubs, sites[0], segment_count)
    else:
        start_nodes(hubs)
    start_nodes(sites)
    wait_until(lambda: all(get_status(site).segment_count == segment_count for site in sites), "complete mirrors", 0.5)


@click.command()
@click.option("--segments", "segment_count", type=click.IntRange(min=100), default=100, show_default=True)
@click.option("--size", "sizes", multiple=True, default=["1kB", "40MB", "400MB"], show_default=True)
@click.option("--payloads/--no-payloads", "has_payloads", default=True, help="Write the files that verify needs.")
@runs_option
def main(segment_count: int, sizes: tuple[str, ...], has_payloads: bool, run_count: int) -> None:
    """Print the milliseconds that each public call and command takes in a network of 6 hubs and 2 sites."""
    rows: dict[str, list[Figures]] = defaultdict(list)
    with (
        tempfile.TemporaryDirectory() as cache_directory,
        create_network(Scale(HUB_COUNT, segment_count, HUB_COUNT, Path(cache_directory)), site_count=2) as network,
    ):
        start_with_history(network, segment_count, has_payloads)
        for _ in range(run_count):
            columns = {size: CallTimer(network).measure_segment_calls(parse_size(size)) for size in sizes}
            columns["catalog"] = CallTimer(network).measure_catalog_calls(segment_count, has_payloads)
            for column, milliseconds in columns.items():
                for name, value in milliseconds.items():
                    rows[name].append({column: value})
        print_table(rows)


if __name__ == "__main__":
    main()
