"""libtorrent as a system of `benchmarks.rounds`. A segment is saved once two hubs have all its pieces."""

import contextlib
import hashlib
import math
import mmap
import subprocess
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

import click
import libtorrent

from benchmarks.peers.bittorrent_node import (
    COMPLETE,
    DIRECTORY_NAMES,
    DOWNLOADS,
    JOIN_LEAD_SECONDS,
    TORRENTS,
    call_node,
)
from benchmarks.peers.store import serialize_columns
from benchmarks.rounds.analysis import REPLICA_COUNT
from benchmarks.rounds.payloads import Columns, get_segment_index
from benchmarks.rounds.plan import PLAN_FILE_NAME, Plan
from benchmarks.rounds.records import RunClock
from benchmarks.rounds.system import Nodes
from replayhub.segment.encoding import decode_arrays

PIECE_COUNT = 32
MAX_PIECE_BYTES = 1 << 20
MIN_PIECE_BYTES = 1 << 14


class BitTorrentClient:
    def __init__(self, plan: Plan, agent: str, site_directory: Path) -> None:
        self._plan = plan
        self._directory = site_directory
        self._seen_indexes = {index for entry in plan.rounds if entry.agent == agent for index in entry.segment_indexes}

    def encode_payload(self, columns: Columns) -> int:
        """Write the segment's file and its torrent, so that neither is timed."""
        index, data = get_segment_index(columns), serialize_columns(columns)
        # libtorrent drops a peer that announces a torrent's only piece, and takes up to a second to reconnect.
        piece_bytes = min(MAX_PIECE_BYTES, max(MIN_PIECE_BYTES, 2 ** round(math.log2(len(data) / PIECE_COUNT))))
        hashes = (
            hashlib.sha1(data[start : start + piece_bytes]).digest() for start in range(0, len(data), piece_bytes)
        )
        info = {b"name": b"%d" % index, b"length": len(data), b"piece length": piece_bytes, b"pieces": b"".join(hashes)}
        (self._directory / DOWNLOADS / str(index)).write_bytes(data)
        (self._directory / TORRENTS / str(index)).write_bytes(libtorrent.bencode({b"info": info | {b"private": 1}}))
        return index

    def save_payload(self, payload: int, task: str, on_queued: Callable[[], None]) -> str:
        call_node(self._plan, self._plan.get_node(self._directory.name), f"/publish/{payload}")
        executor, copy_count = ThreadPoolExecutor(len(self._plan.hubs)), 0
        futures = [executor.submit(call_node, self._plan, hub, f"/wait/{payload}") for hub in self._plan.hubs]
        executor.shutdown(wait=False)
        for future in as_completed(futures):
            copy_count += future.exception() is None
            if copy_count == REPLICA_COUNT:
                return str(payload)
        raise TimeoutError(f"Segment {payload} reached {copy_count} hubs.")

    def pull_payloads(self) -> Iterator[Columns]:
        for index in sorted(set(map(int, self.list_segment_ids())) - self._seen_indexes):
            with (self._directory / COMPLETE / str(index)).open("rb") as file:
                data = memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
            self._seen_indexes.add(index)
            yield decode_arrays(data)

    def list_segment_ids(self) -> set[str]:
        return {path.name for path in (self._directory / COMPLETE).iterdir()}


class BitTorrentNodes(Nodes):
    start_delay_seconds = JOIN_LEAD_SECONDS + 1

    def __init__(self, plan: Plan, processes: dict[str, subprocess.Popen[bytes]], data_directory: Path) -> None:
        super().__init__()
        self._plan = plan
        self._processes = processes
        self._data_directory = data_directory

    def start_load(self, clock: RunClock) -> None:
        for process in self._processes.values():
            process.stdin.write(f"{clock.start_unix_time!r}\n".encode())

    def get_process_id(self, name: str) -> int | None:
        return self._processes[name].pid if self._processes[name].poll() is None else None

    def kill_node(self, name: str) -> None:
        self._processes[name].kill()

    def list_replica_files(self, hub: str) -> dict[str, Path]:
        return self._list_complete_files(hub)

    def list_cache_files(self, name: str) -> dict[str, Path]:
        return self._list_complete_files(name) if self._plan.get_node(name).home_hub else {}

    def _list_complete_files(self, name: str) -> dict[str, Path]:
        return {path.name: path for path in (self._data_directory / name / COMPLETE).iterdir()}


class BitTorrentSystem:
    def __init__(self, plan: Plan) -> None:
        self._plan = plan

    def describe_release(self) -> str:
        return f"libtorrent {libtorrent.__version__}"

    def write_configuration(self, plan_directory: Path) -> None:
        if any(outage.end_time for outage in self._plan.outages):
            raise click.UsageError(
                f"libtorrent cannot run the profile {self._plan.workload.profile}, which restarts nodes."
            )

    @contextlib.contextmanager
    def run_nodes(self, host: str, plan_directory: Path, data_directory: Path) -> Iterator[Nodes]:
        with contextlib.ExitStack() as stack:
            processes = {}
            for node in self._plan.list_nodes(host):
                directory = data_directory / node.name
                for name in DIRECTORY_NAMES:
                    (directory / name).mkdir(parents=True)
                command = [sys.executable, "-m", "benchmarks.peers.bittorrent_node", plan_directory / PLAN_FILE_NAME]
                with (directory / "node.log").open("wb") as log_file:
                    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": log_file}
                    processes[node.name] = stack.enter_context(
                        subprocess.Popen([*command, directory], bufsize=0, **pipes)
                    )
                stack.callback(processes[node.name].kill)
            for name, process in processes.items():
                if not process.stdout.readline():
                    raise click.ClickException(f"{name} did not start. See its log.")
            yield BitTorrentNodes(self._plan, processes, data_directory)

    def open_client(self, agent: str, site: str, data_directory: Path) -> BitTorrentClient:
        return BitTorrentClient(self._plan, agent, data_directory / site)
