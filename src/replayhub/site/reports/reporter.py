"""Mirrors the site's cursors and status to the hubs, for recovery, retention and monitoring (R16)."""

import asyncio
import logging
import math
from collections.abc import Callable, Iterable

from replayhub.concurrency import gather_all, get_time
from replayhub.errors import ConflictError, ReplayHubError
from replayhub.node.base import Node
from replayhub.node.links import UNPACED_HUB_COUNT, HubLink
from replayhub.site.agents.agent_tokens import AgentTokens
from replayhub.site.agents.cursors import CursorStore
from replayhub.site.catalog.orphaned_adds import OrphanedAdds
from replayhub.site.reports.encoding import CursorExporter, export_histories
from replayhub.site.reports.quorum import SiteSync
from replayhub.transport.messages.base import normalize_reason
from replayhub.transport.messages.replication import Discard, SiteReport, StoreSiteReport
from replayhub.transport.messages.status import MAX_AGENT_COUNT, SiteStatus
from replayhub.transport.service import DEFAULT_CALL_TIMEOUT_SECONDS

logger = logging.getLogger(__name__)

DISCARDS_KEY = "discards"
CHECK_INTERVAL_SECONDS = 0.5
BUSY_INTERVAL_SECONDS = 5.0
IDLE_INTERVAL_SECONDS = 60.0
MIN_RECIPIENT_COUNT = 3
ROTATION_REPORT_COUNT = 8  # With many hubs, this many routine reports together reach each hub once.
RETRY_INTERVAL_SECONDS = 2.0
SYNC_TIMEOUT_SECONDS = 5.0  # With the second round, within the default timeout of `outbox discard`.
PUSH_TIMEOUT_SECONDS = 2.0  # An agent waits for it, and must keep working while a hub does not answer.


class Reporter:
    def __init__(
        self,
        node: Node,
        cursors: CursorStore,
        tokens: AgentTokens,
        get_status: Callable[[], SiteStatus],
    ) -> None:
        self._node = node
        self._cursors = cursors
        self._tokens = tokens
        self._get_status = get_status
        self._last_time = -math.inf
        self._retry_time = -math.inf
        self._last_commit_count = 0
        self._has_reported_lag = False  # A download ends without a commit, so the hubs would keep showing its lag.
        self._last_urgent_state: object = None
        self._informed_sessions: set[int] = set()  # Of the hub processes that have stored the latest report.
        self._due_times: dict[int, float] = {}  # By session: when a report last became due.
        self._exporter = CursorExporter(node.catalog)
        self.abandoned = OrphanedAdds(node)
        self._export_lock = asyncio.Lock()
        self._omitted_names: list[str] = []
        self._errors: dict[str, str] = {}  # Why the latest report was not stored, by hub name.

    def get_mirror_error(self) -> str | None:
        """Return why a reachable hub lacks a cursor of this site. Unreachable hubs are reported as links."""
        errors = [self._errors[link.name] for link in self._node.links.list_reachable() if link.name in self._errors]
        if self._omitted_names:
            errors.append(f"The report has no space for the cursors of: {', '.join(self._omitted_names)}.")
        return normalize_reason(" ".join(errors)) if errors else None

    def _select_recipients(self, *, is_routine: bool) -> None:
        """Make a report due at all hubs, or at those that have waited longest. Readers take the latest of any hub."""
        sessions = [link.session for link in self._node.links.list_reachable()]
        self._due_times = {session: self._due_times.get(session, get_time()) for session in sessions}
        if is_routine and len(sessions) > UNPACED_HUB_COUNT:
            count = max(MIN_RECIPIENT_COUNT, math.ceil(len(sessions) / ROTATION_REPORT_COUNT))
            sessions = sorted(sessions, key=self._due_times.__getitem__)[:count]
            self._informed_sessions.difference_update(sessions)
        else:
            self._informed_sessions.clear()
        self._due_times.update(dict.fromkeys(sessions, get_time()))

    async def report_if_due(self) -> None:
        node = self._node
        if not node.is_ready:
            return
        # A new agent session may have loaded a smaller cursor, and a replaced token must outlast a restore.
        agent_sessions = [cursor.session and cursor.session.id for cursor in self._cursors.by_agent.values()]
        abandoned_hubs = node.catalog.settings.list_abandoned_hub_names()
        urgent_state = agent_sessions, self._tokens.revoked_hashes, self.get_mirror_error(), abandoned_hubs
        is_busy = self._has_reported_lag or node.database.commit_count != self._last_commit_count
        is_due = is_busy and get_time() - self._last_time >= BUSY_INTERVAL_SECONDS
        is_due |= get_time() - min(self._due_times.values(), default=self._last_time) >= IDLE_INTERVAL_SECONDS
        if is_due or urgent_state != self._last_urgent_state:
            self._last_time, self._last_commit_count = get_time(), node.database.commit_count
            self._select_recipients(is_routine=is_busy and urgent_state == self._last_urgent_state)
            self._last_urgent_state = urgent_state
            await self.abandoned.refresh_adds()
        elif get_time() < self._retry_time:
            return
        # A link has a new session once its hub has restarted, which it may have done with an empty disk.
        links = node.links.list_reachable()
        sessions = {link: link.session for link in links if link.session not in self._informed_sessions}
        if sessions:
            self._informed_sessions.update(sessions[link] for link in await self._send_report(list(sessions)))
            self._retry_time = get_time() + RETRY_INTERVAL_SECONDS

    async def push_report(self) -> None:
        """Send a report now. `report_if_due` retries for the hubs that do not store it."""
        if self._node.is_ready and (links := self._node.links.list_reachable()):
            await self._send_report(links, PUSH_TIMEOUT_SECONDS)

    async def sync_reports(self) -> list[HubLink]:
        """Send a report now, and return the hubs that answered. A hub keeps one of a higher version."""
        links = self._node.links.list_reachable() if self._node.is_ready else []
        return await self._send_report(links, SYNC_TIMEOUT_SECONDS)

    async def confirm_discards(self, discards: Iterable[Discard]) -> set[Discard]:
        """Q2: send a report now, and return those of `discards` that a majority stores."""
        sync = SiteSync(self._node.catalog, self._node.links)
        return await sync.find_confirmed(await self.sync_reports(), discards)

    async def _send_report(
        self, links: list[HubLink], timeout_seconds: float = DEFAULT_CALL_TIMEOUT_SECONDS
    ) -> list[HubLink]:
        """Return those of `links` that answered."""
        report = await self._create_report()
        self._has_reported_lag = report.status.download_lag_seconds > 0
        answered_links = []

        async def send_to_hub(link: HubLink) -> None:
            try:
                await self._store_report(link, report, timeout_seconds)
            except ReplayHubError as error:
                if link.name not in self._errors:
                    logger.warning("%s did not store this site's report: %s", link.name, error)
                self._errors[link.name] = f"{link.name} did not store the report: {error}"
            else:
                answered_links.append(link)
                self._errors.pop(link.name, None)

        await gather_all(*map(send_to_hub, links))
        return answered_links

    async def _store_report(self, link: HubLink, report: SiteReport, timeout_seconds: float) -> None:
        previous_disk = await link.channel.call(StoreSiteReport(report), timeout_seconds)
        await self._node.disk.check_witness(previous_disk, link.name)
        disk = self._node.disk.get_version()
        if (
            previous_disk
            and previous_disk.generation == disk.generation
            and previous_disk.commit_count > disk.commit_count
        ):
            raise ConflictError("It holds one from a later state of this disk.")

    async def _create_report(self) -> SiteReport:
        node = self._node
        async with self._export_lock:
            # These are read in one step, so the report's version is that of its contents.
            status, cursors = self._get_status().limit_reasons(), list(self._cursors.by_agent.values())
            version = node.disk.recovery_count, node.disk.get_version()
            withdrawals = node.database.get_value(DISCARDS_KEY, list[Discard]) or [], self._tokens.revoked_hashes
            removals = self._cursors.read_removals(MAX_AGENT_COUNT)
            histories = export_histories(self._cursors, removals)
            committed, rejected, self._omitted_names = await self._exporter.export_cursors(cursors)
        return SiteReport(
            status,
            committed,
            *version,
            *withdrawals,
            rejected,
            node.environment.get_wall_time(),
            removed_agents={name: next(iter(ids), None) for name, ids in removals.items()},
            abandoned_adds=self.abandoned.adds,
            abandoned_hub_names=self.abandoned.hub_names,
            abandoned_bounds=self.abandoned.bounds,
            histories=histories,
        )
