"""The commands of `python -m benchmarks.rounds`."""

import secrets
import tempfile
from pathlib import Path
from typing import Any, TypeVar

import click
import msgspec

from benchmarks.rounds.host import run_host
from benchmarks.rounds.probe import LOOPBACK_HOST
from benchmarks.rounds.records import RecordsFile
from benchmarks.rounds.report import print_report, print_window, render_plot
from benchmarks.rounds.schedule import Plan, Workload, assign_nodes, create_rounds
from benchmarks.rounds.system import load_system
from replayhub import ReplayHubError
from replayhub.deployment.inventory import DEFAULT_BASE_PORT
from replayhub.deployment.local_network import reserve_ports
from replayhub.units import parse_duration, parse_size

T = TypeVar("T")

PLAN_FILE_NAME = "plan.json"
MIN_PAYLOAD_BYTES = 32
COUNT = click.IntRange(min=1)
PATH = click.Path(path_type=Path, resolve_path=True)
WORKLOAD_OPTIONS = [
    click.Option([flag, field], type=parser, default=default, help=description, show_default=True, metavar="VALUE")
    for flag, field, parser, default, description in [
        ("--system", "system", str, "benchmarks.rounds.replayhub_system:ReplayHubSystem", "MODULE:CLASS to drive."),
        ("--hubs", "hub_count", COUNT, 6, "Number of hubs."),
        ("--sites", "site_count", COUNT, 40, "Number of sites."),
        ("--agents", "agent_count", COUNT, 150, "Number of agents."),
        ("--tasks", "task_count", COUNT, 24, "Number of tasks."),
        ("--fast-fraction", "fast_site_fraction", click.FloatRange(0, 1), 0.25, "Fraction of sites that are fast."),
        ("--segment-size", "segment_bytes", parse_size, "40MB", "Payload of each round."),
        ("--rounds-per-hour", "rounds_per_hour", click.FloatRange(min=1), 3000, "Rate of the whole network."),
        ("--warmup", "warmup_seconds", parse_duration, "10s", "Load that is verified but not timed."),
        ("--duration", "duration_seconds", parse_duration, "60s", "Timed load."),
        ("--timeout", "timeout_seconds", parse_duration, "60s", "Limit of a round, and of the final deliveries."),
        ("--probe-size", "probe_bytes", parse_size, "40MB", "Size of the plain TCP transfer."),
        ("--probe-interval", "probe_interval_seconds", parse_duration, "2s", "Time between plain TCP transfers."),
        ("--observed-sites", "observed_site_count", click.IntRange(min=0), 2, "Sites whose listing is polled."),
        ("--hub-cache", "hub_cache_bytes", parse_size, None, "Overrides the hubs' cache size."),
        ("--site-cache", "site_cache_bytes", parse_size, None, "Overrides the sites' cache size."),
        ("--seed", "seed", int, 1, "Determines the schedule, but not the payloads."),
    ]
]


def create_plan(workload: Workload, hub_hosts: list[str], site_hosts: list[str], base_port: int) -> Plan:
    if workload.agent_count < workload.site_count:
        raise click.UsageError(f"--agents must be at least --sites ({workload.site_count}).")
    if min(workload.segment_bytes, workload.probe_bytes) < MIN_PAYLOAD_BYTES:
        raise click.UsageError(f"--segment-size and --probe-size must be at least {MIN_PAYLOAD_BYTES} B.")
    if min(workload.timeout_seconds, workload.probe_interval_seconds) <= 0:
        raise click.UsageError("--timeout and --probe-interval must be positive.")
    rounds = create_rounds(workload)
    if not rounds or rounds[-1].end_time < workload.warmup_seconds:
        raise click.UsageError("The schedule has no timed round. Increase --duration or --rounds-per-hour.")
    return Plan(
        run_id=secrets.token_hex(4),
        workload=workload,
        hubs=assign_nodes("hub", workload.hub_count, hub_hosts, base_port + 1),
        sites=assign_nodes("site", workload.site_count, site_hosts, base_port + 1 + workload.hub_count),
        probe_port=base_port,
        rounds=rounds,
    )


def create_empty_directory(directory: Path) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    if any(directory.iterdir()):
        raise click.ClickException(f"{directory} is not empty. Each run needs a new directory.")


def write_plan(plan: Plan, plan_directory: Path) -> None:
    create_empty_directory(plan_directory)
    load_system(plan).write_configuration(plan_directory)
    (plan_directory / PLAN_FILE_NAME).write_bytes(msgspec.json.encode(plan))


def write_records(file: RecordsFile, output_directory: Path) -> None:
    output_directory.mkdir(parents=True, exist_ok=True)
    (output_directory / f"{file.plan.run_id}-{file.host}.json").write_bytes(msgspec.json.encode(file))


def read_json(path: Path, file_type: type[T]) -> T:
    try:
        return msgspec.json.decode(path.read_bytes(), type=file_type)
    except msgspec.DecodeError as error:
        raise click.ClickException(f"{path} is not a valid {file_type.__name__}: {error}.") from error


class ErrorReportingGroup(click.Group):
    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except (ReplayHubError, OSError) as error:
            raise click.ClickException(str(error)) from error


@click.group(cls=ErrorReportingGroup)
def main() -> None:
    """Measure p99 round turnaround: `local` on one machine; `prepare`, `host` and `report` on many."""


@main.command("local", params=list(WORKLOAD_OPTIONS))
@click.option("--runs", "run_count", type=COUNT, default=1, help="Runs to pool, with consecutive seeds.")
@click.option("--output", "output_directory", type=PATH, help="Directory in which to keep the records.")
def run_locally(run_count: int, output_directory: Path | None, seed: int, **options: Any) -> None:
    """Prepare, run and report on this machine, with the nodes' data under TMPDIR."""
    files = []
    for run_seed in range(seed, seed + run_count):
        base_port, reservation = reserve_ports()
        with reservation, tempfile.TemporaryDirectory(prefix="rounds-") as directory:
            plan_directory, data_directory = Path(directory, "plan"), Path(directory, "data")
            plan = create_plan(Workload(seed=run_seed, **options), [LOOPBACK_HOST], [LOOPBACK_HOST], base_port)
            write_plan(plan, plan_directory)
            data_directory.mkdir()
            files.append(run_host(plan, LOOPBACK_HOST, plan_directory, data_directory, None))
        if output_directory:
            write_records(files[-1], output_directory)
    print_report(files)


@main.command("prepare", params=list(WORKLOAD_OPTIONS))
@click.argument("plan_directory", type=PATH)
@click.option("--hub-hosts", required=True, help="Comma-separated hosts, to which hubs are assigned in rotation.")
@click.option("--site-hosts", required=True, help="The same for sites. Agents run on their site's host.")
@click.option("--base-port", type=click.IntRange(1, 65535), default=DEFAULT_BASE_PORT, show_default=True)
def prepare_run(plan_directory: Path, hub_hosts: str, site_hosts: str, base_port: int, **options: Any) -> None:
    """Write the inventory, credentials and schedule of one run to PLAN_DIRECTORY, to be copied to every host."""
    plan = create_plan(Workload(**options), hub_hosts.split(","), site_hosts.split(","), base_port)
    write_plan(plan, plan_directory)
    click.echo(f"Run {plan.run_id}: {len(plan.rounds)} rounds, {plan.workload.total_seconds:g} s.")


@main.command("host")
@click.argument("plan_directory", type=PATH)
@click.option("--name", "host", required=True, help="This host, as it was given to `prepare`.")
@click.option("--data", "data_directory", type=PATH, required=True, help="New directory for the nodes' data.")
@click.option("--start-time", type=float, default=0.0, help="Earliest Unix time. The run also waits for all hosts.")
@click.option("--output", "output_directory", type=PATH, required=True, help="Directory for the records file.")
def run_on_host(
    plan_directory: Path, host: str, data_directory: Path, start_time: float, output_directory: Path
) -> None:
    """Run this host's nodes and agents, and write its records file."""
    plan = read_json(plan_directory / PLAN_FILE_NAME, Plan)
    if host not in plan.hosts:
        raise click.UsageError(f"--name must be one of {', '.join(sorted(plan.hosts))}, not {host!r}.")
    create_empty_directory(data_directory)
    write_records(run_host(plan, host, plan_directory, data_directory, start_time), output_directory)


@main.command("report")
@click.argument("records_files", type=PATH, nargs=-1, required=True)
@click.option("--plot", "plot_path", type=PATH, help="SVG file to which the percentiles are written.")
@click.option("--window", "windows", type=(float, float), multiple=True, help="Start and end of a period, in seconds.")
def report_runs(
    records_files: tuple[Path, ...], plot_path: Path | None, windows: tuple[tuple[float, float], ...]
) -> None:
    """Merge the records files of one or more runs, verify them, and print the figures."""
    files = [read_json(path, RecordsFile) for path in records_files]
    print_report(files)
    for window in windows:
        print_window(files, *window)
    if plot_path:
        plot_path.write_text(render_plot(files))
