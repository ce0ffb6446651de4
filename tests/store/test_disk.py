import contextlib
import errno
import subprocess
import sys
from unittest.mock import Mock

import psutil
import pytest

from replayhub.store import disk
from replayhub.store.volume import DiskError

MOUNT_SCRIPT = """
mount -t ramfs ramfs "$0" && cd "$0" && mkdir lower upper work merged &&
mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work overlay merged && cd - && exec "$@"
"""
WRITE_AND_READ = """
import pathlib, sys
from replayhub.store.blocks import allocate_block
from replayhub.store.disk import DiskVolume

file, block = DiskVolume(pathlib.Path(sys.argv[1]), is_durable=True).create_temporary_file(), allocate_block()
block[:5] = b"first"
file.write(0, block)
assert file.duplicate().read(0, 5) == b"first"
"""


def test_volume_works_on_an_overlay_without_direct_io(tmp_path):
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", MOUNT_SCRIPT, tmp_path]
    command += [sys.executable, "-c", WRITE_AND_READ, tmp_path / "merged/segments"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if not result.stdout:  # `cd -` prints the directory.
        pytest.skip("Unprivileged overlay mounts are not available.")
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("is_open_failing", [False, True])
def test_temporary_file_leaves_no_descriptor_or_name(tmp_path, monkeypatch, is_open_failing):
    volume = disk.DiskVolume(tmp_path, is_durable=True)
    if is_open_failing:
        monkeypatch.setattr(disk, "open_direct", Mock(side_effect=OSError(errno.EMFILE, "Too many open files")))
    with pytest.raises(DiskError, match="Too many") if is_open_failing else contextlib.nullcontext():
        file = volume.create_temporary_file()
        file.close()
    assert not [item for item in psutil.Process().open_files() if item.path.startswith(str(tmp_path))]
    assert not list((tmp_path / "tmp").iterdir())
