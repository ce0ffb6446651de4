"""An agent's mappings of evicted files cannot fill the site's disk."""

import gc
import os
from pathlib import Path
from types import SimpleNamespace

from replayhub.client import resident_memory


def test_files_are_copied_once_mappings_take_a_quarter_of_the_free_space(tmp_path, monkeypatch):
    path, size = tmp_path / "segment", resident_memory.MIN_MAPPED_BYTES
    path.write_bytes(content := os.urandom(size))

    def count_mappings():
        return Path("/proc/self/maps").read_text().count(str(path))

    def get_disk_status(_descriptor):
        other_bytes = sum(resident_memory._mapped_sizes.values()) - count_mappings() * size  # Of earlier tests.
        return SimpleNamespace(f_bavail=4 * (other_bytes + 2 * size), f_frsize=1)

    def load_file():
        with path.open("rb", buffering=0) as file:
            return resident_memory.load_resident(file, size)

    gc.collect()
    monkeypatch.setattr(os, "fstatvfs", get_disk_status)
    monkeypatch.setattr(resident_memory, "_lock_pages", lambda _address, _size: True)
    for _ in range(2):
        views = [load_file() for _ in range(4)]
        assert count_mappings() == 2
        assert views == [content] * 4
        views.clear()
