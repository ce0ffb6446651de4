"""`replayhub usage`."""

import re
import time
from pathlib import Path

import click
import msgspec

from replayhub.cli import options
from replayhub.cli.output import Progress, escape_text, format_table, print_result
from replayhub.client.network import NetworkClient, load_admin_kit
from replayhub.client.usage import GROUP_KEYS, UsageReport, collect_usage
from replayhub.errors import InvalidRequestError
from replayhub.transport.messages.usage import Usage
from replayhub.units import format_size, parse_duration

FIGURE_HEADERS = ("SEGMENTS", "DECODED", "STORED", "UPLOADED", "DOWNLOADED", "BETWEEN HUBS")


def _parse_keys(text: str) -> list[str]:
    keys = list(dict.fromkeys(key.strip() for key in text.split(",")))
    if not set(keys) <= set(GROUP_KEYS):
        raise InvalidRequestError(f"Expected site, task or site,task, got {text!r:.100}.")
    return keys


def _parse_start(text: str) -> float:
    return options.parse_timestamp(text) if re.match(r"[0-9]{4}-", text) else time.time() - parse_duration(text)


@click.command("usage")
@options.admin_kit_option
@click.option(
    "--by",
    "keys",
    type=options.ParsedType("keys", _parse_keys),
    default="site",
    show_default=True,
    help="One row for each site, task, or site,task.",
)
@click.option(
    "--since",
    type=options.ParsedType("age", _parse_start),
    help="Count only what is newer than this age, such as 30d, or than this ISO 8601 time. The default is all.",
)
@options.create_timeout_option("10s", "each hub")
@options.json_option
def command(kit_path: Path, keys: list[str], since: float | None, timeout_seconds: float, as_json: bool) -> None:
    """Show what each site and task stores and transfers.

    SEGMENTS, DECODED and STORED (one copy) count the live segments that a site has published. The other columns count
    bytes on the wire, also of pruned segments: from the site, to the site, and between hubs for the site's segments.
    """
    client = NetworkClient(load_admin_kit(kit_path), timeout_seconds, probe_timeout_seconds=timeout_seconds)
    with Progress() as progress:
        report = collect_usage(client, keys, since, timeout_seconds, progress.show_message)
    print_result(report, format_usage(report, keys), as_json=as_json)
    for name, error in report.unreachable_hubs.items():
        click.echo(
            f"Warning: {name} is unreachable, so its latest transfers may be missing. {escape_text(error)}", err=True
        )


def format_usage(report: UsageReport, keys: list[str]) -> str:
    def format_figures(usage: Usage) -> tuple[object, ...]:
        return usage.segment_count, *map(format_size, msgspec.structs.astuple(usage)[3:])

    rows = sorted((*(getattr(row, key) for key in keys), *format_figures(row)) for row in report.rows)
    total = "Total", *[""] * (len(keys) - 1), *format_figures(report.total)
    return format_table([*map(str.upper, keys), *FIGURE_HEADERS], [*rows, total])
