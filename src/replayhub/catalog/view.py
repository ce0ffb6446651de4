"""Queries on the catalog. They return only records in effect, and refuse to answer from a damaged row."""

import asyncio
import itertools
from collections.abc import AsyncIterator, Callable, Collection, Iterable
from dataclasses import dataclass, field

import msgspec

from replayhub.catalog import rows
from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.database import Database, Reader
from replayhub.catalog.id_index import IdIndex
from replayhub.catalog.records import Add, Dot, Kind, Prune, decode_add, decode_prune, get_kind, get_stored_size
from replayhub.catalog.settings import Setting, Settings
from replayhub.catalog.vectors import Heads, VersionVector
from replayhub.concurrency import BackgroundPacer, Signal
from replayhub.errors import SegmentPrunedError, UnavailableError
from replayhub.names import is_publisher

PAGE_POSITION_COUNT = 2048


class CatalogDamagedError(UnavailableError):
    """A row that the request depends on is lost or altered. Its repair has been scheduled."""


class Totals(msgspec.Struct, frozen=True):
    live_count: int = 0
    live_bytes: int = 0  # Stored bytes, of one copy.
    compression_gain_bytes: int = 0

    @classmethod
    def from_adds(cls, adds: Collection[Add]) -> "Totals":
        """Return the totals of the one segment that `adds` name, if there are any."""
        stored_size = get_stored_size(adds)
        return cls(min(1, len(adds)), stored_size, max((add.size for add in adds), default=0) - stored_size)

    @classmethod
    def from_segments(cls, adds: Collection[Add]) -> "Totals":
        """Return the totals of `adds` that all name different segments."""
        stored_bytes = sum([add.compressed_size or add.size for add in adds])
        return cls(len(adds), stored_bytes, sum([add.size for add in adds]) - stored_bytes)

    @property
    def decoded_bytes(self) -> int:
        return self.live_bytes + self.compression_gain_bytes


@dataclass(slots=True)
class Lookup:
    """What the catalog holds for some IDs. An ID that is in neither mapping is unknown."""

    adds: dict[str, dict[int, Add]] = field(default_factory=dict)  # For each live ID, its adds by position.
    prunes: dict[str, Prune] = field(default_factory=dict)
    damaged_adds: list[tuple[str, int]] = field(default_factory=list)  # With `skip_damaged_adds`: IDs and positions.


def select_publications(adds: dict[int, Add]) -> dict[int, Add]:
    """Return those of a segment's `adds` that name a publisher, or all if none does. Earlier releases wrote others."""
    return {position: add for position, add in adds.items() if is_publisher(add.site, add.agent)} or adds


class CatalogView:
    def __init__(self, database: Database, initial_settings: Iterable[Setting]) -> None:
        database.create_tables(rows.SCHEMA)
        database.protect_table("streams")
        self.database = database
        self.id_index = IdIndex(database)
        self.changed = Signal()
        self.scan_pacer = BackgroundPacer()  # For the tasks that read the whole catalog.
        # Returns the position of each imported add by its `replaced_dot`. Only a site indexes them.
        self.find_replacements: Callable[[], dict[Dot, int]] = dict
        self.settings = Settings(initial_settings)
        self.vector = VersionVector()  # The records in effect.
        self.pending_heads: Heads = {}  # Streams with records that only this hub is known to store.
        self.add_positions = BitMap64()  # Every add in effect, collected or not.
        self.damaged_positions = BitMap64()
        self.reserved_heads: Heads = {}  # Q5: adds that a site's cursors name, which may be only on absent hubs.
        self._stream_numbers: dict[int, int] = {}
        self._stream_ids: dict[int, int] = {}
        for stream_row in database.query("SELECT number, id, stored_head, effective_head FROM streams ORDER BY number"):
            self._register_stream(*stream_row[:2])
            self._publish_heads(*stream_row[1:])
        for stream, head in self.get_heads(Kind.SETTING).items():
            for body in filter(None, self.read_intact(self.get_positions(stream, 1, head)).values()):
                self.settings.apply_encoded(body)

    def _register_stream(self, number: int, stream: int) -> None:
        self._stream_numbers[stream] = number
        self._stream_ids[number] = stream

    def _publish_heads(self, stream: int, stored_head: int, effective_head: int) -> None:
        self.vector.advance(stream, effective_head)
        self.pending_heads.pop(stream, None)
        if stored_head > effective_head:
            self.pending_heads[stream] = stored_head
        if get_kind(stream) == Kind.ADD:
            positions = self.get_positions(stream, 1, effective_head)
            self.add_positions.add_range(positions.start, positions.stop)
        self.changed.notify()

    def get_heads(self, kind: Kind) -> Heads:
        return {stream: head for stream, head in self.vector.heads.items() if get_kind(stream) == kind}

    def list_streams(self, kind: Kind) -> list[int]:
        """Return the streams that have positions, including those without a record in effect."""
        return sorted(stream for stream in self._stream_numbers if get_kind(stream) == kind)

    def get_positions(self, stream: int, first_sequence: int, last_sequence: int) -> range:
        start = self.get_position(Dot(stream, first_sequence))
        return range(start, start + last_sequence - first_sequence + 1)

    def get_position(self, dot: Dot) -> int:
        return rows.create_position(self._stream_numbers[dot.stream], dot.sequence)

    def get_dot(self, position: int) -> Dot:
        number, sequence = rows.split_position(position)
        return Dot(self._stream_ids[number], sequence)

    def get_kind_at(self, position: int) -> int:
        return get_kind(self._stream_ids[position >> rows.SEQUENCE_BITS])

    def is_in_effect(self, dot: Dot) -> bool:
        return 0 < dot.sequence <= self.vector.heads.get(dot.stream, 0)

    def get_totals(self, reader: Reader | None = None) -> Totals:
        return (reader or self.database).get_value("catalog_totals", Totals) or Totals()

    @property
    def has_damaged_settings(self) -> bool:
        return any(self.get_kind_at(position) == Kind.SETTING for position in self.damaged_positions)

    def read_intact(self, positions: Collection[int], reader: Reader | None = None) -> rows.Bodies:
        """Return the records and gaps at `positions`, except damaged ones, whose repair it schedules."""
        bodies = rows.read_bodies(reader or self.database, positions)
        if len(bodies) < len(positions):
            self.damaged_positions.update([position for position in positions if position not in bodies])
        return bodies

    def read_bodies(self, positions: Collection[int], reader: Reader | None = None) -> rows.Bodies:
        """Return the record or gap at each of `positions`, or raise CatalogDamagedError."""
        bodies = self.read_intact(positions, reader)
        if len(bodies) < len(positions):
            raise CatalogDamagedError("Catalog rows are damaged and are being repaired from other hubs. Retry.")
        return bodies

    def read_adds(self, positions: Collection[int]) -> dict[int, Add]:
        """Return the adds of live segments among `positions`."""
        return {position: decode_add(body) for position, body in self.read_bodies(positions).items() if body}

    def look_up(
        self, segment_ids: Iterable[str], reader: Reader | None = None, *, skip_damaged_adds: bool = False
    ) -> Lookup:
        result = Lookup()
        matches = self.id_index.search(reader or self.database, list(segment_ids))
        if not matches:
            return result
        positions = {position for _, position in matches}
        prune_positions = {position for position in positions if self.get_kind_at(position) == Kind.PRUNE}
        prune_bodies = self.read_bodies(prune_positions, reader) if prune_positions else {}
        prunes = {position: decode_prune(body) for position, body in prune_bodies.items() if body}
        read_add_bodies = self.read_intact if skip_damaged_adds else self.read_bodies
        add_bodies = read_add_bodies(positions - prune_positions, reader)
        for segment_id, position in matches:
            if prune := prunes.get(position):
                if prune.contains(bytes.fromhex(segment_id)):
                    result.prunes[segment_id] = prune
            elif position not in add_bodies:
                result.damaged_adds.append((segment_id, position))
            elif (body := add_bodies[position]) and (add := decode_add(body)).id == segment_id:
                result.adds.setdefault(segment_id, {})[position] = add
        return result

    def get_prefix_page(self, offset: int, entry_count: int) -> tuple[range, int | None]:
        """Return the prefixes from `offset` on that have about `entry_count` index entries, and the next offset.

        IDs are hashes, and each add leaves one entry: its own, or that of its prune.
        """
        stop = offset + len(rows.PREFIXES) * entry_count // max(1, len(self.add_positions))
        return rows.PREFIXES[offset:stop], stop if stop < len(rows.PREFIXES) else None

    def get_add(self, segment_id: str) -> Add | None:
        """Return an add of a live segment, or None for an unknown ID. Raise SegmentPrunedError for a pruned one."""
        lookup = self.look_up([segment_id])
        if prune := lookup.prunes.get(segment_id):
            raise SegmentPrunedError(f"Segment {segment_id} was pruned by {prune.actor}: {prune.reason!r}.")
        return next(iter(select_publications(lookup.adds.get(segment_id, {})).values()), None)

    def check_not_pruned(self, segment_id: str) -> None:
        self.get_add(segment_id)

    def list_page(
        self, start_position: int, matches: Callable[[Add], bool] = lambda _add: True
    ) -> tuple[list[Add], int | None]:
        """Return a page, possibly empty, with one matching add for each live segment, and the next page's start."""
        positions = list(itertools.islice(self.add_positions.iter_equal_or_larger(start_position), PAGE_POSITION_COUNT))
        if not positions:
            return [], None
        adds = self.read_listed_adds(positions, matches)
        return list(adds.values()), positions[-1] + 1 if len(positions) == PAGE_POSITION_COUNT else None

    def read_listed_adds(
        self, positions: list[int], matches: Callable[[Add], bool] = lambda _add: True
    ) -> dict[int, Add]:
        """Like `read_adds` for sorted `positions`, without the further adds of a segment that has several."""
        return self.select_listed_adds(
            self.read_sorted_adds(positions), range(positions[0], positions[-1] + 1), matches
        )

    def read_sorted_adds(self, positions: list[int]) -> dict[int, Add]:
        """Like `read_adds`, with a range scan if the sorted `positions` are consecutive."""
        span = range(positions[0], positions[-1] + 1)
        return self.read_adds(span if len(span) == len(positions) else positions)

    def select_listed_adds(
        self, adds: dict[int, Add], span: range, matches: Callable[[Add], bool] = lambda _add: True
    ) -> dict[int, Add]:
        """Return the matching `adds`, which lie in `span`, without the further adds of a segment that has several."""
        adds = {position: add for position, add in adds.items() if matches(add)}
        unattributed = {position for position, add in adds.items() if not is_publisher(add.site, add.agent)}
        for position in rows.find_duplicates(self.database, span) & adds.keys() | unattributed:
            if position != self._select_listed_position(adds[position].id, matches):
                del adds[position]
        return adds

    def list_duplicated_segments(self, positions: list[int]) -> list[dict[int, Add]]:
        """Return all adds, by position, of each segment that has a further add among the sorted `positions`."""
        duplicates = rows.find_duplicates(self.database, range(positions[0], positions[-1] + 1))
        adds = self.read_adds(duplicates.intersection(positions)).values() if duplicates else ()
        return list(self.look_up({add.id for add in adds}).adds.values()) if adds else []

    def _select_listed_position(self, segment_id: str, matches: Callable[[Add], bool]) -> int | None:
        """Choose among the matching adds of a segment: the one not marked as a duplicate, else the lowest."""
        adds = select_publications(self.look_up([segment_id]).adds.get(segment_id, {}))
        return min(
            sorted(position for position, add in adds.items() if matches(add)),
            key=lambda position: len(rows.find_duplicates(self.database, range(position, position + 1))),
            default=None,
        )

    async def iterate_pages(self) -> AsyncIterator[list[Add]]:
        """Yield every live segment, and let other tasks run between pages."""
        position: int | None = 0
        while position is not None:
            adds, position = self.list_page(position)
            yield adds
            await asyncio.sleep(0)
