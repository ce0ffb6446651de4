import errno
import os
from unittest import mock

import pytest

from replayhub.config_files import write_private_file
from replayhub.store.atomic_write import delete_abandoned_files


def test_failed_write_keeps_the_old_content_and_leaves_no_file(tmp_path):
    write_private_file(path := tmp_path / "token", "old")
    disk_error = OSError(errno.ENOSPC, "No space")
    with mock.patch("os.fsync", side_effect=disk_error), pytest.raises(OSError, match="No space"):
        write_private_file(path, "new")
    assert list(tmp_path.iterdir()) == [path]
    assert path.read_text() == "old"


def test_content_is_synced_before_the_rename_and_the_directory_after_it(tmp_path, monkeypatch):
    path, syncs = tmp_path / "token", []
    monkeypatch.setattr(os, "fsync", lambda descriptor: syncs.append((os.fstat(descriptor).st_ino, path.exists())))
    write_private_file(path, "new")
    assert syncs == [(path.stat().st_ino, False), (tmp_path.stat().st_ino, True)]


@pytest.mark.skipif(os.geteuid() != 0, reason="Only root can replace another user's file.")
def test_file_that_root_replaces_keeps_its_owner(tmp_path):
    write_private_file(path := tmp_path / "agent-token.hash", "old")
    os.chown(path, 65_534, -1)
    write_private_file(path, "new")
    assert (path.read_text(), path.stat().st_uid, path.stat().st_mode & 0o777) == ("new", 65_534, 0o600)


def test_only_abandoned_temporary_files_are_deleted(tmp_path, monkeypatch):
    (tmp_path / f".{'0' * 16}.partial").write_text("abandoned token")
    (tmp_path / ".notes.partial").write_text("another program's file")
    monkeypatch.setattr(os, "fsync", lambda _descriptor: delete_abandoned_files(tmp_path))  # As a concurrent process.
    write_private_file(tmp_path / "token", "new")
    assert sorted(path.name for path in tmp_path.iterdir()) == [".notes.partial", "token"]
