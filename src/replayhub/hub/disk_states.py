"""Remembers how far the disk of every other node has advanced, so that a node can detect its rollback (R12, R16)."""

import contextlib
from collections.abc import Callable

from replayhub.catalog.database import Database
from replayhub.errors import StorageFullError
from replayhub.node.links import HubLink, HubLinks
from replayhub.transport.messages.recovery import DiskState, SwapDiskState, WitnessedDisk
from replayhub.transport.service import Principal


class ProgressFilter:
    """Selects the commits of this hub that its peers must store: those that change `get_contents()`.

    Storing a peer's state is a commit too, so hubs that reported every commit would never become idle.
    """

    def __init__(self, get_contents: Callable[[], object]) -> None:
        self._get_contents = get_contents
        self._reported_contents: dict[str, object] = {}

    def consume_change(self, link: HubLink) -> bool:
        """Return whether the contents have changed since the previous call for `link`."""
        previous, current = self._reported_contents.get(link.name), self._get_contents()
        self._reported_contents[link.name] = current
        return current != previous


class DiskStates:
    """The hub neither orders nor interprets states. A forged one costs its node one recovery, and is then replaced."""

    def __init__(self, database: Database, links: HubLinks) -> None:
        self._database = database
        self._links = links
        self._states: dict[str, DiskState] = {}

    async def handle_swap(self, principal: Principal, request: SwapDiskState) -> WitnessedDisk:
        key = f"disk_state/{principal.name}"
        stored = self._states.get(key) or self._database.get_value(key, DiskState)
        synced = self._links.get_link(principal.name).witnessed_disk if principal.role == "hub" else None
        if stored is None or stored == request.expected:
            self._states[key] = request.state
            with contextlib.suppress(StorageFullError):  # Full hubs must not keep other nodes from starting.
                await self._database.set_value(key, request.state)
        return WitnessedDisk(stored, synced)
