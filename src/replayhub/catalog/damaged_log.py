"""Makes SQLite read the frames that follow a damaged one in a write-ahead log (WAL).

The format is specified in https://www.sqlite.org/fileformat2.html#walformat.
"""

import struct

from replayhub.catalog.page_checksums import FRAME_BYTES, FRAME_HEADER_BYTES, PAGE_BYTES, WAL_HEADER_BYTES

_HEADER_PREFIX = struct.pack(">IIII", 0x377F0683, 3007000, PAGE_BYTES, 0)  # Big-endian checksums, and the version.
_WORD_PAIR = struct.Struct(">II")
_HEADER_SALT = slice(16, 24)
_FRAME_SALT = slice(8, 16)


def recompute_log_checksums(log: bytes) -> bytes:
    """Return the current frames of `log` with valid checksums. Their reader must verify every row itself."""
    offsets = range(WAL_HEADER_BYTES, len(log) - FRAME_BYTES + 1, FRAME_BYTES)
    if not (frames := [log[offset : offset + FRAME_BYTES] for offset in offsets]):
        return b""
    salt = log[_HEADER_SALT]  # Frames with another salt precede the last checkpoint.
    if all(frame[_FRAME_SALT] != salt for frame in frames):  # The header is damaged.
        salt = frames[0][_FRAME_SALT]
    checksum = _extend_checksum(bytes(_WORD_PAIR.size), _HEADER_PREFIX + salt)
    parts = [_HEADER_PREFIX, salt, checksum]
    for frame in frames:
        if frame[_FRAME_SALT] == salt:
            page_and_commit_fields, page = frame[: _FRAME_SALT.start], frame[FRAME_HEADER_BYTES:]
            checksum = _extend_checksum(checksum, page_and_commit_fields + page)
            parts += [page_and_commit_fields, salt, checksum, page]
    return b"".join(parts)


def _extend_checksum(checksum: bytes, data: bytes) -> bytes:
    first_sum, second_sum = _WORD_PAIR.unpack(checksum)
    for first_word, second_word in _WORD_PAIR.iter_unpack(data):
        first_sum = (first_sum + first_word + second_sum) & 0xFFFFFFFF
        second_sum = (second_sum + second_word + first_sum) & 0xFFFFFFFF
    return _WORD_PAIR.pack(first_sum, second_sum)
