"""The directory of a `ReplayBuffer`: one immutable file for the rows of each segment, and a manifest of those files.

A file is synced before the manifest lists it, and leaves the manifest before it is deleted. So after a crash, each
listed file is whole, and a file that a state names but a later manifest does not was deleted on purpose.
"""

import contextlib
import fcntl
import os
import secrets
from collections.abc import Iterator, Sequence, Set
from pathlib import Path
from typing import Annotated, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from replayhub.client.row_queue import Entry
from replayhub.errors import InvalidCheckpointError
from replayhub.segment.encoding import compute_segment_id
from replayhub.store.atomic_write import delete_abandoned_files, write_file_atomically
from replayhub.store.disk import sync_path

MANIFEST_NAME = "replay-buffer.json"
SUFFIX = ".replay-rows"

# The BLAKE3 hash of the content, and a random part, so that no write replaces a file that a state needs.
FileName = Annotated[str, msgspec.Meta(pattern=rf"\A[0-9a-f]{{64}}-[0-9a-f]{{16}}\{SUFFIX}\Z")]


class DirectoryVersion(msgspec.Struct):
    """How a state refers to the directory that has its rows."""

    path: str
    id: str
    generation: int


class _Manifest(msgspec.Struct):
    version: Literal[1]
    id: str
    generation: int = 0  # The number of states.
    writer: str = ""  # The `RowDirectory` that wrote the latest state.
    segment_ids: dict[FileName, str] = {}  # Of every file.
    latest_names: set[FileName] = set()  # The files of the latest state,
    previous_names: set[FileName] = set()  # and of the states that a crash before its save would leave.


class RowDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path
        self._writer = secrets.token_hex(8)
        self._known_generation: int | None = None  # At this object's latest load or write.
        self._loaded_names: set[str] = set()  # Of a state that was loaded since the latest write.

    def create_manifest(self) -> None:
        """Prepare the directory, unless it has a manifest. Finish a deletion that a crash has interrupted."""
        missing_paths = [path for path in (self.path, *self.path.parents) if not path.exists()]
        self.path.mkdir(0o700, parents=True, exist_ok=True)
        for path in missing_paths:
            sync_path(path.parent)
        with self._lock_directory():
            delete_abandoned_files(self.path)
            # Without their manifest, files may belong to a checkpoint, so they are an error and are not deleted.
            if (self.path / MANIFEST_NAME).exists() or any(self.path.glob(f"*{SUFFIX}")):
                self._delete_unlisted_files(self._read_manifest())
            else:
                self._write_manifest(_Manifest(1, secrets.token_hex(16)))

    def get_id(self) -> str:
        return self._read_manifest().id

    def list_segment_ids(self) -> set[str]:
        return set(self._read_manifest().segment_ids.values())

    def write_entries(self, entries: Sequence[Entry]) -> DirectoryVersion:
        """Give each of `entries` a durable file, and delete the files that only older states need."""
        with self._lock_directory():
            manifest = self._read_manifest()
            if manifest.writer != self._writer and self._known_generation not in (None, manifest.generation):
                raise InvalidCheckpointError(
                    f"Another ReplayBuffer has written to directory={self.path}. Give each buffer its own directory."
                )
            self._delete_unlisted_files(manifest)  # A failed write may have left some, and filled the disk.
            new_entries = [entry for entry in entries if entry.file_name not in manifest.segment_ids]
            for entry in new_entries:
                entry.file_name = self._write_rows(entry.rows)
            for entry in new_entries:  # Separately, so that the disk writes one file while the next is hashed.
                sync_path(self.path / entry.file_name)
                manifest.segment_ids[entry.file_name] = entry.segment_id
            sync_path(self.path)
            # The caller has yet to save this state. Until then, its checkpoint is the state that it loaded, or else
            # the previous one. Equal states count once, so that a second call in one round deletes nothing.
            if (names := {entry.file_name for entry in entries}) != manifest.latest_names:
                manifest.latest_names, manifest.previous_names = names, manifest.latest_names
            manifest.previous_names |= self._loaded_names
            kept_names = manifest.segment_ids.keys() & (names | manifest.previous_names)
            manifest.segment_ids = {name: manifest.segment_ids[name] for name in kept_names}
            manifest.generation, manifest.writer = manifest.generation + 1, self._writer
            self._write_manifest(manifest)
            self._known_generation, self._loaded_names = manifest.generation, set()
        return DirectoryVersion(str(self.path), manifest.id, manifest.generation)

    def delete_segments(self, segment_ids: Set[str]) -> None:
        """Every state still loads, without those segments: they must not return with a checkpoint (P5)."""
        with self._lock_directory():
            manifest = self._read_manifest()
            if not segment_ids.isdisjoint(manifest.segment_ids.values()):
                manifest.segment_ids = {
                    name: segment_id
                    for name, segment_id in manifest.segment_ids.items()
                    if segment_id not in segment_ids
                }
                self._write_manifest(manifest)

    @contextlib.contextmanager
    def open_state(self, version: DirectoryVersion, names: Set[str]) -> Iterator[tuple[set[str], set[str]]]:
        """Yield those of `names` that are stored, and those that were deleted after later states."""
        with self._lock_directory():
            manifest = self._read_manifest()
            if manifest.id != version.id or manifest.generation < version.generation:
                raise InvalidCheckpointError(f"{self.path} is older than state, or is another buffer's directory.")
            stored_names = manifest.segment_ids.keys() & names
            yield stored_names, set(names - stored_names - manifest.latest_names - manifest.previous_names)
            self._known_generation, self._loaded_names = manifest.generation, set(names)

    def read_rows(self, name: str) -> NDArray[np.uint8]:
        data = np.fromfile(self.path / name, np.uint8)
        if not name.startswith(compute_segment_id([data.data])):
            raise InvalidCheckpointError(f"{self.path / name} is damaged: its hash differs from its name.")
        return data

    def _write_rows(self, rows: NDArray[np.uint8]) -> str:
        data = rows.reshape(-1).data
        name = f"{compute_segment_id([data])}-{secrets.token_hex(8)}{SUFFIX}"
        with open(self.path / name, "xb", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
            file.write(data)
            file.flush()
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)  # Starts the write to the disk.
        return name

    def _read_manifest(self) -> _Manifest:
        try:
            return msgspec.json.decode((self.path / MANIFEST_NAME).read_bytes(), type=_Manifest)
        except (FileNotFoundError, msgspec.DecodeError) as error:
            raise InvalidCheckpointError(f"Cannot read {self.path / MANIFEST_NAME}: {error}.") from error

    def _write_manifest(self, manifest: _Manifest) -> None:
        write_file_atomically(self.path / MANIFEST_NAME, msgspec.json.encode(manifest), 0o600)
        self._delete_unlisted_files(manifest)

    def _delete_unlisted_files(self, manifest: _Manifest) -> None:
        """No load reads an unlisted file, and the lock excludes a writer that is about to list one."""
        for name in set(os.listdir(self.path)) - manifest.segment_ids.keys():  # noqa: PTH208  # Paths are slow.
            if name.endswith(SUFFIX):
                (self.path / name).unlink()

    @contextlib.contextmanager
    def _lock_directory(self) -> Iterator[None]:
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            yield
        finally:
            fcntl.flock(descriptor, fcntl.LOCK_UN)  # A forked child may have a copy of the descriptor.
            os.close(descriptor)
