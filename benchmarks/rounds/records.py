"""What each host records, and the clock that it records by."""

import time
from dataclasses import dataclass
from typing import Literal

import msgspec

from benchmarks.rounds.schedule import Plan


@dataclass(frozen=True)
class RunClock:
    start_unix_time: float

    def get_time(self) -> float:
        return time.time() - self.start_unix_time

    def sleep_until(self, run_time: float) -> None:
        time.sleep(max(0.0, run_time - self.get_time()))


class RoundRecord(msgspec.Struct):
    index: int
    digest: str
    start_time: float
    segment_id: str | None = None
    saved_time: float | None = None
    pulled_time: float | None = None  # When the round's first pull was exhausted and committed.


class Delivery(msgspec.Struct, array_like=True, gc=False):
    index: int
    time: float
    digest: str


class Records(msgspec.Struct):
    """The observations of one process, or of several merged."""

    rounds: list[RoundRecord] = []
    deliveries: dict[str, list[Delivery]] = {}  # By agent.
    listed_times: dict[str, dict[str, float]] = {}  # By site, then by segment ID.
    probe_seconds: list[float | None] = []  # None for a failed transfer.
    downloaded_bytes: dict[str, int] = {}  # By site.
    replica_counts: dict[str, int] = {}  # By hub.
    violations: list[str] = []
    errors: list[str] = []  # Failed calls. They cost time, and break no promise.

    def merge_from(self, other: "Records") -> None:
        for name, collection in msgspec.structs.asdict(self).items():
            add_all = collection.update if isinstance(collection, dict) else collection.extend
            add_all(getattr(other, name))


class RecordsFile(msgspec.Struct, kw_only=True):
    version: Literal[1] = 1
    plan: Plan
    host: str
    start_unix_time: float
    records: Records
