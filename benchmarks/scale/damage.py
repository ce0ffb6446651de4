"""The audit finds and repairs 3,000 scattered catalog rows that are lost or altered."""

import random

from benchmarks.scale.network import (
    Scale,
    count_faults,
    create_network,
    execute_sql,
    get_status,
    query_running_hub,
    report_duration,
    report_figure,
    require,
    start_nodes,
    wait_until,
)
from benchmarks.scale.upload_probe import probe_idle_uploads, probe_uploads, report_slowdown
from benchmarks.scale.wan import Wan, create_wan_inventory
from replayhub.catalog.database import encode_list
from replayhub.deployment.local_network import LocalNode
from replayhub.transport.messages.admin import AuditCatalog

DAMAGED_ROW_COUNT = 3000
_IS_SELECTED = "position IN (SELECT value FROM json_each(?))"


def _damage_rows(hub: LocalNode) -> list[tuple]:
    """Delete half of a sample of the stopped hub's adds, and overwrite the others. Return the original rows."""
    positions = [row[0] for row in execute_sql(hub, "SELECT position FROM records WHERE instr(body, 'hospital')")]
    sample = random.sample(positions, DAMAGED_ROW_COUNT)
    original_rows = execute_sql(hub, f"SELECT * FROM records WHERE {_IS_SELECTED}", encode_list(sample))
    execute_sql(hub, f"DELETE FROM records WHERE {_IS_SELECTED}", encode_list(sample[::2]))
    execute_sql(hub, f"UPDATE records SET body = randomblob(80) WHERE {_IS_SELECTED}", encode_list(sample[1::2]))
    return original_rows


def _repair_rows(hub: LocalNode, original_rows: list[tuple]) -> None:
    count_faults(hub, AuditCatalog)
    wait_until(lambda: not get_status(hub).damaged_row_count, "no damaged row")
    positions = encode_list(row[0] for row in original_rows)
    rows = query_running_hub(hub, f"SELECT * FROM records WHERE {_IS_SELECTED}", positions)
    require(rows == original_rows, "every damaged row restored")


def run_scenario(scale: Scale, duration_seconds: float) -> None:
    """Traffic is counted in a second network, without uploads, where every packet between hubs can be counted."""
    with create_network(scale) as network:
        hubs, (site,) = network.list_nodes("hub"), network.list_nodes("site")
        original_rows = _damage_rows(hubs[0])
        start_nodes(hubs)
        with probe_uploads(site, hubs[0]) as loaded, report_duration("audit and repair"):
            _repair_rows(hubs[0], original_rows)
        report_slowdown(probe_idle_uploads(site, hubs[0], duration_seconds), loaded)
    with create_network(scale, inventory=create_wan_inventory(scale.hub_count)) as network:
        hubs = network.list_nodes("hub")
        original_rows = _damage_rows(hubs[0])
        wan = Wan(hubs, round_trip_seconds=0.0)
        initial_bytes = wan.get_delivered_bytes(1)
        _repair_rows(hubs[0], original_rows)
        report_figure("all IP traffic of the damaged hub", (wan.get_delivered_bytes(1) - initial_bytes) / 1e6, "MB")
