"""The commands of `python -m benchmarks.rounds`."""

import contextlib
import json
import shutil
import signal
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import click
import msgspec

from benchmarks.rounds import namespaces
from benchmarks.rounds.analysis import group_runs
from benchmarks.rounds.figures import collect_figures
from benchmarks.rounds.host import check_disk_space, run_host
from benchmarks.rounds.payloads import write_volume
from benchmarks.rounds.plan import BYTES_PER_MEGABIT, PLAN_FILE_NAME, Plan
from benchmarks.rounds.probe import LOOPBACK_HOST
from benchmarks.rounds.profiles import PAYLOAD_NAMES, PROFILES, Workload, create_workload
from benchmarks.rounds.records import RecordsFile, read_records, write_records
from benchmarks.rounds.report import format_json, format_markdown, render_plot
from benchmarks.rounds.schedule import create_plan
from benchmarks.rounds.shaping import find_interface, limit_link
from benchmarks.rounds.system import load_system
from benchmarks.rounds.topology import describe_topology, format_topology
from replayhub import ReplayHubError
from replayhub.deployment.inventory import DEFAULT_BASE_PORT
from replayhub.deployment.local_network import reserve_ports
from replayhub.units import parse_duration, parse_rate, parse_size

TOPOLOGY_FILE_NAME = "topology.json"
COUNT = click.IntRange(min=1)
POSITIVE = click.FloatRange(min=0, min_open=True)
PATH = click.Path(path_type=Path, resolve_path=True)


def parse_megabits(text: str) -> float:
    return parse_rate(text) / BYTES_PER_MEGABIT


WORKLOAD_OPTIONS = [
    click.Option(["--profile"], type=click.Choice(list(PROFILES)), default="steady", help="Sets every default below."),
    click.Option(["--payload"], type=click.Choice(PAYLOAD_NAMES), default="random"),
    click.Option(["--seed"], type=int, default=1, help="Draws the topology and the schedule, but not the payloads."),
    *(
        click.Option([flag, field], type=parser, help=description, metavar="VALUE")
        for flag, field, parser, description in [
            ("--topology-seed", "topology_seed", int, "Draws the regions and links instead of --seed."),
            ("--scale", "scale", POSITIVE, "Factor for segment sizes and link rates."),
            ("--system", "system", str, "MODULE:CLASS to drive instead of replayhub."),
            ("--hubs", "hub_count", COUNT, "Number of hubs."),
            ("--sites", "site_count", COUNT, "Number of sites. Agents and the hubs' egress rate follow it."),
            ("--agents", "agent_count", COUNT, "Number of agents."),
            ("--relays", "relay_count", click.IntRange(min=0), "Sites that relay: the fastest of each home hub."),
            ("--hub-egress", "hub_egress_megabits", parse_megabits, "Each hub's egress rate, before --scale."),
            ("--segment-size", "segment_sizes", lambda text: (parse_size(text),), "One size, before --scale."),
            ("--segments-per-hour", "segments_per_hour", POSITIVE, "Rate of the whole network, outside bursts."),
            ("--history", "history_segment_count", click.IntRange(min=0), "Segments that only hubs hold, for repair."),
            ("--warmup", "warmup_seconds", parse_duration, "Load that is verified but not timed."),
            ("--duration", "duration_seconds", parse_duration, "Timed load."),
            ("--timeout", "timeout_seconds", parse_duration, "Limit of a round, and of the final deliveries."),
            ("--observed-sites", "observed_site_count", click.IntRange(min=0), "Sites whose listing is polled."),
            ("--hub-cache", "hub_cache_bytes", parse_size, "Overrides the hubs' cache size."),
            ("--site-cache", "site_cache_bytes", parse_size, "Overrides the sites' cache size."),
        ]
    ),
]
JSON_OPTION = click.option("--json", "is_json", is_flag=True, help="Print JSON instead of Markdown.")


def create_empty_directory(directory: Path) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    if any(directory.iterdir()):
        raise click.ClickException(f"{directory} is not empty. Each run needs a new directory.")


def write_plan(plan: Plan, plan_directory: Path) -> None:
    create_empty_directory(plan_directory)
    load_system(plan).write_configuration(plan_directory)
    write_volume(plan.workload.payload, plan_directory)
    (plan_directory / PLAN_FILE_NAME).write_bytes(msgspec.json.encode(plan))
    (plan_directory / TOPOLOGY_FILE_NAME).write_text(json.dumps(describe_topology(plan), indent=1))


def record_host(
    plan: Plan, host: str, plan_directory: Path, data_directory: Path, output_directory: Path, start_time: float = 0.0
) -> None:
    """Write the host's records file and its nodes' logs to `output_directory`. A failed run leaves only the logs."""
    create_empty_directory(data_directory)
    check_disk_space(plan, plan.list_nodes(host), data_directory)
    output_directory.mkdir(parents=True, exist_ok=True)
    try:
        write_records(run_host(plan, host, plan_directory, data_directory, start_time), output_directory)
    finally:
        for path in data_directory.glob("*/node.log"):
            shutil.copyfile(path, output_directory / f"{plan.run_id}-{path.parent.name}.log")


def run_on_this_machine(workload: Workload, is_loopback: bool, output_directory: Path) -> list[RecordsFile]:
    workload = msgspec.structs.replace(
        workload, local_round_trip_seconds=0, remote_round_trip_seconds=0, loss_percents=(0, 0)
    )
    with tempfile.TemporaryDirectory(prefix="rounds-") as directory, contextlib.ExitStack() as stack:
        plan_directory, data_directory = Path(directory, "plan"), Path(directory, "data")
        if is_loopback:
            base_port, reservation = reserve_ports()
            stack.enter_context(reservation)
            plan = create_plan(workload, [LOOPBACK_HOST], [LOOPBACK_HOST], base_port)
            write_plan(plan, plan_directory)
            record_host(plan, LOOPBACK_HOST, plan_directory, data_directory, output_directory)
        else:
            hosts = namespaces.list_addresses(workload.hub_count + workload.site_count)
            plan = create_plan(workload, hosts[: workload.hub_count], hosts[workload.hub_count :], DEFAULT_BASE_PORT)
            check_disk_space(plan, plan.nodes, Path(directory))
            write_plan(plan, plan_directory)
            namespaces.run_hosts(plan, plan_directory, data_directory, output_directory)
    return [file for path in output_directory.glob(f"{plan.run_id}-*.json.gz") for file in read_records(path)]


def print_report(files: Sequence[RecordsFile], is_json: bool, plot_path: Path | None = None, **options: Any) -> None:
    """Exit with status 1 if a run is void."""
    figures = collect_figures(runs := group_runs(files), **options)
    click.echo(format_json(figures) if is_json else format_markdown(figures))
    if plot_path:
        plot_path.write_text(render_plot(runs))
    if figures["violations"]:
        raise SystemExit(1)


class ErrorReportingGroup(click.Group):
    def invoke(self, ctx: click.Context) -> Any:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(128 + signal.SIGTERM))  # Stop the nodes, restore the link.
        try:
            return super().invoke(ctx)
        except (ReplayHubError, OSError) as error:
            raise click.ClickException(str(error)) from error


@click.group(cls=ErrorReportingGroup, context_settings={"show_default": True})
def main() -> None:
    """Measure p99 round turnaround: `local` on one machine; `prepare`, `host` and `report` on many.

    The release under test is the replayhub that this interpreter imports.
    """


@main.command("local", params=list(WORKLOAD_OPTIONS))
@click.option("--loopback", "is_loopback", is_flag=True, help="Use no namespaces, and limit no link.")
@click.option("--runs", "run_count", type=COUNT, default=1, help="Runs to pool, with consecutive seeds.")
@click.option("--output", "output_directory", type=PATH, help="Directory in which to keep the records and logs.")
@JSON_OPTION
def run_locally(
    is_loopback: bool, run_count: int, output_directory: Path | None, is_json: bool, seed: int, **options: Any
) -> None:
    """Prepare, run and report on this machine, with a network namespace for each node and its data under TMPDIR."""
    files = []
    with tempfile.TemporaryDirectory(prefix="rounds-records-") as default_directory:
        for run_seed in range(seed, seed + run_count):
            workload = create_workload(seed=run_seed, **options)
            files += run_on_this_machine(workload, is_loopback, output_directory or Path(default_directory))
    print_report(files, is_json)


@main.command("prepare", params=list(WORKLOAD_OPTIONS))
@click.argument("plan_directory", type=PATH)
@click.option("--hub-hosts", required=True, help="Comma-separated hosts, to which hubs are assigned in rotation.")
@click.option("--site-hosts", required=True, help="The same for sites, by region. Agents run on their site's host.")
@click.option("--base-port", type=click.IntRange(1, 65535), default=DEFAULT_BASE_PORT)
def prepare_run(plan_directory: Path, hub_hosts: str, site_hosts: str, base_port: int, **options: Any) -> None:
    """Write one run's credentials, schedule and topology.json to PLAN_DIRECTORY, to be copied to every host."""
    plan = create_plan(create_workload(**options), hub_hosts.split(","), site_hosts.split(","), base_port)
    write_plan(plan, plan_directory)
    gigabytes = sum(segment.size for segment in plan.segments) / 1e9
    click.echo(
        f"Run {plan.run_id}: {len(plan.rounds)} rounds, {len(plan.segments)} segments, {gigabytes:.2f} GB, "
        f"{plan.load_seconds:g} s of load."
    )
    for line in format_topology(describe_topology(plan)):
        click.echo(line)
    for outage in plan.outages:
        click.echo(f"{plan.get_node(outage.node).host} kills {outage.node} at {outage.start_time:.1f} s")


@main.command("host")
@click.argument("plan_directory", type=PATH)
@click.option("--name", "host", required=True, help="This host, as it was given to `prepare`.")
@click.option("--data", "data_directory", type=PATH, required=True, help="New directory for the nodes' data.")
@click.option("--output", "output_directory", type=PATH, required=True, help="Directory for the records and logs.")
@click.option("--start-time", type=float, default=0.0, help="Earliest Unix time. The run also waits for all hosts.")
@click.option("--limit-link", "should_limit_link", is_flag=True, help="Apply this host's link rates with tc, as root.")
def run_on_host(plan_directory: Path, host: str, should_limit_link: bool, **options: Any) -> None:
    """Run this host's nodes and agents, and write its records file."""
    try:
        plan = msgspec.json.decode((plan_directory / PLAN_FILE_NAME).read_bytes(), type=Plan)
    except msgspec.DecodeError as error:
        raise click.ClickException(f"{plan_directory / PLAN_FILE_NAME} is not a valid plan: {error}.") from error
    if host not in plan.hosts:
        raise click.UsageError(f"--name must be one of {', '.join(sorted(plan.hosts))}, not {host!r}.")
    with contextlib.ExitStack() as stack:
        if should_limit_link:
            stack.enter_context(limit_link(find_interface(plan, host), *plan.get_link_rates(host)))
        record_host(plan, host, plan_directory, **options)


@main.command("report")
@click.argument("paths", type=PATH, nargs=-1, required=True)
@click.option(
    "--hub-rate",
    type=lambda text: text if text == "measured" else parse_rate(text),
    metavar="RATE|measured",
    help="The hubs' egress rate in the bound and the link shares, instead of the plan's.",
)
@click.option("--window", "windows", type=(float, float), multiple=True, help="Start and end of a period, in seconds.")
@click.option("--plot", "plot_path", type=PATH, help="SVG file to which the percentiles are written.")
@JSON_OPTION
def report_runs(paths: tuple[Path, ...], **options: Any) -> None:
    """Verify and pool the records in PATHS, which are files or directories, and print the figures."""
    print_report([file for path in paths for file in read_records(path)], **options)
