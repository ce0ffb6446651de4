"""Copies sites' reports from peers, so that they outlast the hubs' disks while their site is down."""

import asyncio
import logging

from replayhub.concurrency import gather_all
from replayhub.errors import NotFoundError, ReplayHubError
from replayhub.hub.site_reports import SiteReports
from replayhub.node.base import Node
from replayhub.node.links import HubLink
from replayhub.transport.messages.replication import CopySiteReport

logger = logging.getLogger(__name__)

RETRY_SECONDS = 5.0


class ReportCopier:
    def __init__(self, node: Node, reports: SiteReports) -> None:
        self._node = node
        self._reports = reports
        self._has_recovery_gap = False  # The latest recovery missed a peer's reports, so stored ones may be old.

    async def restore_reports(self) -> None:
        """Call before a recovery ends, after which a peer may lose its disk. A failure does not delay that."""
        results: list[bool] = []

        async def copy_from_peer(link: HubLink) -> None:
            results.append(await self._copy_reports(link, replaces_stored=True))

        await gather_all(*map(copy_from_peer, self._node.links))
        self._has_recovery_gap = not all(results)

    async def follow_peer(self, link: HubLink) -> None:
        """Copy the missing reports from each process of a peer. An added hub has none."""
        node = self._node
        copied_state: tuple[int, int] | None = None

        def is_due() -> bool:
            return node.is_ready and link.is_up and copied_state != (link.session, node.disk.generation)

        while True:
            await node.links.changed.wait_until(is_due)
            state = link.session, node.disk.generation
            if await self._copy_reports(link, replaces_stored=self._has_recovery_gap):
                copied_state = state
            else:
                await asyncio.sleep(RETRY_SECONDS)

    async def _copy_reports(self, link: HubLink, *, replaces_stored: bool) -> bool:
        """Return False if a retry may copy more."""
        for site_name in self._node.catalog.settings.list_site_names():
            if replaces_stored or not self._reports.has_report(site_name):
                try:
                    if copy := await link.channel.call(CopySiteReport(site_name)):
                        await self._reports.adopt_copy(site_name, copy)
                except NotFoundError:  # The peer runs an earlier release.
                    break
                except ReplayHubError as error:
                    logger.info("Cannot copy the report of %s from %s: %s", site_name, link.name, error)
                    return False
        return True
