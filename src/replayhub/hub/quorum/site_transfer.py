"""Moves the sites' reports and epochs to other hubs, as Q8 and R13 move records."""

import contextlib

from replayhub.catalog.settings import Settings
from replayhub.concurrency import gather_all
from replayhub.errors import InvalidRequestError
from replayhub.hub.quorum.forwarding import Answer, collect_answers
from replayhub.hub.sites.report_replication import ReportReplicator
from replayhub.hub.sites.reports import SiteReports
from replayhub.node.links import HubLinks
from replayhub.transport.messages.base import Request
from replayhub.transport.messages.quorum import SyncSiteState
from replayhub.transport.messages.replication import ForwardSiteReport
from replayhub.transport.messages.sync import VoterState


class SiteTransfer:
    def __init__(
        self, name: str, settings: Settings, links: HubLinks, reports: SiteReports, replicator: ReportReplicator
    ) -> None:
        self._name = name
        self._settings = settings
        self._links = links
        self._reports = reports
        self._replicator = replicator

    async def transfer_states(self) -> dict[str, VoterState]:
        """Return the hubs, this one included, that now all hold what any of them held before, for every site."""
        own_state = self._replicator.get_voter_state()
        by_site = await gather_all(*map(self._transfer_site, self._settings.list_site_names()))
        states: dict[str, VoterState] = by_site[0] if by_site else {link.name: "started" for link in self._links}
        return {name: states[name] for name in set(states).intersection(*by_site)} | {self._name: own_state}

    async def _transfer_site(self, site_name: str) -> dict[str, VoterState]:
        """Q1: one process of each hub answers the read, stores the result, and then answers again."""
        first, epochs = await self._ask_hubs(SyncSiteState(site_name, "transfer")), self._reports.epochs
        await epochs.add_epochs({site_name: [epoch for answer in first.values() for epoch in answer.epochs]})
        for copy in filter(None, (answer.report_copy for answer in first.values())):
            with contextlib.suppress(InvalidRequestError):  # No site could read it either.
                await self._reports.adopt_copy(site_name, copy)
        names = set(first)
        if own_copy := self._reports.read_copy(site_name):
            names.intersection_update(await self._ask_hubs(ForwardSiteReport(site_name, own_copy.data, own_copy.time)))
        names.intersection_update(
            await self._ask_hubs(SyncSiteState(site_name, new_epochs=epochs.read_epochs(site_name)))
        )
        last = await self._ask_hubs(SyncSiteState(site_name))
        return {key: first[key].state for key in names & last.keys() if first[key].incarnation == last[key].incarnation}

    async def _ask_hubs(self, request: Request[Answer]) -> dict[str, Answer]:
        return await collect_answers(self._links.list_reachable(), request, [link.name for link in self._links])
