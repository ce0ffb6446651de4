"""Runs the first Python example of the README and of the Python interface across restarts."""

import itertools
import re
from unittest.mock import Mock

import numpy as np

from tests.docs.pages import ROOT, parse_page
from tests.harness import wait_until


def test_the_readme_example_runs_as_written_and_keeps_its_history(start_network, tmp_path, monkeypatch):
    def run_example(site_name):
        exec(source.replace("site-1", site_name), variables := {})
        segment_count = next(segment_counts)
        wait_until(lambda: all(len(site.list_segment_ids()) == segment_count for site in network.sites))
        return {site: count for (_task, site), count in variables["buffer"].get_row_counts().items()}

    network, segment_counts = start_network(2, 2), itertools.count(3, 3)
    source = next(token.content for token in parse_page(ROOT / "README.md") if token.info == "python")
    (tmp_path / "network").symlink_to(network.directory)
    monkeypatch.chdir(tmp_path)
    assert run_example("site-1") == {"site-1": 3000}
    assert run_example("site-2") == {"site-1": 3000, "site-2": 3000}
    assert run_example("site-1") == {"site-1": 6000, "site-2": 3000}
    (tmp_path / "site-1.pickle").unlink()
    assert run_example("site-1") == {"site-1": 9000, "site-2": 3000}


def test_the_first_example_keeps_its_history_across_restarts(start_network, tmp_path, monkeypatch):
    """The agent's own rows have the value 0."""
    network, checkpoints, expected_values = start_network(2, 1), [], {0, 1, 2}
    source = next(token.content for token in parse_page(ROOT / "docs/python-api.md") if token.info == "python")
    source = re.sub(r'kit="[^"]+"', f'kit="{network.get_agent_kit()}"', source).replace("while True", "for _ in [0]")
    monkeypatch.chdir(tmp_path)

    def run_example(checkpoint):
        """Run one round, and return the values in the model's state or training batch."""
        values, learner = set(), Mock()
        learner.collect_episodes = lambda: {"value": np.array([0])}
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
