"""Disk space that is held back for the catalog, in case another program fills the disk or the quota."""

import contextlib
import os
import shutil
import time
from pathlib import Path

RESERVE_BYTES = 24 * 1024 * 1024
RELEASE_BYTES = 1024 * 1024  # Not all at once, because the program that filled the disk may take whatever is released.
HEADROOM_BYTES = 2 * 1024 * 1024
ALLOCATION_DELAY_SECONDS = 5.0  # A quota does not show in the free space, so the catalog gets time to use a release.


class ReserveFile:
    """The file holds no data, so it can be shortened or deleted at any time."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._next_allocation_time = 0.0

    def allocate_space(self) -> None:
        """Grow towards RESERVE_BYTES, as far as that leaves HEADROOM_BYTES free."""
        if time.monotonic() < self._next_allocation_time:
            return
        with contextlib.suppress(OSError), self._path.open("ab", buffering=0) as file:  # Even its creation needs space.
            size = file.tell()
            added_bytes = min(RESERVE_BYTES - size, shutil.disk_usage(self._path).free - HEADROOM_BYTES)
            try:
                if added_bytes > 0:
                    os.fchmod(file.fileno(), 0o600)
                    os.posix_fallocate(file.fileno(), size, added_bytes)
                    if os.fstat(file.fileno()).st_blocks * 512 < size + added_bytes:
                        # ZFS allocates only written blocks, and compresses them.
                        file.truncate(size)
                        file.write(os.urandom(added_bytes))
            except OSError:
                self._truncate_file(size)  # A failed allocation can keep the blocks that it got.

    def release_space(self) -> None:
        with contextlib.suppress(OSError):
            self._truncate_file(max(0, self._path.stat().st_size - RELEASE_BYTES))

    def delete_file(self) -> None:
        self._path.unlink(missing_ok=True)

    def _truncate_file(self, size: int) -> None:
        self._next_allocation_time = time.monotonic() + ALLOCATION_DELAY_SECONDS
        os.truncate(self._path, size)
