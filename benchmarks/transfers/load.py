"""Load generators. Each client is a process, so that no interpreter lock limits a store."""

import contextlib
import itertools
import multiprocessing
import os
import random
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from pyreqwest.exceptions import PyreqwestError

from benchmarks.peers.hubs import TASK
from benchmarks.peers.store import RETRY_SECONDS, TIMEOUT_SECONDS, StoreClient, download_verified, retry_call
from benchmarks.rounds.payloads import create_random_bytes
from replayhub.segment.encoding import encode_segment

CONTEXT = multiprocessing.get_context("forkserver")
CONTEXT.set_forkserver_preload([__name__, "botocore.session", "benchmarks.peers.garage", "benchmarks.peers.nats_store"])

_start_barrier: Any = None
_stop_event: Any = None
_process_index = 0


@dataclass
class ClientResult:
    durations: list[float] = field(default_factory=list)
    object_ids: dict[str, str] = field(default_factory=dict)  # By key.
    failure_count: int = 0
    cpu_seconds: float = 0
    end_time: float = 0

    @contextlib.contextmanager
    def measure_request(self) -> Iterator[None]:
        start_time, start_cpu_seconds = time.monotonic(), time.process_time()
        yield
        self.end_time = time.monotonic()
        self.durations.append(self.end_time - start_time)
        self.cpu_seconds += time.process_time() - start_cpu_seconds


def create_object(size: int) -> tuple[str, bytes]:
    """Return the ID and the bytes of a segment with `size` new random bytes."""
    segment = encode_segment({"payload": np.frombuffer(create_random_bytes(size), np.uint8)}, TASK)
    return segment.id, b"".join(segment.buffers)


def upload_objects(clients: list[StoreClient], object_count: int, size: int, max_seconds: float) -> ClientResult:
    client = clients[_process_index % len(clients)]
    retry_call(lambda: client.prepare_upload(*create_object(1000))())  # Opens the connection.
    objects = [create_object(size) for _ in range(object_count)]  # Kept, so that no timed request frees one.
    uploads = {object_id: client.prepare_upload(object_id, data) for object_id, data in objects}
    result = ClientResult()
    _start_barrier.wait(TIMEOUT_SECONDS)
    for object_id, upload_object in uploads.items():
        with result.measure_request():
            result.object_ids[upload_object()] = object_id
        if sum(result.durations) > max_seconds:
            break
    return result


def verify_objects(client: StoreClient, object_ids: dict[str, str]) -> ClientResult:
    _start_barrier.wait(TIMEOUT_SECONDS)
    for key, object_id in object_ids.items():
        download_verified(client, key, object_id)
    return ClientResult()


def download_until_stopped(client: StoreClient, object_ids: dict[str, str], small_object_key: str) -> ClientResult:
    retry_call(lambda: client.download_object(small_object_key, len))  # Opens the connection.
    result = ClientResult()
    objects = itertools.cycle(random.sample(list(object_ids.items()), len(object_ids)))
    _start_barrier.wait(TIMEOUT_SECONDS)
    while not _stop_event.is_set():
        try:
            with result.measure_request():
                download_verified(client, *next(objects))
        except PyreqwestError:  # An overloaded store may refuse a reader, but may not send wrong bytes.
            result.failure_count += 1
            time.sleep(RETRY_SECONDS)
    return result


def _initialize_process(cores: set[int], start_barrier: Any, stop_event: Any, process_count: Any) -> None:
    global _start_barrier, _stop_event, _process_index
    _start_barrier, _stop_event = start_barrier, stop_event
    with process_count.get_lock():
        _process_index, process_count.value = process_count.value, process_count.value + 1
    os.sched_setaffinity(0, cores)


@contextlib.contextmanager
def run_clients(
    client_count: int, cores: set[int], function: Callable[..., ClientResult], *arguments: object
) -> Iterator[list[ClientResult]]:
    """Enter when all clients start their timed work. On exit, stop the readers and fill the list with the results."""
    start_barrier, stop_event, results = CONTEXT.Barrier(client_count + 1), CONTEXT.Event(), []

    def abort_on_failure(future: Future[ClientResult]) -> None:
        if future.exception():
            start_barrier.abort()

    shared_state = cores, start_barrier, stop_event, CONTEXT.Value("i")
    with ProcessPoolExecutor(client_count, CONTEXT, _initialize_process, shared_state) as pool:
        futures = [pool.submit(function, *arguments) for _ in range(client_count)]
        for future in futures:
            future.add_done_callback(abort_on_failure)
        try:
            start_barrier.wait(TIMEOUT_SECONDS)
            yield results
        finally:
            stop_event.set()
            results += [future.result() for future in futures]
