"""Variant: limits a node's disk to 5 MiB/s and 50 IOPS while the file named by REPLAYHUB_SLOW_DISK exists.

See journal/upload-hedging.md.
"""

import os
import threading
import time
from pathlib import Path
from unittest.mock import patch

from replayhub.catalog.database import Database
from replayhub.store.disk import DiskTemporaryFile

BYTES_PER_SECOND = 5 * 2**20
SYNC_SECONDS = 8 / 50  # An fsync on a journalling file system takes about 8 operations.


class DiskQueue:
    """Serves one operation at a time, in the order of arrival."""

    def __init__(self, switch_path):
        self._switch_path = switch_path
        self._lock = threading.Lock()
        self._idle_time = 0.0

    def wait_for_service(self, service_seconds):
        if self._switch_path.exists():
            with self._lock:
                self._idle_time = end_time = max(self._idle_time, time.monotonic()) + service_seconds
            time.sleep(max(0.0, end_time - time.monotonic()))


queue = DiskQueue(Path(os.environ["REPLAYHUB_SLOW_DISK"]))
write_file, sync_file, open_database = DiskTemporaryFile.write, os.fsync, Database.__init__


def write_slowly(file, offset, data):
    queue.wait_for_service(len(data) / BYTES_PER_SECOND)
    write_file(file, offset, data)


def sync_slowly(descriptor):
    queue.wait_for_service(SYNC_SECONDS)
    sync_file(descriptor)


def open_slow_database(database, path, run_blocking, *arguments, **options):
    async def run_slowly(function):
        await run_blocking(lambda: queue.wait_for_service(SYNC_SECONDS))
        return await run_blocking(function)

    open_database(database, path, run_slowly, *arguments, **options)


patch.object(DiskTemporaryFile, "write", write_slowly).start()
patch.object(os, "fsync", sync_slowly).start()
patch.object(Database, "__init__", open_slow_database).start()
