"""The durable cursor of each agent (R14, R15)."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace

import msgspec
from blake3 import blake3

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.database import Database, Transaction
from replayhub.catalog.dot_sets import DotSet
from replayhub.catalog.records import Add
from replayhub.concurrency import KeyedLock
from replayhub.errors import AgentFencedError
from replayhub.transport.messages.replication import (
    MAX_RETIRED_OPEN_COUNT,
    SHORT_SESSION_ID_LENGTH,
    AgentTickets,
    format_ticket,
)

_SCHEMA = """
CREATE TABLE IF NOT EXISTS cursors (
    agent TEXT PRIMARY KEY, handed BLOB NOT NULL, delivered BLOB NOT NULL, committed BLOB NOT NULL,
    details BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS removed_agents (agent TEXT PRIMARY KEY, handed BLOB NOT NULL, fenced BLOB NOT NULL);
"""
PRESUMPTION_KEY = "is_presuming"
KNOWN_NAMES_KEY = "known_agent_names"
REMOVED_IDS_KEY_PREFIX = "removed_ids/"  # Only releases before 0.3.0 write these values. The agent name follows it.
MAX_FENCED_SESSION_COUNT = MAX_RETIRED_OPEN_COUNT  # Of one agent.
FIRST_TICKET = format_ticket(0, 0)


def shorten_session_id(session_id: str) -> str:
    """Return the form in which ended sessions are stored and mirrored. A second application changes nothing."""
    if len(session_id) <= SHORT_SESSION_ID_LENGTH:
        return session_id
    return blake3(session_id.encode()).hexdigest(SHORT_SESSION_ID_LENGTH // 2)


class Session(msgspec.Struct, frozen=True):
    """The one process that may use an agent name, from its open or latest load."""

    id: str
    batch_number: int = 0
    batch: dict[str, bool] = {}  # The `redelivered` flag of each ID in batch `batch_number`, for a retry.


@dataclass(frozen=True)
class Cursor:
    """Invariant: `committed` is a subset of `delivered`, which is one of `handed`, apart from skipped segments.

    Rejected and pruned dots join `delivered` when a pull passes them, which keeps the sets compact.
    """

    agent: str
    handed: DotSet = field(default_factory=DotSet)  # Never shrinks.
    delivered: DotSet = field(default_factory=DotSet)  # Committed, or handed to or published by the present session.
    committed: DotSet = field(default_factory=DotSet)
    session: Session | None = None
    fenced_session_ids: tuple[str, ...] = ()  # The latest few, so that a delayed request cannot reopen them.
    rejections: dict[str, str] = field(default_factory=dict)  # Reasons by segment ID.
    last_pull_time: float | None = None
    tickets: AgentTickets = field(default_factory=AgentTickets)
    implies_publications: bool = False  # It was stored before 0.3.0, and `OwnSegments` has yet to convert it.

    def with_tickets(self, **changes: str | tuple[str, ...] | None) -> "Cursor":
        return replace(self, tickets=msgspec.structs.replace(self.tickets, **changes))

    def has_fenced(self, session_id: str) -> bool:
        is_replaced = self.has_retired(session_id) and not self.is_owned_by(session_id)
        return is_replaced or shorten_session_id(session_id) in self.fenced_session_ids

    def has_retired(self, session_id: str) -> bool:
        return shorten_session_id(session_id) in self.tickets.retired_ids

    def with_retired(self, session_ids: list[str]) -> "Cursor":
        """Q10: record that the pending opens of `session_ids`, oldest first, are applied or replaced."""
        retired_ids = dict.fromkeys([*self.tickets.retired_ids, *map(shorten_session_id, session_ids)])
        return self.with_tickets(retired_ids=tuple(retired_ids)[-MAX_RETIRED_OPEN_COUNT:])

    def is_owned_by(self, session_id: str) -> bool:
        return shorten_session_id(session_id) == self.tickets.session_id

    def with_owner(self, ticket: str, session_id: str | None) -> "Cursor":
        """Give the name to `session_id`, and fence the previous session."""
        short_id = session_id and shorten_session_id(session_id)
        fenced_ids = [key for key in (self.tickets.session_id, *self.fenced_session_ids) if key and key != short_id]
        cursor = replace(self, fenced_session_ids=tuple(fenced_ids[:MAX_FENCED_SESSION_COUNT]))
        return cursor.with_tickets(owner=ticket, session_id=short_id)


class _Details(msgspec.Struct, array_like=True):
    """The fields of `Cursor` other than its dot sets. Rows of earlier releases lack those with a default."""

    session: Session | None
    fenced_session_ids: tuple[str, ...]
    rejections: dict[str, str]
    last_pull_time: float | None
    tickets: AgentTickets | str | None = None  # 0.2.0 stored the owner's short session ID here.
    implies_publications: bool | str | None = True  # 0.2.0 stored an ID or None here, and more fields after it.

    def __post_init__(self) -> None:
        self.fenced_session_ids = tuple(map(shorten_session_id, self.fenced_session_ids))
        self.implies_publications = self.implies_publications is not False
        if not isinstance(self.tickets, AgentTickets):
            self.tickets = AgentTickets(
                session_id=shorten_session_id(self.session.id) if self.session else self.tickets
            )


def _decode_removal(data: bytes) -> AgentTickets:
    """Releases before 0.3.0 stored a list of session IDs."""
    tickets = msgspec.msgpack.decode(data, type=AgentTickets | list[str])
    return tickets if isinstance(tickets, AgentTickets) else AgentTickets(FIRST_TICKET, FIRST_TICKET)


class CursorStore:
    def __init__(self, database: Database) -> None:
        database.create_tables(_SCHEMA)
        database.protect_table("cursors")
        database.protect_table("removed_agents")
        self.locks = KeyedLock()  # Held from the read of a cursor until its replacement is stored.
        self.by_agent: dict[str, Cursor] = {}
        # Q6: the site may have lost hand-overs of adds that it has yet to read again.
        self.is_presuming = bool(database.get_value(PRESUMPTION_KEY, bool))
        self._database = database
        data = database.get_value("presumed_handed", bytes)
        self._presumed_handed = DotSet.deserialize(data) if data else DotSet()
        for agent, handed, delivered, committed, details in database.query("SELECT * FROM cursors"):
            dot_sets = DotSet.deserialize(handed), DotSet.deserialize(delivered), DotSet.deserialize(committed)
            other_fields = msgspec.structs.asdict(msgspec.msgpack.decode(details, type=_Details))
            self.by_agent[agent] = Cursor(agent, *dot_sets, **other_fields)

    def get_or_create(self, agent_name: str) -> Cursor:
        """Q6: a name that is new here may have been in use on a disk that was lost."""
        if cursor := self.by_agent.get(agent_name):
            return cursor
        sql = "SELECT handed, fenced FROM removed_agents WHERE agent = ?"
        for handed, tickets in self._database.query(sql, agent_name):
            return Cursor(agent_name, DotSet.deserialize(handed), tickets=_decode_removal(tickets))
        return Cursor(agent_name)

    def is_removed(self, agent_name: str) -> bool:
        return agent_name not in self.by_agent and bool(self.get_or_create(agent_name).tickets.removal)

    def check_not_removed(self, agent_name: str, ticket: str) -> None:
        """Raise AgentFencedError if `ticket` precedes a removal, even if the name is in use again."""
        if ticket and ticket < self.get_or_create(agent_name).tickets.removal:
            raise AgentFencedError(f"Agent {agent_name} was removed from its site.")

    def is_reset_since(self, cursor: Cursor, checkpoint_id: str) -> bool:
        """Return whether a removal follows a checkpoint. `checkpoint_id` is its ticket, or an older creation ID."""
        if len(checkpoint_id) == len(FIRST_TICKET):
            return checkpoint_id < cursor.tickets.reset
        removed = self._database.get_value(REMOVED_IDS_KEY_PREFIX + cursor.agent, tuple[list[str], list[str]])
        return bool(cursor.tickets.reset or (removed and checkpoint_id in removed[1]))

    def has_lost_cursor(self, agent_name: str) -> bool:
        """Return whether a name without a cursor was in use before a recovery, and has not been removed."""
        known_names = self._database.get_value(KNOWN_NAMES_KEY, list[str]) or []
        return agent_name in known_names and not self.is_removed(agent_name)

    async def add_known_names(self, agent_names: set[str]) -> None:
        known_names = self._database.get_value(KNOWN_NAMES_KEY, list[str]) or []
        if not agent_names.issubset(known_names):
            await self._database.set_value(KNOWN_NAMES_KEY, sorted(agent_names.union(known_names)))

    def collect_tickets(self, removal_limit: int) -> dict[str, AgentTickets]:
        """Return the tickets of all agents, and of the latest `removal_limit` removed ones."""
        sql = """
        SELECT agent, fenced FROM removed_agents WHERE agent NOT IN (SELECT agent FROM cursors)
        ORDER BY rowid DESC LIMIT ?
        """
        removed = {name: _decode_removal(data) for name, data in self._database.query(sql, removal_limit)}
        return removed | {name: cursor.tickets for name, cursor in self.by_agent.items()}

    def may_be_handed(self, cursor: Cursor, adds: Mapping[int, Add]) -> bool:
        """R14, Q6: return the `redelivered` flag of the segment with `adds`."""
        return self.is_presuming or cursor.handed.contains_segment(adds) or self._presumed_handed.contains_segment(adds)

    async def presume_handed(self, positions: BitMap64, *, is_complete: bool) -> None:
        """Count `positions` as handed to every agent. Unless `is_complete`, so does every add until the next call."""
        presumed_handed = self._presumed_handed | DotSet(positions)

        def apply_values() -> None:
            self._presumed_handed, self.is_presuming = presumed_handed, not is_complete

        def write_values(transaction: Transaction) -> None:
            transaction.set_value("presumed_handed", presumed_handed.serialize())
            transaction.set_value(PRESUMPTION_KEY, not is_complete)
            transaction.on_commit(apply_values)

        await self._database.write(write_values)

    async def save(self, cursors: Iterable[Cursor], removed: Iterable[Cursor] = ()) -> None:
        """Replace `cursors` and delete `removed` atomically. Memory changes only once the disk has.

        R14: `handed` outlives a removal, so a later use of the name gets nothing twice as unseen.
        """
        by_agent = {cursor.agent: cursor for cursor in cursors}
        removals = [(item.agent, item.handed.serialize(), msgspec.msgpack.encode(item.tickets)) for item in removed]

        def apply_cursors() -> None:
            self.by_agent.update(by_agent)
            for name, *_ in removals:
                self.by_agent.pop(name, None)

        def write_cursors(transaction: Transaction) -> None:
            rows = map(_encode_cursor, by_agent.values())
            transaction.execute_many("INSERT OR REPLACE INTO cursors VALUES (?, ?, ?, ?, ?)", rows)
            for row in removals:
                transaction.execute("INSERT OR REPLACE INTO removed_agents VALUES (?, ?, ?)", *row)
                transaction.execute("DELETE FROM cursors WHERE agent = ?", row[0])
            transaction.on_commit(apply_cursors)

        await self._database.write(write_cursors)


def _encode_cursor(cursor: Cursor) -> tuple[str | bytes, ...]:
    details = _Details(*(getattr(cursor, name) for name in _Details.__struct_fields__))
    dot_sets = cursor.handed, cursor.delivered, cursor.committed
    return cursor.agent, *(dot_set.serialize() for dot_set in dot_sets), msgspec.msgpack.encode(details)
