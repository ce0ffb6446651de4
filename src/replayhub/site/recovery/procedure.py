"""A site's start: it reads a majority, confirms an epoch, and recovers unless its disk is proven (Q3, Q4, Q6, Q7)."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Mapping

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.settings import SiteRegistration
from replayhub.node.base import Node
from replayhub.node.hedging import run_hedged
from replayhub.node.links import call_each
from replayhub.site.agents.agent_tokens import AgentTokens
from replayhub.site.agents.cursors import CursorStore
from replayhub.site.catalog.mirror import CatalogMirror
from replayhub.site.outbox.discards import Discarder
from replayhub.site.outbox.unchecked_publications import UncheckedPublications
from replayhub.site.recovery.adoption import ReportAdopter
from replayhub.site.recovery.hub_coverage import HubCoverage
from replayhub.site.recovery.seal import Seal
from replayhub.site.reports.epochs import Epochs
from replayhub.site.reports.quorum import SiteRead, SiteSync
from replayhub.transport.messages.quorum import StoreSeal
from replayhub.transport.messages.replication import RegisterSite, SiteReport
from replayhub.transport.messages.sync import VoterState

logger = logging.getLogger(__name__)

HEDGE_SECONDS = 2.0
DIAL_TIMEOUT_SECONDS = 0.5
READ_INTERVAL_SECONDS = 0.25
COVERAGE_INTERVAL_SECONDS = 0.75
FIRST_ATTEMPT_TIMEOUT_SECONDS = 2.0
INCOMPLETE_READ_DELAY_SECONDS = 7.0  # A hub that is starting too may yet spare the agents a presumption.
DEPOSIT_TIMEOUT_SECONDS = 1.0
INCOMPLETE_READ = "too few hubs answer to rule out a start from another copy of its disk"


class SiteRecovery:
    def __init__(
        self,
        node: Node,
        epochs: Epochs,
        seal: Seal,
        cursors: CursorStore,
        mirror: CatalogMirror,
        discarder: Discarder,
        tokens: AgentTokens,
        unchecked_publications: UncheckedPublications,
        apply_pending_opens: Callable[[list[str]], Awaitable[None]],
    ) -> None:
        self.coverage = HubCoverage(node.name, node.catalog, node.links)
        self._node = node
        self._disk = node.disk
        self._catalog = node.catalog
        self._links = node.links
        self._epochs = epochs
        self._cursors = cursors
        self._adopter = ReportAdopter(node.catalog, cursors)
        self._seal = seal
        self._mirror = mirror
        self._discarder = discarder
        self._tokens = tokens
        self._unchecked_publications = unchecked_publications
        self._apply_pending_opens = apply_pending_opens
        self._started_generation: int | None = None
        self._has_attempted = False
        self._has_delayed = False
        self._hub_states: Mapping[str, VoterState] = {}  # In the latest read.
        node.database.after_commit = self._seal.record_commit

    @property
    def has_started(self) -> bool:
        """A node that is shown a later state of its disk takes a new generation, and so repeats its start."""
        return self._started_generation == self._disk.generation

    @property
    def is_registered(self) -> bool:
        return self._catalog.settings.get(SiteRegistration, self._node.name) is not None

    def list_awaited_hubs(self) -> list[str]:
        """Return the hubs that did not answer the latest attempt to start, or else those that were starting too."""
        if self.has_started:
            return []
        absent_names = [link.name for link in self._links if link.name not in self._hub_states]
        return absent_names or sorted(name for name, state in self._hub_states.items() if state != "started")

    async def wait_for_first_attempt(self) -> None:
        """A start usually takes less time than a client's first retry."""
        await self._links.changed.wait_until(
            lambda: self._has_attempted or all(link.error for link in self._links), FIRST_ATTEMPT_TIMEOUT_SECONDS
        )
        self._has_attempted = True

    async def complete_start(self) -> None:
        """Wait until this site needs a start, and attempt one."""
        links = self._links
        await links.changed.wait_until(
            lambda: not self.has_started and self._mirror.has_caught_up and links.list_reachable()
        )
        # Forwarding is costly, and needless for hubs whose links are about to come up.
        await links.changed.wait_until(lambda: all(link.is_up or link.error for link in links), DIAL_TIMEOUT_SECONDS)
        generation, sync = self._disk.generation, SiteSync(self._node.name, self._catalog, links)
        self.coverage.restart()
        read = await sync.read_hubs()
        self._hub_states = read.states
        valid_reports = [report for report in read.reports if report.disk.generation]
        later_reports = [item for item in valid_reports if self._epochs.is_later_than_disk(item.epoch, item.disk)]
        has_known_loss = self._disk.is_recovering or bool(later_reports)
        if not (read.is_complete or sync.lacks_one_of_few(read.states, has_known_loss=has_known_loss)):
            await asyncio.sleep(READ_INTERVAL_SECONDS * links.get_pacing_factor())
            return
        doubt = self._describe_doubt(read, has_known_loss=has_known_loss)
        if doubt == INCOMPLETE_READ and not self._has_delayed:
            self._has_delayed = True
            await links.changed.wait_until(
                lambda: all(link.is_up and link.state and link.state.report_state == "started" for link in links),
                INCOMPLETE_READ_DELAY_SECONDS,
            )
            return
        if not doubt:
            await self._seal_disk(generation)  # So a crash during this start leaves the next one provable.
        epoch = self._epochs.propose_next(read.epochs, max((report.epoch for report in valid_reports), default=0))
        if not await sync.confirm_epoch(epoch, read):
            await asyncio.sleep(READ_INTERVAL_SECONDS * links.get_pacing_factor())
            return
        if generation != self._disk.generation:
            return
        if doubt:
            generation = await self._recover_disk(doubt, read, later_reports)
        await self._epochs.store_epochs([*read.epochs, epoch])
        await self._seal_disk(generation)
        await self._apply_pending_opens(self._tokens.revoked_hashes)
        self._seal.end_period()
        self._started_generation, self._has_attempted = generation, True
        links.changed.notify()

    def _describe_doubt(self, read: SiteRead, *, has_known_loss: bool) -> str | None:
        """Q7: return None if the disk provably has every hand-over, or else why it may not."""
        has_run = self._epochs.has_other_process(read.epochs) or self._started_generation is not None
        registration = self._catalog.settings.get(SiteRegistration, self._node.name)
        is_own_disk = (
            not registration or registration.disk_generation == self._disk.generation or self._disk.recovery_count
        )
        if is_own_disk and not (has_run or has_known_loss):
            return None  # The disk is new, or has only started by the rules of an earlier release.
        if not (has_run or read.reports or registration) and read.is_complete:
            return None
        if has_known_loss:
            return "its disk is empty, a copy, or older than a report at the hubs"
        if not self._seal.proves_disk(read.seals):
            return "no seal proves that its disk is current, as after a power loss"
        if not self._epochs.accounts_for(read.epochs):
            return "it has started from another copy of its disk"
        return None if read.is_complete else INCOMPLETE_READ

    async def _seal_disk(self, generation: int) -> None:
        if self._disk.is_recovering:
            await self._disk.finish_recovery(generation)
        self._seal.accept_disk(generation)

    async def _recover_disk(self, doubt: str, read: SiteRead, later_reports: list[SiteReport]) -> int:
        """Return the generation of the recovery. A new one voids page tokens and the opens that are in transit."""
        await self.coverage.wait_for_reachable_hubs()
        is_covered = await self.coverage.wait_until_complete(COVERAGE_INTERVAL_SECONDS)
        if not self._disk.is_recovering:
            await self._disk.begin_recovery(doubt)
        generation = self._disk.generation
        # Q6: each earlier hand-over has an add on two hubs, of which all complete hubs but one include one.
        presumed_handed = self._catalog.add_positions.copy() if is_covered else BitMap64()
        await self._cursors.presume_handed(presumed_handed, is_complete=is_covered)
        await self._adopter.end_sessions()
        if later_reports:
            report = max(later_reports, key=lambda item: item.version)
            await self._adopter.adopt_report(report, has_served=self._started_generation is not None)
        valid = [report for report in read.reports if report.disk.generation]
        void = [report for report in read.reports if not report.disk.generation]
        for report in [] if valid else void:  # A valid report is later than every void one.
            await self._adopter.apply_void_report(report, self._epochs.create_ticket_bound())
        await self._cursors.add_known_names({name for report in read.reports for name in report.known_agent_names})
        await self._restore_withdrawals(valid, void)
        return generation

    async def _restore_withdrawals(self, valid: list[SiteReport], void: list[SiteReport]) -> None:
        await self._discarder.repeat_discards(
            [item for report in valid for item in report.discards],
            [item for report in void for item in report.discards],
        )
        revoked_hashes = (key for item in valid + void for key in item.revoked_token_hashes)
        await self._unchecked_publications.block_revoked(revoked_hashes)
        await self._tokens.revoke_hashes([item for report in valid for item in report.revoked_token_hashes])
        await self._tokens.revoke_untrusted_hashes([item for report in void for item in report.revoked_token_hashes])

    async def deposit_seal(self) -> None:
        """Q7: call once the site has stopped, so that no hand-over follows."""
        if version := self._seal.create_seal():
            await call_each(self._links.list_reachable(), StoreSeal(version), DEPOSIT_TIMEOUT_SECONDS)

    async def register_site(self) -> None:
        """Wait until this site has started without a registration, and register it."""
        await self._links.changed.wait_until(lambda: self.has_started and not self.is_registered)
        request = RegisterSite(self._disk.generation)
        await run_hedged(lambda link: link.channel.call(request), self._mirror.rank_hubs(), HEDGE_SECONDS)
        await self._catalog.changed.wait_until(lambda: self.is_registered, HEDGE_SECONDS)

    async def end_presumption(self) -> None:
        """Q6: once all hubs but one are read, the catalog has an add of every earlier hand-over."""
        await self._links.changed.wait_until(lambda: self.has_started and self._cursors.is_presuming)
        generation = self._disk.generation
        if await self.coverage.wait_until_complete(COVERAGE_INTERVAL_SECONDS) and generation == self._disk.generation:
            await self._cursors.presume_handed(self._catalog.add_positions.copy(), is_complete=True)
            logger.info("This site has caught up with all hubs but one. Later segments are delivered as unseen.")
