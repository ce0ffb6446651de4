"""Copies of the disk states that nodes stored at this hub's peers. They reveal a rollback while that peer is down."""

from replayhub.catalog.database import Database, Transaction
from replayhub.concurrency import Signal
from replayhub.transport.messages.recovery import MAX_STATE_COPY_COUNT, DiskState


def _index_by_process(states: list[DiskState]) -> dict[tuple[int, int], DiskState]:
    return {(state.version.generation, state.version.incarnation): state for state in states}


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
        states = _index_by_process(self.list_states(node_name))
        previous = states.pop((state.version.generation, state.version.incarnation), None)
        if previous is None or previous.version.commit_count < state.version.commit_count:
            self._set_states(node_name, [*states.values(), state])

    def restore_states(self, node_name: str, states: list[DiskState]) -> None:
        """Merge a peer's copies, whose age is unknown. Evict superseded generations first, then the earliest commits.

        A disk that predates an evicted state also predates a later one that is kept, so its rollback is still found.
        """
        states = sorted([*self.list_states(node_name), *states], key=lambda state: state.version.commit_count)
        superseded = {generation for state in states for generation in state.superseded_generations}
        states.sort(key=lambda state: state.version.generation not in superseded)
        self._set_states(node_name, list(_index_by_process(states).values()))

    def _set_states(self, node_name: str, states: list[DiskState]) -> None:
        if states[-MAX_STATE_COPY_COUNT:] != self.list_states(node_name):
            self._unwritten[f"disk_state_copies/{node_name}"] = states[-MAX_STATE_COPY_COUNT:]
            self._changed.notify()

    async def write_changes(self) -> None:
        """Wait for changes, and store them. No request waits for this, so a stalled or full disk delays none."""
        await self._changed.wait_until(lambda: self._unwritten)
        values = dict(self._unwritten)

        def write_values(transaction: Transaction) -> None:
            for key, states in values.items():
                transaction.set_value(key, states)

        await self._database.write(write_values)
        self._unwritten = {key: states for key, states in self._unwritten.items() if states is not values.get(key)}
