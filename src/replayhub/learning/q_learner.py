"""Q-learning with one hidden ReLU layer for all tasks, the Huber loss and Adam."""

import math
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np

from replayhub import ReplayBuffer
from replayhub.learning.tasks import CROP_SHAPE, MOVES, TASKS, Array

INPUT_SIZE = math.prod(CROP_SHAPE) + len(TASKS)
HIDDEN_SIZE = 64
BATCH_SIZE = 64
BATCHES_PER_TARGET_UPDATE = 200
DISCOUNT = 0.5
LEARNING_RATE = 0.002
ADAM_BETAS = (0.9, 0.999)
ADAM_EPSILON = 1e-8

_LAYER_SHAPES = [(INPUT_SIZE, HIDDEN_SIZE), (HIDDEN_SIZE,), (HIDDEN_SIZE, len(MOVES)), (len(MOVES),)]
_LAYER_OFFSETS = np.cumsum([math.prod(shape) for shape in _LAYER_SHAPES])


def encode_inputs(tasks: Sequence[str] | Array, observations: Array) -> Array:
    """Return each crop with its local contrast amplified, followed by its one-hot task."""
    voxels = observations.reshape(len(observations), -1).astype(np.float32)
    means = voxels.mean(axis=1, keepdims=True)
    return np.hstack([(voxels - means) / 8 + (means - 128) / 64, np.asarray(tasks)[:, None] == np.array(TASKS)])


class QLearner:
    def __init__(self, generator: np.random.Generator) -> None:
        self.parameters = np.zeros(_LAYER_OFFSETS[-1], np.float32)  # The layers are views of this vector.
        self._hidden_weights, self._hidden_biases, self._output_weights, self._output_biases = (
            part.reshape(shape)
            for part, shape in zip(np.split(self.parameters, _LAYER_OFFSETS[:-1]), _LAYER_SHAPES, strict=True)
        )
        for weights in (self._hidden_weights, self._output_weights):
            weights[:] = generator.normal(0, math.sqrt(1 / len(weights)), weights.shape)
        self._first_moment = np.zeros_like(self.parameters)
        self._second_moment = np.zeros_like(self.parameters)
        self.step_count = 0

    def select_actions(self, task: str, observations: Array) -> Array:
        _, values = self._run_network(encode_inputs([task] * len(observations), observations))
        return np.asarray(values.argmax(axis=1))

    def state_dict(self) -> dict[str, Any]:
        vectors = np.stack([self.parameters, self._first_moment, self._second_moment])
        return {"vectors": vectors.tolist(), "step_count": self.step_count}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        self.parameters[:], self._first_moment[:], self._second_moment[:] = state["vectors"]
        self.step_count = state["step_count"]

    def fit_buffer(self, buffer: ReplayBuffer, batch_count: int, generator: np.random.Generator) -> None:
        """Take `batch_count` gradient steps, or none if a prune has emptied the buffer."""
        for remaining_count in range(batch_count if len(buffer) else 0, 0, -BATCHES_PER_TARGET_UPDATE):
            row_count = BATCH_SIZE * min(remaining_count, BATCHES_PER_TARGET_UPDATE)
            self.fit_transitions(*buffer.sample_rows(row_count, generator))

    def fit_transitions(self, tasks: Array, columns: Mapping[str, Array]) -> None:
        """Take one gradient step for every BATCH_SIZE rows. The target network is fixed for the whole call."""
        _, next_values = self._run_network(encode_inputs(tasks, columns["next_observation"]))
        targets = columns["reward"] + DISCOUNT * next_values.max(axis=1) * ~columns["terminated"]
        inputs = encode_inputs(tasks, columns["observation"])
        for start in range(0, len(inputs), BATCH_SIZE):
            rows = slice(start, start + BATCH_SIZE)
            self._apply_gradient(self._compute_gradient(inputs[rows], columns["action"][rows], targets[rows]))

    def _run_network(self, inputs: Array) -> tuple[Array, Array]:
        activations = np.maximum(inputs @ self._hidden_weights + self._hidden_biases, 0)
        return activations, activations @ self._output_weights + self._output_biases

    def _compute_gradient(self, inputs: Array, actions: Array, targets: Array) -> Array:
        activations, values = self._run_network(inputs)
        rows = np.arange(len(inputs))
        output_gradient = np.zeros_like(values)
        output_gradient[rows, actions] = (values[rows, actions] - targets).clip(-1, 1) / len(inputs)
        hidden_gradient = (output_gradient @ self._output_weights.T) * (activations > 0)
        layer_gradients = [
            inputs.T @ hidden_gradient,
            hidden_gradient.sum(axis=0),
            activations.T @ output_gradient,
            output_gradient.sum(axis=0),
        ]
        return np.concatenate(layer_gradients, axis=None)

    def _apply_gradient(self, gradient: Array) -> None:
        first_beta, second_beta = ADAM_BETAS
        self.step_count += 1
        self._first_moment += (1 - first_beta) * (gradient - self._first_moment)
        self._second_moment += (1 - second_beta) * (gradient * gradient - self._second_moment)
        step_size = LEARNING_RATE * math.sqrt(1 - second_beta**self.step_count) / (1 - first_beta**self.step_count)
        self.parameters -= step_size * self._first_moment / (np.sqrt(self._second_moment) + ADAM_EPSILON)
