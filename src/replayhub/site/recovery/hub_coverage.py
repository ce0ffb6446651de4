"""Whether this site has read every add that it can have handed over: each is on two hubs, so all but one suffice."""

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.vectors import covers
from replayhub.node.links import HubLink, HubLinks, call_each
from replayhub.transport.messages.recovery import GetRemovalSync

CATCH_UP_TIMEOUT_SECONDS = 10.0
SLOW_HUB_TIMEOUT_SECONDS = 5.0


class HubCoverage:
    def __init__(self, catalog: Catalog, links: HubLinks) -> None:
        self._catalog = catalog
        self._links = links
        self._exchange_counts: dict[HubLink, int] = {}

    def restart(self) -> None:
        """Count only the syncs that begin after this call."""
        self._exchange_counts = {link: link.exchange_count for link in self._links}

    @property
    def has_same_members(self) -> bool:
        """A hub that left may have passed its records to hubs that were already read."""
        return list(self._exchange_counts) == list(self._links)

    def list_awaited_hubs(self) -> list[str]:
        return [link.name for link in self._links if not self._covers_hub(link)]

    def list_unconfirmed_hubs(self) -> list[str]:
        return [link.name for link in self._links if link.completed_sync and link.completed_sync.is_hub_unconfirmed]

    async def wait_until_complete(self, timeout_seconds: float) -> bool:
        if not self.has_same_members:
            self.restart()
        if not await self._links.changed.wait_until(self._covers_enough_hubs, timeout_seconds):
            return False
        for hub_name in self.list_awaited_hubs():
            if not await self._is_redundant(hub_name):
                await self._links.changed.wait_until(lambda: not self.list_awaited_hubs(), timeout_seconds)
                return False
        return self.has_same_members

    async def wait_for_reachable_hubs(self) -> None:
        """A hub that is only slow, or between two polls, should cause no presumption."""
        await self._links.changed.wait_until(
            lambda: all(link.error or link.get_sync_after(self._exchange_counts.get(link, 0)) for link in self._links),
            SLOW_HUB_TIMEOUT_SECONDS,
        )

    def _covers_enough_hubs(self) -> bool:
        """R11: a hub may be skipped only if no other can have lost their common records in a rollback."""
        names = self.list_awaited_hubs()
        return not names or (len(names) == 1 and set(self.list_unconfirmed_hubs()) <= set(names))

    def _covers_hub(self, link: HubLink) -> bool:
        completed = link.get_sync_after(self._exchange_counts.get(link, 0))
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
