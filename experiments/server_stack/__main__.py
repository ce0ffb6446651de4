"""Compares a hub (one process with embedded Granian) with one aiohttp process for each core."""

import os
import sys
from functools import partial
from pathlib import Path

import click

from benchmarks.peers.hubs import Hubs
from benchmarks.peers.nginx import FileServer, Nginx
from benchmarks.transfers.scenarios import measure_serving
from benchmarks.transfers.table import compare_alternately, runs_option
from replayhub.deployment.config import NodeDirectory

SEGMENT_BYTES = 40_000_000


class AiohttpWorkers(FileServer):
    def start_server(self, object_directory: Path, hub: NodeDirectory) -> None:
        script_path = Path(__file__).with_name("aiohttp_worker.py")
        for _ in os.sched_getaffinity(0):
            self.start_process(
                sys.executable, script_path, object_directory, self.base_port, hub.certificate_path, hub.key_path
            )


@click.command(help=__doc__)
@runs_option
def main(run_count: int) -> None:
    stores = {"replayhub": Hubs, "aiohttp workers": AiohttpWorkers, "nginx": Nginx}
    measurements = {name: partial(measure_serving, store, SEGMENT_BYTES) for name, store in stores.items()}
    compare_alternately(measurements, run_count)


if __name__ == "__main__":
    main()
