"""The registrations of sites, and the mirror of their cursors and status (R16)."""

import contextlib

import msgspec

from replayhub.catalog.dot_sets import DotSet, import_dot_set
from replayhub.catalog.settings import SiteRegistration
from replayhub.errors import InvalidCheckpointError, PermissionDeniedError
from replayhub.hub.author import RecordAuthor
from replayhub.node.base import Node
from replayhub.transport.messages.base import Empty
from replayhub.transport.messages.replication import GetSiteReport, RegisterSite, SiteReport, StoreSiteReport
from replayhub.transport.messages.status import ReportedSite
from replayhub.transport.messages.sync import DiskVersion
from replayhub.transport.service import Principal

ACTIVE_AGENT_SECONDS = 24 * 3600.0

_SCHEMA = "CREATE TABLE IF NOT EXISTS site_reports (site TEXT PRIMARY KEY, time REAL NOT NULL, report BLOB NOT NULL)"

_decode_report = msgspec.msgpack.Decoder(SiteReport).decode


class SiteReports:
    def __init__(self, node: Node, author: RecordAuthor) -> None:
        node.database.create_tables(_SCHEMA)
        self._node = node
        self._author = author

    async def handle_register(self, principal: Principal, request: RegisterSite) -> Empty:
        if self._node.catalog.settings.get(SiteRegistration, principal.name) is None:
            registration = SiteRegistration(name=principal.name, disk_generation=request.disk_generation)
            await self._author.publish_settings([registration], principal.name, "first start")
        return Empty()

    async def handle_store(self, principal: Principal, request: StoreSiteReport) -> DiskVersion | None:
        report, previous = request.report, self._get_report(principal.name)
        if report.status.name != principal.name:
            raise PermissionDeniedError(f"Site {principal.name} may not report for {report.status.name!r}.")
        if previous is None or report.version >= previous.version:
            row = principal.name, self._node.environment.get_wall_time(), msgspec.msgpack.encode(report)
            await self._node.database.execute("INSERT OR REPLACE INTO site_reports VALUES (?, ?, ?)", *row)
        return previous.disk if previous else None

    async def handle_get(self, principal: Principal, _request: GetSiteReport) -> SiteReport | None:
        return self._get_report(principal.name)

    def list_sites(self) -> list[ReportedSite]:
        return [ReportedSite(report.status, time) for time, report in self._list_reports()]

    def list_active_cursors(self) -> list[DotSet]:
        """Return the committed sets of recently active agents. They only order prune candidates."""
        cursors = []
        earliest_time = self._node.environment.get_wall_time() - ACTIVE_AGENT_SECONDS
        for _, report in self._list_reports():
            for agent in report.status.agents:
                if agent.last_pull_time and agent.last_pull_time >= earliest_time:
                    with contextlib.suppress(InvalidCheckpointError):
                        cursor, _ = import_dot_set(self._node.catalog, report.committed_cursors.get(agent.name, b""))
                        cursors.append(DotSet(cursor.get_scanned()))  # An agent needs no task that it filters out.
        return cursors

    def _get_report(self, site_name: str) -> SiteReport | None:
        rows = self._node.database.query("SELECT report FROM site_reports WHERE site = ?", site_name)
        return _decode_report(rows[0][0]) if rows else None

    def _list_reports(self) -> list[tuple[float, SiteReport]]:
        rows = self._node.database.query("SELECT site, time, report FROM site_reports ORDER BY site")
        get_state = self._node.catalog.settings.get_access_state
        return [(time, _decode_report(report)) for site, time, report in rows if get_state(site) != "revoked"]
