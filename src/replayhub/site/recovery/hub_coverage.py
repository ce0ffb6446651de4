"""Whether this site has read every add that it can have handed over: each is on two hubs, so all but one suffice."""

import math

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.vectors import covers
from replayhub.concurrency import get_time
from replayhub.node.links import CompletedSync, HubLink, HubLinks, call_each
from replayhub.site.reports.quorum import collect_site_states
from replayhub.transport.messages.quorum import SyncSiteState
from replayhub.transport.messages.recovery import GetRemovalSync

CATCH_UP_TIMEOUT_SECONDS = 10.0
SLOW_HUB_TIMEOUT_SECONDS = 5.0
FORWARDING_INTERVAL_SECONDS = 5.0


class HubCoverage:
    def __init__(self, site_name: str, catalog: Catalog, links: HubLinks) -> None:
        self._site_name = site_name
        self._catalog = catalog
        self._links = links
        self._exchange_counts: dict[HubLink, int] = {}
        self._forwarded_syncs: dict[str, CompletedSync] = {}  # Of the hubs that this site cannot dial.
        self._forwarding_time = -math.inf

    def restart(self) -> None:
        """Count only the syncs that begin after this call."""
        self._exchange_counts = {link: link.exchange_count for link in self._links}
        self._forwarded_syncs, self._forwarding_time = {}, -math.inf

    @property
    def has_same_members(self) -> bool:
        """A hub that left may have passed its records to hubs that were already read."""
        return list(self._exchange_counts) == list(self._links)

    def list_awaited_hubs(self) -> list[str]:
        return [link.name for link in self._links if not self._covers_hub(link)]

    def list_unconfirmed_hubs(self) -> list[str]:
        syncs = {link.name: self._forwarded_syncs.get(link.name) or link.completed_sync for link in self._links}
        return [name for name, sync in syncs.items() if sync and sync.is_hub_unconfirmed]

    async def wait_until_complete(self, timeout_seconds: float) -> bool:
        if not self.has_same_members:
            self.restart()
        is_due = get_time() >= self._forwarding_time + FORWARDING_INTERVAL_SECONDS
        if is_due and not self._covers_enough_hubs():
            await self._ask_through_hubs()
        if not await self._links.changed.wait_until(self._covers_enough_hubs, timeout_seconds):
            return False
        for hub_name in self.list_awaited_hubs():
            if not await self._is_redundant(hub_name):
                await self._links.changed.wait_until(lambda: not self.list_awaited_hubs(), timeout_seconds)
                return False
        return self.has_same_members

    async def _ask_through_hubs(self) -> None:
        """Read the vectors of the hubs that this site cannot dial. Their records come through the others."""
        syncs, links, self._forwarding_time = self._forwarded_syncs, self._links, get_time()
        for link in links.list_reachable():
            syncs.pop(link.name, None)
        if names := links.list_unreachable_names():
            request = SyncSiteState(self._site_name, "coverage")
            for name, answer in (await collect_site_states(links, request, [link.name for link in links])).items():
                if name in names and (hub := answer.hub):
                    flags = hub.is_ready, hub.is_unconfirmed, hub.may_have_lost_records, hub.is_salvaging
                    syncs[name] = CompletedSync(0, answer.heads, *flags)

    async def wait_for_reachable_hubs(self) -> None:
        """A hub that is only slow, or between two polls, should cause no presumption."""
        await self._links.changed.wait_until(
            lambda: all(link.error or link.get_sync_after(self._exchange_counts.get(link, 0)) for link in self._links),
            SLOW_HUB_TIMEOUT_SECONDS,
        )

    def _covers_enough_hubs(self) -> bool:
        """R16: a hub may be skipped only if no other can have lost their common records in a rollback."""
        names = self.list_awaited_hubs()
        return not names or (len(names) == 1 and set(self.list_unconfirmed_hubs()) <= set(names))

    def _covers_hub(self, link: HubLink) -> bool:
        completed = self._forwarded_syncs.get(link.name) or link.get_sync_after(self._exchange_counts.get(link, 0))
        if completed is None or not completed.is_hub_ready:  # A recovering hub may have lost its copy of a record.
            return False
        return covers(self._catalog.vector.heads, completed.pending_heads)

    async def _is_redundant(self, hub_name: str) -> bool:
        """Return False if a hub may hold records whose only other copy was on a removed hub."""
        if not (removed_names := set(self._catalog.settings.list_removed_hub_names())):
            return True
        responses = await call_each(self._links.list_reachable(), GetRemovalSync(hub_name))
        vectors = [item.heads for item in responses.values() if removed_names.issubset(item.removed_names)]
        return bool(vectors) and await self._catalog.changed.wait_until(
            lambda: any(covers(self._catalog.vector.heads, heads) for heads in vectors), CATCH_UP_TIMEOUT_SECONDS
        )
