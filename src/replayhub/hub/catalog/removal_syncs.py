"""Records with which peers this hub has synced since each removal of a hub.

A record that only a removed hub and one peer stored has a single copy until that peer syncs. So a recovering site may
skip an unreachable hub only if another hub has synced with it since the latest removal (R16).
"""

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.records import Kind
from replayhub.catalog.vectors import covers
from replayhub.concurrency import repeat_forever
from replayhub.node.links import HubLink, HubLinks
from replayhub.transport.messages.recovery import GetRemovalSync, RemovalSync
from replayhub.transport.service import Principal


def list_synced_removals(catalog: Catalog, peer_name: str) -> list[str]:
    return catalog.database.get_value(f"synced_removals/{peer_name}", list[str]) or []


class RemovalSyncs:
    def __init__(self, catalog: Catalog, links: HubLinks) -> None:
        self._catalog = catalog
        self._links = links

    async def handle_get(self, _principal: Principal, request: GetRemovalSync) -> RemovalSync:
        return RemovalSync(list_synced_removals(self._catalog, request.peer_name), dict(self._catalog.vector.heads))

    async def track_peer(self, link: HubLink) -> None:
        await repeat_forever(lambda: self._record_next_sync(link))

    async def _record_next_sync(self, link: HubLink) -> None:
        catalog, synced_names = self._catalog, list_synced_removals(self._catalog, link.name)
        await catalog.changed.wait_until(lambda: catalog.settings.list_removed_hub_names() != synced_names)
        removed_names, setting_heads = catalog.settings.list_removed_hub_names(), catalog.get_heads(Kind.SETTING)
        # Until the peer has applied a removal, it can still receive records from the removed hub.
        await self._links.changed.wait_until(lambda: covers(link.heads or {}, setting_heads))
        exchange_count = link.exchange_count
        await self._links.changed.wait_until(lambda: link.has_ready_sync_after(exchange_count))
        await catalog.database.set_value(f"synced_removals/{link.name}", removed_names)
