"""The files of a database that a node has replaced because it is damaged.

At a hub, `damaged.pending` exists until the recovery has accounted for the records of `damaged.db`. It holds that
database's last commit count, if known. The operator renames it to `damaged.accepted` to give up the unreadable records.
"""

import contextlib
import shutil
from collections.abc import Callable, Container
from pathlib import Path

from replayhub.catalog import damaged_catalog
from replayhub.catalog.damaged_catalog import DamagedStream, DamagedStreams
from replayhub.catalog.damaged_log import recompute_log_checksums
from replayhub.catalog.rows import Bodies
from replayhub.store.disk import sync_path, translate_os_errors

_DATABASE_SUFFIXES = ("-wal", "-shm", "")


class DamagedDatabase:
    def __init__(self, directory: Path, owner: str) -> None:
        self._owner = owner  # Of the node. A database that names another is not salvaged.
        self.path = directory / "damaged.db"
        self.is_redundant: Callable[[], bool] = lambda: False  # Whether the other hubs can supply all its records.
        self._directory = directory
        self._later_path = directory / "damaged-later.db"
        self._pending_path = directory / "damaged.pending"
        self._accepted_path = directory / "damaged.accepted"

    def is_pending(self) -> bool:
        return self._pending_path.exists() or self.is_loss_accepted()

    def is_loss_accepted(self) -> bool:
        return self._accepted_path.exists()

    def read_commit_count(self) -> int | None:
        with contextlib.suppress(OSError, ValueError):
            return int(self._pending_path.read_bytes())
        return None

    def read_streams(self, known_stream_ids: Container[int]) -> DamagedStreams:
        return damaged_catalog.read_streams(self.path, self._owner, self.read_commit_count(), known_stream_ids)

    def read_records(self, stream: DamagedStream, sequences: range) -> Bodies:
        return damaged_catalog.read_records(self.path, stream, sequences)

    def quarantine_files(self, database_path: Path, commit_count: int, *, is_hub: bool) -> Path:
        """Rename the damaged database at `database_path`, and return its new path."""
        target_path = self._prepare_target(commit_count, is_hub=is_hub)
        for suffix in _DATABASE_SUFFIXES:
            with contextlib.suppress(FileNotFoundError):
                Path(f"{database_path}{suffix}").replace(f"{target_path}{suffix}")
        return target_path

    def copy_for_salvage(self, database_path: Path, commit_count: int) -> None:
        """Copy a hub's closed database, with the commits that SQLite drops from its write-ahead log.

        The salvage becomes pending only after the copy, so the start that follows an interruption simply repeats it.
        """
        copy_path = self._directory / "damaged-partial.db"
        _delete_database(copy_path)  # The original is unchanged until this method returns.
        if not self.is_pending():
            _delete_database(self.path)  # An earlier recovery has accounted for it, and the copy may need its space.
        try:
            log = recompute_log_checksums(Path(f"{database_path}-wal").read_bytes())
            for path in (copy_path, log_path := Path(f"{copy_path}-wal")):
                path.touch(mode=0o600)  # It holds a key.
            log_path.write_bytes(log)
            shutil.copyfile(database_path, copy_path)
            for path in (log_path, copy_path):
                sync_path(path)
        except OSError:  # The log is deleted or the disk is full. `damaged.pending` still requires intact peers.
            _delete_database(copy_path)
        self.quarantine_files(copy_path, commit_count, is_hub=True)
        sync_path(self._directory)

    def _prepare_target(self, commit_count: int, *, is_hub: bool) -> Path:
        """Mark a hub's salvage as pending, and return the path for the damaged database."""
        was_pending = self.is_pending()
        if not was_pending:
            _delete_database(self.path)  # An earlier recovery has accounted for it.
        if is_hub:
            self._accepted_path.unlink(missing_ok=True)  # The operator has not accepted this loss.
            self._pending_path.write_bytes(b"")
            if not was_pending:  # Otherwise two databases hold the records, and no count describes both.
                with contextlib.suppress(OSError):
                    self._pending_path.write_text(f"{commit_count}\n")
            sync_path(self._directory)
        return self._later_path if self.path.exists() else self.path  # The earlier one has the hub's history.

    @translate_os_errors()
    def clear_pending(self) -> None:
        self._pending_path.unlink(missing_ok=True)
        self._accepted_path.unlink(missing_ok=True)

    def release_space(self) -> None:
        # R2: another hub has each record in effect. If one then loses its catalog too, `damaged.pending` remains, and
        # keeps the recovery from ending without those records.
        if not self.is_pending() or self.is_redundant():
            _delete_database(self.path)
            _delete_database(self._later_path)


def _delete_database(path: Path) -> None:
    for suffix in _DATABASE_SUFFIXES:
        with contextlib.suppress(OSError):
            Path(f"{path}{suffix}").unlink()
