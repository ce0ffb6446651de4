"""Nodes and clients keep working with little disk space or memory, and without spare threads."""

import os
import subprocess
import sys
import tracemalloc

import pytest

from replayhub import ReplayBuffer
from replayhub.store.reserve import RESERVE_BYTES, ReserveFile
from tests.harness import create_arrays


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K33f: the reserve is a sparse file on ZFS")
def test_reserve_holds_space_if_fallocate_allocates_no_blocks(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "posix_fallocate", lambda descriptor, offset, size: os.ftruncate(descriptor, offset + size))
    ReserveFile(tmp_path / "reserve").allocate_space()
    assert (tmp_path / "reserve").stat().st_blocks * 512 >= RESERVE_BYTES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K33d: blake3 panics if it cannot start a thread")
def test_large_segment_is_encoded_without_spare_threads():
    program = "from tests.harness import create_segment; create_segment(5_000_000)"
    environment = os.environ | {"RUST_MIN_STACK": str(2**60), "PYTHONPATH": os.pathsep.join(sys.path)}  # No stack fits.
    result = subprocess.run([sys.executable, "-c", program], env=environment, capture_output=True, text=True)
    assert "PanicException" not in result.stderr
    result.check_returncode()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K41: pickle makes several copies of the state's bytes")
def test_saving_a_buffer_needs_at_most_three_times_its_size(tmp_path):
    torch, buffer = pytest.importorskip("torch"), ReplayBuffer(8_000_000)
    for index in range(8):
        buffer.add_arrays(str(index), "liver", "site-1", create_arrays(1_000_000))
    tracemalloc.start()
    try:
        torch.save(buffer.state_dict(), tmp_path / "checkpoint.pt")
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes <= 3 * buffer.max_bytes
