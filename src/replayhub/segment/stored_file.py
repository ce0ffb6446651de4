"""The file that hubs store and send: a segment itself, or a preamble followed by the segment as one zstd frame.

The preamble is a skippable zstd frame, so the `zstd` tool decodes the whole file. No segment starts with its magic
number, which as a header length would exceed MAX_HEADER_BYTES. docs/formats.md has the layout.
"""

import struct
from typing import NamedTuple

from blake3 import blake3

from replayhub.errors import HashMismatchError, InvalidSegmentError
from replayhub.segment.header import (
    MAX_HEADER_BYTES,
    SegmentHeader,
    decode_header,
    has_complete_header,
    validate_size,
)
from replayhub.segment.verifier import SegmentVerifier

MAGIC = (0x184D2A52).to_bytes(4, "little")
# The magic number, the length of the rest of the preamble, the checksum, the ID and the segment's size.
_FIELDS = struct.Struct("<4sI32s32sQ")
PREAMBLE_FIELD_BYTES = _FIELDS.size  # A copy of the segment's header follows them.
MAX_PREAMBLE_BYTES = PREAMBLE_FIELD_BYTES + MAX_HEADER_BYTES
CHECKSUM_START = 8
CHECKSUM_STOP = 40  # The checksum is the BLAKE3 hash of everything from this offset on.


class Preamble(NamedTuple):
    checksum: str
    segment_id: str
    segment_size: int


def encode_preamble(segment_id: str, header: SegmentHeader, checksum: bytes = bytes(32)) -> bytes:
    length = PREAMBLE_FIELD_BYTES - CHECKSUM_START + len(header.encoded)
    return _FIELDS.pack(MAGIC, length, checksum, bytes.fromhex(segment_id), header.size) + header.encoded


def decode_preamble(prefix: bytes | bytearray) -> Preamble | None:
    """Return the unverified fields in the first PREAMBLE_FIELD_BYTES of a file, or None if it is not compressed."""
    if not prefix.startswith(MAGIC) or len(prefix) < PREAMBLE_FIELD_BYTES:
        return None
    _, _, checksum, digest, segment_size = _FIELDS.unpack_from(prefix)
    return Preamble(checksum.hex(), digest.hex(), segment_size)


def _skip_preamble_fields(prefix: bytes | bytearray) -> bytes | bytearray:
    return prefix[PREAMBLE_FIELD_BYTES:] if prefix.startswith(MAGIC) else prefix


def has_complete_stored_header(prefix: bytes | bytearray) -> bool:
    return has_complete_header(_skip_preamble_fields(prefix))


def decode_stored_header(prefix: bytes | bytearray) -> SegmentHeader:
    """Parse the segment header at the start of a stored file of either form, without decompressing it."""
    return decode_header(_skip_preamble_fields(prefix))


class StoredFileVerifier(SegmentVerifier):
    """Checks a raw file against its ID, and a compressed one against its checksum, without decompressing it.

    R7: the checksum covers the ID, and a hub names a new compressed file only after it has hashed the decoded bytes.
    So a file that matches its checksum is byte for byte one whose segment a hub has verified.
    """

    _preamble: Preamble | None = None

    def _parse_header(self) -> None:
        if not self._prefix.startswith(MAGIC):
            super()._parse_header()
        elif has_complete_stored_header(self._prefix) and (preamble := decode_preamble(self._prefix)):
            header = decode_stored_header(self._prefix)
            if not self._prefix.startswith(encode_preamble(self.segment_id, header, bytes.fromhex(preamble.checksum))):
                raise HashMismatchError(
                    f"The preamble of the compressed file is not that of segment {self.segment_id}."
                )
            if self.size >= validate_size(header.size):
                raise InvalidSegmentError(f"The compressed file has {self.size} bytes, and its segment {header.size}.")
            self.header, self._preamble = header, preamble
            self._hasher = blake3(self._prefix[CHECKSUM_STOP : self._offset])
            self._prefix = bytearray()

    def _hash_chunk(self, view: memoryview) -> None:
        super()._hash_chunk(view[max(0, CHECKSUM_STOP - self._offset) :] if self._preamble else view)

    def _check_hash(self, actual_hash: str) -> None:
        if self._preamble is None:
            super()._check_hash(actual_hash)
        elif actual_hash != self._preamble.checksum:
            raise HashMismatchError(f"The compressed file of segment {self.segment_id} does not match its checksum.")
