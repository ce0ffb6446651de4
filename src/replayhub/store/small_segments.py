"""Reads and writes batches of small segments in one blocking call.

A request, a thread switch and a commit cost far more than the bytes of a small segment. See journal/repair.md.
"""

import contextlib
from collections.abc import Iterable, Mapping

from replayhub.errors import InvalidRequestError, UnavailableError
from replayhub.segment.stored_file import StoredFileVerifier
from replayhub.store.volume import Volume

MAX_SMALL_SEGMENT_BYTES = 32 * 1024


def _is_intact(segment_id: str, content: bytes) -> bool:
    try:
        verifier = StoredFileVerifier(segment_id, len(content))
        verifier.update(content)
        verifier.finish()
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


def write_intact(volume: Volume, contents: Mapping[str, bytes]) -> list[str]:
    """Store the contents that pass verification (R7), sync the files and their names, and return their IDs."""
    intact_ids = [segment_id for segment_id, content in contents.items() if _is_intact(segment_id, content)]
    try:
        for segment_id in intact_ids:
            with contextlib.closing(volume.create_temporary_file()) as file:
                file.write(0, contents[segment_id])
                file.sync()
                file.publish(segment_id)
    finally:  # P2: a named file counts as a copy once its row is held, which a later, failed transfer can cause.
        volume.sync_names(intact_ids)
    return intact_ids
