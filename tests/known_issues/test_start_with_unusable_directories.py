"""One unusable directory does not stop a node's start."""

import errno
import os
from unittest.mock import Mock, patch

import pytest

from replayhub.store.disk import DiskVolume
from tests.harness import wait_until


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Unlistable outbox: the site exits at its start")
def test_site_starts_with_an_unlistable_outbox_shard(start_network):
    [site] = start_network(2, 1).sites
    site.kill()
    path = site.data_path / "segments" / "00"
    path.symlink_to(path)  # Unlike a mode of 000, the loop also fails for root.
    site.start()
    wait_until(lambda: not site.is_running or site.get_status())
    if not site.is_running:
        pytest.fail(f"{site.name} has exited: {site.log_path.read_text()[-200:]}")


@pytest.mark.xfail(strict=True, raises=OSError, reason="Read-only cache: opening the volume stops the start")
def test_cache_volume_opens_on_a_read_only_file_system(tmp_path):
    DiskVolume(tmp_path, is_durable=False)
    refuse_write = Mock(side_effect=OSError(errno.EROFS, os.strerror(errno.EROFS)))
    with patch.multiple(os, chmod=refuse_write, mkdir=refuse_write, rmdir=refuse_write, unlink=refuse_write):
        assert DiskVolume(tmp_path, is_durable=False).list_ids("00") == []
