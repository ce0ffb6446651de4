"""Remembers how far the disk of every other node has advanced, so that a node can detect its rollback (R12, R16)."""

import contextlib

from replayhub.catalog.database import Database
from replayhub.errors import StorageFullError
from replayhub.hub.recovery.disk_state_copies import DiskStateCopies
from replayhub.node.links import HubLinks
from replayhub.transport.messages.recovery import DiskState, SwapDiskState, WitnessedDisk
from replayhub.transport.service import Principal


class DiskStates:
    """The hub neither orders nor interprets states. A forged one costs its node one recovery, and is then replaced."""

    def __init__(self, database: Database, links: HubLinks) -> None:
        self.copies = DiskStateCopies(database)
        self._database = database
        self._links = links
        self._states: dict[str, DiskState | None] = {}

    def get_state(self, node_name: str) -> DiskState | None:
        if node_name not in self._states:
            self._states[node_name] = self._database.get_value(f"disk_state/{node_name}", DiskState)
        return self._states[node_name]

    def get_witnessed(self, node_name: str) -> WitnessedDisk:
        synced = next((link.witnessed_disk for link in self._links if link.name == node_name), None)
        return WitnessedDisk(self.get_state(node_name), synced, self.copies.list_states(node_name))

    async def handle_swap(self, principal: Principal, request: SwapDiskState) -> WitnessedDisk:
        witnessed = self.get_witnessed(principal.name)
        if witnessed.stored is None or witnessed.stored == request.expected:
            self._states[principal.name] = request.state
            with contextlib.suppress(StorageFullError):  # Full hubs must not keep other nodes from starting.
                await self._database.set_value(f"disk_state/{principal.name}", request.state)
        return witnessed
