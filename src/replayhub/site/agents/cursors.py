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
from replayhub.transport.messages.agent import OpenNumber
from replayhub.transport.messages.replication import MAX_FENCED_SESSION_COUNT, SHORT_SESSION_ID_LENGTH, RemovedIds

_SCHEMA = """
CREATE TABLE IF NOT EXISTS cursors (
    agent TEXT PRIMARY KEY, handed BLOB NOT NULL, delivered BLOB NOT NULL, committed BLOB NOT NULL,
    details BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS removed_agents (agent TEXT PRIMARY KEY, handed BLOB NOT NULL, fenced BLOB NOT NULL);
"""
WILDCARD_PREFIX = "*"  # Of an element of `fenced_session_ids` that is no session ID. A valid name cannot contain it.
PRESUMPTION_KEY = "is_presuming"
KNOWN_NAMES_KEY = "known_agent_names"
REPORTED_CREATION_IDS_KEY = "reported_creation_ids"
REMOVED_IDS_KEY_PREFIX = "removed_ids/"  # The agent name follows it.
MAX_STORED_REMOVED_ID_COUNT = 1000  # Of each kind, for one agent name.

_IdsByAgent = dict[str, tuple[str, ...]]


def shorten_session_id(session_id: str) -> str:
    """Return the form in which ended sessions are stored and mirrored. A second application changes nothing."""
    if len(session_id) <= SHORT_SESSION_ID_LENGTH or session_id.startswith(WILDCARD_PREFIX):
        return session_id
    return blake3(session_id.encode()).hexdigest(SHORT_SESSION_ID_LENGTH // 2)


class Session(msgspec.Struct, frozen=True):
    """The one process that may use an agent name, from its open or latest load."""

    id: str
    batch_number: int = 0
    batch: dict[str, bool] = {}  # The `redelivered` flag of each ID in batch `batch_number`, for a retry.
    is_provisional: bool = False  # It took its cursor from an unchecked disk, and has had no batch since.
    continued_id: str | None = None  # The short ID of the first session that its process reopened on an unchecked disk.
    continued_number: OpenNumber | None = None  # That of `continued_id`, if a checked disk opened it.
    inherited_load: "Session | None" = None  # If provisional, that of the session which it replaced.
    # By segment ID, the short session ID that identifies the process which rejected it on an unchecked disk.
    rejecter_ids: dict[str, str] = {}

    def get_unchecked_load(self) -> "Session | None":
        """Return the session that loaded the cursor of this one from its own checkpoint, on an unchecked disk."""
        if self.is_provisional:
            return self.inherited_load
        return self if self.continued_id else None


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
    owner_id: str | None = None  # The short ID of the latest session. Unlike `session`, it outlasts a recovery.
    creation_id: str | None = None  # That of the first session. It differs between agents that reuse one name.
    revision: int = 0  # Counts the changes of `committed`.
    committer_id: str | None = None  # The short ID of the latest session that changed or loaded `committed`.
    open_count: int = 0  # Counts the sessions of the agent `creation_id`.
    alias_ids: tuple[str, ...] = ()  # Other values of `creation_id` that this agent has presented, as after a rebuild.
    implies_publications: bool = False  # It was stored before 0.3.0, and `OwnSegments` has yet to convert it.

    def with_alias(self, creation_id: str | None) -> "Cursor":
        if not creation_id or creation_id == self.creation_id:
            return self
        return replace(self, alias_ids=merge_session_ids([shorten_session_id(creation_id), *self.alias_ids]))

    def with_committed(self, committed: DotSet, session_id: str) -> "Cursor":
        revision = self.revision + (committed != self.committed)
        return replace(self, committed=committed, revision=revision, committer_id=shorten_session_id(session_id))

    def has_fenced(self, session_id: str) -> bool:
        return shorten_session_id(session_id) in self.fenced_session_ids

    def list_session_ids(self) -> tuple[str, ...]:
        """Return the `fenced_session_ids` that apply once the latest session has ended."""
        return merge_session_ids([self.owner_id, *self.fenced_session_ids])


def is_displaced(number: OpenNumber | None, creation_id: str | None, open_count: int) -> bool:
    """Return whether the agent `creation_id`, at `open_count`, has had too many opens to list the session `number`."""
    if number is None or number.creation_id != creation_id:
        return False
    return number.open_count + MAX_FENCED_SESSION_COUNT <= open_count


def merge_session_ids(session_ids: Iterable[str | None]) -> tuple[str, ...]:
    """Return the first MAX_FENCED_SESSION_COUNT distinct `session_ids`, without wildcards."""
    distinct_ids = dict.fromkeys(key for key in session_ids if key and not key.startswith(WILDCARD_PREFIX))
    return tuple(distinct_ids)[:MAX_FENCED_SESSION_COUNT]


class _Details(msgspec.Struct, array_like=True):
    """The fields of `Cursor` other than its dot sets. Rows of earlier releases lack those with a default."""

    session: Session | None
    fenced_session_ids: tuple[str, ...]
    rejections: dict[str, str]
    last_pull_time: float | None
    owner_id: str | None = None
    creation_id: str | None = None
    revision: int = 0
    committer_id: str | None = None
    open_count: int = 0
    alias_ids: tuple[str, ...] = ()
    implies_publications: bool = True

    def __post_init__(self) -> None:
        self.fenced_session_ids = tuple(map(shorten_session_id, self.fenced_session_ids))
        self.owner_id = shorten_session_id(self.session.id) if self.session else self.owner_id


def _decode_fenced_ids(data: bytes) -> tuple[str, ...]:
    return tuple(map(shorten_session_id, msgspec.msgpack.decode(data, type=tuple[str, ...])))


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
        """R16: a name that is new here may have been in use on a disk that was lost."""
        if cursor := self.by_agent.get(agent_name):
            return cursor
        cursor = Cursor(
            agent_name,
        )
        sql = "SELECT handed, fenced FROM removed_agents WHERE agent = ?"
        for handed, fenced in self._database.query(sql, agent_name):
            fenced_ids = _decode_fenced_ids(fenced)
            cursor = replace(cursor, handed=cursor.handed | DotSet.deserialize(handed), fenced_session_ids=fenced_ids)
        return cursor

    def read_removed_session_ids(self, agent_name: str) -> set[str]:
        """Return the known session IDs of the removed agents of this name. The name may be in use again."""
        rows = self._database.query("SELECT fenced FROM removed_agents WHERE agent = ?", agent_name)
        return {session_id for (fenced,) in rows for session_id in _decode_fenced_ids(fenced)}

    def is_removed(self, agent_name: str) -> bool:
        sql = "SELECT 1 FROM removed_agents WHERE agent = ?"
        return agent_name not in self.by_agent and bool(self._database.query(sql, agent_name))

    def check_not_removed(self, agent_name: str, session_id: str | None) -> None:
        """Raise AgentFencedError if `session_id` is known to precede a removal, even if the name is in use again."""
        if session_id is None:
            return
        short_id, cursor = shorten_session_id(session_id), self.by_agent.get(agent_name)
        if cursor and cursor.owner_id == short_id:
            return
        if short_id in {*self.read_removed_session_ids(agent_name), *self.read_removed_ids(agent_name).session_ids}:
            raise AgentFencedError(f"Agent {agent_name} was removed from its site.")

    def read_removed_ids(self, agent_name: str) -> RemovedIds:
        """Unlike a row of `removed_agents`, the result covers earlier removals, and those that a report names."""
        return self._database.get_value(REMOVED_IDS_KEY_PREFIX + agent_name, RemovedIds) or RemovedIds()

    async def add_removed_ids(self, agent_name: str, removed: RemovedIds) -> None:
        if removed != RemovedIds():
            await self._database.write(lambda transaction: _add_removed_ids(transaction, agent_name, removed))

    def has_lost_cursor(self, agent_name: str) -> bool:
        """Return whether a name without a cursor was in use before a recovery, and has not been removed."""
        known_names = self._database.get_value(KNOWN_NAMES_KEY, list[str]) or []
        return agent_name in known_names and not self.is_removed(agent_name)

    async def add_known_names(self, agent_names: set[str]) -> None:
        known_names = self._database.get_value(KNOWN_NAMES_KEY, list[str]) or []
        if not agent_names.issubset([*known_names, *self.by_agent]):
            await self._database.set_value(KNOWN_NAMES_KEY, sorted(agent_names.union(known_names)))

    async def add_reported_creation_ids(self, pairs: Iterable[tuple[str, str]]) -> None:
        """Store (agent name, creation ID) `pairs`. The agents that they identify precede every later removal."""
        by_agent = self._database.get_value(REPORTED_CREATION_IDS_KEY, _IdsByAgent) or {}
        for name, creation_id in pairs:
            by_agent[name] = merge_session_ids([creation_id, *by_agent.get(name, ())])
        if by_agent:
            await self._database.set_value(REPORTED_CREATION_IDS_KEY, by_agent)

    def read_removals(self, limit: int) -> dict[str, tuple[str, ...]]:
        """Return the known session IDs, latest first, of each of the latest `limit` removed agents."""
        sql = """
        SELECT agent, fenced FROM removed_agents WHERE agent NOT IN (SELECT agent FROM cursors)
        ORDER BY rowid DESC LIMIT ?
        """
        rows = self._database.query(sql, limit)
        return {name: merge_session_ids(_decode_fenced_ids(fenced)) for name, fenced in rows}

    async def remove(self, cursor: Cursor) -> None:
        """R14: `handed` outlives the cursor, so a later use of the name gets nothing twice as unseen."""

        def remove_cursor(transaction: Transaction) -> None:
            row = cursor.agent, cursor.handed.serialize(), msgspec.msgpack.encode(cursor.fenced_session_ids)
            transaction.execute("INSERT OR REPLACE INTO removed_agents VALUES (?, ?, ?)", *row)
            transaction.execute("DELETE FROM cursors WHERE agent = ?", cursor.agent)
            creation_ids = (cursor.creation_id or "", *cursor.alias_ids) if cursor.agent in self.by_agent else ()
            if cursor.agent in (reported_ids := transaction.get_value(REPORTED_CREATION_IDS_KEY, _IdsByAgent) or {}):
                creation_ids += reported_ids.pop(cursor.agent)
                transaction.set_value(REPORTED_CREATION_IDS_KEY, reported_ids)
            removed = RemovedIds(merge_session_ids(cursor.fenced_session_ids), creation_ids)
            _add_removed_ids(transaction, cursor.agent, removed)
            transaction.on_commit(lambda: self.by_agent.pop(cursor.agent, None))

        await self._database.write(remove_cursor)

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

    async def save(self, cursors: Iterable[Cursor]) -> None:
        """Replace `cursors` atomically. Memory changes only once the disk has."""
        by_agent = {cursor.agent: cursor for cursor in cursors}

        def write_cursors(transaction: Transaction) -> None:
            rows = map(_encode_cursor, by_agent.values())
            transaction.execute_many("INSERT OR REPLACE INTO cursors VALUES (?, ?, ?, ?, ?)", rows)
            transaction.on_commit(lambda: self.by_agent.update(by_agent))

        await self._database.write(write_cursors)


def _add_removed_ids(transaction: Transaction, agent_name: str, removed: RemovedIds) -> None:
    """The last session of each removed agent precedes all others, because a report has space for only a few."""
    key = REMOVED_IDS_KEY_PREFIX + agent_name
    stored = transaction.get_value(key, RemovedIds) or RemovedIds()
    session_ids = *removed.session_ids[:1], *stored.session_ids, *removed.session_ids
    merged = [tuple(dict.fromkeys(ids)) for ids in (session_ids, removed.creation_ids + stored.creation_ids)]
    transaction.set_value(key, RemovedIds(*(ids[:MAX_STORED_REMOVED_ID_COUNT] for ids in merged)))


def _encode_cursor(cursor: Cursor) -> tuple[str | bytes, ...]:
    details = _Details(*(getattr(cursor, name) for name in _Details.__struct_fields__))
    dot_sets = cursor.handed, cursor.delivered, cursor.committed
    return cursor.agent, *(dot_set.serialize() for dot_set in dot_sets), msgspec.msgpack.encode(details)
