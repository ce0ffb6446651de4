"""One unusable directory does not stop a node's start."""

import errno
import os
from unittest.mock import Mock, patch

from replayhub.store.disk import DiskVolume


def test_cache_volume_opens_on_a_read_only_file_system(tmp_path):
    DiskVolume(tmp_path, is_durable=False)
    refuse_write = Mock(side_effect=OSError(errno.EROFS, os.strerror(errno.EROFS)))
    with patch.multiple(os, chmod=refuse_write, mkdir=refuse_write, rmdir=refuse_write, unlink=refuse_write):
        assert DiskVolume(tmp_path, is_durable=False).list_ids("00") == []
