"""Restores the files that an earlier release quarantined after a read error, although they may be intact."""

import logging
from collections.abc import Container
from pathlib import Path

from blake3 import blake3

from replayhub.errors import UnavailableError
from replayhub.store.blocks import BLOCK_BYTES
from replayhub.store.disk import DiskVolume, sync_path
from replayhub.store.volume import QUARANTINE

logger = logging.getLogger(__name__)


def restore_quarantined_files(volume: DiskVolume, unsaved_ids: Container[str] | None = None) -> None:
    """Move back each file that has no replacement, unless its hash proves damage. Call before the node starts.

    A site passes `unsaved_ids`, and any other file stays quarantined: release 0.1.0 dropped a quarantined segment from
    its outbox, so a recall could not discard it, and an upload would undo that recall.
    """
    try:
        segment_ids = volume.list_ids(QUARANTINE)
    except UnavailableError as error:
        logger.warning("Cannot list %s. %s", volume.root / QUARANTINE, error)
        return
    for segment_id in segment_ids:
        path = volume.root / QUARANTINE / segment_id
        try:
            if segment_id in volume.list_ids(segment_id[:2]) or _is_damaged(path):
                continue
            if unsaved_ids is not None and segment_id not in unsaved_ids:
                logger.warning(
                    "%s shows no damage, but a recall may have missed it. To upload it, stop the site and move it "
                    "into the directory %s.",
                    path,
                    Path(volume.prepare_path(segment_id)).parent,
                )
            else:
                # R7, R8: like any file that it finds, the node hashes it before it counts, and deletes it if pruned.
                sync_path(path.replace(volume.prepare_path(segment_id)).parent)
                sync_path(path.parent)
                logger.warning("The quarantined file of %s shows no damage, and was restored.", segment_id)
        except (OSError, UnavailableError) as error:
            logger.warning("Cannot restore %s until the next start: %s", path, error)


def _is_damaged(path: Path) -> bool:
    hasher = blake3()
    try:
        with path.open("rb") as file:
            while chunk := file.read(BLOCK_BYTES):
                hasher.update(chunk)
    except OSError:
        return False  # The error may be transient, and the node retries only files outside the quarantine.
    return hasher.hexdigest() != path.name
