"""Mirrors the site's cursors and status to the hubs, for recovery, retention and monitoring (R16)."""

import math
from collections.abc import Callable

from replayhub.catalog.dot_sets import export_dot_set
from replayhub.concurrency import get_time
from replayhub.node.base import Node
from replayhub.node.links import HubLink, call_each
from replayhub.site.agent_tokens import AgentTokens
from replayhub.site.cursors import CursorStore
from replayhub.transport.messages.replication import Discard, GetSiteReport, SiteReport, StoreSiteReport
from replayhub.transport.messages.status import SiteStatus
from replayhub.transport.service import DEFAULT_CALL_TIMEOUT_SECONDS

DISCARDS_KEY = "discards"
CHECK_INTERVAL_SECONDS = 0.5
BUSY_INTERVAL_SECONDS = 5.0
IDLE_INTERVAL_SECONDS = 60.0
RETRY_INTERVAL_SECONDS = 2.0
SYNC_TIMEOUT_SECONDS = 5.0  # For each of two calls, within the default timeout of `outbox discard`.


class Reporter:
    def __init__(
        self, node: Node, cursors: CursorStore, tokens: AgentTokens, get_status: Callable[[], SiteStatus]
    ) -> None:
        self._node = node
        self._cursors = cursors
        self._tokens = tokens
        self._get_status = get_status
        self._last_time = -math.inf
        self._retry_time = -math.inf
        self._last_commit_count = 0
        self._last_urgent_state: object = None
        self._informed_sessions: set[int] = set()  # Of the hub processes that have stored the latest report.

    async def report_if_due(self) -> None:
        node = self._node
        if not node.is_ready:
            return
        # A new agent session may have loaded a smaller cursor, and a replaced token must outlast a restore.
        agent_sessions = [cursor.session and cursor.session.id for cursor in self._cursors.by_agent.values()]
        urgent_state = agent_sessions, self._tokens.revoked_hashes
        is_busy = node.database.commit_count != self._last_commit_count
        is_due = get_time() - self._last_time >= (BUSY_INTERVAL_SECONDS if is_busy else IDLE_INTERVAL_SECONDS)
        if is_due or urgent_state != self._last_urgent_state:
            self._last_time, self._last_commit_count = get_time(), node.database.commit_count
            self._last_urgent_state = urgent_state
            self._informed_sessions.clear()
        elif get_time() < self._retry_time:
            return
        # A link has a new session once its hub has restarted, which it may have done with an empty disk.
        links = node.links.list_reachable()
        sessions = {link: link.session for link in links if link.session not in self._informed_sessions}
        if sessions:
            self._informed_sessions.update(sessions[link] for link in await self._send_report(list(sessions)))
            self._retry_time = get_time() + RETRY_INTERVAL_SECONDS

    async def sync_reports(self) -> list[SiteReport]:
        """Send a report now, and return those that hubs store afterwards. A hub keeps one of a higher version."""
        links = self._node.links.list_reachable() if self._node.is_ready else []
        links = await self._send_report(links, SYNC_TIMEOUT_SECONDS)
        return list(filter(None, (await call_each(links, GetSiteReport(), SYNC_TIMEOUT_SECONDS)).values()))

    async def _send_report(
        self, links: list[HubLink], timeout_seconds: float = DEFAULT_CALL_TIMEOUT_SECONDS
    ) -> list[HubLink]:
        """Return those of `links` that answered."""
        node = self._node
        report = SiteReport(
            self._get_status(),
            {name: export_dot_set(node.catalog, item.committed) for name, item in self._cursors.by_agent.items()},
            node.disk.recovery_count,
            node.disk.get_version(),
            node.database.get_value(DISCARDS_KEY, list[Discard]) or [],
            self._tokens.revoked_hashes,
        )
        previous_disks = await call_each(links, StoreSiteReport(report), timeout_seconds)
        for hub_name, previous_disk in previous_disks.items():
            await node.disk.check_witness(previous_disk, hub_name)
        return [link for link in links if link.name in previous_disks]
