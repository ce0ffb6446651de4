"""Reads and writes batches of small segments in one blocking call.

A request, a thread switch and a commit cost far more than the bytes of a small segment. See journal/repair.md and
journal/small-segments.md.
"""

import contextlib
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from replayhub.errors import InvalidRequestError, UnavailableError
from replayhub.segment.stored_file import StoredFileVerifier, decode_preamble
from replayhub.segment.verifier import SegmentVerifier
from replayhub.store.chunks import read_chunk
from replayhub.store.decompression import decompress_bytes
from replayhub.store.volume import ReadableFile, Volume

MAX_BATCHED_SEGMENT_BYTES = 256 * 1024  # Of a download, decoded. A larger segment costs a hub less as a file.
SYNC_GROUP_LENGTH = 8  # Each file of a group has two open descriptors.
MAX_SMALL_SEGMENT_BYTES = 32 * 1024  # Of a replica that repair and the scrub read in batches, from the disk.


class VerifiedFile(NamedTuple):
    content: bytes
    xxh3: str


def _verify_content(verifier_type: type[SegmentVerifier], segment_id: str, content: bytes) -> VerifiedFile:
    verifier = verifier_type(segment_id, len(content))
    verifier.update(content)
    return VerifiedFile(content, verifier.get_xxh3())


def verify_stored(segment_id: str, stored_file: bytes) -> VerifiedFile:
    """Raise InvalidRequestError unless `stored_file` has the ID or, if it is compressed, its checksum (R7)."""
    return _verify_content(StoredFileVerifier, segment_id, stored_file)


def get_decoded_size(stored_file: bytes) -> int:
    """The result is not verified, but it is at most MAX_BATCHED_SEGMENT_BYTES for a compressed file."""
    preamble = decode_preamble(stored_file)
    return min(preamble.segment_size, MAX_BATCHED_SEGMENT_BYTES) if preamble else len(stored_file)


def verify_decoded(segment_id: str, stored_file: bytes) -> VerifiedFile:
    """Return the segment in `stored_file`. Raise InvalidRequestError unless it is small, and has the ID (R7)."""
    if decode_preamble(stored_file):
        stored_file = decompress_bytes(stored_file, get_decoded_size(stored_file))
    return _verify_content(SegmentVerifier, segment_id, stored_file)


def read_file(file: ReadableFile, max_bytes: int) -> bytes | None:
    """Close `file`, and return its content unless that exceeds `max_bytes`. Raise DiskError if it is unreadable."""
    with contextlib.closing(file):
        if file.size > max_bytes:
            return None
        content = b""
        while len(content) < file.size:
            content += read_chunk(file, len(content), file.size - len(content))
        return content


def _is_intact(segment_id: str, content: bytes) -> bool:
    try:
        verify_stored(segment_id, content)
    except InvalidRequestError:
        return False
    return True


def read_intact(volume: Volume, segment_ids: Iterable[str]) -> dict[str, bytes]:
    """Return verified contents by ID, from the disk. Missing, unreadable, damaged and large files are left out."""
    contents = {}
    for segment_id in segment_ids:
        with contextlib.suppress(UnavailableError):
            if file := volume.open_uncached(segment_id):
                with contextlib.closing(file):
                    if file.size <= MAX_SMALL_SEGMENT_BYTES:
                        file.drop_cached_pages()
                        contents[segment_id] = bytes(file.read(0, file.size))
    return {segment_id: content for segment_id, content in contents.items() if _is_intact(segment_id, content)}


def _write_group(volume: Volume, contents: Mapping[str, bytes]) -> None:
    with contextlib.ExitStack() as stack:
        files = {key: stack.enter_context(contextlib.closing(volume.create_temporary_file())) for key in contents}
        for segment_id, file in files.items():
            file.write(0, contents[segment_id])
            file.drop_cached_pages()  # This starts the writeback, so the group's writes overlap.
        for file in files.values():
            file.sync()  # P2: it also reports a failure of that writeback, because the file has been open since.
        for segment_id, file in files.items():
            file.publish(segment_id)


def write_intact(volume: Volume, contents: Mapping[str, bytes]) -> list[str]:
    """Store the contents that pass verification (R7), sync the files and their names, and return their IDs."""
    intact_ids = [segment_id for segment_id, content in contents.items() if _is_intact(segment_id, content)]
    try:
        for start in range(0, len(intact_ids), SYNC_GROUP_LENGTH):
            _write_group(volume, {key: contents[key] for key in intact_ids[start : start + SYNC_GROUP_LENGTH]})
    finally:  # P2: a named file counts as a copy once its row is held, which a later, failed transfer can cause.
        volume.sync_names(intact_ids)
    return intact_ids
