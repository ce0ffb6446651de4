"""Runs the README's example, the tutorial, and the first example of the Python interface."""

import itertools
import re
import shlex
import subprocess
import sys
from unittest.mock import Mock

import numpy as np

from tests.docs.pages import ROOT, parse_page
from tests.harness import wait_until


def test_the_readme_example_prints_what_its_comment_shows(start_network, tmp_path, monkeypatch, capsys):
    source = next(token.content for token in parse_page(ROOT / "README.md") if token.info == "python")
    (tmp_path / "network").symlink_to(start_network(3, 2).directory)
    monkeypatch.chdir(tmp_path)
    for _ in range(2):  # The second run gets only its own segment, because the first has committed.
        exec(source, {})
        assert capsys.readouterr().out.splitlines() == re.findall(r"print\(.*  # (.*)", source)


def test_the_tutorial_prints_what_it_shows(start_network, tmp_path):
    def run_command(command):
        """Return the sorted lines of the output, because a pull may interleave tasks in any order."""
        script = f'python() {{ {shlex.quote(sys.executable)} "$@"; }}; {command}'
        output = subprocess.check_output(["sh", "-ec", script], cwd=tmp_path, text=True, timeout=120)
        if "learner.py" in command:
            segment_count = next(segment_counts)
            wait_until(lambda: all(len(site.list_segment_ids()) == segment_count for site in network.sites))
        return sorted(output.splitlines())

    network, segment_counts = start_network(3, 2), itertools.count(1)
    tokens = parse_page(ROOT / "docs/tutorial.md")
    (tmp_path / "learner.py").write_text(next(token.content for token in tokens if token.info == "python"))
    (tmp_path / "network").symlink_to(network.directory)
    transcript = "".join(token.content for token in tokens if token.info == "console")

    for command, expected_output in re.findall(r"^\$ (.*)\n((?:[^$].*\n)*)", transcript, re.MULTILINE):
        if command.startswith("cp old.pickle"):  # The tutorial restarts the network here.
            for node in [*network.sites, *network.hubs]:
                node.stop()
            network.start_nodes()
        assert run_command(command) == sorted(expected_output.splitlines()), command

    output_without_checkpoint = run_command("rm site-1.pickle; python learner.py site-1 liver")
    assert "[(('liver', 'site-1'), 4000), (('spleen', 'site-2'), 1000)]" in output_without_checkpoint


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
