"""`replayhub doctor`."""

from pathlib import Path

import click

from replayhub.cli.options import create_timeout_option, json_option, kit_option
from replayhub.cli.output import format_table, print_result
from replayhub.client.diagnosis import diagnose_network
from replayhub.transport.kit import load_kit


@click.command("doctor")
@kit_option
@create_timeout_option("5s", "each node")
@json_option
def command(kit_path: Path, timeout_seconds: float, as_json: bool) -> None:
    """Check reachability, proxy, trust, credentials, disk, bandwidth, relays and copies.

    An agent's kit checks its site, and the admin kit every node. Exits with 1 if a check finds an error.
    """
    findings = list(diagnose_network(load_kit(kit_path), timeout_seconds))
    rows: list[tuple[str, ...]] = []
    for finding in findings:
        rows.append((finding.level, finding.subject, finding.check, finding.detail))
        if finding.remedy:
            rows.append(("", "", "", f"Remedy: {finding.remedy}"))
    is_ok = all(finding.level != "error" for finding in findings)
    text = format_table(["RESULT", "NODE", "CHECK", "DETAIL"], rows)
    print_result({"ok": is_ok, "findings": findings}, text, as_json=as_json)
    if not is_ok:
        raise SystemExit(1)
