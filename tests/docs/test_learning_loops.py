"""Runs the first Python example of the README and of the Python interface across restarts."""

import re
from unittest.mock import Mock

import numpy as np
import pytest

from tests.docs.pages import ROOT, parse_page


@pytest.mark.parametrize(("page_name", "expected_values"), [("README.md", {1, 2}), ("docs/python-api.md", {0, 1, 2})])
def test_the_first_example_keeps_its_history_across_restarts(
    start_network, page_name, expected_values, tmp_path, monkeypatch
):
    """The agent's own rows have the value 0. The README's example passes only pulled rows to its learner."""
    network, checkpoints = start_network(2, 1), []
    source = next(token.content for token in parse_page(ROOT / page_name) if token.info == "python")
    source = re.sub(r'kit="[^"]+"', f'kit="{network.get_agent_kit()}"', source).replace("while True", "for _ in [0]")
    monkeypatch.chdir(tmp_path)

    def run_example(checkpoint):
        """Run one round, and return the values in the model's state or training batch."""
        values, learner = set(), Mock()
        learner.run_round = learner.collect_episodes = lambda: {"value": np.array([0])}
        learner.observe = lambda _task, arrays: values.update(arrays["value"].tolist())
        learner.train = lambda sample: (values.clear(), learner.observe(*sample))
        learner.state_dict, learner.load_state_dict = values.copy, values.update
        exec(source, {"learner": learner, "checkpoint": checkpoint, "save": checkpoints.append})
        return values

    writer = network.open_agent("writer")
    network.wait_until_listed([writer.publish({"value": [value]}, "other").segment_id for value in (1, 2, 0.5)])
    assert run_example(None) >= expected_values
    assert run_example(checkpoints[-1]) >= expected_values
    assert run_example(None) >= expected_values
