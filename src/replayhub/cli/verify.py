"""`replayhub verify`."""

from pathlib import Path

import click

from replayhub.cli.options import admin_kit_option, create_timeout_option, json_option
from replayhub.cli.output import Progress, format_problems, format_table, print_result
from replayhub.client.network import NetworkClient
from replayhub.client.verification import Verification, verify_network
from replayhub.units import format_count


@click.command("verify")
@admin_kit_option
@create_timeout_option("60s", "each page of a check")
@click.option(
    "--skip-payloads", is_flag=True, help="Hash no replica. A copy then counts if its file has the right size."
)
@json_option
def command(kit_path: Path, timeout_seconds: float, skip_payloads: bool, as_json: bool) -> None:
    """Audit every catalog, hash every replica and count copies.

    Exits with 1 if a promise is at risk. The network stays in service meanwhile.
    """
    with Progress() as progress:
        client = NetworkClient.from_admin_kit(kit_path, timeout_seconds)
        verification = verify_network(client, progress.show_message, skip_payloads=skip_payloads)
    print_result(verification, _format_verification(verification), as_json=as_json)
    if verification.problems:
        raise SystemExit(1)


def _format_verification(verification: Verification) -> str:
    rows = [
        (name, hub.records.checked_count, hub.records.fault_count, hub.replicas.checked_count, hub.replicas.fault_count)
        for name, hub in verification.hubs.items()
    ]
    lines = [
        format_table(("HUB", "RECORDS", "DAMAGED", "REPLICAS", "DAMAGED"), rows),
        "",
        f"Counted the copies of {format_count(verification.copies.checked_count, 'segment')}.",
        *(f"Under-replicated: {segment_id}" for segment_id in verification.copies.faulty_ids),
        format_problems(verification.problems),
    ]
    return "\n".join(lines)
