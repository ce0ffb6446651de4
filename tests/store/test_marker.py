"""The marker tells a file-level restore from a change of metadata, with real tools."""

import contextlib
import os
import struct
import subprocess
import time

import pytest

from replayhub.migrations.marker_format import is_directory_stale
from replayhub.store.data_directory import DataDirectory

BACKUP_COUNT, LATEST_COUNT = 1, 2
# The commands that take a backup, and that restore it.
RESTORES = {
    "new_directory": ("cp -a data backup", "rm -r data; cp -a backup data"),
    "new_files": ("cp -a data backup", "rm data/*; cp -a backup/* data"),
    "in_place": ("cp -a data backup", "cp -a backup/. data"),
    "in_place_with_new_times": ("cp -a data backup", "cp backup/* data"),
    "archive": ("tar -cf backup.tar data", "tar -xf backup.tar"),
    "moved_hard_links": ("cp -al data backup", "rm -r data; mv backup data"),
    "copied_hard_links": ("cp -al data backup", "rm data/*; cp -al backup/* data"),
    "database_only": ("true", "true"),
}
METADATA_CHANGES = [
    "chown -R $(id -u) data",
    "chmod -R g+r data",
    "touch data data/*",
    "cp -al data backup; rm -r backup",
    "tar --atime-preserve -cf backup.tar data",
    "mv data other; mv other data",
]


def run_shell(directory, command):
    time.sleep(0.02)  # File times advance in ticks of up to 10 ms.
    subprocess.run(["sh", "-ec", command], cwd=directory, check=True)


def open_directory(parent):
    return contextlib.closing(DataDirectory(parent / "data", rebuild=True))


@pytest.mark.parametrize(("backup_command", "restore_command"), RESTORES.values(), ids=RESTORES)
def test_restore_is_detected(tmp_path, backup_command, restore_command):
    with open_directory(tmp_path) as directory:
        directory.marker.record_commit(BACKUP_COUNT)
        run_shell(tmp_path, backup_command)
        directory.marker.record_commit(LATEST_COUNT)
    run_shell(tmp_path, restore_command)
    with open_directory(tmp_path) as directory:
        assert directory.marker.is_stale(BACKUP_COUNT)


@pytest.mark.parametrize("command", METADATA_CHANGES)
def test_metadata_change_is_no_restore(tmp_path, command):
    with open_directory(tmp_path) as directory:
        directory.marker.record_commit(LATEST_COUNT)
    run_shell(tmp_path, command)
    with open_directory(tmp_path) as directory:
        assert not directory.marker.is_stale(LATEST_COUNT)


@pytest.mark.parametrize(("command", "is_stale"), [("true", False), ("mv data old; cp -a old data", True)])
def test_version_1_marker_is_evaluated_and_replaced(tmp_path, command, is_stale):
    (tmp_path / "data").mkdir()
    (tmp_path / "data/identity").touch()
    status = (tmp_path / "data/identity").stat()
    content = struct.pack("<QQQQd", 1, status.st_ino, status.st_ctime_ns, BACKUP_COUNT, time.time())
    (tmp_path / "data/marker").write_bytes(content)
    run_shell(tmp_path, command)
    with open_directory(tmp_path) as directory:
        assert is_directory_stale(directory.path, directory.marker, BACKUP_COUNT) == is_stale
        directory.marker.record_commit(LATEST_COUNT)
        run_shell(tmp_path, METADATA_CHANGES[0])
        assert not directory.marker.is_stale(LATEST_COUNT)


def test_power_loss_does_not_bring_back_the_count_of_a_replaced_database(tmp_path, monkeypatch):
    identity_path, fsync = tmp_path / "data/identity", os.fsync
    with open_directory(tmp_path) as directory:
        directory.marker.record_commit(100)
    synced_contents = [identity_path.read_bytes()]

    def record_fsync(descriptor):
        fsync(descriptor)
        if os.path.samestat(os.fstat(descriptor), identity_path.stat()):
            synced_contents.append(identity_path.read_bytes())

    monkeypatch.setattr(os, "fsync", record_fsync)
    with open_directory(tmp_path) as directory:
        directory.marker.mark_stale()
        directory.marker.record_commit(1)
    identity_path.write_bytes(synced_contents[-1])

    with open_directory(tmp_path) as directory:
        assert directory.marker.read_verified_commit_count() == 1
