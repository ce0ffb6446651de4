"""Stable-Baselines3 DQN at two sites with different scanners. Each model also learns the other site's volumes.

Usage: python examples/dqn_two_sites.py FIRST_KIT SECOND_KIT [--rounds COUNT]
"""

import argparse
import contextlib
import statistics

import gymnasium
import numpy as np
import torch
from stable_baselines3 import DQN

import replayhub
import replayhub.adapters.gymnasium
from replayhub.adapters.stable_baselines3 import export_transitions, import_transitions, remove_pruned
from replayhub.learning.q_learner import INPUT_SIZE, encode_inputs

TASK = "dqn-features"  # A task name also identifies the columns, and these observations are not raw crops.
STEPS_PER_ROUND = 1000


def create_environment(site_index: int, *, held_out: bool = False) -> gymnasium.Env:
    environment = gymnasium.make("replayhub/Landmark-v0", task="bright-peak", site_index=site_index, held_out=held_out)
    return gymnasium.wrappers.TransformObservation(
        environment,
        lambda crop: encode_inputs(["bright-peak"], crop[None])[0],
        gymnasium.spaces.Box(-np.inf, np.inf, (INPUT_SIZE,)),
    )


def create_model(site_index: int) -> DQN:
    return DQN(
        "MlpPolicy",
        create_environment(site_index),
        learning_rate=0.002,
        buffer_size=20_000,
        batch_size=64,
        gamma=0.5,
        target_update_interval=500,
        exploration_final_eps=0.5,
        policy_kwargs={"net_arch": [64]},
        seed=site_index,
    )


def run_round(agent: replayhub.Agent, model: DQN) -> None:
    model.learn(STEPS_PER_ROUND, reset_num_timesteps=False)
    agent.publish(export_transitions(model.replay_buffer, STEPS_PER_ROUND), task=TASK).wait()
    for segment in agent.pull(tasks=TASK):
        try:
            import_transitions(model.replay_buffer, segment)
        except replayhub.InvalidSegmentError as error:
            with contextlib.suppress(replayhub.LimitExceededError):  # The cursor covers it anyway.
                agent.reject(segment.id, str(error))
    remove_pruned(model.replay_buffer, agent)
    agent.commit()


def measure_error(model: DQN, site_index: int) -> float:
    environment, distances = create_environment(site_index, held_out=True), []
    for seed in range(20):
        observation, info = environment.reset(seed=seed)
        terminated = truncated = False
        while not (terminated or truncated):
            action, _ = model.predict(observation, deterministic=True)
            observation, _, terminated, truncated, info = environment.step(int(action))
        distances.append(info["distance"])
    return statistics.fmean(distances)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("kit", nargs=2)
    parser.add_argument("--rounds", type=int, default=4)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    with (
        replayhub.Agent("dqn", arguments.kit[0]) as first_agent,
        replayhub.Agent("dqn", arguments.kit[1]) as second_agent,
    ):
        learners = [(first_agent, create_model(0)), (second_agent, create_model(1))]
        for agent, _ in learners:
            agent.rewind()  # Each run starts with new models, which must also learn what earlier runs committed.
        for _ in range(arguments.rounds):
            for agent, model in learners:
                run_round(agent, model)
        for agent, model in learners:
            errors = ", ".join(f"{measure_error(model, site_index):.1f}" for site_index in range(2))
            print(f"{agent.site}: {model.replay_buffer.size()} transitions; error in voxels at each site: {errors}")
