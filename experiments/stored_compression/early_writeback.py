"""A variant that starts the writeback of each cached file at once, so that no burst of dirty pages delays an fsync."""

import ctypes

from replayhub.store.disk import DiskTemporaryFile

SYNC_FILE_RANGE_WRITE = 2

_libc = ctypes.CDLL(None)
_publish = DiskTemporaryFile.publish


def publish_and_write_back(self, segment_id):
    _publish(self, segment_id)
    if not self._volume.is_durable:
        _libc.sync_file_range(self._file.fileno(), ctypes.c_int64(0), ctypes.c_int64(0), SYNC_FILE_RANGE_WRITE)


DiskTemporaryFile.publish = publish_and_write_back
