"""Q3: answers the read of a starting site, confirms its epoch, and keeps its seal (Q7)."""

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.settings import FIRST_VOTER_SET_NAME, SiteEpoch, VoterSet
from replayhub.errors import InvalidRequestError, UnavailableError
from replayhub.hub.catalog.record_writer import RecordWriter
from replayhub.hub.quorum.quorum_sync import QuorumSync
from replayhub.hub.sites.report_replication import ReportReplicator
from replayhub.hub.sites.reports import SiteReports
from replayhub.node.disk_identity import DiskIdentity
from replayhub.transport.messages.base import Empty
from replayhub.transport.messages.quorum import ConfirmSiteEpoch, ReadSiteState, SiteState, StoreSeal
from replayhub.transport.messages.replication import GetSiteReport
from replayhub.transport.messages.sync import DiskVersion
from replayhub.transport.service import Principal

MAX_EPOCH_STEP = 2**32  # No leaked token can exhaust a site's epochs.


class SiteStarts:
    def __init__(
        self,
        catalog: Catalog,
        disk: DiskIdentity,
        quorum: QuorumSync,
        author: RecordWriter,
        reports: SiteReports,
        replicator: ReportReplicator,
    ) -> None:
        self._catalog = catalog
        self._disk = disk
        self._quorum = quorum
        self._author = author
        self._reports = reports
        self._replicator = replicator

    async def handle_read(self, principal: Principal, _request: ReadSiteState) -> SiteState:
        state, heads = self._replicator.get_voter_state(), dict(self._catalog.vector.heads)
        report = await self._reports.handle_get(principal, GetSiteReport())
        first_voters = self._catalog.settings.get(VoterSet, FIRST_VOTER_SET_NAME)
        seal = self._catalog.database.get_value(f"seal/{principal.name}", DiskVersion)
        return SiteState(self._disk.get_version().incarnation, state, heads, report, seal, first_voters)

    async def handle_store_seal(self, principal: Principal, request: StoreSeal) -> Empty:
        await self._catalog.database.set_value(f"seal/{principal.name}", request.version)
        return Empty()

    async def handle_confirm_epoch(self, principal: Principal, request: ConfirmSiteEpoch) -> Empty:
        epoch = self._catalog.settings.get(SiteEpoch, principal.name)
        previous_number = epoch.number if epoch else 0
        if request.number > previous_number + MAX_EPOCH_STEP:
            raise InvalidRequestError(f"number={request.number} exceeds {previous_number} by over {MAX_EPOCH_STEP}.")
        if request.number > previous_number:
            epoch = SiteEpoch(name=principal.name, number=request.number)
            await self._author.publish_settings([epoch], principal.name, "start from a majority")
        if not (await self._quorum.run_rounds("confirm")).is_complete:
            raise UnavailableError(f"No majority of the hubs stores epoch {request.number} of {principal.name}.")
        return Empty()
