"""The work of one agent process, and of one process that observes a site's listing."""

import contextlib
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from blake3 import blake3

from benchmarks.rounds.records import Delivery, Records, RoundRecord, RunClock
from benchmarks.rounds.schedule import Plan
from benchmarks.rounds.system import Client

PROPAGATION_SECONDS = 5.0  # A round requires the segments saved at least this long before its end.
INDEX_BYTES = 8
PULL_RETRY_SECONDS = 0.05
FINAL_PULL_RETRY_SECONDS = 0.5
LISTING_INTERVAL_SECONDS = 0.1


def create_payload(index: int, size: int) -> memoryview:
    """Return `index` followed by random bytes. They are unseeded, so that no two runs share a payload."""
    words = np.random.SFC64().random_raw(size // 8 + 1)
    payload = words.view(np.uint8).data[:size]
    payload[:INDEX_BYTES] = index.to_bytes(INDEX_BYTES, "little")
    return payload


def compute_digest(payload: memoryview) -> str:
    return blake3(payload).hexdigest(12)


@contextlib.contextmanager
def record_errors(records: Records, operation: str) -> Iterator[None]:
    try:
        yield
    except Exception as error:  # Each system has its own exception types. The report shows them all.
        records.errors.append(f"{operation}: {error!r}")


class AgentLoad:
    def __init__(self, client: Client, clock: RunClock, plan: Plan, agent: str) -> None:
        self._client = client
        self._clock = clock
        self._plan = plan
        self._agent = agent
        self._records = Records(deliveries={agent: []})
        self._unseen_end_times = {entry.index: entry.end_time for entry in plan.rounds if entry.agent != agent}
        self._unverified: list[tuple[int, float, memoryview]] = []

    def run_rounds(self) -> Records:
        workload = self._plan.workload
        rounds = [entry for entry in self._plan.rounds if entry.agent == self._agent]
        deadlines = [*(entry.end_time for entry in rounds), workload.total_seconds][1:]
        with ThreadPoolExecutor(1) as executor:
            for entry, deadline in zip(rounds, deadlines, strict=True):
                payload = create_payload(entry.index, workload.segment_bytes)
                digest = compute_digest(payload)
                self._clock.sleep_until(entry.end_time)
                record = RoundRecord(entry.index, digest, self._clock.get_time())
                save = executor.submit(self._save_payload, payload, entry.task, record)
                self._pull_once()
                record.pulled_time = self._clock.get_time()
                self._pull_missing(entry.end_time - PROPAGATION_SECONDS, deadline, PULL_RETRY_SECONDS)
                save.result()
                self._records.rounds.append(record)
                self._hash_deliveries()
        # All agents pull the remainder at once, which must not compete with the last timed rounds.
        self._clock.sleep_until(workload.load_seconds + min(PROPAGATION_SECONDS, workload.timeout_seconds / 4))
        self._pull_once()
        self._pull_missing(workload.load_seconds, workload.total_seconds, FINAL_PULL_RETRY_SECONDS)
        self._hash_deliveries()
        return self._records

    def _save_payload(self, payload: memoryview, task: str, record: RoundRecord) -> None:
        with record_errors(self._records, f"{self._agent}: save"):
            record.segment_id = self._client.save_payload(payload, task)
            record.saved_time = self._clock.get_time()

    def _pull_once(self) -> None:
        with record_errors(self._records, f"{self._agent}: pull"):
            for payload in self._client.pull_payloads():
                index = int.from_bytes(payload[:INDEX_BYTES], "little")
                self._unverified.append((index, self._clock.get_time(), payload))
                self._unseen_end_times.pop(index, None)

    def _pull_missing(self, cutoff_time: float, deadline: float, retry_seconds: float) -> None:
        """Pull until every segment scheduled by `cutoff_time` has arrived, or until `deadline`.

        Other hosts' save times are unknown here. No segment is saved before it is scheduled, so this waits for a
        superset of what the report will require.
        """
        while self._clock.get_time() + retry_seconds < deadline and any(
            end_time <= cutoff_time for end_time in self._unseen_end_times.values()
        ):
            time.sleep(retry_seconds)
            self._pull_once()

    def _hash_deliveries(self) -> None:
        self._records.deliveries[self._agent] += [
            Delivery(index, handed_time, compute_digest(payload)) for index, handed_time, payload in self._unverified
        ]
        self._unverified.clear()


def run_agent(client: Client, clock: RunClock, plan: Plan, agent: str) -> Records:
    return AgentLoad(client, clock, plan, agent).run_rounds()


def observe_listing(client: Client, clock: RunClock, plan: Plan, site: str) -> Records:
    """Record when `site` first lists each segment, and whether its listing ever shrinks."""
    listed_times: dict[str, float] = {}
    records = Records(listed_times={site: listed_times})
    clock.sleep_until(0)
    while len(listed_times) < len(plan.rounds) and clock.get_time() < plan.workload.total_seconds:
        with record_errors(records, f"{site}: list"):
            segment_ids = client.list_segment_ids()
            if removed_ids := listed_times.keys() - segment_ids:
                records.violations.append(f"P3: {site} no longer lists {len(removed_ids)} segments.")
            listed_times.update(dict.fromkeys(segment_ids - listed_times.keys(), clock.get_time()))
        time.sleep(LISTING_INTERVAL_SECONDS)
    return records
