"""Shows each new process of a peer the last version of its disk that this hub saw, so that it notices a rollback.

No promise relies on this: a hub that misses its rollback regains its records by Q3, and its replicas by the census.
One that notices it recovers (R12), so that its partners check their replicas at once and its `storage_cap` counts as
outdated. The versions travel in the first syncs of two processes.
"""

from replayhub.catalog.database import Database
from replayhub.concurrency import repeat_forever
from replayhub.node.disk_identity import DiskIdentity
from replayhub.node.links import HubLink, HubLinks
from replayhub.transport.messages.sync import DiskVersion


class PeerWitnesses:
    def __init__(self, database: Database, links: HubLinks, disk: DiskIdentity) -> None:
        self._database = database
        self._links = links
        self._disk = disk

    async def check_version(self, link: HubLink, witnessed: DiskVersion | None) -> None:
        """An unknown generation counts only at this hub's start, because the peer's own disk may be an old one."""
        if witnessed and link.last_success_time is None:
            await self._disk.check_stored_state(witnessed, link.name)
        else:
            await self._disk.check_witness(witnessed, link.name)

    async def track_peer(self, link: HubLink) -> None:
        await repeat_forever(lambda: self._store_next_process(link))

    async def _store_next_process(self, link: HubLink) -> None:
        """The follower stores a version only with new records, which a process need not send."""
        key = f"witness/{link.name}"
        stored_process = _get_process(self._database.get_value(key, DiskVersion))
        await self._links.changed.wait_until(lambda: _get_process(link.witnessed_disk) != stored_process)
        await self._database.set_value(key, link.witnessed_disk)


def _get_process(version: DiskVersion | None) -> tuple[int, int] | None:
    return (version.generation, version.incarnation) if version else None
