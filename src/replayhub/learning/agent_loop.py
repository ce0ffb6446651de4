"""The steps of a learning agent's round: collect experience, exchange it, and train on the replay buffer."""

from collections.abc import Iterator

import numpy as np

from replayhub import Agent, InvalidSegmentError, Receipt, Segment
from replayhub.learning.episodes import collect_episodes, measure_landmark_error
from replayhub.learning.q_learner import BATCH_SIZE, QLearner
from replayhub.learning.replay_buffer import Columns, ReplayBuffer
from replayhub.learning.tasks import TASKS, LandmarkVolumes

BATCHES_PER_TARGET_UPDATE = 200


class AgentLoop:
    """Call `collect_experience`, `publish_experience`, `pull_experience` and `train_learner` in every round."""

    def __init__(self, agent: Agent, site: str, site_offset: int, seed: int, replay_bytes: int = 8_000_000) -> None:
        self.agent = agent
        self.site = site
        self._generator = np.random.default_rng(seed)
        self.learner = QLearner(self._generator)
        self.buffer = ReplayBuffer(replay_bytes)
        self._training_volumes = {task: LandmarkVolumes(task, site_offset, self._generator) for task in TASKS}
        self._held_out_volumes = {task: LandmarkVolumes(task, site_offset, self._generator) for task in TASKS}
        self._prune_position: str | None = None

    def collect_experience(self, task: str, episode_count: int = 50) -> Columns:
        volumes = self._training_volumes[task]
        return collect_episodes(volumes, self.learner.select_actions, self._generator, episode_count)

    def publish_experience(self, task: str, columns: Columns) -> Receipt:
        receipt = self.agent.publish(columns, task=task)
        self.buffer.add_segment(receipt.segment_id, task, self.site, columns)  # A pull omits the agent's own segments.
        return receipt

    def pull_experience(self) -> Iterator[Segment]:
        """Buffer and yield each unlearned segment. When exhausted, commit, and drop pruned segments from the buffer."""
        for segment in self.agent.pull(tasks=TASKS):
            try:
                self.buffer.add_segment(segment.id, segment.task, segment.site, segment.arrays)
            except InvalidSegmentError as error:
                self.agent.reject(segment.id, reason=str(error))
            else:
                yield segment
        self.agent.commit()
        pruned_segments = self.agent.list_pruned(self._prune_position)
        self.buffer.remove_segments(pruned.id for pruned in pruned_segments)
        self._prune_position = pruned_segments.position

    def train_learner(self, batch_count: int = 600) -> None:
        """Take `batch_count` gradient steps, or none if a prune has emptied the buffer."""
        if not self.buffer.byte_count:
            return
        for remaining_count in range(batch_count, 0, -BATCHES_PER_TARGET_UPDATE):
            row_count = BATCH_SIZE * min(remaining_count, BATCHES_PER_TARGET_UPDATE)
            self.learner.fit_transitions(*self.buffer.sample_rows(row_count, self._generator))

    def measure_errors(self) -> dict[str, float]:
        """Return the landmark error of every task on this site's held-out volumes."""
        policy = self.learner.select_actions
        return {task: measure_landmark_error(volumes, policy) for task, volumes in self._held_out_volumes.items()}
