"""What every compared store has in common: server processes, and clients in other processes."""

import contextlib
import os
import secrets
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Protocol, TypeVar

import click
import psutil
from blake3 import blake3

from benchmarks.rounds.payloads import Columns
from benchmarks.rounds.probe import LOOPBACK_HOST
from replayhub.deployment.local_network import reserve_ports
from replayhub.segment.encoding import encode_segment

T = TypeVar("T")

PEER_COUNT = 3
TIMEOUT_SECONDS = 120
RETRY_SECONDS = 0.05


class StoreClient(Protocol):
    """Picklable until its first request. An object's ID is the BLAKE3 hash of its bytes."""

    def prepare_upload(self, object_id: str, data: bytes) -> Callable[[], str]:
        """Return a function that saves `data` durably and returns its key. Only that function is timed."""

    def download_object(self, key: str, write_chunk: Callable[[bytes], object]) -> None: ...


def serialize_columns(columns: Columns) -> bytes:
    """Return a segment file, which `decode_arrays` reads without a copy."""
    return b"".join(encode_segment(columns, "task").buffers)


def download_verified(
    client: StoreClient, key: str, expected_id: str, write_chunk: Callable[[bytes], object] = len
) -> None:
    hasher = blake3()
    client.download_object(key, lambda chunk: (hasher.update(chunk), write_chunk(chunk)))
    if hasher.hexdigest() != expected_id:
        raise ValueError(f"Object {key} has the hash {hasher.hexdigest()}, expected {expected_id}.")


def retry_call(function: Callable[[], T], timeout_seconds: float = TIMEOUT_SECONDS) -> T:
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(Exception):
            return function()
        time.sleep(RETRY_SECONDS)
    return function()


def wait_for_port(port: int) -> None:
    retry_call(lambda: socket.create_connection(("127.0.0.1", port)).close())


def find_program(name: str) -> str:
    if path := shutil.which(name):
        return path
    raise click.ClickException(f"{name} is not on PATH. Install it from conda-forge or your distribution.")


@dataclass
class Store:
    directory: Path
    base_port: int
    stack: contextlib.ExitStack
    hosts: tuple[str, ...] = (LOOPBACK_HOST,) * PEER_COUNT  # By node index.
    site_hosts: tuple[str, ...] = (LOOPBACK_HOST,) * PEER_COUNT
    nearest_node_indexes: tuple[int, ...] = tuple(range(PEER_COUNT))  # By site index.
    local_host: str = LOOPBACK_HOST
    secret: str = field(default_factory=secrets.token_hex)  # Every host derives the same credentials from it.
    process_ids: list[int] = field(default_factory=list)

    def start_nodes(self) -> StoreClient:
        """Start the nodes of `local_host`, and return a client once the store is ready."""
        raise NotImplementedError

    def create_client(self, index: int) -> StoreClient | None:
        """Return a client of one node, or None if the store chooses the node itself."""
        return None

    def create_node_directories(self) -> dict[int, Path]:
        """Return a new directory for each node of `local_host`, by node index."""
        indexes = [index for index, host in enumerate(self.hosts) if host == self.local_host]
        directories = {index: self.directory / f"hub-{index + 1}" for index in indexes}
        for directory in directories.values():
            directory.mkdir()
        return directories

    def start_process(self, program: str, *arguments: object) -> None:
        with (self.directory / f"process-{len(self.process_ids)}.log").open("wb") as log_file:
            command = [find_program(program), *map(str, arguments)]
            process = self.stack.enter_context(subprocess.Popen(command, stdout=log_file, stderr=log_file))
        self.stack.callback(kill_process_tree, process.pid)
        self.process_ids.append(process.pid)

    def list_processes(self) -> list[psutil.Process]:
        return [process for process_id in self.process_ids for process in list_process_tree(process_id)]

    def get_cpu_seconds(self) -> float:
        return sum(sum(process.cpu_times()[:2]) for process in self.list_processes())


def list_process_tree(process_id: int) -> list[psutil.Process]:
    return [parent := psutil.Process(process_id), *parent.children(recursive=True)]


def kill_process_tree(process_id: int) -> None:
    for process in list_process_tree(process_id):
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()


@contextlib.contextmanager
def restrict_cores(cores: set[int]) -> Iterator[None]:
    """Confine the processes that start in this context to `cores`, so that they also size their thread pools by it."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)


@contextlib.contextmanager
def run_store(store_type: type[Store], cores: set[int] | None = None) -> Iterator[tuple[Store, StoreClient]]:
    """Run an empty store, with its data under TMPDIR."""
    base_port, reservation = reserve_ports()
    with reservation, tempfile.TemporaryDirectory(prefix="store-") as directory, contextlib.ExitStack() as stack:
        store = store_type(Path(directory), base_port, stack)
        with restrict_cores(cores or os.sched_getaffinity(0)):
            client = store.start_nodes()
        yield store, client
