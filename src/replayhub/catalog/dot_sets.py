"""Compressed sets of add dots, from which agents' cursors are built."""

import functools
import itertools
import zlib
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Annotated, Literal, NamedTuple

import msgspec

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.catalog import Catalog
from replayhub.catalog.records import ID_BYTES, Add, Kind, SequenceNumber, StreamId, get_kind, pack_ids
from replayhub.catalog.vectors import Heads, count_missing
from replayhub.catalog.view import CatalogView
from replayhub.errors import InvalidCheckpointError, LimitExceededError
from replayhub.names import MAX_NAME_LENGTH

MAX_FILTER_PAIR_COUNT = 1024
MAX_RESERVED_STREAM_COUNT = 1024
MAX_RESERVED_COUNT = 2**24
MAX_PORTABLE_BYTES = 16 * 1024 * 1024
MAX_PORTABLE_LIST_LENGTH = 2**18  # Of streams, and of tasks. An empty list takes 1 byte encoded, and 64 decoded.


def _create_filter_key(task: str | None, site: str | None) -> str:
    return (task or "") + (f"/{site}" if site else "")


class PullFilter(NamedTuple):
    """None stands for every task, or every site."""

    tasks: frozenset[str] | None = None
    sites: frozenset[str] | None = None

    @classmethod
    def from_names(cls, tasks: Sequence[str] | None, sites: Sequence[str] | None = None) -> "PullFilter":
        if (pair_count := len(set(tasks or ())) * len(set(sites or ()))) > MAX_FILTER_PAIR_COUNT:
            raise LimitExceededError(f"tasks and sites form {pair_count} pairs; the limit is {MAX_FILTER_PAIR_COUNT}.")
        return cls(None if tasks is None else frozenset(tasks), None if sites is None else frozenset(sites))

    def matches(self, add: Add) -> bool:
        return self.matches_group(add.task, add.site)

    def matches_group(self, task: str, site: str) -> bool:
        return (self.tasks is None or task in self.tasks) and (self.sites is None or site in self.sites)

    def list_keys(self) -> list[str]:
        tasks, sites = ([""] if names is None else sorted(names) for names in self)
        return [_create_filter_key(task, site) for task in tasks for site in sites if task or site]


@dataclass(frozen=True)
class DotSet:
    """An immutable set of adds, by local position.

    An add is a member if its position is in `any_task`, or in the entry of `by_task` for "TASK", "TASK/SITE" or
    "/SITE". Such an entry may include positions of other tasks and sites, which mean nothing there. So the set of an
    agent that filters is a few long runs, a watermark for each key, instead of one bit for each segment.
    Every add of `segment_ids` is a member too, even one that the catalog does not have yet.
    """

    any_task: BitMap64 = field(default_factory=BitMap64)
    by_task: dict[str, BitMap64] = field(default_factory=dict)
    segment_ids: frozenset[str] = frozenset()

    def contains_any(self, positions: Iterable[int], task: str, site: str | None = None) -> bool:
        bitmaps = self._list_bitmaps(task, site)
        return any(position in bitmap for position in positions for bitmap in bitmaps)

    def select_absent(self, positions: BitMap64, task: str, site: str) -> BitMap64:
        """Return those `positions` of adds with this `task` and `site` that are not in the set."""
        return positions.difference(*self._list_bitmaps(task, site))

    def _list_bitmaps(self, task: str, site: str | None) -> list[BitMap64]:
        keys = (task, _create_filter_key(task, site), _create_filter_key(None, site)) if self.by_task else ()
        return [self.any_task, *(self.by_task[key] for key in keys if key in self.by_task)]

    def contains_segment(self, adds: Mapping[int, Add]) -> bool:
        """Return whether any add of one segment is a member. Different sites may have published it."""
        if self.segment_ids and any(add.id in self.segment_ids for add in adds.values()):
            return True
        return any(self.contains_any([position], add.task, add.site) for position, add in adds.items())

    def get_covered(self, pull_filter: PullFilter) -> BitMap64:
        """Return the positions that are members if they match `pull_filter`."""
        if not (keys := pull_filter.list_keys()):
            return self.any_task
        return self.any_task | BitMap64.intersection(*(self.by_task.get(key, BitMap64()) for key in keys))

    def get_scanned(self) -> BitMap64:
        """Return the positions that are members for at least one task."""
        return self.any_task.union(*self.by_task.values())

    def with_positions(self, positions: BitMap64, pull_filter: PullFilter) -> "DotSet":
        """Return this set plus those of `positions` that match `pull_filter`."""
        if pull_filter == PullFilter():
            return self | DotSet(positions)
        return self | DotSet(by_task=dict.fromkeys(pull_filter.list_keys(), positions))

    def without_positions(self, positions: BitMap64) -> "DotSet":
        by_task = {task: members - positions for task, members in self.by_task.items()}
        return DotSet(self.any_task - positions, by_task, self.segment_ids)

    def __or__(self, other: "DotSet") -> "DotSet":
        union = DotSet(self.any_task | other.any_task, {}, self.segment_ids | other.segment_ids)
        for task in self.by_task | other.by_task:
            positions = self.by_task.get(task, BitMap64()) | other.by_task.get(task, BitMap64())
            if not positions <= union.any_task:
                union.by_task[task] = positions
        return union

    def __and__(self, other: "DotSet") -> "DotSet":
        """Return the common members, except those that the two sets have only in different fields or entries."""
        by_task = {
            key: (self.any_task | self.by_task.get(key, BitMap64()))
            & (other.any_task | other.by_task.get(key, BitMap64()))
            for key in self.by_task | other.by_task
        }
        return DotSet(self.any_task & other.any_task, {}, self.segment_ids & other.segment_ids) | DotSet(
            by_task=by_task
        )

    def serialize(self) -> bytes:
        """Encode the set for the database whose positions it uses."""
        for positions in (self.any_task, *self.by_task.values()):
            positions.run_optimize()
        by_task = {task: positions.serialize() for task, positions in self.by_task.items()}
        return msgspec.msgpack.encode(_StoredDotSet(self.any_task.serialize(), by_task, pack_ids(self.segment_ids)))

    @classmethod
    def deserialize(cls, data: bytes) -> "DotSet":
        stored = msgspec.msgpack.decode(data, type=_StoredDotSet)
        by_task = {task: BitMap64.deserialize(item) for task, item in stored.by_task.items()}
        return cls(BitMap64.deserialize(stored.any_task), by_task, _unpack_ids(stored.packed_ids))


class _StoredDotSet(msgspec.Struct, array_like=True):
    any_task: bytes
    by_task: dict[str, bytes]
    packed_ids: bytes = b""


def _unpack_ids(packed_ids: bytes) -> frozenset[str]:
    if len(packed_ids) % ID_BYTES:
        raise InvalidCheckpointError("The cursor is damaged: it has an incomplete segment ID.")
    return frozenset(packed_ids.hex(" ", ID_BYTES).split())


_FilterKey = Annotated[str, msgspec.Meta(pattern=r"\A[A-Za-z0-9._/-]+\Z", max_length=2 * MAX_NAME_LENGTH + 1)]
_RunLengths = Annotated[list[list[SequenceNumber]], msgspec.Meta(max_length=MAX_PORTABLE_LIST_LENGTH)]
"""For each stream, the alternating lengths of the absent and present sequences."""


class _PortableDotSet(msgspec.Struct, array_like=True):
    version: Literal[1]
    streams: list[StreamId]
    any_task: _RunLengths
    by_task: Annotated[dict[_FilterKey, msgspec.Raw], msgspec.Meta(max_length=MAX_PORTABLE_LIST_LENGTH)]  # Runs.
    packed_ids: bytes = b""


def export_dot_set(catalog: CatalogView, dot_set: DotSet) -> bytes:
    """Encode `dot_set` by dots, so that any node of the network can read it."""
    streams = catalog.list_streams(Kind.ADD)

    def encode_runs(positions: BitMap64) -> _RunLengths:
        boundaries = {stream: [1] for stream in streams}
        for stream, sequence in map(catalog.get_dot, positions ^ positions.shift(1)):
            boundaries[stream].append(sequence)
        return [[stop - start for start, stop in itertools.pairwise(points)] for points in boundaries.values()]

    by_task = {
        task: msgspec.Raw(msgspec.msgpack.encode(encode_runs(positions))) for task, positions in dot_set.by_task.items()
    }
    portable = _PortableDotSet(
        1, streams, encode_runs(dot_set.any_task), by_task, pack_ids(sorted(dot_set.segment_ids))
    )
    return zlib.compress(msgspec.msgpack.encode(portable))


def import_dot_set(catalog: CatalogView, data: bytes) -> tuple[DotSet, bool]:
    """Return the part of an exported set that `catalog` covers or has reserved, and whether that is all of it."""
    dot_set, unknown_heads = _import_portable(catalog, data)
    return dot_set, not unknown_heads


async def reserve_unknown_dots(catalog: Catalog, data: bytes) -> None:
    """Q5: make `import_dot_set` keep the adds of an exported set that only absent hubs may have."""
    heads = {key: head for key, head in _import_portable(catalog, data)[1].items() if get_kind(key) == Kind.ADD}
    reserved = catalog.reserved_heads | heads
    if len(reserved) > MAX_RESERVED_STREAM_COUNT or count_missing(catalog.vector.heads, reserved) > MAX_RESERVED_COUNT:
        raise InvalidCheckpointError("The cursor names too many segments that no reachable hub knows.")
    if heads:
        await catalog.reserve_positions(heads)


def _import_portable(catalog: CatalogView, data: bytes) -> tuple[DotSet, Heads]:
    """Also return the last dots that were omitted."""
    try:
        return _decode_portable(catalog, data)
    except (zlib.error, msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidCheckpointError(f"The cursor is damaged: {error}.") from error


def _decode_portable(catalog: CatalogView, data: bytes) -> tuple[DotSet, Heads]:
    decompressor = zlib.decompressobj()
    portable = msgspec.msgpack.decode(decompressor.decompress(data, MAX_PORTABLE_BYTES), type=_PortableDotSet)
    if not decompressor.eof:
        raise InvalidCheckpointError("The cursor is damaged: it is truncated.")
    unknown_heads: Heads = {}

    @functools.cache
    def find_replacements() -> dict[int, dict[int, int]]:
        """Return the positions of the imported adds, by the stream and the sequence that each replaces."""
        replacements: dict[int, dict[int, int]] = {}
        for (stream, sequence), position in catalog.find_replacements().items():
            replacements.setdefault(stream, {})[sequence] = position
        return replacements

    def decode_runs(run_lengths: _RunLengths) -> BitMap64:
        positions = BitMap64()
        for stream, lengths in zip(portable.streams, run_lengths, strict=False):
            head = catalog.vector.heads.get(stream, 0) if get_kind(stream) == Kind.ADD else 0
            last_known = max(head, catalog.reserved_heads.get(stream, 0))
            boundaries, unknown_sequences = itertools.accumulate(lengths), BitMap64()
            for last_absent, last_present in zip(boundaries, boundaries, strict=False):
                if last_present > last_known:
                    unknown_heads[stream] = max(last_present, unknown_heads.get(stream, 0))
                if last_absent < last_known:
                    run = catalog.get_positions(stream, last_absent + 1, min(last_present, last_known))
                    positions.add_range(run.start, run.stop)
                if last_present > max(last_absent, head) and stream in find_replacements():
                    unknown_sequences.add_range(max(last_absent, head) + 1, last_present + 1)
            if unknown_sequences:
                # P3: both adds have the same segment, task and site, so this adds no segment that the set lacked.
                positions.update(item for key, item in find_replacements()[stream].items() if key in unknown_sequences)
        return positions

    by_task = {
        task: decode_runs(msgspec.msgpack.decode(raw, type=_RunLengths)) for task, raw in portable.by_task.items()
    }
    return DotSet(decode_runs(portable.any_task), by_task, _unpack_ids(portable.packed_ids)), unknown_heads
