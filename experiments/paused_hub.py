"""Times the reconnection of 40 sites to a hub that was paused. See journal/reconnection.md."""

import os
import signal
import tempfile
import time
from pathlib import Path

import click

from benchmarks.scale.network import (
    Scale,
    create_network,
    get_status,
    read_cpu_seconds,
    report_duration,
    report_figure,
    start_nodes,
    wait_until,
)


@click.command()
@click.argument("pause_seconds", type=click.FloatRange(min=10))
@click.option("--sites", "site_count", type=click.IntRange(min=1), default=40)
def measure_reconnection(pause_seconds, site_count):
    """Pause one of six hubs for PAUSE_SECONDS, and resume it on one core."""
    with tempfile.TemporaryDirectory() as cache, create_network(Scale(6, 100, 6, Path(cache)), site_count) as network:
        start_nodes(list(network.nodes.values()))
        hub, sites = network.list_nodes("hub")[0], network.list_nodes("site")
        for thread in Path(f"/proc/{hub.process.pid}/task").iterdir():
            os.sched_setaffinity(int(thread.name), {min(os.sched_getaffinity(0))})

        def wait_for_links():
            for site in sites:
                wait_until(
                    lambda site=site: any(link.name == hub.name and link.is_up for link in get_status(site).links),
                    f"a sync of {site.name} with {hub.name}",
                )

        wait_for_links()
        hub.process.send_signal(signal.SIGSTOP)
        time.sleep(pause_seconds)
        initial_cpu_seconds = read_cpu_seconds(hub)
        with report_duration("until all sites have synced"):
            hub.process.send_signal(signal.SIGCONT)
            wait_for_links()
        report_figure("the hub's CPU time", read_cpu_seconds(hub) - initial_cpu_seconds, "s")


if __name__ == "__main__":
    measure_reconnection()
