"""Copies sites' reports from peers, so that they outlast the hubs' disks while their site is down."""

import asyncio
import logging

from replayhub.concurrency import gather_all
from replayhub.errors import ReplayHubError
from replayhub.hub.sites.reports import SiteReports
from replayhub.node.base import Node
from replayhub.node.links import HubLink
from replayhub.transport.messages.replication import CopySiteReport

logger = logging.getLogger(__name__)

RETRY_SECONDS = 5.0


class ReportReplicator:
    def __init__(self, node: Node, reports: SiteReports) -> None:
        self._node = node
        self._reports = reports

    async def restore_reports(self) -> None:
        """Call before a recovery ends, after which a peer may lose its disk. A failure does not delay that."""
        await gather_all(*map(self.copy_reports, self._node.links))

    async def follow_peer(self, link: HubLink) -> None:
        """Copy later reports from each process of a peer, and again when a hub begins to leave or is removed."""
        node = self._node
        copied_state: object = None

        def get_state() -> object:
            members = [(member.name, member.state) for member in node.catalog.settings.list_members()]
            return link.session, node.disk.generation, members

        def is_due() -> bool:
            return node.is_ready and link.is_up and copied_state != get_state()

        while True:
            await node.links.changed.wait_until(is_due)
            state = get_state()
            if await self.copy_reports(link):
                copied_state = state
            else:
                await asyncio.sleep(RETRY_SECONDS)

    async def copy_reports(self, link: HubLink) -> bool:
        """Store those reports of `link` that are later than this hub's. Return False if a retry may copy more."""
        is_complete = True
        for site_name in self._node.catalog.settings.list_site_names():
            copy = None
            try:
                if copy := await link.channel.call(CopySiteReport(site_name)):
                    await self._reports.adopt_copy(site_name, copy)
            except ReplayHubError as error:
                logger.info("Cannot copy the report of %s from %s: %s", site_name, link.name, error)
                if copy is None:  # The request failed. Each further one could take a full timeout.
                    return False
                is_complete = False
        return is_complete
