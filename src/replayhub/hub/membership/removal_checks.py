"""What must hold before a hub is removed: its replicas fit on the others, or none of them is a last copy (R13)."""

import math
from dataclasses import dataclass, field

from replayhub.catalog.records import Add
from replayhub.catalog.vectors import covers
from replayhub.concurrency import get_time
from replayhub.errors import ConflictError, OverloadedError
from replayhub.hub.catalog.catch_up import CatchUp
from replayhub.hub.catalog.read_barrier import SYNC_TIMEOUT_SECONDS, catch_up_with_members, list_incomplete_hubs
from replayhub.hub.replication.replica_query import Surveyor
from replayhub.node.base import Node
from replayhub.node.links import call_each
from replayhub.node.placement import COPY_COUNT
from replayhub.store.files import CATALOG_RESERVE_BYTES
from replayhub.transport.messages.status import GetStatus, HubStatus
from replayhub.units import format_count

SCAN_STEP_SECONDS = 3.0
SCAN_LIFETIME_SECONDS = 30.0  # After this long without a request, a scan's findings are out of date.
ABANDON_REMEDY = "Nothing was changed. Start the hubs that are down, or pass --abandon-last-copies."


def get_replica_capacity(hub: HubStatus, *, may_prune: bool) -> float:
    """Return how many bytes of replicas `hub` can hold. With `may_prune`, a cap that its disk can hold is no limit."""
    disk_bytes = hub.replica_bytes + max(0, hub.free_bytes + hub.reclaimable_cache_bytes - CATALOG_RESERVE_BYTES)
    if hub.storage_cap is None or hub.storage_cap > disk_bytes:
        return disk_bytes
    return math.inf if may_prune else hub.storage_cap


@dataclass
class _Scan:
    sessions: dict[str, int]  # Of the other hubs' processes. A restarted one may have lost what it reported.
    position: int | None = 0
    unhashed: list[Add] = field(default_factory=list)  # The segments of the last page that await a hash.
    checked_count: int = 0
    last_copy_count: int = 0
    time: float = 0.0


class LastCopyCheck:
    def __init__(self, node: Node, surveyor: Surveyor, catch_up: CatchUp) -> None:
        self._node = node
        self._catalog = node.catalog
        self._links = node.links
        self._surveyor = surveyor
        self._catch_up = catch_up
        self._scans: dict[str, _Scan] = {}

    async def check_dead_hub(self, dead_name: str, *, assume_no_rollback: bool) -> None:
        """Raise ConflictError unless hubs other than `dead_name` hold every record and every saved segment.

        A large catalog takes several calls. All but the last raise OverloadedError.
        """
        await self._sync_with_survivors(dead_name)
        sessions = {link.name: link.session for link in self._links if link.name != dead_name}
        scan, start_time = self._scans.pop(dead_name, None), get_time()
        if scan is None or scan.sessions != sessions or start_time - scan.time > SCAN_LIFETIME_SECONDS:
            scan = _Scan(sessions)
        while scan.position is not None or scan.unhashed:
            if get_time() - start_time > SCAN_STEP_SECONDS:
                scan.time, self._scans[dead_name] = get_time(), scan
                checked_count = scan.checked_count - len(scan.unhashed)
                raise OverloadedError(f"Looking for last copies: {checked_count:,} segments checked so far.")
            await self._advance_scan(scan, dead_name)
        if scan.last_copy_count:
            count = format_count(scan.last_copy_count, "segment")
            raise ConflictError(f"{dead_name} may hold the last copy of {count}. {ABANDON_REMEDY}")
        names = list_incomplete_hubs(self._node, self._catch_up, dead_name)
        if names and not assume_no_rollback:
            raise ConflictError(
                f"No known last copy is at stake: every listed segment has a copy without {dead_name}. "
                f"But it has not answered since the start of {', '.join(names)}, which cannot list segments until it "
                "does or is removed. It may hold the last copy of what a rollback to a snapshot removed there. "
                "Nothing was changed. If no hub was rolled back, pass --assume-no-rollback, which keeps all other "
                f"checks. Otherwise, start {dead_name} or see 'Bring back segments from a removed hub' in the runbook."
            )
        await self._check_survivors_answered(names, dead_name)

    async def _check_survivors_answered(self, hub_names: list[str], dead_name: str) -> None:
        """Raise ConflictError unless each of `hub_names` has caught up with all hubs but `dead_name`."""
        links = [link for link in self._links if link.name in hub_names]
        statuses = await call_each(links, GetStatus(), SYNC_TIMEOUT_SECONDS)
        unanswered = {name: item.unanswered_hubs for name, item in statuses.items() if isinstance(item, HubStatus)}
        unanswered[self._node.name] = self._catch_up.list_awaited_hubs()
        if names := [name for name in hub_names if name not in unanswered or set(unanswered[name]) - {dead_name}]:
            raise ConflictError(
                f"The catch-up of {', '.join(names)} also lacks answers of hubs other than {dead_name}. "
                "Nothing was changed. Run the command again when they are connected."
            )

    async def _sync_with_survivors(self, dead_name: str) -> None:
        """Return once two survivors hold every record, so that R2 still holds after the removal."""
        missing_names = await catch_up_with_members(self._node, lambda name: name == dead_name)
        heads = self._node.catalog.vector.heads | self._node.catalog.pending_heads
        if other_names := [name for name in missing_names if name != dead_name]:
            cause = f"These hubs are also down, cut off, starting or recovering: {', '.join(other_names)}"
        elif missing_names:
            cause = f"{dead_name} has not synced since another hub was removed without a check"
        elif not await self._links.changed.wait_until(
            lambda: any(link.name != dead_name and covers(link.heads or {}, heads) for link in self._links),
            SYNC_TIMEOUT_SECONDS,
        ):
            cause = f"No other hub has caught up with {self._node.name}"
        else:
            return
        raise ConflictError(
            f"{cause}. So {dead_name} may hold the last copy of segments and prunes that no ready hub lists. "
            f"{ABANDON_REMEDY}"
        )

    async def _advance_scan(self, scan: _Scan, dead_name: str) -> None:
        if not scan.unhashed and scan.position is not None:
            adds, scan.position = self._catalog.list_page(scan.position, bool)
            scan.checked_count += len(adds)
            survey = await self._surveyor.survey_hubs([add.id for add in adds])
            # P2: two replicas on survivors tolerate damage to either. A single one must prove that it is intact.
            scan.unhashed = [add for add in adds if survey.count_ready_holders(add.id, dead_name) < COPY_COUNT]
        results = await self._surveyor.verify_first_batch(scan.unhashed)
        scan.unhashed = [add for add in scan.unhashed if add.id not in results]
        unheld_ids = [segment_id for segment_id, is_intact in results.items() if not is_intact]
        scan.last_copy_count += len(self._catalog.look_up(unheld_ids).adds)
