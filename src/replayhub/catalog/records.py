"""Catalog records and the dots that identify them.

A dot is (stream, sequence). A stream is the records of one kind that one hub process created: its ID packs a random
origin with the kind. Sequences start at 1 and are consecutive.
"""

import enum
from collections.abc import Iterable, Sequence
from typing import Annotated, NamedTuple

import msgspec

ORIGIN_BITS = 61
MAX_SEQUENCE = 2**32 - 1
ID_BYTES = 32
MAX_IDS_PER_PRUNE = 512

StreamId = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]
SequenceNumber = Annotated[int, msgspec.Meta(ge=0, le=MAX_SEQUENCE)]


class Kind(enum.IntEnum):
    """The kinds of record, in the order in which a sender transmits them (R9)."""

    SETTING = 0
    PRUNE = 1
    ADD = 2


def create_stream_id(origin: int, kind: Kind) -> int:
    return origin << 2 | kind


def get_kind(stream: int) -> int:
    return stream & 3


class Dot(NamedTuple):
    stream: StreamId
    sequence: SequenceNumber


class Add(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """States that two hubs stored a segment."""

    digest: bytes
    task: str
    size: int
    row_count: int
    site: str
    agent: str
    time: float
    earliest_time: float | None = None  # If the clocks disagreed: the save was between this and `time`.
    replaced_dot: Dot | None = None  # After an import or a salvage: this segment's add in the catalog that was lost.
    compressed_size: int | None = None  # Of the stored file that was saved, unless that was the segment itself.

    @property
    def id(self) -> str:
        return self.digest.hex()

    @property
    def stored_size(self) -> int:
        return self.compressed_size or self.size


def get_stored_size(adds: Iterable[Add]) -> int:
    """Return what the caps count for a segment with `adds`. The maximum does not depend on their order of arrival."""
    return max((add.stored_size for add in adds), default=0)


class Prune(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Removes segments permanently. This record is all that remains of them after collection."""

    packed_ids: bytes
    actor: str
    reason: str
    time: float
    tasks: tuple[str, ...] = ()  # The distinct names in the segments' adds, which tell a recalled name from a typo.
    agents: tuple[str, ...] = ()

    @property
    def ids(self) -> list[str]:
        return self.packed_ids.hex(" ", ID_BYTES).split()

    def contains(self, digest: bytes) -> bool:
        offset = self.packed_ids.find(digest)
        while offset > 0 and offset % ID_BYTES:
            offset = self.packed_ids.find(digest, offset + 1)
        return offset >= 0


class Run(msgspec.Struct, frozen=True, array_like=True):
    """Consecutive encoded records of one stream. None is a gap: an add that was pruned and collected."""

    stream: StreamId
    first_sequence: SequenceNumber
    bodies: list[bytes | None]

    @property
    def last_sequence(self) -> int:
        return self.first_sequence + len(self.bodies) - 1


def count_ids(stream: int, bodies: Sequence[bytes | None]) -> int:
    """Estimate the number of segment IDs in `bodies`, without decoding them."""
    return sum(len(body or b"") // ID_BYTES for body in bodies) if get_kind(stream) == Kind.PRUNE else len(bodies)


def pack_ids(segment_ids: Iterable[str]) -> bytes:
    return bytes.fromhex("".join(segment_ids))


decode_add = msgspec.msgpack.Decoder(Add).decode
decode_prune = msgspec.msgpack.Decoder(Prune).decode
