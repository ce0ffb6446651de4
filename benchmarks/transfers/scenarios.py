"""The measurements. Each returns its figures by name."""

import contextlib
import mmap
import os
import statistics
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.peers.store import PEER_COUNT, Store, StoreClient, run_store
from benchmarks.transfers.load import (
    ClientResult,
    create_object,
    download_until_stopped,
    run_clients,
    upload_objects,
    verify_objects,
)
from benchmarks.transfers.table import Figures

SAVE_COUNT = 15
SMALL_OBJECT_BYTES = 100_000
WRITER_COUNT = 8
SAVES_PER_WRITER = 8  # A burst. Hubs defer most moves of replicas to their homes until it ends, so those are untimed.
SERVING_READER_COUNT = 32
LOAD_SECONDS = 3.0
SERVING_SECONDS = 15.0
RAMP_UP_SECONDS = 0.5
PROBE_INTERVAL_SECONDS = 0.05

# With 32 cores: 4 for each of the 3 nodes, 4 for the measured writer, and 16 for the other clients.
_CORES = sorted(os.sched_getaffinity(0))
SERVER_CORES = set(_CORES[: max(1, len(_CORES) * 3 // 8)])
LOAD_CORES = set(_CORES[len(_CORES) // 2 :])
WRITER_CORES = set(_CORES) - SERVER_CORES - LOAD_CORES or LOAD_CORES
SERVING_CORES = set(_CORES[:4])


def save_sequentially(client: StoreClient, size: int) -> ClientResult:
    with run_clients(1, WRITER_CORES, upload_objects, [client], SAVE_COUNT, size, LOAD_SECONDS) as results:
        pass
    return results[0]


def verify_saves(client: StoreClient, results: list[ClientResult]) -> None:
    object_ids = {key: object_id for result in results for key, object_id in result.object_ids.items()}
    with run_clients(1, LOAD_CORES, verify_objects, client, object_ids):
        pass


def measure_throughput(store_type: type[Store], size: int) -> float:
    """Return the writers' total MB/s on a new store. A virtual disk can slow down after the first gigabytes."""
    with run_store(store_type, SERVER_CORES) as (store, client):
        clients = [store.create_client(index) or client for index in range(PEER_COUNT)]
        with run_clients(WRITER_COUNT, LOAD_CORES, upload_objects, clients, SAVES_PER_WRITER, size, 60) as writers:
            start_time = time.monotonic()
        verify_saves(client, writers)
    return compute_rates(writers, start_time, size)[0]


@contextlib.contextmanager
def run_readers(client: StoreClient, reader_count: int, object_ids: dict[str, str]) -> Iterator[list[ClientResult]]:
    small_object_key = next(iter(save_sequentially(client, 1000).object_ids))
    with run_clients(reader_count, LOAD_CORES, download_until_stopped, client, object_ids, small_object_key) as results:
        yield results


def compute_rates(results: list[ClientResult], start_time: float, size: int) -> tuple[float, float]:
    """Return the clients' total throughput in MB/s, and the number of cores that they used."""
    seconds = max(result.end_time for result in results) - start_time
    megabytes = sum(len(result.durations) for result in results) * size / 1e6
    return megabytes / seconds, sum(result.cpu_seconds for result in results) / seconds


def measure_saves(store_type: type[Store], size: int, reader_count: int) -> Figures:
    with run_store(store_type, SERVER_CORES) as (_, client):
        idle, small = save_sequentially(client, size), save_sequentially(client, SMALL_OBJECT_BYTES)
        with run_readers(client, reader_count, idle.object_ids) as readers:
            start_time = time.monotonic()
            time.sleep(RAMP_UP_SECONDS)
            loaded = save_sequentially(client, size)
        download_rate, reader_cores = compute_rates(readers, start_time, size)
        verify_saves(client, [idle, small, loaded])
    return {
        "save ms": 1000 * statistics.median(idle.durations),
        "100 kB save ms": 1000 * statistics.median(small.durations),
        "8 writers MB/s": measure_throughput(store_type, size),
        "save behind readers ms": 1000 * statistics.median(loaded.durations),
        "readers MB/s": download_rate,
        "reader cores": reader_cores,
        "refused reads": sum(reader.failure_count for reader in readers),
    }


def measure_serving(store_type: type[Store], size: int) -> Figures:
    with run_store(store_type, SERVING_CORES) as (store, client):
        probe = ClientResult()
        with run_readers(client, SERVING_READER_COUNT, save_sequentially(client, size).object_ids) as readers:
            start_time, start_cpu_seconds = time.monotonic(), store.get_cpu_seconds()
            while time.monotonic() < start_time + SERVING_SECONDS:
                time.sleep(PROBE_INTERVAL_SECONDS)
                with probe.measure_request():
                    client.send_request("GET", f"https://127.0.0.1:{store.base_port}/healthz")
        cpu_seconds = store.get_cpu_seconds() - start_cpu_seconds
    download_rate, reader_cores = compute_rates(readers, start_time, size)
    gigabytes = sum(len(reader.durations) for reader in readers) * size / 1e9
    return {
        "Gbit/s": download_rate * 8 / 1000,
        "CPU s/GB": cpu_seconds / gigabytes,
        "small request ms": 1000 * statistics.median(probe.durations),
        "reader cores": reader_cores,
    }


def measure_durable_writes(size: int) -> Figures:
    """Time three parallel direct writes with fsync: the floor for the outbox's copy and the two hubs' copies."""

    def write_file(path: Path) -> None:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
        with os.fdopen(descriptor, "wb") as file:
            file.write(aligned_buffer)
            os.fsync(file)

    durations, aligned_buffer = [], mmap.mmap(-1, size + -size % 65536)
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(3 * WRITER_COUNT) as pool:
        for index in range(SAVE_COUNT):
            aligned_buffer[:size] = create_object(size)[1][-size:]
            start_time = time.monotonic()
            list(pool.map(write_file, [Path(directory, f"{index}-{copy}") for copy in range(3)]))
            durations.append(time.monotonic() - start_time)
        save_count, start_time = WRITER_COUNT * SAVES_PER_WRITER, time.monotonic()
        list(pool.map(write_file, [Path(directory, str(index)) for index in range(3 * save_count)]))
        rate = save_count * size / 1e6 / (time.monotonic() - start_time)
    return {"save ms": 1000 * statistics.median(durations), "8 writers MB/s": rate}
