"""Mirrors the site's cursors and status to the hubs, for recovery, retention and monitoring (Q4).

The site sends each report to a majority of the hubs, which forward it to the others.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable, Iterable

from replayhub.concurrency import gather_all, get_time
from replayhub.errors import ReplayHubError
from replayhub.node.base import Node
from replayhub.node.links import UNPACED_HUB_COUNT, HubLink
from replayhub.site.agents.agent_tokens import AgentTokens
from replayhub.site.agents.cursors import CursorStore
from replayhub.site.catalog.orphaned_adds import OrphanedAdds
from replayhub.site.reports.encoding import CursorExporter
from replayhub.site.reports.epochs import Epochs
from replayhub.site.reports.quorum import SiteSync
from replayhub.transport.messages.base import normalize_reason
from replayhub.transport.messages.replication import Discard, ReportReceipt, SiteReport, StoreSiteReport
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
HEDGE_SECONDS = 1.0  # The site then sends a report itself to each hub that may lack it.
SYNC_TIMEOUT_SECONDS = 5.0  # With the second round, within the default timeout of `outbox discard`.
PUSH_TIMEOUT_SECONDS = 2.0  # An agent waits for it, and must keep working while a hub does not answer.


class Reporter:
    def __init__(
        self,
        node: Node,
        epochs: Epochs,
        cursors: CursorStore,
        tokens: AgentTokens,
        get_status: Callable[[], SiteStatus],
        rank_hubs: Callable[[], list[HubLink]],
    ) -> None:
        self._node = node
        self._epochs = epochs
        self._rank_hubs = rank_hubs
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
        sessions = {link.name: link.session for link in node.links.list_reachable()}
        names = {name for name, session in sessions.items() if session not in self._informed_sessions}
        if names:
            if not self._informed_sessions:
                names.update(node.links.list_unreachable_names())
            receipts = await self._send_report(await self._create_report(), names)
            self._informed_sessions.update(session for name, session in sessions.items() if name in receipts)
            self._retry_time = get_time() + RETRY_INTERVAL_SECONDS

    async def confirm_report(self, timeout_seconds: float = SYNC_TIMEOUT_SECONDS) -> SiteReport | None:
        """Q2: send a report now, and return it if a majority stores it. `report_if_due` retries for the others."""
        node = self._node
        if not node.is_ready:
            return None
        sync, report = SiteSync(node.name, node.catalog, node.links), await self._create_report()
        receipts = await self._send_report(report, {link.name for link in node.links}, timeout_seconds)
        incarnations = {name: receipt.incarnation for name, receipt in receipts.items()}
        return report if await sync.confirm_report(report.version, incarnations) else None

    async def confirm_discards(self, discards: Iterable[Discard]) -> set[Discard]:
        """Return those of `discards` that a majority stores."""
        report = await self.confirm_report()
        return set(discards).intersection(report.discards) if report else set()

    async def _send_report(
        self, report: SiteReport, hub_names: set[str], timeout_seconds: float = DEFAULT_CALL_TIMEOUT_SECONDS
    ) -> dict[str, ReportReceipt]:
        """Return the receipts of those of `hub_names` that hold `report`, or a later one of this process."""
        self._has_reported_lag = report.status.download_lag_seconds > 0
        links, receipts = [link for link in self._rank_hubs() if link.name in hub_names], {}
        deadline, has_sent = get_time() + timeout_seconds, asyncio.Event()

        async def send_to_hub(link: HubLink, relay_names: list[str]) -> None:
            try:
                receipt = await link.channel.call(StoreSiteReport(report, relay_names), deadline - get_time())
            except ReplayHubError as error:
                if link.name not in self._errors:
                    logger.warning("%s did not store this site's report: %s", link.name, error)
                self._errors[link.name] = f"{link.name} did not store the report: {error}"
                return
            if receipt.previous_disk and self._epochs.is_later_than_disk(receipt.previous_epoch, receipt.previous_disk):
                if self._node.is_ready:
                    await self._node.disk.begin_recovery(f"{link.name} stores a report from a later state of its disk")
                return
            relayed = {key: item for key, item in receipt.relayed_answers.items() if key in relay_names}
            receipts.update({link.name: receipt} | {key: item for key, item in relayed.items() if item.is_stored})

        async def send_to_majority() -> None:
            await gather_all(*(send_to_hub(link, relay_names) for link, relay_names in forwarding.items()))
            has_sent.set()

        async def send_to_rest() -> None:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(has_sent.wait(), HEDGE_SECONDS)
            missed_links = [link for link in links if link not in forwarding and link.name not in receipts]
            await gather_all(*(send_to_hub(link, []) for link in missed_links))

        forwarding = _assign_forwarding(links[: len(list(self._node.links)) // 2 + 1], hub_names)
        await gather_all(send_to_majority(), send_to_rest())
        for name in receipts:
            self._errors.pop(name, None)
        return receipts

    async def _create_report(self) -> SiteReport:
        node = self._node
        async with self._export_lock:
            # These are read in one step, so the report's version is that of its contents.
            status, cursors = self._get_status().limit_reasons(), list(self._cursors.by_agent.values())
            version = self._epochs.number, node.disk.get_version()
            withdrawals = node.database.get_value(DISCARDS_KEY, list[Discard]) or [], self._tokens.revoked_hashes
            tickets = self._cursors.collect_tickets(MAX_AGENT_COUNT)
            committed, rejected, self._omitted_names = await self._exporter.export_cursors(cursors)
        return SiteReport(
            status,
            committed,
            *version,
            *withdrawals,
            rejected,
            node.environment.get_wall_time(),
            tickets=tickets,
            abandoned_adds=self.abandoned.adds,
            abandoned_hub_names=self.abandoned.hub_names,
            abandoned_bounds=self.abandoned.bounds,
        )


def _assign_forwarding(links: list[HubLink], hub_names: set[str]) -> dict[HubLink, list[str]]:
    """Spread the rest of `hub_names` evenly over those of `links` that reach them."""
    forwarding: dict[HubLink, list[str]] = {link: [] for link in links}
    for name in sorted(hub_names - {link.name for link in links}) if links else ():
        peers = [link for link in links if link.state and name not in link.state.unreachable_hubs]
        forwarding[min(peers or links, key=lambda link: len(forwarding[link]))].append(name)
    return forwarding
