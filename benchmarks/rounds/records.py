"""What each host records, and the clock that it records by."""

import contextlib
import gzip
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import click
import msgspec

from benchmarks.rounds.plan import Plan


@dataclass(frozen=True)
class RunClock:
    start_unix_time: float

    def get_time(self) -> float:
        return time.time() - self.start_unix_time

    def sleep_until(self, run_time: float) -> None:
        time.sleep(max(0.0, run_time - self.get_time()))


class SaveRecord(msgspec.Struct):
    index: int  # Of the segment.
    digest: str
    size: int  # Of the columns.
    segment_id: str | None = None
    queued_time: float | None = None
    saved_time: float | None = None


class PullRecord(msgspec.Struct):
    index: int  # Of the round.
    start_time: float
    end_time: float | None  # When a pull was first exhausted and committed.


class Delivery(msgspec.Struct, array_like=True, gc=False):
    index: int  # Of the segment.
    time: float  # When the agent had read its last byte.
    digest: str


class Sample(msgspec.Struct, array_like=True, gc=False):
    """The counters of one node. All except `time` and `is_on_disk` are cumulative."""

    time: float
    sent_bytes: int  # Of the host's interface.
    received_bytes: int
    cpu_seconds: float  # Of all threads.
    loop_seconds: float  # CPU time of the busiest thread, which is normally the event loop.
    runnable_seconds: float  # For how long that thread waited for a core.
    agent_cpu_seconds: float
    is_on_disk: bool  # A thread is in uninterruptible sleep.


class Records(msgspec.Struct):
    """The observations of one process, or of several merged."""

    saves: list[SaveRecord] = []
    pulls: list[PullRecord] = []
    deliveries: dict[str, list[Delivery]] = {}  # By agent.
    listed_times: dict[str, dict[str, float]] = {}  # By site, then by segment ID.
    arrival_times: dict[str, dict[str, float]] = {}  # By site, then by segment ID: when it had the complete file.
    replica_sizes: dict[str, dict[str, int]] = {}  # By hub, then by segment ID, at the end of the run.
    replica_times: dict[str, dict[str, float]] = {}  # The same for when the hub had the complete file.
    cache_bytes: dict[str, int] = {}  # By hub, at the end of the run.
    download_counts: dict[str, tuple[int, int]] = {}  # By site: all downloaded bytes, and those from relays.
    peak_memory_bytes: dict[str, int] = {}  # By node: the highest sample of its resident memory, without files.
    samples: dict[str, list[Sample]] = {}  # By node.
    violations: list[str] = []
    errors: list[str] = []  # Failed calls. They cost time, and break no promise.

    def merge_from(self, other: "Records") -> None:
        for name, collection in msgspec.structs.asdict(self).items():
            add_all = collection.update if isinstance(collection, dict) else collection.extend
            add_all(getattr(other, name))

    @contextlib.contextmanager
    def record_errors(self, operation: str) -> Iterator[None]:
        try:
            yield
        except Exception as error:  # Each system has its own exception types. The report shows them all.
            self.errors.append(f"{operation}: {error!r}")


class RecordsFile(msgspec.Struct, kw_only=True):
    version: Literal[2] = 2
    plan: Plan
    host: str
    release: str  # Identifies the code under test.
    start_unix_time: float
    records: Records


def write_records(file: RecordsFile, output_directory: Path) -> None:
    output_directory.mkdir(parents=True, exist_ok=True)
    (output_directory / f"{file.plan.run_id}-{file.host}.json.gz").write_bytes(gzip.compress(msgspec.json.encode(file)))


def read_records(path: Path) -> list[RecordsFile]:
    """Read the records file `path`, or every one under the directory `path`."""
    if path.is_dir():
        return [file for child in sorted(path.rglob("*.json.gz")) for file in read_records(child)]
    try:
        return [msgspec.json.decode(gzip.decompress(path.read_bytes()), type=RecordsFile)]
    except (msgspec.DecodeError, gzip.BadGzipFile, EOFError) as error:
        raise click.ClickException(f"{path} is not a valid records file: {error}.") from error
