"""Tracks the records that a catalog has received and cannot store, and for how long it has been unable to."""

import contextlib
import math
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from replayhub.catalog.records import Kind, Run, decode_prune, get_kind
from replayhub.catalog.settings import Credential, SiteAccess, decode_setting
from replayhub.catalog.vectors import VersionVector
from replayhub.concurrency import get_time
from replayhub.errors import StorageFullError

FAILURE_LIFETIME_SECONDS = 30.0  # Peers repeat their records within seconds. After this long, none offers them.


class _UnstoredRun(NamedTuple):
    last_sequence: int
    keys: set[str]  # The pruned IDs, or the names whose access changes.


def _list_keys(run: Run) -> Iterator[str]:
    for body in filter(None, run.bodies):
        if get_kind(run.stream) == Kind.PRUNE:
            yield from decode_prune(body).ids
        elif isinstance(setting := decode_setting(body), Credential | SiteAccess):
            yield setting.name


class MergeMonitor:
    def __init__(self, vector: VersionVector) -> None:
        self._vector = vector
        self._unstored_runs: dict[
            int, _UnstoredRun
        ] = {}  # By stream. Each starts at or before its first absent record.
        self._first_failure_time = self._last_failure_time = -math.inf

    @contextlib.contextmanager
    def observe_merge(self, runs: Iterable[Run]) -> Iterator[None]:
        try:
            yield
        except StorageFullError:
            if not self._is_failing():
                self._first_failure_time = get_time()
            self._last_failure_time = get_time()
            for run in (run for run in runs if get_kind(run.stream) != Kind.ADD):
                is_consecutive = run.first_sequence <= self._vector.heads.get(run.stream, 0) + 1
                if is_consecutive and run.last_sequence > self._get_head(run.stream):
                    self._unstored_runs[run.stream] = _UnstoredRun(run.last_sequence, set(_list_keys(run)))
            raise
        self._last_failure_time = -math.inf
        self._unstored_runs = {
            stream: run
            for stream, run in self._unstored_runs.items()
            if run.last_sequence > self._vector.heads.get(stream, 0)
        }

    def _get_head(self, stream: int) -> int:
        """Return the sequence up to which the records of `stream` are stored or have been read."""
        run = self._unstored_runs.get(stream)
        return max(self._vector.heads.get(stream, 0), run.last_sequence if run else 0)

    def may_forbid_read(self, client_name: str, segment_id: str, peer_heads: Iterable[Mapping[int, int]]) -> bool:
        """Return whether a record that could not be stored may withdraw the client's access or prune the segment."""
        if any(client_name in run.keys or segment_id in run.keys for run in self._unstored_runs.values()):
            return True
        # Peers repeat the batch that failed, so the records after it stay unread.
        return self._is_failing() and any(
            get_kind(stream) != Kind.ADD and head > self._get_head(stream)
            for heads in peer_heads
            for stream, head in heads.items()
        )

    def _is_failing(self) -> bool:
        return get_time() - self._last_failure_time < FAILURE_LIFETIME_SECONDS

    def get_failure_seconds(self) -> float:
        """Return for how long every merge has failed for lack of space."""
        return self._last_failure_time - self._first_failure_time if self._is_failing() else 0.0
