"""The registrations of sites, and the mirror of their cursors and status (Q4)."""

import asyncio
from collections.abc import Container
from typing import NamedTuple

import msgspec
from msgspec.structs import asdict, replace

from replayhub.catalog.database import Transaction
from replayhub.catalog.dot_sets import DotSet
from replayhub.catalog.records import Add
from replayhub.catalog.settings import Credential, SiteRegistration
from replayhub.concurrency import KeyedLock, get_time
from replayhub.errors import ConflictError, InvalidRequestError, LimitExceededError, PermissionDeniedError
from replayhub.hub.catalog.record_writer import RecordWriter
from replayhub.hub.sites.committed_cursors import CommittedCursors
from replayhub.hub.sites.epochs import SiteEpochs
from replayhub.node.base import Node
from replayhub.transport.messages.base import Empty
from replayhub.transport.messages.quorum import Epoch
from replayhub.transport.messages.replication import (
    MAX_REPORTED_STATUS_BYTES,
    AgentTickets,
    CopySiteReport,
    GetSiteReport,
    ListReportStamps,
    RegisterSite,
    ReportCopy,
    ReportReceipt,
    ReportStamp,
    SiteReport,
    StoreSiteReport,
)
from replayhub.transport.messages.status import ReportedSite, SegmentFilter, SiteStatus
from replayhub.transport.messages.sync import DiskVersion
from replayhub.transport.service import Principal
from replayhub.transport.tokens import TokenIndex

ACTIVE_AGENT_SECONDS = 24 * 3600.0
MAX_KNOWN_NAME_COUNT = 10_000
IMPORT_BYTES_PER_SECOND = 1e6  # The pause after each cursor leaves the event loop to other clients.

_SCHEMA = "CREATE TABLE IF NOT EXISTS site_reports (site TEXT PRIMARY KEY, time REAL NOT NULL, report BLOB NOT NULL)"


class _StoredReport(SiteReport):
    root_hash: str = ""  # Identifies the credential that sent it. Empty in the rows of format version 1.


class _Summary(NamedTuple):
    """What a hub keeps in memory of a stored report."""

    status: SiteStatus
    time: float
    root_hash: str
    version: tuple[int, int]
    disk: DiskVersion
    learned: CommittedCursors
    site_time: float | None
    agent_names: list[str]  # Of this report and all earlier ones, oldest first. So a forged report removes none.
    abandoned_adds: list[Add]
    abandoned_hub_names: list[str]
    abandoned_bounds: SegmentFilter | None


def _summarize_report(report: _StoredReport, time: float) -> _Summary:
    status = report.status.limit_reasons()
    names = list(dict.fromkeys([*report.known_agent_names, *report.committed_cursors]))
    return _Summary(
        status,
        time,
        report.root_hash,
        report.version,
        report.disk,
        CommittedCursors(),
        report.time,
        names,
        report.abandoned_adds,
        report.abandoned_hub_names,
        report.abandoned_bounds,
    )


def _create_stamp(summary: _Summary) -> ReportStamp:
    return ReportStamp(summary.root_hash, (summary.version, summary.site_time or 0.0))


def list_trusted_root_hashes(credential: Credential) -> tuple[str, ...]:
    """Return the values of `root_hash` with which a stored report is valid under `credential`."""
    earlier_hashes = credential.invitation.trusted_root_hashes if credential.invitation else ()
    return *credential.token_hashes, *earlier_hashes, *([""] if credential.epoch == 0 else [])


def get_trusted_report_time(credential: Credential) -> float:
    """Return the time after which a stored report without a `root_hash` is valid under `credential`."""
    earlier_time = credential.invitation.trusted_report_time if credential.invitation else None
    return credential.time if earlier_time is None else earlier_time


class SiteReports:
    def __init__(self, node: Node, author: RecordWriter) -> None:
        node.database.create_tables(_SCHEMA)
        self.epochs = SiteEpochs(node.database)
        self._node = node
        self._settings = node.catalog.settings
        self._author = author
        self._tokens = TokenIndex(self._settings)
        self._locks = KeyedLock()
        self._start_time = get_time()
        self._summaries: dict[str, _Summary] = {}
        for site_name, time in node.database.query("SELECT site, time FROM site_reports"):
            report = self._read_report(site_name)
            summary = self._summaries[site_name] = _summarize_report(report, time)
            list(summary.learned.import_cursors(node.catalog, report, time))

    async def handle_register(self, principal: Principal, request: RegisterSite) -> Empty:
        if self._node.catalog.settings.get(SiteRegistration, principal.name) is None:
            registration = SiteRegistration(name=principal.name, disk_generation=request.disk_generation)
            await self._author.publish_settings([registration], principal.name, "first start")
        return Empty()

    async def handle_store(self, principal: Principal, request: StoreSiteReport) -> ReportReceipt:
        if request.report.status.name != principal.name:
            raise PermissionDeniedError(f"Site {principal.name} may not report for {request.report.status.name!r}.")
        async with self._locks.hold(principal.name):
            root_hash = self._tokens.get_credential(principal.token_hash).token_hashes[0]
            previous = self._get_valid_summary(principal.name)
            is_stored = previous is None or request.report.version >= previous.version
            if is_stored:
                report = _StoredReport(**asdict(request.report), root_hash=root_hash)
                replaced = self._summaries.get(principal.name)
                report.known_agent_names = replaced.agent_names[:MAX_KNOWN_NAME_COUNT] if replaced else []
                await self._store_report(report, self._node.environment.get_wall_time())
            elif previous and request.report.epoch < previous.version[0] and not self._is_of_known_start(previous):
                previous.status.mirror_error = f"{self._node.name} holds a report from a later start of this site."
                raise ConflictError(previous.status.mirror_error)
        previous_version = (previous.version[0], previous.disk) if previous else (0, None)
        return ReportReceipt(self._node.disk.get_version().incarnation, is_stored, *previous_version)

    def _is_of_known_start(self, summary: _Summary) -> bool:
        """A receipt that shows a later report makes a running site adopt it, which only a real start justifies."""
        return Epoch(summary.version[0], summary.disk.incarnation) in self.epochs.read_epochs(summary.status.name)

    async def handle_copy(self, _principal: Principal, request: CopySiteReport) -> ReportCopy | None:
        return self.read_copy(request.site)

    def read_copy(self, site_name: str) -> ReportCopy | None:
        rows = self._node.database.query("SELECT time, report FROM site_reports WHERE site = ?", site_name)
        return ReportCopy(*rows[0]) if rows and site_name in self._summaries else None

    async def adopt_copy(self, site_name: str, copy: ReportCopy) -> bool:
        """Store a peer's report if it is later. Return whether this hub has it now, or a later one of its process.

        It keeps its credential, so a void report stays void.
        """
        try:
            report = msgspec.msgpack.decode(copy.data, type=_StoredReport)
        except msgspec.DecodeError as error:
            raise InvalidRequestError(f"The copy of the report of {site_name} is invalid: {error}.") from error
        if report.status.name != site_name:
            raise InvalidRequestError(f"The copy of the report of {site_name} is that of {report.status.name!r}.")
        async with self._locks.hold(site_name):
            if stored := self._summaries.get(site_name):
                if not self._is_later(_summarize_report(report, copy.time), stored):
                    return stored.disk.incarnation == report.disk.incarnation
                names = dict.fromkeys([*stored.agent_names, *report.known_agent_names])
                report.known_agent_names = list(names)[:MAX_KNOWN_NAME_COUNT]
            await self._store_report(report, copy.time)
        return True

    def _is_later(self, copied: _Summary, stored: _Summary) -> bool:
        # The version of a void report may be forged, or may have restarted with the next credential. So `stored` and
        # its discards remain unless the hubs' clocks confirm the order.
        if not self._is_valid(copied) and copied.root_hash != stored.root_hash and copied.time <= stored.time:
            return False
        return self._get_order(copied) > self._get_order(stored)

    def _get_order(self, summary: _Summary) -> tuple[bool, tuple[int, int], float]:
        """A status changes without a commit, so the site's clock breaks a tie."""
        return self._is_valid(summary), summary.version, summary.site_time or 0.0

    async def _store_report(self, report: _StoredReport, time: float) -> None:
        summary = _summarize_report(report, time)
        if len(msgspec.msgpack.encode(summary.status)) > MAX_REPORTED_STATUS_BYTES:
            raise LimitExceededError(f"report.status exceeds the limit of {MAX_REPORTED_STATUS_BYTES} bytes.")
        for byte_count in summary.learned.import_cursors(self._node.catalog, report, summary.time):
            await asyncio.sleep(byte_count / IMPORT_BYTES_PER_SECOND)
        row = report.status.name, summary.time, msgspec.msgpack.encode(report)

        def write_report(transaction: Transaction) -> None:
            transaction.execute("INSERT OR REPLACE INTO site_reports VALUES (?, ?, ?)", *row)
            transaction.on_commit(lambda: self._summaries.update({report.status.name: summary}))

        await self._node.database.write(write_report)

    async def handle_list_stamps(self, _principal: Principal, _request: ListReportStamps) -> dict[str, ReportStamp]:
        return {name: _create_stamp(summary) for name, summary in self._summaries.items()}

    def may_be_later(self, site_name: str, stamp: ReportStamp) -> bool:
        """Return False if `adopt_copy` would keep the stored report. Reports of one credential are equally valid."""
        if site_name not in self._summaries or not stamp.root_hash:
            return True
        stored = _create_stamp(self._summaries[site_name])
        return stamp.root_hash != stored.root_hash or stamp.order > stored.order

    async def handle_get(self, principal: Principal, _request: GetSiteReport) -> SiteReport | None:
        return self.read_for_site(principal.name)

    def get_valid_version(self, site_name: str) -> tuple[int, int] | None:
        summary = self._get_valid_summary(site_name)
        return summary.version if summary else None

    def read_for_site(self, site_name: str) -> SiteReport | None:
        if site_name not in self._summaries:
            return None
        report = self._read_report(site_name)
        names = report.known_agent_names = self._summaries[site_name].agent_names
        if self._get_valid_summary(site_name):
            return report
        # Whoever held the earlier credential may have forged this report. Its withdrawals remain, so that a
        # backup restored after a reissue undoes none. To forge one takes the ID of an unsaved segment or the hash of
        # the agents' current token, and no hub reveals either. A forged name only makes an agent skip less.
        status, disk = replace(report.status, agents=[]), DiskVersion(0, 0, 0, b"")
        void = SiteReport(status, {}, 0, disk, report.discards, report.revoked_token_hashes, known_agent_names=names)
        # A forged `reset` or `revision` only makes a restored site deliver again. It fences no process.
        tickets = report.collect_tickets().items()
        void.tickets = {name: AgentTickets(reset=item.reset, revision=item.revision) for name, item in tickets}
        void.void_cursors = report.committed_cursors  # A separate field, which no release adopts as commits.
        void.void_generation = report.disk.generation  # A forged one only makes a site accept a misplaced database.
        return replace(void, time=report.time)

    def list_sites(self) -> list[ReportedSite]:
        return [ReportedSite(item.status, item.time, item.site_time) for item in self._list_valid_summaries()]

    def get_abandoned_adds(self) -> dict[str, list[Add]]:
        return {summary.status.name: summary.abandoned_adds for summary in self._list_valid_summaries()}

    def get_abandoned_bounds(self, site_name: str) -> SegmentFilter:
        return self._summaries[site_name].abandoned_bounds or SegmentFilter()

    def list_sites_unaware_of_removals(self) -> list[str]:
        """Return the sites that may list abandoned adds, and have not reported them since every such removal."""
        hub_names = set(self._settings.list_abandoned_hub_names())
        aware_names = {
            item.status.name for item in self._list_valid_summaries() if hub_names.issubset(item.abandoned_hub_names)
        }
        return [
            name
            for name in self._settings.list_site_names()
            if hub_names
            and name not in aware_names
            and (name in self._summaries or self._settings.get(SiteRegistration, name))
        ]

    def get_unreported_seconds(self, connected_names: Container[str]) -> dict[str, float]:
        """A site that is not ready sends no report. Omit sites that have neither registered nor connected yet."""
        now, uptime_seconds = self._node.environment.get_wall_time(), get_time() - self._start_time
        credentials, registrations = self._settings.get_all(Credential), self._settings.get_all(SiteRegistration)
        return {
            name: max(0.0, min(uptime_seconds, now - credentials[name].time))
            for name in self._settings.list_site_names()
            if (name in registrations or name in connected_names)
            and self._settings.get_access_state(name) == "active"
            and self._get_valid_summary(name) is None
        }

    def list_active_cursors(self) -> list[DotSet]:
        """Return, from memory, the committed cursors of the active agents.

        Activity is judged at the time of the report, so the agents of an offline site still count.
        """
        summaries = self._list_valid_summaries()
        return [cursor for item in summaries for cursor in item.learned.list_cursors(item.time - ACTIVE_AGENT_SECONDS)]

    def _read_report(self, site_name: str) -> _StoredReport:
        [(data,)] = self._node.database.query("SELECT report FROM site_reports WHERE site = ?", site_name)
        return msgspec.msgpack.decode(data, type=_StoredReport)

    def _list_valid_summaries(self) -> list[_Summary]:
        return list(filter(None, map(self._get_valid_summary, sorted(self._summaries))))

    def _get_valid_summary(self, site_name: str) -> _Summary | None:
        summary = self._summaries.get(site_name)
        return summary if summary and self._is_valid(summary) else None

    def _is_valid(self, summary: _Summary) -> bool:
        """A report is void once the credential that sent it is reissued or revoked."""
        credential = self._settings.get(Credential, summary.status.name)
        if credential is None or self._settings.get_access_state(summary.status.name) == "revoked":
            return False
        if summary.root_hash in list_trusted_root_hashes(credential):
            return True
        return not summary.root_hash and summary.time > get_trusted_report_time(credential)
