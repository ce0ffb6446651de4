"""Registration, and the recovery of a site from an empty or old disk (R16, Q3)."""

import contextlib
import logging

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.settings import SiteRegistration
from replayhub.errors import StorageFullError, UnavailableError
from replayhub.node.base import Node
from replayhub.node.hedging import run_hedged
from replayhub.node.links import HubLink, call_each
from replayhub.site.agents.agent_tokens import AgentTokens
from replayhub.site.agents.cursors import CursorStore
from replayhub.site.catalog.mirror import CatalogMirror
from replayhub.site.outbox.discards import Discarder
from replayhub.site.outbox.unchecked_publications import UncheckedPublications
from replayhub.site.recovery.cursor_merge import CursorMerger
from replayhub.site.recovery.epochs import Epochs
from replayhub.site.recovery.hub_coverage import HubCoverage
from replayhub.site.recovery.seal import Seal
from replayhub.site.reports.quorum import MajorityRead, SiteSync
from replayhub.transport.messages.base import Empty, Request
from replayhub.transport.messages.quorum import StoreSeal
from replayhub.transport.messages.recovery import DiskState
from replayhub.transport.messages.replication import GetSiteReport, RegisterSite, SiteReport

logger = logging.getLogger(__name__)

HEDGE_SECONDS = 2.0
READ_INTERVAL_SECONDS = 0.75
UNPROVEN_START_DELAY_SECONDS = 3.0  # One more hub's answer may spare the agents a presumption.
DEPOSIT_TIMEOUT_SECONDS = 1.0
EPOCH_KEY = "known_epoch"


def is_registered(node: Node) -> bool:
    """Return whether two hubs know that this site hands out segments, and its cursors account for all that it has."""
    registration = node.catalog.settings.get(SiteRegistration, node.name)
    if registration is None or not node.rollback_check.is_confirmed:
        return False
    return registration.disk_generation == node.disk.generation or node.disk.recovery_count > 0


class SiteRecovery:
    def __init__(
        self,
        node: Node,
        cursors: CursorStore,
        mirror: CatalogMirror,
        discarder: Discarder,
        tokens: AgentTokens,
        unchecked_publications: UncheckedPublications,
    ) -> None:
        self._node = node
        self._catalog = node.catalog
        self._links = node.links
        self._cursors = cursors
        self._merger = CursorMerger(node.catalog, node.disk, cursors)
        self._seal = Seal(node.environment.seal_file, node.disk, lambda: node.is_ready)
        self._mirror = mirror
        self._discarder = discarder
        self._tokens = tokens
        self._unchecked_publications = unchecked_publications
        self._epochs = Epochs(node.name, node.catalog, self._call_best_hub)
        self.coverage = HubCoverage(node.catalog, node.links)
        node.database.after_commit = self._seal.record_commit
        node.rollback_check.hub_checks += [self._check_seal, self._check_report]

    async def _check_seal(self, _link: HubLink) -> None:
        """Q7: hubs miss the latest commits. This awaits a hub, because a recovering site serves no agent offline."""
        if version := self._seal.lost_version:
            await self._node.disk.check_stored_state(DiskState(version, []), "this host's shared memory")

    async def _check_report(self, link: HubLink) -> None:
        """Every hub stores this site's reports, so one can be later than the state that the same hub stores."""
        report = await link.channel.call(GetSiteReport())
        if report and self._is_later_than_disk(report) and not self._node.disk.is_recovering:
            await self._node.disk.begin_recovery(f"{link.name} stores a report from a later state of its disk")

    def _is_later_than_disk(self, report: SiteReport) -> bool:
        disk = self._node.disk
        if not report.disk.generation:  # The site's credential was reissued since, which voids the report's cursors.
            return False
        return report.recovery_count >= disk.recovery_count and not disk.contains_version(report.disk)

    async def start_by_majority(self) -> None:
        """Wait until the rollback check lacks two hubs, and attempt to replace it with a complete read (Q3)."""
        disk, check, changed = self._node.disk, self._node.rollback_check, self._links.changed

        def is_decided() -> bool:
            return check.is_confirmed or disk.is_recovering

        await changed.wait_until(lambda: check.is_complete and not is_decided())
        if (read := await SiteSync(self._catalog, self._links).read_majority()) is None:
            await changed.wait_until(is_decided, READ_INTERVAL_SECONDS)
            return
        await check.wait_for_reachable_hubs()  # They know of the starts that took no epoch.
        # Q7: a process that followed the sealed one has left an epoch, or else its state at all hubs but one.
        own_epoch = max(disk.recovery_count, self._node.database.get_value(EPOCH_KEY, int) or 0)
        is_latest = self._epochs.get_used_number() <= own_epoch and not any(map(self._is_later_than_disk, read.reports))
        if is_latest and self._seal.proves_disk(read.seals) and not is_decided():
            await self._store_epoch(await self._epochs.confirm_next(own_epoch))
            check.confirm_by_majority()
            self._seal.record_commit()
        elif not await changed.wait_until(is_decided, UNPROVEN_START_DELAY_SECONDS):
            await disk.begin_recovery(f"only {', '.join(check.list_unanswered_hubs())} could rule out a rollback")

    async def _store_epoch(self, number: int) -> None:
        """Record that this disk accounts for every start up to the epoch `number`."""
        with contextlib.suppress(StorageFullError):  # The next start from a majority is then unproven.
            await self._node.database.set_value(EPOCH_KEY, number)

    async def deposit_seal(self) -> None:
        """Q7: call once the site has stopped, so that no hand-over follows."""
        if version := self._seal.create_seal():
            await call_each(self._links.list_reachable(), StoreSeal(version), DEPOSIT_TIMEOUT_SECONDS)

    async def maintain_registration(self) -> None:
        node = self._node

        def needs_registration() -> bool:
            return node.is_ready and self._mirror.has_caught_up and not is_registered(node)

        await self._links.changed.wait_until(
            lambda: node.disk.is_recovering or needs_registration() or self._cursors.is_presuming
        )
        if node.disk.is_recovering:
            await self._recover_site()
        elif not needs_registration():
            await self._end_presumption()
        elif self._catalog.settings.get(SiteRegistration, node.name):
            await node.disk.begin_recovery("it was registered with another disk")
        else:
            await self._call_best_hub(RegisterSite(node.disk.generation))
            await self._catalog.changed.wait_until(lambda: is_registered(node), HEDGE_SECONDS)

    async def _call_best_hub(self, request: Request[Empty]) -> None:
        await run_hedged(lambda link: link.channel.call(request), self._mirror.rank_hubs(), HEDGE_SECONDS)

    async def _end_presumption(self) -> None:
        """Q6: once all hubs but one are read, the catalog has an add of every earlier hand-over."""
        if await self.coverage.wait_until_complete(READ_INTERVAL_SECONDS):
            await self._cursors.presume_handed(self._catalog.add_positions.copy(), is_complete=True)
            logger.info("This site has caught up with all hubs but one. Later segments are delivered as unseen.")

    async def _recover_site(self) -> None:
        generation, check = self._node.disk.generation, self._node.rollback_check
        self.coverage.restart()
        while not await self.coverage.wait_until_complete(READ_INTERVAL_SECONDS):
            read = await SiteSync(self._catalog, self._links).read_majority() if check.is_complete else None
            if read is None:
                continue
            await self.coverage.wait_for_reachable_hubs()
            if not await self.coverage.wait_until_complete(READ_INTERVAL_SECONDS):
                await self._recover_from_majority(generation, read)
                return
        await check.wait_for_reachable_hubs()  # A later answer would begin another recovery.
        if not self.coverage.has_same_members or self._catalog.has_damaged_settings:
            return
        links = list(self._links)
        reports = await call_each((link for link in links if link.error is None), GetSiteReport())
        if len(reports) < len(links) - 1:
            raise UnavailableError(f"Only {len(reports)} of {len(links)} hubs returned this site's last report.")
        # Every record that this site ever showed was stored on two hubs, so on at least one of those just read. That
        # includes its registration: without one, it has handed out nothing.
        was_registered = self._catalog.settings.get(SiteRegistration, self._node.name) is not None
        presumed_handed = self._catalog.add_positions.copy() if was_registered else BitMap64()
        await self._cursors.presume_handed(presumed_handed, is_complete=True)
        stored = list(filter(None, reports.values()))
        await self._restore_reports(stored)
        # The skipped hub may have the only report of the latest epoch. This disk's reports must outrank it.
        counts = [self._epochs.get_used_number(), *(report.recovery_count for report in stored)]
        await self._node.disk.finish_recovery(generation, max(counts))

    async def _recover_from_majority(self, generation: int, read: MajorityRead) -> None:
        """Q3: the epoch is confirmed before its use, so this disk's reports outrank all that absent hubs hold."""
        node = self._node
        await node.rollback_check.wait_for_reachable_hubs()
        registration = self._catalog.settings.get(SiteRegistration, node.name)
        if read.reports or registration or self._epochs.get_used_number() or not node.disk.is_first_process():
            await self._cursors.presume_handed(BitMap64(), is_complete=False)
        counts = [node.disk.recovery_count, *(report.recovery_count for report in read.reports)]
        epoch = await self._epochs.confirm_next(max(counts))
        await self._restore_reports(read.reports)
        node.rollback_check.confirm_by_majority()
        await node.disk.finish_recovery(generation, epoch - 1)

    async def _restore_reports(self, stored: list[SiteReport]) -> None:
        stored.sort(key=lambda item: (item.version, bool(item.histories)), reverse=True)  # Earlier releases drop those.
        # Without a later report, the disk's cursors are newest.
        await self._merger.restore_cursors(next(filter(self._is_later_than_disk, stored), None))
        if not any(item.disk.generation for item in stored):  # A valid report is later than every void one.
            await self._merger.reset_replaced_agents(stored)
            await self._merger.restore_rewinds(stored)
        await self._merger.restore_names(stored)
        await self._restore_withdrawals(stored)

    async def _restore_withdrawals(self, reports: list[SiteReport]) -> None:
        valid = [report for report in reports if report.disk.generation]
        void = [report for report in reports if not report.disk.generation]
        await self._discarder.repeat_discards(
            [item for report in valid for item in report.discards],
            [item for report in void for item in report.discards],
        )
        await self._unchecked_publications.block_revoked(key for item in reports for key in item.revoked_token_hashes)
        await self._tokens.revoke_hashes([item for report in valid for item in report.revoked_token_hashes])
        await self._tokens.revoke_untrusted_hashes([item for report in void for item in report.revoked_token_hashes])
