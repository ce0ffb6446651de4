"""A NumPy learner that resumes exactly after a crash: each segment enters its replay buffer once.

Usage: python examples/numpy_loop.py KIT CHECKPOINT [--task TASK] [--rounds COUNT]
"""

import argparse
import contextlib
import os
import pickle
from pathlib import Path

import numpy as np

import replayhub
from replayhub.learning.episodes import collect_episodes, measure_landmark_error
from replayhub.learning.q_learner import QLearner
from replayhub.learning.tasks import TASKS, SiteDataset


def save_checkpoint(path: Path, checkpoint: dict) -> None:
    """Replace the file atomically, so that a crash leaves either the old checkpoint or the new one."""
    temporary_path = path.with_name(f"{path.name}.tmp")
    with temporary_path.open("wb") as file:
        pickle.dump(checkpoint, file)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)


def train_agent(agent: replayhub.Agent, checkpoint_path: Path, task: str, round_count: int) -> None:
    dataset, learner, buffer = SiteDataset(0), QLearner(np.random.default_rng(0)), replayhub.ReplayBuffer(8_000_000)
    # One file holds all three states, so the cursor always matches what the model and the buffer have seen.
    components = {"model": learner, "buffer": buffer, "replayhub": agent}
    first_round = 0
    if checkpoint_path.exists():
        checkpoint = pickle.loads(checkpoint_path.read_bytes())
        first_round = checkpoint["round_count"]
        for name, component in components.items():
            component.load_state_dict(checkpoint[name])
    else:
        agent.rewind()  # A new model must also learn what this agent name has committed before.

    for round_index in range(first_round, round_count):
        # A repeated round collects the same bytes. They have the same ID, so they are not published twice.
        generator = np.random.default_rng(round_index)
        arrays = collect_episodes(dataset.training[task], learner.select_actions, generator)
        buffer.add_arrays(agent.publish(arrays, task=task).segment_id, task, agent.site, arrays)
        for segment in agent.pull(tasks=TASKS):
            try:
                buffer.add_segment(segment)
            except replayhub.InvalidSegmentError as error:
                with contextlib.suppress(replayhub.LimitExceededError):  # The cursor covers it anyway.
                    agent.reject(segment.id, str(error))
        buffer.remove_pruned(agent)
        learner.fit_buffer(buffer, 600, generator)
        states = {name: component.state_dict() for name, component in components.items()}
        save_checkpoint(checkpoint_path, {"round_count": round_index + 1, **states})
        agent.commit()

        errors = {name: measure_landmark_error(dataset.held_out[name], learner.select_actions) for name in TASKS}
        print(
            f"round {round_index + 1}:", ", ".join(f"{name} {error:.1f}" for name, error in errors.items()), flush=True
        )
    agent.flush()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("kit", type=Path)
    parser.add_argument("checkpoint", type=Path)
    parser.add_argument("--task", choices=TASKS, default=TASKS[0])
    parser.add_argument("--rounds", type=int, default=4)
    arguments = parser.parse_args()
    with replayhub.Agent(f"numpy-{arguments.task}", kit=arguments.kit) as agent:
        train_agent(agent, arguments.checkpoint, arguments.task, arguments.rounds)
