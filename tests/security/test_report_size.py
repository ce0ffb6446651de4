"""A report fits its limit whatever a site's agents do within theirs."""

import asyncio
import random

import msgspec

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.dot_sets import DotSet, import_dot_set
from replayhub.names import MAX_NAME_LENGTH
from replayhub.site.agents.cursors import Cursor
from replayhub.transport.messages import replication, status
from replayhub.transport.messages.replication import GetSiteReport
from tests.harness.scripted_world import run_script


async def fetch_report(world):
    await asyncio.sleep(10)
    await world.sites[0].process.start_task(world.sites[0].node.reporter.confirm_report())
    channels = [world.create_channel(hub, world.sites[0].name) for hub in world.hubs]
    return [await channel.call(GetSiteReport()) for channel in channels]


def test_report_with_every_part_at_its_limit_fits():
    report, largest = run_script(fetch_report, site_count=1)[0], 2**63 - 1
    names = [str(index).zfill(MAX_NAME_LENGTH) for index in range(status.MAX_AGENT_COUNT)]
    rejections = {f"{index:064x}": "x" for index in range(status.MAX_REJECTION_COUNT)}
    report.status.agents = [status.AgentStatus(name, largest, largest, 1e9, rejections) for name in names]
    report.status = report.status.limit_reasons()
    data = bytes(replication.MAX_MIRRORED_BYTES // len(names) // 2 + 16)
    report.committed_cursors = report.rejected_sets = dict.fromkeys(names, data)
    report.discards = [replication.Discard("f" * 16, largest)] * replication.MAX_DISCARD_COUNT
    report.revoked_token_hashes = ["f" * 64] * replication.MAX_REVOKED_TOKEN_COUNT
    ticket = replication.format_ticket(largest, largest)
    session_id = "f" * replication.SHORT_SESSION_ID_LENGTH
    tickets = replication.AgentTickets(*[ticket] * 4, session_id, (session_id,) * replication.MAX_RETIRED_OPEN_COUNT)
    report.tickets = dict.fromkeys([*names, *(f"r{name[1:]}" for name in names)], tickets)

    assert len(msgspec.msgpack.encode(report.status)) <= replication.MAX_REPORTED_STATUS_BYTES
    assert len(msgspec.msgpack.encode(replication.StoreSiteReport(report))) <= replication.MAX_REPORT_BYTES


def test_fragmented_cursor_is_named_and_displaces_no_other(monkeypatch):
    async def check_report(world):
        await world.save_segments(100)
        site = world.sites[0].node
        positions = site.catalog.add_positions.copy()
        fragmented = DotSet(BitMap64(random.Random(1).sample(list(positions), 50)))
        site.cursors.by_agent["fragmented"] = Cursor("fragmented", committed=fragmented)
        site.cursors.by_agent["compact"] = Cursor("compact", committed=DotSet(positions))
        limit_bytes = len((await fetch_report(world))[0].committed_cursors["fragmented"])
        monkeypatch.setattr("replayhub.site.reports.encoding.MAX_MIRRORED_BYTES", limit_bytes)
        await fetch_report(world)

        report = (await fetch_report(world))[0]
        assert report.status.mirror_error.endswith("cursors of: fragmented.")
        assert import_dot_set(site.catalog, report.committed_cursors["compact"])[0] == DotSet(positions)
        assert import_dot_set(site.catalog, report.committed_cursors["fragmented"])[0] == DotSet()

    run_script(check_report, site_count=1)
