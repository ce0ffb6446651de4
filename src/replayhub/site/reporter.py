"""Mirrors the site's cursors and status to the hubs, for recovery, retention and monitoring (R16)."""

import math
from collections.abc import Callable

from replayhub.catalog.dot_sets import export_dot_set
from replayhub.concurrency import get_time
from replayhub.node.base import Node
from replayhub.node.links import call_each
from replayhub.site.cursors import CursorStore
from replayhub.site.egress import Egress
from replayhub.transport.messages.replication import SiteReport, StoreSiteReport
from replayhub.transport.messages.status import SiteStatus

CHECK_INTERVAL_SECONDS = 0.5
BUSY_INTERVAL_SECONDS = 5.0
IDLE_INTERVAL_SECONDS = 60.0


class Reporter:
    def __init__(self, node: Node, cursors: CursorStore, egress: Egress, get_status: Callable[[], SiteStatus]) -> None:
        self._node = node
        self._cursors = cursors
        self._egress = egress
        self._get_status = get_status
        self._last_time = -math.inf
        self._last_commit_count = 0
        self._last_participants: object = None

    async def report_if_due(self) -> None:
        node = self._node
        links = node.links.list_reachable()
        # A new session may have loaded a smaller cursor, and a hub that returns may have lost its report.
        participants = [cursor.session and cursor.session.id for cursor in self._cursors.by_agent.values()], links
        is_busy = node.database.commit_count != self._last_commit_count
        is_due = get_time() - self._last_time >= (BUSY_INTERVAL_SECONDS if is_busy else IDLE_INTERVAL_SECONDS)
        if not node.is_ready or not (is_due or participants != self._last_participants):
            return
        self._last_time, self._last_commit_count = get_time(), node.database.commit_count
        self._last_participants = participants
        cursors = {name: export_dot_set(node.catalog, item.committed) for name, item in self._cursors.by_agent.items()}
        report = SiteReport(
            self._get_status(), cursors, node.disk.recovery_count, node.disk.get_version(), self._egress.list_discards()
        )
        for hub_name, previous_disk in (await call_each(links, StoreSiteReport(report))).items():
            await node.disk.check_witness(previous_disk, hub_name)
