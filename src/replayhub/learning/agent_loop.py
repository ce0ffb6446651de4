"""The steps of a learning agent's round: collect experience, exchange it, and train on the replay buffer."""

import contextlib
from collections.abc import Iterator

import numpy as np

from replayhub import Agent, InvalidSegmentError, LimitExceededError, Receipt, ReplayBuffer, Segment
from replayhub.learning.episodes import collect_episodes, measure_landmark_error
from replayhub.learning.q_learner import QLearner
from replayhub.learning.tasks import TASKS, Array, SiteDataset


class AgentLoop:
    """Call `collect_experience`, `publish_experience`, `pull_experience` and `train_learner` in every round.

    Unless `is_sharing`, the learner ignores the segments of other sites.
    """

    def __init__(self, agent: Agent, buffer: ReplayBuffer, seed: int, *, is_sharing: bool = True) -> None:
        self.agent = agent
        self.buffer = buffer
        self._is_sharing = is_sharing
        self._generator = np.random.default_rng(seed)
        self.learner = QLearner(self._generator)

    def collect_experience(self, dataset: SiteDataset, task: str) -> dict[str, Array]:
        return collect_episodes(dataset.training[task], self.learner.select_actions, self._generator)

    def publish_experience(self, dataset: SiteDataset, task: str, arrays: dict[str, Array]) -> Receipt:
        receipt = self.agent.publish(arrays, task=task)
        self.buffer.add_arrays(receipt.segment_id, task, dataset.site, arrays)
        return receipt

    def pull_experience(self) -> Iterator[Segment]:
        """Buffer and yield each unlearned segment. When exhausted, commit, and drop pruned segments from the buffer."""
        for segment in self.agent.pull(tasks=TASKS):
            try:
                if self._is_sharing or segment.site == self.agent.site:
                    self.buffer.add_segment(segment)
            except InvalidSegmentError as error:
                with contextlib.suppress(LimitExceededError):  # The cursor covers it anyway.
                    self.agent.reject(segment.id, reason=str(error))
            else:
                yield segment
        self.agent.commit()
        self.buffer.remove_pruned(self.agent)

    def train_learner(self, batch_count: int = 600) -> None:
        self.learner.fit_buffer(self.buffer, batch_count, self._generator)

    def measure_errors(self, dataset: SiteDataset) -> dict[str, float]:
        """Return the landmark error of every task on the held-out volumes of `dataset`."""
        policy = self.learner.select_actions
        return {task: measure_landmark_error(volumes, policy) for task, volumes in dataset.held_out.items()}
