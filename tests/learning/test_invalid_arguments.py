"""An argument of the wrong type raises an error of this package that names it."""

import numpy as np
import pytest

from replayhub import Agent, InvalidRequestError, ReplayBuffer


@pytest.mark.parametrize(
    ("name", "call"),
    [
        ("seed", lambda buffer: buffer.sample_rows(1, seed=-1)),
        ("seed", lambda buffer: buffer.sample_rows(1, seed=1.5)),
        ("end_columns", lambda buffer: buffer.sample_sequences(1, 1, end_columns=1)),
        ("padding", lambda buffer: buffer.sample_sequences(1, 1, padding="zeros")),
        ("arrays", lambda buffer: buffer.add_arrays("other", "liver", "site", [1])),
        ("segment", lambda buffer: buffer.add_segment(None)),
        ("agent", lambda buffer: buffer.remove_pruned(None)),
    ],
)
def test_buffer_refuses_an_invalid_argument(name, call):
    buffer = ReplayBuffer(1000)
    buffer.add_arrays("own", "liver", "site", {"value": np.arange(3)})
    with pytest.raises(InvalidRequestError, match=f"^{name} must"):
        call(buffer)
    assert len(buffer) == 3


def test_agent_refuses_invalid_tasks(world):
    agent = world.open_agent()
    for method in (agent.pull, agent.list_available):
        with pytest.raises(InvalidRequestError, match="task"):
            method(tasks=5)


def test_agent_refuses_an_array_as_start_and_a_timeout_beyond_any_float(world):
    with pytest.raises(InvalidRequestError, match=r"^start"):
        world.open_agent(start=np.array([1, 2]))
    with pytest.raises(InvalidRequestError, match=r"^timeout must"):
        world.open_agent().flush(10**400)


def test_agent_refuses_a_kit_that_is_no_path():
    with pytest.raises(InvalidRequestError, match=r"^kit must"):
        Agent("learner", None)
