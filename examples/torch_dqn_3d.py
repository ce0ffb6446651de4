"""A PyTorch 3D DQN that keeps its own pace: bounded rounds on fresh data, and checkpoints that write only new rows.

Usage: python examples/torch_dqn_3d.py KIT OUTPUT_DIRECTORY [--task TASK] [--rounds COUNT]
"""

import argparse
import contextlib
import copy
import os
from pathlib import Path

import numpy as np
import torch
from torch import nn

import replayhub
from replayhub.learning.episodes import collect_episodes, measure_landmark_error
from replayhub.learning.tasks import MOVES, TASKS, SiteDataset

BUFFER_BYTES = 50_000_000
PULL_SECONDS = 5
BATCH_SIZE = 64
BATCHES_PER_ROUND = 200
DISCOUNT = 0.5


class QNetwork(nn.Module):
    """Maps 5x5x3 crops to the values of the six moves, with one output head for each task."""

    def __init__(self) -> None:
        super().__init__()
        self.layers = nn.Sequential(
            nn.Conv3d(1, 16, 3),
            nn.ReLU(),
            nn.Flatten(),
            nn.Linear(16 * 3 * 3, 64),
            nn.ReLU(),
            nn.Linear(64, len(TASKS) * len(MOVES)),
        )

    def forward(self, tasks, crops: np.ndarray) -> torch.Tensor:
        voxels = torch.tensor(crops, dtype=torch.float32)[:, None]
        values = self.layers((voxels - voxels.mean((2, 3, 4), keepdim=True)) / 4)  # Removes the scanner's offset.
        return values.view(len(crops), len(TASKS), -1)[torch.arange(len(crops)), list(map(TASKS.index, tasks))]

    @torch.no_grad()
    def select_actions(self, task: str, crops: np.ndarray) -> np.ndarray:
        return self([task] * len(crops), crops).argmax(1).numpy()


def train_model(model: QNetwork, optimizer, buffer: replayhub.ReplayBuffer, generator: np.random.Generator) -> None:
    target_model = copy.deepcopy(model).requires_grad_(False)
    for _ in range(BATCHES_PER_ROUND if len(buffer) else 0):  # A prune can empty the buffer.
        tasks, batch = buffer.sample_rows(BATCH_SIZE, generator)
        next_values = target_model(tasks, batch["next_observation"]).amax(1)
        targets = torch.from_numpy(batch["reward"]) + DISCOUNT * next_values * torch.from_numpy(~batch["terminated"])
        values = model(tasks, batch["observation"])[torch.arange(BATCH_SIZE), torch.from_numpy(batch["action"]).long()]
        optimizer.zero_grad()
        nn.functional.huber_loss(values, targets).backward()
        optimizer.step()


def save_checkpoint(path: Path, checkpoint: dict) -> None:
    with path.with_suffix(".tmp").open("wb") as file:
        torch.save(checkpoint, file)
        file.flush()
        os.fsync(file.fileno())
    path.with_suffix(".tmp").replace(path)


def train_agent(agent: replayhub.Agent, output_directory: Path, task: str, round_count: int) -> None:
    dataset, model, checkpoint_path = SiteDataset(0), QNetwork(), output_directory / "checkpoint.pt"
    optimizer = torch.optim.Adam(model.parameters(), 0.003)
    buffer = replayhub.ReplayBuffer(BUFFER_BYTES, directory=output_directory / "buffer")
    components, first_round = {"model": model, "optimizer": optimizer, "buffer": buffer, "replayhub": agent}, 0
    if checkpoint_path.exists():
        checkpoint = torch.load(checkpoint_path, weights_only=True)
        first_round = checkpoint["round_count"]
        for name, component in components.items():
            component.load_state_dict(checkpoint[name])
    else:
        agent.rewind()

    for round_index in range(first_round, round_count):
        generator = np.random.default_rng([round_index, *agent.site.encode()])
        arrays = collect_episodes(dataset.training[task], model.select_actions, generator)
        buffer.add_arrays(agent.publish(arrays, task).segment_id, task, agent.site, arrays)
        for segment in agent.pull(tasks=TASKS, max_seconds=PULL_SECONDS, order="newest"):
            try:
                buffer.add_segment(segment)
            except replayhub.InvalidSegmentError as error:
                with contextlib.suppress(replayhub.LimitExceededError):  # The cursor covers it anyway.
                    agent.reject(segment.id, str(error))
        buffer.remove_pruned(agent)
        train_model(model, optimizer, buffer, generator)
        states = {name: component.state_dict() for name, component in components.items()}
        save_checkpoint(checkpoint_path, {"round_count": round_index + 1, **states})
        agent.commit()

        errors = (
            f"{name} {measure_landmark_error(dataset.held_out[name], model.select_actions):.1f}" for name in TASKS
        )
        print(f"round {round_index + 1}: {', '.join(errors)}; backlog {agent.get_backlog().count}", flush=True)
    agent.flush()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("kit", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--task", choices=TASKS, default=TASKS[0])
    parser.add_argument("--rounds", type=int, default=4)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    torch.manual_seed(0)
    # A new hospital learns a balanced sample of the history that fills its buffer, and then the feed.
    with replayhub.Agent(f"torch-{arguments.task}", arguments.kit, replayhub.Sample(BUFFER_BYTES)) as agent:
        train_agent(agent, arguments.output_directory, arguments.task, arguments.rounds)
