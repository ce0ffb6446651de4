"""Nodes keep working with little disk space."""

import os

import pytest

from replayhub.store.reserve import RESERVE_BYTES, ReserveFile


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K33f: the reserve is a sparse file on ZFS")
def test_reserve_holds_space_if_fallocate_allocates_no_blocks(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "posix_fallocate", lambda descriptor, offset, size: os.ftruncate(descriptor, offset + size))
    ReserveFile(tmp_path / "reserve").allocate_space()
    assert (tmp_path / "reserve").stat().st_blocks * 512 >= RESERVE_BYTES
