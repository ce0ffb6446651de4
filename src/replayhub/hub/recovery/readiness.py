"""When a starting hub (R11) and a recovering hub (R12) may answer clients."""

import asyncio
from collections.abc import Awaitable, Callable

from replayhub.catalog.settings import Credential
from replayhub.hub.recovery.salvage import REMEDY, CatalogSalvage
from replayhub.node.base import Node

STARTUP_TIMEOUT_SECONDS = 2.0
SALVAGE_INTERVAL_SECONDS = 0.5


class Readiness:
    def __init__(
        self, node: Node, reconcile_files: Callable[[], Awaitable[None]], restore_reports: Callable[[], Awaitable[None]]
    ) -> None:
        self.has_started = False
        self.salvage = CatalogSalvage(node)
        self._node = node
        self._links = node.links
        self._reconcile_files = reconcile_files
        self._restore_reports = restore_reports
        self._exchange_counts: dict[str, int] = {}
        self._has_caught_up = False  # R2: with all peers but one, while they had all their records.

    def get_not_ready_reason(self) -> str | None:
        if self._node.disk.is_recovering and not self.salvage.fault:
            return (
                f"is recovering, and has yet to catch up with: {', '.join(self.list_awaited_hubs()) or 'its files'}. "
                "If one of these hubs is lost, remove it with 'replayhub hub remove --dead --abandon-last-copies'"
            )
        return self.get_listing_obstacle()

    def get_listing_obstacle(self) -> str | None:
        """Like `get_not_ready_reason`, except for a recovery that only awaits peers, which a complete read replaces."""
        if self._node.disk.is_recovering and self.salvage.fault:
            return f"is recovering. {self.salvage.fault.removesuffix('.')}"
        if self._node.follower.is_sealed:
            return "is leaving the network"
        if not self.has_started:
            return "is starting, and has not yet synced with another hub"
        if fault := self.get_startup_fault():
            return f"is starting. {fault.removesuffix('.')}"
        if self._node.catalog.has_damaged_settings:
            return "is repairing damaged settings"
        return None

    def get_startup_fault(self) -> str | None:
        """R11: a record that this hub missed while it was down may now be only in a peer's damaged catalog."""
        if self._has_caught_up:
            return None
        syncs = {link.name: sync for link in self._links if (sync := link.completed_sync)}
        names = ", ".join(name for name, sync in syncs.items() if sync.is_hub_salvaging)
        if names and sum(sync.may_hub_have_lost_records for sync in syncs.values()) > 1:
            return f"It may lack records that are only in the damaged catalogs of {names}. {REMEDY}"
        return None

    def is_joining(self) -> bool:
        """Return whether this hub recovers only because it was added, and so has lost no record that it stored."""
        disk = self._node.disk
        if not disk.is_recovering or disk.recovery_count or disk.has_replaced_disk() or self.salvage.is_pending:
            return False
        credential = self._node.catalog.settings.get(Credential, self._node.name)
        if credential is None or credential.authorization is None:
            return False
        # A wiped hub learns of its earlier disk only from a peer that still has its catalog. A salvaging peer is not
        # awaited, because a full disk keeps it from answering.
        return any(link.state and not link.state.is_recovering for link in self._links) and all(
            link.state and (link.state.is_salvaging or link.last_success_time) for link in self._links
        )

    def list_awaited_hubs(self) -> list[str]:
        return [link.name for link in self._links if not link.get_sync_after(self._exchange_counts.get(link.name, 0))]

    async def complete_startup(self) -> None:
        links = self._links
        await links.changed.wait_until(
            lambda: all(link.completed_sync or link.error for link in links), STARTUP_TIMEOUT_SECONDS
        )
        await links.changed.wait_until(lambda: any(link.completed_sync for link in links))
        self.has_started = True
        links.changed.notify()
        await links.changed.wait_until(
            lambda: sum(not link.completed_sync or link.completed_sync.may_hub_have_lost_records for link in links) <= 1
        )
        self._has_caught_up = True

    async def complete_recovery(self) -> None:
        """Wait until this hub needs to recover, and recover."""
        disk, changed = self._node.disk, self._links.changed
        if not disk.is_recovering:
            await self.salvage.clear_pending()
        await changed.wait_until(lambda: disk.is_recovering)
        generation = disk.generation
        await self._reconcile_files()
        while True:
            while not await self._catch_up_with_members():
                pass
            if await self.salvage.complete_catalog():
                break
            await asyncio.sleep(SALVAGE_INTERVAL_SECONDS)
        # R12: each record that this disk ever acknowledged is also on some other member, perhaps as pending there.
        # Every member has now sent all that it stores, and no damaged catalog holds more.
        await self._restore_reports()
        await disk.finish_recovery(generation)

    async def _catch_up_with_members(self) -> bool:
        """Return False if a member or its disk was replaced meanwhile: that can move a record to a hub already read."""
        disks = self._get_member_disks()
        self._exchange_counts = {link.name: link.exchange_count for link in self._links}
        await self._links.changed.wait_until(lambda: not self.list_awaited_hubs() or disks != self._get_member_disks())
        return disks == self._get_member_disks()

    def _get_member_disks(self) -> dict[str, int | None]:
        return {link.name: link.state.disk.generation if link.state else None for link in self._links}
