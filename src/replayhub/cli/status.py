"""`replayhub status`."""

import contextlib
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NoReturn

import click

from replayhub.cli.options import DURATION, TIMEOUT, create_timeout_option, json_option, kit_option
from replayhub.cli.output import format_problems, format_table, print_result
from replayhub.client.health import DEFAULT_MAX_LAG_SECONDS, NetworkStatus, collect_status
from replayhub.client.network import NetworkClient
from replayhub.errors import UnavailableError
from replayhub.transport.kit import load_kit
from replayhub.units import format_age, format_duration, format_size

Row = tuple[object, ...]

AGENT_HEADER = "AGENT,LAST PULL,LAG,BACKLOG,UNCOMMITTED,REJECTED"
SITE_HEADER = "SITE,STATE,REPORTED,DOWNLOAD LAG,OUTBOX LAG,SEGMENTS,OUTBOX,PREFETCH BACKLOG,CACHE,FREE"

max_lag_option = click.option(
    "--max-lag",
    "max_lag_seconds",
    type=DURATION,
    default=format_duration(DEFAULT_MAX_LAG_SECONDS),
    show_default=True,
    help="A site whose downloads or outbox are further behind is a problem.",
)


@click.command("status")
@kit_option
@click.option("--watch", is_flag=True, help="Refresh until interrupted.")
@click.option("--interval", "interval_seconds", type=TIMEOUT, default="2s", help="The delay between refreshes.")
@click.option("--check", is_flag=True, help="Exit with 1 if there is a problem.")
@max_lag_option
@create_timeout_option("3s", "each node")
@json_option
def command(
    kit_path: Path,
    watch: bool,
    interval_seconds: float,
    check: bool,
    max_lag_seconds: float,
    timeout_seconds: float,
    as_json: bool,
) -> None:
    """Show hubs, sites, agents and problems.

    An agent's kit shows the hubs as its site reaches them, and no other site.
    """
    if watch and check:
        raise click.UsageError("--check reports once, so it cannot be combined with --watch.")
    client = NetworkClient(load_kit(kit_path), timeout_seconds, probe_timeout_seconds=timeout_seconds)
    if watch:
        with contextlib.suppress(KeyboardInterrupt):
            _watch_status(client, interval_seconds, max_lag_seconds, as_json=as_json)
        return
    status = collect_status(client, max_lag_seconds)
    print_result(status, format_status(status), as_json=as_json)
    if check and status.problems:
        raise SystemExit(1)


def _watch_status(client: NetworkClient, interval_seconds: float, max_lag_seconds: float, *, as_json: bool) -> NoReturn:
    while True:
        try:
            client.discover_members()
            status = collect_status(client, max_lag_seconds)
        except UnavailableError as error:
            status = NetworkStatus(time.time(), [], {}, [], {}, problems=[str(error)])
        if not as_json:
            click.clear()
        print_result(status, format_status(status) + "\n", as_json=as_json)
        time.sleep(interval_seconds)


def format_status(status: NetworkStatus) -> str:
    tables = {
        "HUB,STATE,SEGMENTS,SYNC LAG,REPLICAS,STORED,CAP,FREE,UNDER-REPLICATED,REPORT STATE": _generate_hub_rows(
            status
        ),
        SITE_HEADER: _generate_site_rows(status),
        "RELAY,ADDRESS,SENT,UNREACHABLE FROM": _generate_relay_rows(status),
        AGENT_HEADER: generate_agent_rows(status),
        "REJECTED BY,SEGMENT,REASON": _generate_rejection_rows(status),
    }
    sections = [format_table(header.split(","), rows) for header, source in tables.items() if (rows := list(source))]
    if (hub := max(status.hubs, key=lambda hub: hub.segment_count, default=None)) and hub.segment_count:
        decoded_size, stored_size = format_size(hub.segment_bytes), format_size(hub.stored_bytes)
        sections.append(f"The live segments have {decoded_size}. One stored copy of them has {stored_size}.")
    return "\n\n".join([*sections, format_problems(status.problems)])


def _generate_hub_rows(status: NetworkStatus) -> Iterator[Row]:
    for hub in status.hubs:
        yield (
            hub.name,
            hub.state,
            hub.segment_count,
            max(peer.sync_lag.get(hub.name, 0) for peer in status.hubs),
            hub.replica_count,
            format_size(hub.replica_bytes),
            format_size(hub.storage_cap) if hub.storage_cap else "none",
            format_size(hub.free_bytes),
            hub.under_replicated_count,
            hub.report_state,
        )
    yield from ((name, "unreachable") for name in status.unreachable_hubs)


def _generate_site_rows(status: NetworkStatus) -> Iterator[Row]:
    for site in status.sites:
        yield (
            site.name,
            "silent" if site.name in status.silent_sites else site.state,
            format_age(status.site_report_times[site.name], status.time),
            format_duration(site.download_lag_seconds),
            format_duration(site.outbox_lag_seconds),
            site.segment_count,
            f"{site.outbox_count:,} ({format_size(site.outbox_bytes)})",
            site.prefetch_backlog_count,
            format_size(site.cache_bytes),
            format_size(site.free_bytes),
        )
    for name, timestamp in status.site_report_times.items():
        if timestamp is None:
            yield name, "suspended" if name in status.suspended_sites else "unknown"


def _generate_relay_rows(status: NetworkStatus) -> Iterator[Row]:
    for relay in status.sites:
        if relay.relay.is_enabled:
            links = ((site.name, link) for site in status.sites for link in site.relay.links)
            names = ", ".join(name for name, link in links if link.name == relay.name and link.error)
            yield relay.name, relay.relay.address or "not granted", format_size(relay.relay.sent_bytes), names


def generate_agent_rows(status: NetworkStatus) -> Iterator[Row]:
    for site in status.sites:
        for agent in site.agents:
            age = format_age(agent.last_pull_time, status.time)
            counts = agent.backlog_count, agent.uncommitted_count, agent.rejection_count
            yield f"{site.name}/{agent.name}", age, format_duration(agent.lag_seconds), *counts


def _generate_rejection_rows(status: NetworkStatus) -> Iterator[Row]:
    for site in status.sites:
        for agent in site.agents:
            yield from ((f"{site.name}/{agent.name}", *rejection) for rejection in agent.rejections.items())
