"""Copies sites' reports and epochs from peers, so that they outlast the hubs' disks while their site is down."""

import asyncio
import logging
from collections.abc import Callable

from blake3 import blake3

from replayhub.concurrency import gather_all
from replayhub.errors import ReplayHubError
from replayhub.hub.sites.reports import SiteReports
from replayhub.node.base import Node
from replayhub.node.links import HubLink
from replayhub.node.voter_sets import find_installed_set, is_sync_complete
from replayhub.transport.messages.quorum import CopySiteEpochs, Epoch
from replayhub.transport.messages.replication import CopySiteReport, ListReportStamps
from replayhub.transport.messages.sync import VoterState
from replayhub.transport.service import Principal

logger = logging.getLogger(__name__)

RETRY_SECONDS = 5.0
STARTUP_RETRY_SECONDS = 1.0


class ReportReplicator:
    def __init__(self, node: Node, reports: SiteReports, has_complete_read: Callable[[], bool]) -> None:
        self._node = node
        self._reports = reports
        self._has_complete_read = has_complete_read
        self._copied_states: dict[str, tuple[int, VoterState]] = {}  # By peer: this disk's generation, and its state.
        self._complete_generation: int | None = None

    def get_voter_state(self) -> VoterState:
        """Q1: a hub that may have lost a confirmed report has it again once it has copied those of a quorum."""
        disk, settings = self._node.disk, self._node.catalog.settings
        own_state: VoterState = "recovering" if disk.has_known_loss else "starting"
        if self._complete_generation != disk.generation and self._has_complete_read():
            states = {name: state for name, (key, state) in self._copied_states.items() if key == disk.generation}
            if is_sync_complete(settings, find_installed_set(settings), states | {self._node.name: own_state}, "read"):
                self._complete_generation = disk.generation
        return "started" if self._complete_generation == disk.generation else own_state

    async def end_known_loss(self) -> None:
        """Wait until a hub with a known loss has regained the confirmed records, votes and reports, and store that."""
        disk = self._node.disk
        await self._node.links.changed.wait_until(lambda: disk.has_known_loss and self.get_voter_state() == "started")
        await disk.end_known_loss()

    async def restore_reports(self) -> None:
        """Call before a recovery ends, after which a peer may lose its disk. A failure does not delay that."""
        await gather_all(*map(self.copy_reports, self._node.links))

    async def follow_peer(self, link: HubLink) -> None:
        """Copy later reports from each process of a peer, and again when a hub begins to leave or is removed."""
        node = self._node
        copied_state: object = None

        def get_peer_state() -> VoterState:
            return link.state.report_state if link.state else "recovering"

        def get_state() -> object:
            members = [(member.name, member.state) for member in node.catalog.settings.list_members()]
            return link.session, node.disk.generation, members

        def is_due() -> bool:
            if not ((node.is_ready or self._has_complete_read()) and link.is_up):
                return False
            has_progressed = self._copied_states.get(link.name) != (node.disk.generation, get_peer_state())
            return copied_state != get_state() or (has_progressed and self.get_voter_state() != "started")

        while True:
            await node.links.changed.wait_until(is_due)
            state, session, entry = get_state(), link.session, (node.disk.generation, get_peer_state())
            if await self.copy_reports(link):
                copied_state = state
                if link.session == session:
                    self._copied_states[link.name] = entry
            else:
                await asyncio.sleep(RETRY_SECONDS if self.get_voter_state() == "started" else STARTUP_RETRY_SECONDS)

    async def handle_copy_epochs(self, _principal: Principal, _request: CopySiteEpochs) -> dict[str, list[Epoch]]:
        return {name: self._reports.epochs.read_epochs(name) for name in self._node.catalog.settings.list_site_names()}

    async def copy_reports(self, link: HubLink) -> bool:
        """Store the epochs of `link`, and its reports that are later. Return False if a retry may copy more."""
        try:
            await self._reports.epochs.add_epochs(await link.channel.call(CopySiteEpochs()))
            stamps = await link.channel.call(ListReportStamps())
        except ReplayHubError as error:
            logger.info("Cannot list the reports of %s: %s", link.name, error)
            return False
        is_complete = True
        site_names = stamps.keys() & self._node.catalog.settings.list_site_names()
        # Each peer has its own order, so concurrent copies from many peers seldom fetch the same report.
        for site_name in sorted(site_names, key=lambda name: blake3(f"{link.name}/{name}".encode()).digest()):
            if not self._reports.may_be_later(site_name, stamps[site_name]):
                continue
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
