"""Runs one learner for each pull policy, each at its own site, against a feed that none of them can take whole."""

import itertools
import multiprocessing
import os
import shutil
import statistics
import tempfile
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal, NamedTuple, Self

import numpy as np

from replayhub import Agent, Publisher, ReplayBuffer, ReplayHubError, Sample
from replayhub.demo.experiment.conditions import EARLY_TASKS, FAST_BATCH_COUNT, LATE_TASKS, REPLAY_BYTES
from replayhub.demo.worker_pool import SINGLE_THREAD_VARIABLES
from replayhub.deployment.inventory import create_local_inventory
from replayhub.deployment.local_network import LocalNetwork, reserve_ports
from replayhub.deployment.provision import provision_network
from replayhub.learning.episodes import collect_episodes, measure_landmark_error
from replayhub.learning.q_learner import QLearner
from replayhub.learning.tasks import MOVES, LandmarkVolumes, SiteDataset, format_site_name

PULL_SECONDS = 1.5
TRAINING_SECONDS = 0.5
ROUND_SECONDS = PULL_SECONDS + TRAINING_SECONDS
FEED_SEGMENTS_PER_SECOND = 16.0
TASK_WEIGHTS = dict(zip(LATE_TASKS, (2, 1), strict=True))  # The feed has no early task.
SITE_WEIGHTS = (2, 1, 1)
HISTORY_SEGMENTS_PER_GROUP = 16
SAMPLED_HISTORY_FRACTION = 0.25
EPISODES_PER_SEGMENT = 4


class Policy(NamedTuple):
    description: str
    pull_options: dict[str, Any]
    start: Literal["all", "now", "sample"] = "all"
    is_skipping: bool = False


_NEWEST = {"max_seconds": PULL_SECONDS, "order": "newest"}
POLICIES = {
    "all": Policy("pull()", {}),
    "oldest": Policy("pull(max_seconds)", {"max_seconds": PULL_SECONDS}),
    "newest": Policy('pull(max_seconds, order="newest")', _NEWEST),
    "skip": Policy("As newest, and then skip_backlog(keep_newest=1)", _NEWEST, is_skipping=True),
    "now": Policy('As newest, with start="now"', _NEWEST, "now"),
    "sample": Policy("As newest, with start=Sample(a quarter of the history)", _NEWEST, "sample"),
}


@dataclass(frozen=True)
class PacePlan:
    bottleneck: str  # "learner" or "link".
    speed: float  # The fraction of the feed that the bottleneck can take.
    link_bytes_per_second: float
    round_count: int

    @property
    def padding_bytes(self) -> int:
        """Random bytes in each segment make the feed faster than the link."""
        feed_bytes_per_second = self.link_bytes_per_second / self.speed
        return round(feed_bytes_per_second / FEED_SEGMENTS_PER_SECOND) if self.bottleneck == "link" else 0

    @property
    def seconds_per_segment(self) -> float:
        segments_per_round = self.speed * FEED_SEGMENTS_PER_SECOND * ROUND_SECONDS
        return PULL_SECONDS / segments_per_round if self.bottleneck == "learner" else 0.0


class _Actor:
    """Publishes episodes of random actions, so that every policy is offered the same experience."""

    def __init__(self, kit_path: Path, volumes: LandmarkVolumes, padding_bytes: int, seed: Sequence[int]) -> None:
        self.publisher = Publisher("actor", kit_path)
        self._volumes = volumes
        self._padding_bytes = padding_bytes
        self._generator = np.random.default_rng(seed)

    def publish_segment(self) -> None:
        generator = self._generator
        arrays = collect_episodes(
            self._volumes,
            lambda _, crops: generator.integers(len(MOVES), size=len(crops)),
            generator,
            EPISODES_PER_SEGMENT,
        )
        row_count = len(arrays["action"])
        padding = generator.integers(256, size=(row_count, 1 + self._padding_bytes // row_count), dtype=np.uint8)
        self.publisher.publish(arrays | {"padding": padding}, self._volumes.task)

    def publish_feed(self, segments_per_second: float, stop: threading.Event) -> None:
        """Publish at intervals of 0.5 to 1.5 times the mean."""
        next_time = time.monotonic()
        while True:
            next_time += self._generator.uniform(0.5, 1.5) / segments_per_second
            if stop.wait(next_time - time.monotonic()):
                return
            self.publish_segment()


class _Learner:
    def __init__(self, policy: Policy, plan: PacePlan, seed: int) -> None:
        self._policy = policy
        self._plan = plan
        self._generator = np.random.default_rng(seed)
        self._model, self._buffer = QLearner(self._generator), ReplayBuffer(REPLAY_BYTES)
        self._learned_ids: set[str] = set()
        self._ages: list[float] = []  # Of the feed's segments, when they were learned.
        self._newest_times: dict[tuple[str, str], float] = {}  # By the feed's task and site.
        self._group_ages: list[float] = []
        self._durations: list[float] = []

    def run_rounds(self, kit_path: Path, feed_start_time: float, stop: threading.Event) -> Self:
        """Unbounded rounds are cut off when bounded ones would be complete."""
        agent = Agent("learner", kit_path)
        groups = itertools.product(TASK_WEIGHTS, map(format_site_name, range(len(SITE_WEIGHTS))))
        self._newest_times = dict.fromkeys(groups, feed_start_time)
        stop.wait(feed_start_time + ROUND_SECONDS - time.time())
        end_time = time.monotonic() + ROUND_SECONDS * self._plan.round_count
        for _ in range(self._plan.round_count):
            start_time = time.monotonic()
            for index, segment in enumerate(agent.pull(**self._policy.pull_options), 1):
                if segment.id in self._learned_ids or segment.redelivered:
                    raise ReplayHubError(f"Segment {segment.id} was delivered twice.")
                self._learned_ids.add(segment.id)
                arrays = {name: column for name, column in segment.arrays.items() if name != "padding"}
                self._buffer.add_arrays(segment.id, segment.task, segment.site, arrays)
                if (group := (segment.task, segment.site)) in self._newest_times:
                    self._ages.append(time.time() - segment.time)
                    self._newest_times[group] = max(self._newest_times[group], segment.time)
                if stop.wait(start_time + index * self._plan.seconds_per_segment - time.monotonic()):
                    return self
                if not self._policy.pull_options and time.monotonic() > end_time:
                    break
            if self._policy.is_skipping:
                agent.skip_backlog(keep_newest=1)
            self._group_ages.append(time.time() - min(self._newest_times.values()))
            training_end_time = max(time.monotonic(), start_time + PULL_SECONDS) + TRAINING_SECONDS
            self._model.fit_buffer(self._buffer, FAST_BATCH_COUNT, self._generator)
            agent.commit()
            is_stopped = stop.wait(training_end_time - time.monotonic())
            self._durations.append(time.monotonic() - start_time)
            if is_stopped or (not self._policy.pull_options and time.monotonic() > end_time):
                break
        return self

    def measure_metrics(self, datasets: Sequence[SiteDataset]) -> dict[str, float]:
        def measure_error(tasks: Sequence[str]) -> float:
            volumes = (dataset.held_out[task] for dataset in datasets for task in tasks)
            return statistics.fmean(measure_landmark_error(item, self._model.select_actions) for item in volumes)

        ages = self._ages or [sum(self._durations)]  # It has learned nothing newer than the start of the feed.
        return {
            "median_round_seconds": statistics.median(self._durations),
            "max_round_seconds": max(self._durations),
            "segments_per_second": len(self._learned_ids) / sum(self._durations),
            "median_age_seconds": statistics.median(ages),
            "max_age_seconds": max(ages),
            "max_group_age_seconds": max(self._group_ages),
            "old_task_error": measure_error(EARLY_TASKS),
            "new_task_error": measure_error(LATE_TASKS),
        }


def _train_learner(
    policy_name: str, plan: PacePlan, seed: int, kit_path: Path, feed_start_time: float, stop: threading.Event
) -> _Learner:
    """Runs in a worker process. An unpickled `QLearner` can be evaluated but not trained, so it is created here."""
    return _Learner(POLICIES[policy_name], plan, seed).run_rounds(kit_path, feed_start_time, stop)


def run_policies(
    plan: PacePlan, policy_names: Sequence[str], seed: int, log_directory: Path
) -> dict[str, dict[str, float]]:
    """Return the metrics of each policy. The learners' sites join once the history is saved."""
    (base_port, reservation), site_count = reserve_ports(), len(SITE_WEIGHTS) + len(policy_names)
    site_names = list(map(format_site_name, range(site_count)))
    learner_sites = dict(zip(site_names[len(SITE_WEIGHTS) :], policy_names, strict=True))
    with reservation, tempfile.TemporaryDirectory(prefix="replayhub-pace-") as directory_name:
        provision_network(directory := Path(directory_name), create_local_inventory(2, site_count, base_port))
        link_line = f'download_rate_limit = "{plan.link_bytes_per_second:.0f} B/s"' if plan.padding_bytes else ""
        for name in site_names:
            path, line = directory / name / "site.toml", link_line if name in learner_sites else "prefetch_tasks = []"
            path.write_text(f"{line}\n{path.read_text()}")
        with LocalNetwork(directory) as network:
            try:
                return _run_network(network, plan, learner_sites, seed)
            finally:
                for name, node in network.nodes.items():
                    if node.log_path.exists():
                        shutil.copy(node.log_path, log_directory / f"{name}.log")


def _run_network(
    network: LocalNetwork, plan: PacePlan, learner_sites: dict[str, str], seed: int
) -> dict[str, dict[str, float]]:
    def create_actor(site_index: int, task: str) -> _Actor:
        dataset, actor_seed = datasets[site_index], [seed, site_index, *task.encode()]
        kit_path = network.directory / dataset.site / "agent.toml"
        return _Actor(kit_path, dataset.training[task], plan.padding_bytes, actor_seed)

    for name, node in network.nodes.items():
        if name not in learner_sites:
            node.start()
    datasets = [SiteDataset(site_index, seed) for site_index in range(len(SITE_WEIGHTS))]
    for name in network.nodes.keys() - learner_sites:
        network.nodes[name].wait_until_ready()
    for site_index, task in itertools.product(range(len(datasets)), EARLY_TASKS):
        actor = create_actor(site_index, task)
        for _ in range(HISTORY_SEGMENTS_PER_GROUP):
            actor.publish_segment()
        actor.publisher.flush()
    network.start_nodes()
    history = Agent("inspector", network.directory / datasets[0].site / "agent.toml").get_backlog()
    sample = Sample(round(history.size * SAMPLED_HISTORY_FRACTION), seed)
    kit_paths = {name: network.directory / site / "agent.toml" for site, name in learner_sites.items()}
    for name, kit_path in kit_paths.items():  # Each cursor exists before the feed starts.
        Agent("learner", kit_path, sample if (start := POLICIES[name].start) == "sample" else start)
    unit_rate = FEED_SEGMENTS_PER_SECOND / (sum(TASK_WEIGHTS.values()) * sum(SITE_WEIGHTS))
    rates = {
        create_actor(index, task): unit_rate * TASK_WEIGHTS[task] * SITE_WEIGHTS[index]
        for index, task in itertools.product(range(len(datasets)), TASK_WEIGHTS)
    }
    learners = _run_learners(plan, kit_paths, rates, seed)
    return {name: learner.measure_metrics(datasets) for name, learner in learners.items()}


def _run_learners(
    plan: PacePlan, kit_paths: dict[str, Path], rates: dict[_Actor, float], seed: int
) -> dict[str, _Learner]:
    """Each policy has its own process, so that no learner's training delays another's pull."""
    os.environ.update(SINGLE_THREAD_VARIABLES)
    context = multiprocessing.get_context("spawn")
    with (
        context.Manager() as manager,
        ProcessPoolExecutor(len(kit_paths), context) as processes,
        ThreadPoolExecutor(len(rates)) as threads,
    ):
        stop, start_time = manager.Event(), time.time()
        try:
            feeds = [threads.submit(actor.publish_feed, rate, stop) for actor, rate in rates.items()]
            futures = {
                name: processes.submit(_train_learner, name, plan, seed, kit_path, start_time, stop)
                for name, kit_path in kit_paths.items()
            }
            learners = {name: future.result() for name, future in futures.items()}
        finally:
            stop.set()
        for feed in feeds:
            feed.result()
        return learners
