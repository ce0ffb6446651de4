"""`python -m benchmarks.saves CHECKOUT...`: single saves on idle networks, which take turns in random order.

Separate runs of one version differ by more than most changes gain. See journal/save-latency.md.
"""

import contextlib
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click

from benchmarks.rounds.payloads import write_volume
from replayhub.units import parse_duration, parse_size

WARM_UP_COUNT = 3


def start_worker(checkout: Path, *arguments: object) -> subprocess.Popen[str]:
    """Use the checkout's source, and its virtual environment if it has one."""
    python_path = checkout / ".venv/bin/python"
    paths = [str(checkout / "src"), str(Path(__file__).parents[2]), *os.environ.get("PYTHONPATH", "").split()]
    return subprocess.Popen(
        [
            python_path if python_path.exists() else sys.executable,
            "-m",
            "benchmarks.saves.worker",
            *map(str, arguments),
        ],
        env=os.environ | {"PYTHONPATH": os.pathsep.join(paths)},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )


def request_save(worker: subprocess.Popen[str], payload: str, size: int) -> dict[str, float]:
    print(payload, size, file=worker.stdin, flush=True)
    return json.loads(worker.stdout.readline())


@click.command(context_settings={"show_default": True})
@click.argument("checkouts", nargs=-1, required=True, type=click.Path(exists=True, resolve_path=True, path_type=Path))
@click.option("--case", "cases", multiple=True, default=["random:10kB:60"], help="PAYLOAD:SIZE:COUNT. Repeatable.")
@click.option("--hubs", "hub_count", type=click.IntRange(2, 9), default=3)
@click.option("--regions", "has_regions", is_flag=True, help="10 ms to a site's hub, and 60 ms to others. Needs root.")
@click.option("--interval", "interval_seconds", type=parse_duration, default="0.05s", help="Idle time before a save.")
@click.option("--stages", "shows_stages", is_flag=True, help="Also print the stages of Receipt.timings.")
def main(
    checkouts: list[Path],
    cases: list[str],
    hub_count: int,
    interval_seconds: float,
    *,
    has_regions: bool,
    shows_stages: bool,
) -> None:
    """Print the median milliseconds from `publish` to each state, and of CPU time, and the nodes' page faults."""
    with tempfile.TemporaryDirectory(prefix="saves-") as directory, contextlib.ExitStack() as stack:
        write_volume("crop_int16", Path(directory))
        workers = {
            path: stack.enter_context(start_worker(path, directory, hub_count, has_regions)) for path in checkouts
        }
        for case in cases:
            payload, size, count = case.split(":")
            samples: dict[Path, list[dict[str, float]]] = {path: [] for path in checkouts}
            for _ in range(WARM_UP_COUNT + int(count)):
                for path in random.sample(checkouts, len(checkouts)):
                    time.sleep(interval_seconds)
                    samples[path].append(request_save(workers[path], payload, parse_size(size)))
            for path, rows in samples.items():
                names = list(rows[-1])[: None if shows_stages else 7]
                medians = (statistics.median(row.get(name, 0) for row in rows[WARM_UP_COUNT:]) for name in names)
                figures = " ".join(f"{name}={median:.1f}" for name, median in zip(names, medians, strict=True))
                click.echo(f"{payload} {size} {path.name}: {figures}")


if __name__ == "__main__":
    main()
