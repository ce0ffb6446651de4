"""Version vectors, and summaries of them whose size does not grow with the number of restarts."""

import functools
import itertools
import operator
import struct
from collections.abc import Iterable, Mapping

import msgspec
from blake3 import blake3

from replayhub.catalog.records import Kind, SequenceNumber, StreamId, get_kind

Heads = dict[StreamId, SequenceNumber]
"""For each stream, the sequence up to which a node holds every record."""

EXPLICIT_STREAM_COUNT = 64


class VectorSummary(msgspec.Struct, frozen=True, array_like=True):
    """The most recently advanced streams, and one hash for all others. Without a hash, `heads` is complete."""

    heads: Heads
    remainder_hash: bytes | None = None


def count_missing(heads: Mapping[int, int], required: Mapping[int, int]) -> int:
    """Return how many records under `required` are not under `heads`."""
    return sum(max(0, head - heads.get(stream, 0)) for stream, head in required.items())


def covers(heads: Mapping[int, int], required: Mapping[int, int]) -> bool:
    return heads == required or count_missing(heads, required) == 0


class VersionVector:
    def __init__(self) -> None:
        self.heads: Heads = {}  # Ordered from the least to the most recently advanced stream.
        self._entry_hashes: dict[int, int] = {}
        self._total_hash = 0
        self.prune_generation = 0  # Increases whenever a prune stream advances.

    def advance(self, stream: int, head: int) -> None:
        if head <= self.heads.get(stream, 0):
            return
        self.heads.pop(stream, None)
        self.heads[stream] = head
        self.prune_generation += get_kind(stream) == Kind.PRUNE
        entry_hash = int.from_bytes(blake3(struct.pack("<QQ", stream, head)).digest(16))
        self._total_hash ^= self._entry_hashes.get(stream, 0) ^ entry_hash
        self._entry_hashes[stream] = entry_hash

    def summarize(self, *, in_full: bool = False) -> VectorSummary:
        if in_full or len(self.heads) <= EXPLICIT_STREAM_COUNT:
            return VectorSummary(dict(self.heads))
        recent = dict(itertools.islice(reversed(self.heads.items()), EXPLICIT_STREAM_COUNT))
        return VectorSummary(recent, self._hash_remainder(recent))

    def expand(self, summary: VectorSummary) -> Heads | None:
        """Return the other node's complete vector, or None if its hashed streams differ from this vector's."""
        if summary.remainder_hash is None:
            return summary.heads
        if summary.remainder_hash == self._hash_remainder(summary.heads):
            return self.heads | summary.heads
        return None

    def _hash_remainder(self, explicit_streams: Iterable[int]) -> bytes:
        explicit_hashes = (self._entry_hashes.get(stream, 0) for stream in explicit_streams)
        return functools.reduce(operator.xor, explicit_hashes, self._total_hash).to_bytes(16)
