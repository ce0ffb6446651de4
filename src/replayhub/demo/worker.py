"""A process that runs several agents, one thread for each.

Standard input carries a `WorkerPlan` and then the start time; its end stops the process. Standard output carries
records. All are JSON lines.
"""

import os
import sys
import threading
import time
import traceback
from concurrent.futures import Future
from pathlib import Path

import msgspec
from blake3 import blake3

from replayhub import Agent, ReplayBuffer
from replayhub.demo.plan import AgentPlan, LearningOptions
from replayhub.demo.records import AgentFailure, Delivery, Evaluation, Exchange, ListingTracker, Publication, Record
from replayhub.learning.agent_loop import AgentLoop
from replayhub.learning.tasks import SiteDataset

_output_lock = threading.Lock()
_training_lock = threading.Lock()  # Concurrent training would only contend for the GIL, and delay exchanges.


class WorkerPlan(msgspec.Struct):
    network_directory: str
    poll_seconds: float  # The interval between pulls after an agent's last round.
    agents: list[AgentPlan]
    learning: LearningOptions


def emit_record(record: Record) -> None:
    with _output_lock:
        print(msgspec.json.encode(record).decode(), flush=True)


class RecordingAgent:
    """Runs an `AgentLoop` on its schedule, and records what it sent and received."""

    def __init__(self, plan: AgentPlan, options: LearningOptions, kit_path: Path, start_time: Future[float]) -> None:
        self._plan = plan
        self._kit_path = kit_path
        self._start_time = start_time
        self._listings = ListingTracker(plan.name)
        site_indices = sorted({source.site_index for sources in plan.round_sources for source in sources})
        self._datasets = {index: SiteDataset(index, options.dataset_seed) for index in site_indices}
        buffer = ReplayBuffer(options.replay_bytes, options.balance)
        self._loop = AgentLoop(Agent(plan.name, kit_path), buffer, plan.seed, is_sharing=options.is_sharing)

    def run_rounds(self) -> None:
        plan, loop = self._plan, self._loop
        self.record_evaluations(0)
        for round_index, end_time in enumerate(plan.round_end_times):
            if round_index == len(plan.round_end_times) // 2:  # P3 must also hold across sessions.
                loop.agent.close()
                loop.agent = Agent(plan.name, self._kit_path)
            sources = [(self._datasets[source.site_index], source.task) for source in plan.round_sources[round_index]]
            experience = [(dataset, task, loop.collect_experience(dataset, task)) for dataset, task in sources]
            time.sleep(max(0, end_time - self._get_time()))
            for receipt in [loop.publish_experience(*item) for item in experience]:
                receipt.wait()
                emit_record(Publication(self._get_time(), plan.name, receipt.segment_id))
            self.pull_segments()
            emit_record(Exchange(self._get_time(), plan.name, round_index))
            self.record_listing()
            with _training_lock:
                loop.train_learner(plan.batch_count)
                self.record_evaluations(self._get_time())

    def record_evaluations(self, record_time: float) -> None:
        for dataset in self._datasets.values():
            errors = self._loop.measure_errors(dataset)
            emit_record(Evaluation(record_time, self._plan.name, dataset.site, self._loop.learner.step_count, errors))

    def pull_segments(self) -> None:
        for segment in self._loop.pull_experience():
            content_hash = blake3(segment.data).hexdigest()
            emit_record(Delivery(self._get_time(), self._plan.name, segment.id, content_hash, segment.redelivered))

    def record_listing(self) -> None:
        listed_ids = {entry.id for entry in self._loop.agent.list_available()}
        emit_record(self._listings.create_record(listed_ids, self._get_time()))

    def _get_time(self) -> float:
        """Return the seconds since the start, waiting for the start if necessary."""
        start_time = self._start_time.result()
        return time.monotonic() - start_time


def run_agent(worker_plan: WorkerPlan, plan: AgentPlan, start_time: Future[float]) -> None:
    try:
        kit_path = Path(worker_plan.network_directory, plan.site, "agent.toml")
        agent = RecordingAgent(plan, worker_plan.learning, kit_path, start_time)
        agent.run_rounds()
        while True:
            agent.pull_segments()
            agent.record_listing()
            time.sleep(worker_plan.poll_seconds)
    except Exception as error:
        traceback.print_exc()
        failure_time = time.monotonic() - start_time.result() if start_time.done() else 0
        emit_record(AgentFailure(failure_time, plan.name, f"{type(error).__name__}: {error}"))


def main() -> None:
    worker_plan = msgspec.json.decode(sys.stdin.readline(), type=WorkerPlan)
    start_time: Future[float] = Future()
    for plan in worker_plan.agents:
        threading.Thread(target=run_agent, args=(worker_plan, plan, start_time), daemon=True).start()
    for line in sys.stdin:
        start_time.set_result(float(line))
    os._exit(0)  # The threads never return, and every record is already flushed.


if __name__ == "__main__":
    main()
