"""Copies of the disk states that nodes stored at this hub's peers. They reveal a rollback while that peer is down."""

from replayhub.catalog.database import Database, Transaction
from replayhub.concurrency import Signal
from replayhub.transport.messages.recovery import MAX_STATE_COPY_COUNT, DiskState


class DiskStateCopies:
    """Only a node can order the states of its processes, so the latest state of each recent process is kept."""

    def __init__(self, database: Database) -> None:
        self._database = database
        self._unwritten: dict[str, list[DiskState]] = {}
        self._changed = Signal()

    def list_states(self, node_name: str) -> list[DiskState]:
        key = f"disk_state_copies/{node_name}"
        return self._unwritten.get(key) or self._database.get_value(key, list[DiskState]) or []

    def add_state(self, node_name: str, state: DiskState) -> None:
        states = {(item.version.generation, item.version.incarnation): item for item in self.list_states(node_name)}
        previous = states.pop((state.version.generation, state.version.incarnation), None)
        if previous is None or previous.version.commit_count < state.version.commit_count:
            self._unwritten[f"disk_state_copies/{node_name}"] = [*states.values(), state][-MAX_STATE_COPY_COUNT:]
            self._changed.notify()

    def restore_states(self, node_name: str, states: list[DiskState]) -> None:
        """Skip the known `states`: adding one again after its eviction would evict a later one."""
        known_states = self.list_states(node_name)
        for state in states:
            if state not in known_states:
                self.add_state(node_name, state)

    async def write_changes(self) -> None:
        """Wait for changes, and store them. No request waits for this, so a stalled or full disk delays none."""
        await self._changed.wait_until(lambda: self._unwritten)
        values = dict(self._unwritten)

        def write_values(transaction: Transaction) -> None:
            for key, states in values.items():
                transaction.set_value(key, states)

        await self._database.write(write_values)
        self._unwritten = {key: states for key, states in self._unwritten.items() if states is not values.get(key)}
