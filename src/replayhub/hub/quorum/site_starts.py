"""A hub's part in the quorum syncs of sites: their reads and epochs (Q3), reports (Q4) and seals (Q7)."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.records import Kind, get_kind
from replayhub.catalog.settings import FIRST_VOTER_SET_NAME, VoterSet
from replayhub.errors import InvalidRequestError, PermissionDeniedError
from replayhub.hub.quorum.forwarding import relay_request
from replayhub.hub.sites.reports import SiteReports
from replayhub.node.links import HubLinks
from replayhub.transport.messages.base import Empty
from replayhub.transport.messages.quorum import SiteState, StoreSeal, SyncSiteState
from replayhub.transport.messages.replication import (
    ForwardSiteReport,
    ReportCopy,
    ReportReceipt,
    StoreSiteReport,
)
from replayhub.transport.messages.sync import DiskVersion, HubState
from replayhub.transport.service import Principal

EPOCH_ALLOWANCE = 2**20  # The limit of epochs is this plus the Unix time, so no leaked token can exhaust them.
FORWARDING_WAIT_SECONDS = 0.75  # A peer that does not answer must not cost the site this hub's receipt.


class SiteStarts:
    def __init__(
        self,
        catalog: Catalog,
        links: HubLinks,
        reports: SiteReports,
        get_hub_state: Callable[[], HubState],
        start_task: Callable[[Coroutine[Any, Any, ReportReceipt]], asyncio.Task[ReportReceipt]],
    ) -> None:
        self._catalog = catalog
        self._links = links
        self._reports = reports
        self._epochs = reports.epochs
        self._get_hub_state = get_hub_state
        self._start_task = start_task

    async def handle_sync(self, principal: Principal, request: SyncSiteState) -> SiteState:
        if principal.role == "site":
            self._check_site_request(principal.name, request)
        await self._epochs.add_epochs({request.site: request.new_epochs})
        answer = await relay_request(self._links, request, self._read_state(request))
        # One report can take most of a response's size limit.
        for other in sorted([answer, *answer.relayed_answers.values()], key=_rank_report)[:-1]:
            other.report = other.report_copy = None
        return answer

    def _check_site_request(self, site_name: str, request: SyncSiteState) -> None:
        if request.site != site_name or request.purpose == "transfer":
            raise PermissionDeniedError(f"Site {site_name} may not ask for a {request.purpose} of {request.site!r}.")
        limit = EPOCH_ALLOWANCE + int(max(0.0, self._get_hub_state().time or 0.0))
        if any(epoch.number > limit for epoch in request.new_epochs):
            raise InvalidRequestError(f"A number in new_epochs exceeds {limit}.")

    def _read_state(self, request: SyncSiteState) -> SiteState:
        name, catalog, hub = request.site, self._catalog, self._get_hub_state()
        state = SiteState(
            hub.disk.incarnation,
            hub.report_state,
            self._epochs.read_epochs(name),
            self._reports.get_valid_version(name),
            catalog.settings.get(VoterSet, FIRST_VOTER_SET_NAME),
            {stream: head for stream, head in catalog.vector.heads.items() if get_kind(stream) == Kind.SETTING},
        )
        if request.purpose == "start":
            state.heads, state.report = dict(catalog.vector.heads), self._reports.read_for_site(name)
            state.seal = catalog.database.get_value(f"seal/{name}", DiskVersion)
        elif request.purpose == "coverage":
            state.heads, state.hub = catalog.vector.heads | catalog.pending_heads, hub
        elif request.purpose == "transfer":
            state.report_copy = self._reports.read_copy(name)
        return state

    async def handle_store_seal(self, principal: Principal, request: StoreSeal) -> Empty:
        await self._catalog.database.set_value(f"seal/{principal.name}", request.version)
        return Empty()

    async def handle_store_report(self, principal: Principal, request: StoreSiteReport) -> ReportReceipt:
        receipt = await self._reports.handle_store(principal, request)
        if not (receipt.is_stored and request.relay_names and (copy := self._reports.read_copy(principal.name))):
            return receipt
        forwarded = ForwardSiteReport(principal.name, copy.data, relay_names=request.relay_names)
        task = self._start_task(relay_request(self._links, forwarded, receipt))
        await asyncio.wait([task], timeout=FORWARDING_WAIT_SECONDS)
        return task.result() if task.done() else receipt

    async def handle_forwarded_report(self, _principal: Principal, request: ForwardSiteReport) -> ReportReceipt:
        hub = self._get_hub_state()
        is_stored = await self._reports.adopt_copy(
            request.site, ReportCopy(request.time or hub.time or 0.0, request.data)
        )
        return await relay_request(self._links, request, ReportReceipt(hub.disk.incarnation, is_stored))


def _rank_report(state: SiteState) -> tuple[bool, tuple[int, int], float]:
    """A void report has no version, so only a clock orders it."""
    report = state.report or state.report_copy
    return report is not None, state.report_version or (-1, -1), (report.time if report else None) or 0.0
