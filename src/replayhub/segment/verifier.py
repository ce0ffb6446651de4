"""Checks, in one pass over a stream, that bytes are the canonical segment with a given ID (R7)."""

from blake3 import blake3
from xxhash import xxh3_128

from replayhub.errors import HashMismatchError, InvalidSegmentError
from replayhub.segment.header import MAX_HEADER_BYTES, SegmentHeader, decode_header, has_complete_header, validate_size


class SegmentVerifier:
    def __init__(self, segment_id: str, size: int, *, has_xxh3: bool = True) -> None:
        self.header: SegmentHeader | None = None
        self.segment_id = segment_id
        self.size = validate_size(size)
        self._hasher = blake3()
        self._xxh3_hasher = xxh3_128() if has_xxh3 else None
        self._offset = 0
        self._prefix = bytearray()
        self._bool_ranges: list[tuple[int, int]] = []

    def check_length(self, received_bytes: int) -> None:
        if received_bytes > self.size:
            raise HashMismatchError(f"Segment {self.segment_id} has more than the declared {self.size} bytes.")

    def update(self, chunk: bytes | bytearray | memoryview) -> None:
        view, start, stop = memoryview(chunk), self._offset, self._offset + len(chunk)
        self.check_length(stop)
        if self.header is None:
            self._prefix += view[: 2 * MAX_HEADER_BYTES]  # Enough for the preamble of a compressed file too.
            self._parse_header()
        for bool_start, bool_stop in self._bool_ranges:
            overlap = view[max(0, bool_start - start) : max(0, bool_stop - start)]
            if overlap and bytes(overlap).translate(None, b"\0\1"):
                raise InvalidSegmentError("The segment is not canonical: a bool column has a byte other than 0 or 1.")
        self._hash_chunk(view)
        if self._xxh3_hasher:
            self._xxh3_hasher.update(view)
        self._offset = stop

    def finish(self) -> SegmentHeader:
        if self._offset < self.size:
            raise HashMismatchError(f"Segment {self.segment_id} ends after {self._offset} of {self.size} bytes.")
        if self.header is None:
            raise InvalidSegmentError(f"Not a valid segment: its {self.size} bytes end inside the header.")
        self._check_hash(self._hasher.hexdigest())
        return self.header

    def get_xxh3(self) -> str:
        """Return a hash of the bytes that passed `finish`. It finds later damage six times faster than the ID does."""
        self.finish()
        assert self._xxh3_hasher, "get_xxh3 requires has_xxh3=True."
        return self._xxh3_hasher.hexdigest()

    def _hash_chunk(self, view: memoryview) -> None:
        self._hasher.update(view)

    def _check_hash(self, actual_hash: str) -> None:
        if actual_hash != self.segment_id:
            raise HashMismatchError(f"The bytes sent as segment {self.segment_id} have the BLAKE3 hash {actual_hash}.")

    def _parse_header(self) -> None:
        if not has_complete_header(self._prefix):
            return
        header = decode_header(self._prefix)
        if header.size != self.size:
            raise InvalidSegmentError(f"The segment has {self.size} bytes, but its header describes {header.size}.")
        self.header, self._prefix = header, bytearray()
        self._bool_ranges = [
            (offset, offset + column.byte_count) for column, offset in header.locate_columns() if column.dtype == "BOOL"
        ]
