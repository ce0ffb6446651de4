"""A site's decoded segments in sealed memory, and the decoding of a whole stored file."""

import asyncio
import contextlib
import math
import os

import pytest
import zstandard

from replayhub.concurrency import run_in_thread
from replayhub.errors import InvalidSegmentError
from replayhub.store import decoded_memory
from replayhub.store.decoded_memory import DecodedMemory, request_segment
from replayhub.store.decompression import decompress_into
from replayhub.store.host_memory import MemoryLimit, read_memory_limits
from replayhub.store.sealed_files import HUGE_PAGE_BYTES, create_sealed_file, map_sealed_file
from tests.harness.stored_files import build_stored_file, create_transitions, serialize_arrays

SIZE = 1000


def create_filler(data):
    return lambda output: output.__setitem__(slice(None), data)


@pytest.mark.parametrize("size", [1, HUGE_PAGE_BYTES, 2 * HUGE_PAGE_BYTES + 5])
def test_sealed_file_cannot_change_and_its_mapping_outlives_it(size):
    with create_sealed_file(size, create_filler(data := os.urandom(size))) as file:
        for change_file in (lambda: file.write(b"x"), lambda: file.truncate(0), lambda: file.truncate(size + 1)):
            with pytest.raises(PermissionError):
                change_file()
        map_sealed_file(file, size)[0] ^= 1
        view = map_sealed_file(file, size)
    assert view == data


@pytest.fixture
def limits(monkeypatch):
    """The host has room for three segments. Tests may replace that limit."""
    current = [MemoryLimit(8 * SIZE, 8 * SIZE)]
    monkeypatch.setattr(decoded_memory, "read_memory_limits", lambda: current)
    monkeypatch.setattr(decoded_memory, "REQUEST_TIMEOUT_SECONDS", 60)
    return current


def run_with_memory(script, max_bytes=math.inf):
    async def run_script():
        task = asyncio.create_task((memory := DecodedMemory()).serve_requests(max_bytes))
        await asyncio.sleep(0)
        await script(memory)
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
        assert not memory.list_ids()

    asyncio.run(run_script())


async def insert_segments(memory, limits, names, size=SIZE):
    for name in names:
        previous_count = len(memory.list_ids())
        if file := await memory.create_file(size, create_filler(name.encode() * size), run_in_thread):
            memory.insert(name, file)
        total_bytes, available_bytes = limits[0]
        limits[0] = MemoryLimit(total_bytes, available_bytes - SIZE * (len(memory.list_ids()) - previous_count))


def test_only_the_exact_handle_of_a_kept_segment_maps_it(limits):
    async def script(memory):
        await insert_segments(memory, limits, "ab")
        handle, other = memory.get_handle("a"), memory.get_handle("b")
        view = await asyncio.to_thread(request_segment, handle, SIZE)
        for change in {"token": "0" * 32}, {"token": other.token}, {"changed_ns": 1}, {"address": f"{handle.address}x"}:
            assert await asyncio.to_thread(request_segment, handle._replace(**change), SIZE) is None
        memory.discard(["a"])
        assert await asyncio.to_thread(request_segment, handle, SIZE) is None
        assert view == b"a" * SIZE

    run_with_memory(script)


def test_oldest_segments_are_dropped_for_newer_ones_and_for_other_programs(limits):
    async def script(memory):
        await insert_segments(memory, limits, "abcde")
        await insert_segments(memory, limits, "f", 4 * SIZE)  # It cannot fit, so it displaces nothing.
        assert memory.list_ids() == ["c", "d", "e"]
        limits.append(MemoryLimit(4 * SIZE, 0))
        memory.reclaim_memory(0)
        assert memory.list_ids() == ["e"]

    run_with_memory(script)


@pytest.mark.parametrize(("max_bytes", "max_age_seconds"), [(SIZE, 600), (math.inf, 0)])
def test_configured_size_and_age_limit_the_memory(limits, monkeypatch, max_bytes, max_age_seconds):
    async def script(memory):
        await insert_segments(memory, limits, "abc")
        assert memory.list_ids() == ["c"]

    monkeypatch.setattr(decoded_memory, "MAX_AGE_SECONDS", max_age_seconds)
    run_with_memory(script, max_bytes)


def write_files(directory, contents):
    for name, text in contents.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(f"{text}\n")


@pytest.mark.parametrize(
    ("groups", "files"),
    [
        ("0::/a/b", {"a/b/memory.max": "max", "a/memory.max": "900", "a/memory.stat": "anon 100\nfile 7\nshmem 200"}),
        ("0::/", {"memory.high": "900", "memory.stat": "anon 100\nshmem 200"}),
        (
            "5:cpu,cpuacct:/a\n4:memory:/container",
            {"memory/memory.limit_in_bytes": "900", "memory/memory.stat": "total_rss 100\ntotal_shmem 200"},
        ),
    ],
)
def test_limits_of_the_host_and_its_control_groups_are_read(tmp_path, groups, files):
    contents = {f"sys/fs/cgroup/{name}": text for name, text in files.items()}
    contents |= {"proc/meminfo": "MemTotal: 4 kB\nMemAvailable: 3 kB\nHugePages_Total: 0", "proc/self/cgroup": groups}
    write_files(tmp_path, contents)
    assert list(read_memory_limits(tmp_path)) == [(4096, 3072), (900, 600)]


@pytest.mark.parametrize(
    ("overcommit_mode", "expected_limits"), [(0, [(4096, 3072)]), (2, [(4096, 3072), (2048, 1024)])]
)
def test_commit_limit_counts_only_if_the_kernel_enforces_it(tmp_path, overcommit_mode, expected_limits):
    meminfo = "MemTotal: 4 kB\nMemAvailable: 3 kB\nCommitLimit: 2 kB\nCommitted_AS: 1 kB"
    contents = {"meminfo": meminfo, "self/cgroup": "0::/", "sys/vm/overcommit_memory": overcommit_mode}
    write_files(tmp_path / "proc", contents)
    assert list(read_memory_limits(tmp_path)) == expected_limits


def decode_frame(segment_id, data, frame, *, is_verified):
    stored_file, output = memoryview(build_stored_file(data, frame)), memoryview(bytearray(len(data)))
    return decompress_into(segment_id, stored_file, output, is_verified=is_verified)


@pytest.mark.parametrize("is_verified", [False, True])
def test_whole_file_decodes_only_to_its_declared_size(is_verified):
    segment_id, data = serialize_arrays(create_transitions())
    for frame in zstandard.compress(data), zstandard.compress(data[:999]) + zstandard.compress(data[999:]):
        assert decode_frame(segment_id, data, frame, is_verified=is_verified) == data
    for frame in zstandard.compress(data[:-1]), zstandard.compress(data + b"x"), zstandard.compress(data)[:-9], b"junk":
        with pytest.raises(InvalidSegmentError):
            decode_frame(segment_id, data, frame, is_verified=is_verified)


@pytest.mark.parametrize(("is_verified", "window_log"), [(False, 27), (True, 10)])
def test_decoded_bytes_are_hashed_unless_a_site_has_verified_a_single_window(is_verified, window_log):
    segment_id, data = serialize_arrays(create_transitions())
    compressor = zstandard.ZstdCompressor(compression_params=zstandard.ZstdCompressionParameters(window_log=window_log))
    frame = compressor.compress(data[:-1] + bytes([data[-1] ^ 1]))
    with pytest.raises(InvalidSegmentError, match="BLAKE3 hash"):
        decode_frame(segment_id, data, frame, is_verified=is_verified)
