"""Registration, and the recovery of a site from an empty or old disk (R16)."""

from replayhub.catalog.dot_sets import DotSet
from replayhub.catalog.settings import SiteRegistration
from replayhub.catalog.vectors import covers
from replayhub.errors import UnavailableError
from replayhub.node.base import Node
from replayhub.node.hedging import run_hedged
from replayhub.node.links import HubLink, call_each
from replayhub.site.agents.agent_tokens import AgentTokens
from replayhub.site.catalog.mirror import CatalogMirror
from replayhub.site.outbox.discards import Discarder
from replayhub.site.outbox.unchecked_publications import UncheckedPublications
from replayhub.site.recovery.cursor_merge import CursorMerger
from replayhub.transport.messages.recovery import GetRemovalSync
from replayhub.transport.messages.replication import GetSiteReport, RegisterSite, SiteReport

REGISTRATION_HEDGE_SECONDS = 2.0
CATCH_UP_TIMEOUT_SECONDS = 10.0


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
        merger: CursorMerger,
        mirror: CatalogMirror,
        discarder: Discarder,
        tokens: AgentTokens,
        unchecked_publications: UncheckedPublications,
    ) -> None:
        self._node = node
        self._catalog = node.catalog
        self._links = node.links
        self._merger = merger
        self._mirror = mirror
        self._discarder = discarder
        self._tokens = tokens
        self._unchecked_publications = unchecked_publications
        self._exchange_counts: dict[HubLink, int] = {}
        node.rollback_check.hub_checks.append(self._check_report)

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

    async def maintain_registration(self) -> None:
        node = self._node
        await self._links.changed.wait_until(
            lambda: (
                node.disk.is_recovering or (node.is_ready and self._mirror.has_caught_up and not is_registered(node))
            )
        )
        if node.disk.is_recovering:
            await self._recover_site()
        elif self._catalog.settings.get(SiteRegistration, node.name):
            await node.disk.begin_recovery("it was registered with another disk")
        else:
            request = RegisterSite(node.disk.generation)
            await run_hedged(
                lambda link: link.channel.call(request), self._mirror.rank_hubs(), REGISTRATION_HEDGE_SECONDS
            )
            await self._catalog.changed.wait_until(lambda: is_registered(node), REGISTRATION_HEDGE_SECONDS)

    def list_awaited_hubs(self) -> list[str]:
        return [link.name for link in self._links if not self._covers_hub(link)]

    def list_unconfirmed_hubs(self) -> list[str]:
        return [link.name for link in self._links if link.completed_sync and link.completed_sync.is_hub_unconfirmed]

    def _covers_enough_hubs(self) -> bool:
        """R11: a hub may be skipped only if no other can have lost their common records in a rollback."""
        names = self.list_awaited_hubs()
        return not names or (len(names) == 1 and set(self.list_unconfirmed_hubs()) <= set(names))

    def _covers_hub(self, link: HubLink) -> bool:
        completed = link.get_sync_after(self._exchange_counts.get(link, 0))
        if completed is None or not completed.is_hub_ready:  # A recovering hub may have lost its copy of a record.
            return False
        return covers(self._catalog.vector.heads, completed.pending_heads)

    async def _recover_site(self) -> None:
        generation, links = self._node.disk.generation, list(self._links)
        self._exchange_counts = {link: link.exchange_count for link in links}
        await self._links.changed.wait_until(lambda: self._covers_enough_hubs() or links != list(self._links))
        for hub_name in self.list_awaited_hubs():
            await self._check_hub_is_redundant(hub_name)
        await self._node.rollback_check.wait_for_reachable_hubs()  # A later answer would begin another recovery.
        if links != list(self._links) or self._catalog.has_damaged_settings:
            return  # A hub that left may have passed its records to hubs that were already read.
        reports = await call_each((link for link in links if link.error is None), GetSiteReport())
        if len(reports) < len(links) - 1:
            raise UnavailableError(f"Only {len(reports)} of {len(links)} hubs returned this site's last report.")
        stored = list(filter(None, reports.values()))
        stored.sort(key=lambda item: (item.version, bool(item.histories)), reverse=True)  # Earlier releases drop those.
        report = next(filter(self._is_later_than_disk, stored), None)  # Without one, the disk's cursors are newest.
        # Every record that this site ever showed was stored on two hubs, so on at least one of those just read. That
        # includes its registration: without one, it has handed out nothing.
        was_registered = self._catalog.settings.get(SiteRegistration, self._node.name) is not None
        presumed_handed = DotSet(self._catalog.add_positions.copy()) if was_registered else DotSet()
        await self._merger.restore_cursors(report, presumed_handed)
        if not any(item.disk.generation for item in stored):  # A valid report is later than every void one.
            await self._merger.reset_replaced_agents(stored)
            await self._merger.restore_rewinds(stored)
        await self._merger.restore_names(stored)
        await self._restore_withdrawals(stored)
        await self._node.disk.finish_recovery(generation, stored[0].recovery_count if stored else 0)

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

    async def _check_hub_is_redundant(self, hub_name: str) -> None:
        """Raise UnavailableError if a hub may hold records whose only other copy was on a removed hub."""
        if removed_names := set(self._catalog.settings.list_removed_hub_names()):
            responses = await call_each(self._links.list_reachable(), GetRemovalSync(hub_name))
            vectors = [item.heads for item in responses.values() if removed_names.issubset(item.removed_names)]
            if not vectors or not await self._catalog.changed.wait_until(
                lambda: any(covers(self._catalog.vector.heads, heads) for heads in vectors), CATCH_UP_TIMEOUT_SECONDS
            ):
                raise UnavailableError(f"The recovery needs {hub_name}, which has not synced since a hub was removed.")
