"""The work of one agent process, and of one process that observes a site's listing."""

import math
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from benchmarks.rounds.payloads import compute_digest, create_columns, get_segment_index
from benchmarks.rounds.plan import HISTORY_TASK, PROPAGATION_SECONDS, Plan, Round
from benchmarks.rounds.records import Delivery, PullRecord, Records, RunClock, SaveRecord
from benchmarks.rounds.system import Client

PULL_RETRY_SECONDS = 0.05
FINAL_PULL_RETRY_SECONDS = 0.5
LISTING_INTERVAL_SECONDS = 0.25
SAVE_THREAD_COUNT = 16


class AgentLoad:
    """Saves on schedule in threads, and pulls in the main thread. It creates all its payloads before the load."""

    def __init__(self, client: Client, plan: Plan, agent: str, plan_directory: Path) -> None:
        self.records = Records(deliveries={agent: []})
        self._client = client
        self._plan = plan
        self._agent = agent
        self._rounds = [entry for entry in plan.rounds if entry.agent == agent]
        self._seen_indexes: set[int] = set()
        self._awaited_indexes = deque(row.index for row in plan.segments if plan.get_round(row.index).agent != agent)
        self._payloads: dict[int, tuple[Any, SaveRecord]] = {}
        for index in (index for entry in self._rounds for index in entry.segment_indexes):
            columns = create_columns(plan.workload.payload, plan_directory, index, plan.segments[index].size)
            record = SaveRecord(index, compute_digest(columns), sum(column.nbytes for column in columns.values()))
            self.records.saves.append(record)
            self._payloads[index] = client.encode_payload(columns), record
        self._save_history(plan_directory)

    def run_load(self, clock: RunClock) -> None:
        with ThreadPoolExecutor(SAVE_THREAD_COUNT) as executor:
            scheduler = executor.submit(self._schedule_saves, clock, executor)
            for entry, next_entry in zip(self._rounds, [*self._rounds[1:], None], strict=False):
                self._pull_round(clock, entry, next_entry.end_time if next_entry else math.inf)
            scheduler.result()

    def drain_backlog(self, clock: RunClock) -> None:
        """Pull every remaining segment, so that the report can verify that none was lost."""
        deadline = clock.get_time() + self._plan.workload.timeout_seconds
        self._pull_once(clock, deadline)
        self._pull_missing(clock, math.inf, deadline, FINAL_PULL_RETRY_SECONDS)

    def _save_history(self, plan_directory: Path) -> None:
        """Save this agent's share of the history, with one segment in memory at a time."""
        workload, agents = self._plan.workload, list(self._plan.agent_sites)
        size = round(max(workload.segment_sizes) * workload.scale)
        for _ in range(agents.index(self._agent), workload.history_segment_count, len(agents)):
            columns = create_columns(workload.payload, plan_directory, -1, size)
            self._client.save_payload(self._client.encode_payload(columns), HISTORY_TASK, lambda: None)

    def _schedule_saves(self, clock: RunClock, executor: ThreadPoolExecutor) -> None:
        for entry in self._rounds:
            clock.sleep_until(entry.end_time)
            for index in entry.segment_indexes:
                executor.submit(self._save_segment, clock, index)

    def _save_segment(self, clock: RunClock, index: int) -> None:
        payload, record = self._payloads.pop(index)

        def record_queued_time() -> None:
            record.queued_time = clock.get_time()

        with self.records.record_errors(f"{self._agent}: save"):
            record.segment_id = self._client.save_payload(payload, self._plan.segments[index].task, record_queued_time)
            record.saved_time = clock.get_time()

    def _pull_round(self, clock: RunClock, entry: Round, next_end_time: float) -> None:
        clock.sleep_until(entry.end_time)
        deadline = entry.end_time + self._plan.workload.timeout_seconds
        record = PullRecord(entry.index, clock.get_time(), None)
        self.records.pulls.append(record)
        while clock.get_time() < deadline:
            if self._pull_once(clock, deadline):
                record.end_time = clock.get_time()
                break
            time.sleep(PULL_RETRY_SECONDS)
        cutoff_time = entry.end_time - PROPAGATION_SECONDS
        self._pull_missing(clock, cutoff_time, min(deadline, next_end_time), PULL_RETRY_SECONDS)

    def _pull_once(self, clock: RunClock, deadline: float) -> bool:
        """Read each segment and release it. Return whether the pull was exhausted before `deadline`."""
        with self.records.record_errors(f"{self._agent}: pull"):
            for columns in self._client.pull_payloads():
                index, digest = get_segment_index(columns), compute_digest(columns)
                self.records.deliveries[self._agent].append(Delivery(index, clock.get_time(), digest))
                self._seen_indexes.add(index)
                if clock.get_time() >= deadline:
                    return False
            return True
        return False

    def _pull_missing(self, clock: RunClock, cutoff_time: float, deadline: float, retry_seconds: float) -> None:
        """Pull until every segment scheduled by `cutoff_time` has arrived, or until `deadline`.

        Other hosts' save times are unknown here. No segment is saved before it is scheduled, so this waits for a
        superset of what the report will require.
        """
        while self._is_segment_missing(cutoff_time) and clock.get_time() + retry_seconds < deadline:
            time.sleep(retry_seconds)
            self._pull_once(clock, deadline)

    def _is_segment_missing(self, cutoff_time: float) -> bool:
        while self._awaited_indexes and self._awaited_indexes[0] in self._seen_indexes:
            self._awaited_indexes.popleft()
        return bool(self._awaited_indexes) and self._plan.get_round(self._awaited_indexes[0]).end_time <= cutoff_time


class ListingObserver:
    """Records when a site first lists each segment, and whether its listing ever shrinks."""

    def __init__(self, client: Client, plan: Plan, site: str, _plan_directory: Path) -> None:
        self.records = Records(listed_times={site: {}})
        self._client = client
        self._plan = plan
        self._site = site

    def run_load(self, clock: RunClock) -> None:
        listed_times, plan = self.records.listed_times[self._site], self._plan
        deadline = plan.load_seconds + plan.workload.timeout_seconds
        clock.sleep_until(0)
        segment_count = len(plan.segments) + plan.workload.history_segment_count
        while len(listed_times) < segment_count and clock.get_time() < deadline:
            with self.records.record_errors(f"{self._site}: list"):
                segment_ids = self._client.list_segment_ids()
                if removed_ids := listed_times.keys() - segment_ids:
                    self.records.violations.append(f"P3: {self._site} no longer lists {len(removed_ids)} segments.")
                listed_times.update(dict.fromkeys(segment_ids - listed_times.keys(), clock.get_time()))
            time.sleep(LISTING_INTERVAL_SECONDS)

    def drain_backlog(self, _clock: RunClock) -> None:
        pass
