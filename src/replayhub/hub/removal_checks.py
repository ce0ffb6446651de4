"""What must hold before a hub is removed: its replicas fit on the others, or none of them is a last copy (R13)."""

import math
from dataclasses import dataclass

from replayhub.catalog.catalog import Catalog
from replayhub.concurrency import get_time
from replayhub.errors import ConflictError, OverloadedError
from replayhub.hub.survey import Surveyor
from replayhub.node.links import HubLinks
from replayhub.store.files import CATALOG_RESERVE_BYTES
from replayhub.transport.messages.status import HubStatus
from replayhub.units import format_count

SCAN_STEP_SECONDS = 3.0
SCAN_LIFETIME_SECONDS = 30.0  # After this long without a request, a scan's findings are out of date.
SYNC_TIMEOUT_SECONDS = 5.0
ABANDON_REMEDY = "Nothing was changed. Start the hubs that are down, or pass --abandon-last-copies."


def get_replica_capacity(hub: HubStatus, *, may_prune: bool) -> float:
    """Return how many bytes of replicas `hub` can hold. With `may_prune`, a cap that its disk can hold is no limit."""
    disk_bytes = hub.replica_bytes + max(0, hub.free_bytes + hub.cache_bytes - CATALOG_RESERVE_BYTES)
    if hub.storage_cap is None or hub.storage_cap > disk_bytes:
        return disk_bytes
    return math.inf if may_prune else hub.storage_cap


@dataclass
class _Scan:
    sessions: dict[str, int]  # Of the other hubs' processes. A restarted one may have lost what it reported.
    position: int | None = 0
    checked_count: int = 0
    last_copy_count: int = 0
    time: float = 0.0


class LastCopyCheck:
    def __init__(self, catalog: Catalog, links: HubLinks, surveyor: Surveyor) -> None:
        self._catalog = catalog
        self._links = links
        self._surveyor = surveyor
        self._scans: dict[str, _Scan] = {}

    async def check_dead_hub(self, dead_name: str) -> None:
        """Raise ConflictError unless every saved segment has a replica on a hub other than `dead_name`.

        A large catalog takes several calls. All but the last raise OverloadedError.
        """
        await self._sync_with_survivors(dead_name)
        sessions = {link.name: link.session for link in self._links if link.name != dead_name}
        scan, start_time = self._scans.pop(dead_name, None), get_time()
        if scan is None or scan.sessions != sessions or start_time - scan.time > SCAN_LIFETIME_SECONDS:
            scan = _Scan(sessions)
        while scan.position is not None:
            if get_time() - start_time > SCAN_STEP_SECONDS:
                scan.time, self._scans[dead_name] = get_time(), scan
                raise OverloadedError(f"Looking for last copies: {scan.checked_count:,} segments checked so far.")
            adds, scan.position = self._catalog.list_page(scan.position, bool)
            scan.checked_count += len(adds)
            scan.last_copy_count += len(await self._find_unheld([add.id for add in adds]))
        if scan.last_copy_count:
            count = format_count(scan.last_copy_count, "segment")
            raise ConflictError(f"{dead_name} may hold the last copy of {count}. {ABANDON_REMEDY}")

    async def _sync_with_survivors(self, dead_name: str) -> None:
        """R2: every add is on two hubs, so this hub lists every saved segment after a sync with all members but one."""
        counts = {link: link.exchange_count for link in self._links if link.name != dead_name}

        def list_silent_names() -> list[str]:
            return [link.name for link, count in counts.items() if not link.get_sync_after(count)]

        if not await self._links.changed.wait_until(lambda: not list_silent_names(), SYNC_TIMEOUT_SECONDS):
            raise ConflictError(
                f"{', '.join(list_silent_names())} did not answer either, so {dead_name} may hold the last copy of "
                f"segments, including some that no running hub lists. {ABANDON_REMEDY}"
            )

    async def _find_unheld(self, segment_ids: list[str]) -> list[str]:
        for _ in range(2):  # One survey can miss a copy that is moving.
            survey = await self._surveyor.survey_hubs(segment_ids)
            segment_ids = list(self._catalog.look_up(key for key in segment_ids if not survey.count_replicas(key)).adds)
        return segment_ids
