import contextlib
import json
import os
import pickle
import re
import runpy
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from blake3 import blake3

from replayhub import ReplayBuffer
from replayhub.learning.episodes import collect_episodes
from replayhub.learning.tasks import TASKS, SiteDataset
from tests.harness import get_sorted_ids, publish_saved, pull_segments, wait_until

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"


def run_example(name, *arguments):
    command = [sys.executable if name.endswith(".py") else "bash", EXAMPLES_DIRECTORY / name, *arguments]
    search_path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    variables = os.environ | {"PATH": search_path, "no_proxy": "127.0.0.1", "OPENBLAS_NUM_THREADS": "1"}
    return subprocess.run(command, env=variables, stdout=subprocess.PIPE, text=True, check=True).stdout


def test_numpy_loop_resumes_to_the_same_weights_after_a_crash(start_network, tmp_path, monkeypatch):
    def start_with_peer_segments(checkpoint_name):
        network = start_network(hub_count=2)
        kit_path = network.get_agent_kit("site-2")
        run_example("numpy_loop.py", kit_path, tmp_path / checkpoint_name, "--task", TASKS[1], "--rounds", "2")
        wait_until(lambda: len(network.nodes["site-1"].list_segment_ids()) == 2)
        return network

    def sample_buffer(checkpoint):
        (buffer := ReplayBuffer(8_000_000)).load_state_dict(checkpoint["buffer"])
        return buffer.sample_rows(10_000, seed=0)

    train_agent = runpy.run_path(EXAMPLES_DIRECTORY / "numpy_loop.py")["train_agent"]
    train_agent(start_with_peer_segments("first-peer").open_agent("learner"), tmp_path / "expected", TASKS[0], 2)
    network = start_with_peer_segments("second-peer")  # In the first, a rewind would deliver the segments of that run.

    for round_count in (1, 2):
        with monkeypatch.context() as patch, pytest.raises(SystemExit):
            patch.setitem(train_agent.__globals__, "save_checkpoint", lambda *_arguments: sys.exit())
            train_agent(network.open_agent("learner"), tmp_path / "resumed", TASKS[0], round_count)
        train_agent(network.open_agent("learner"), tmp_path / "resumed", TASKS[0], round_count)

    expected, resumed = (pickle.loads((tmp_path / name).read_bytes()) for name in ("expected", "resumed"))
    assert resumed["model"] == expected["model"]
    np.testing.assert_equal(sample_buffer(resumed), sample_buffer(expected))
    assert len(resumed["buffer"]["segments"]) == 4
    network.wait_until_listed([segment_id for segment_id, *_ in resumed["buffer"]["segments"]])


def test_dqn_models_learn_the_volumes_of_both_sites(start_network):
    pytest.importorskip("stable_baselines3")
    network = start_network(hub_count=2)
    output = run_example("dqn_two_sites.py", network.get_agent_kit("site-1"), network.get_agent_kit("site-2"))
    results = re.findall(r"(\d+) transitions.*: ([\d.]+), ([\d.]+)", output)
    assert len(results) == 2
    for transition_count, *errors in results:
        assert int(transition_count) > 4000  # Its own.
        assert max(map(float, errors)) < 5  # An untrained model ends about 14 voxels away.


def test_torch_dqn_learns_the_task_of_another_site_and_resumes(start_network, tmp_path):
    def run_rounds(site_name, task, round_count):
        options = "--task", task, "--rounds", str(round_count)
        return run_example("torch_dqn_3d.py", network.get_agent_kit(site_name), tmp_path / site_name, *options)

    pytest.importorskip("torch")
    network = start_network(hub_count=2)
    publisher = network.open_agent("actor")
    generator, volumes = np.random.default_rng(0), SiteDataset(2).training["dark-peak"]
    arrays = collect_episodes(volumes, lambda _task, crops: generator.integers(6, size=len(crops)), generator)
    network.wait_until_listed([publisher.publish(arrays, "dark-peak").segment_id])
    lines = [*run_rounds("site-2", "bright-peak", 1).splitlines(), *run_rounds("site-2", "bright-peak", 3).splitlines()]
    assert [line.split(":")[0] for line in lines] == ["round 1", "round 2", "round 3"]
    errors = re.findall(r"-peak ([\d.]+)", lines[-1])
    assert len(errors) == 2
    assert max(map(float, errors)) < 5  # An untrained model ends about 14 voxels away.


@pytest.mark.skipif(not (shutil.which("curl") and shutil.which("jq")), reason="needs curl and jq")
def test_curl_exchanges_segments_with_a_python_agent(start_network, tmp_path):
    network, output_directory = start_network(hub_count=2, site_count=1), tmp_path / "pulled segments"
    agent = network.open_agent("python")
    segment_ids = publish_saved(agent, 3)
    network.wait_until_listed(segment_ids)
    outputs = [run_example("curl.sh", network.get_agent_kit(), "shell", output_directory) for _ in range(2)]
    assert [output.count("pulled") for output in outputs] == [3, 0]
    assert {path.stem: path.read_bytes() for path in output_directory.iterdir()} == {
        segment_id: agent.create_reader().get_segment(segment_id).data for segment_id in segment_ids
    }
    assert get_sorted_ids(pull_segments(agent, 2)) == sorted(re.findall(r"saved (\w+)", "".join(outputs)))


def mock_curl(directory, monkeypatch, status, lost_count=0, pulled_ids=()):
    """Put a `curl` on the path that answers like a site, and return a kit. Each pulled segment is an empty file."""
    (kit_path := directory / "agent.toml").write_text('token = "-"\nca_certificate = "-"\nurls = {site = "site"}\n')
    deliveries = json.dumps([{"segment": {"id": segment_id}} for segment_id in pulled_ids])
    fields = f'"is_finished": true, "lost_count": {lost_count}, "next_batch_number": 2'
    (mock_path := directory / "curl").write_text(
        f"""#!/bin/bash
        case "$*" in
            */get-receipts*) echo '["{status}"]';;
            *" -o "*) touch "${{@: -1}}";;
            */pull*'"batch_number": 1'*) echo '{{"deliveries": {deliveries}, {fields}}}';;
            */pull*) echo '{{"deliveries": [], {fields}}}';;
        esac
        """
    )
    mock_path.chmod(0o755)
    monkeypatch.setenv("PATH", f"{directory}:{os.environ['PATH']}")
    return kit_path


@pytest.mark.skipif(not (shutil.which("curl") and shutil.which("jq")), reason="needs curl and jq")
@pytest.mark.parametrize(("status", "lost_count", "exit_code"), [("saved", 0, 0), ("queued", 0, 1), ("saved", 1, 1)])
def test_curl_fails_unless_it_saved_and_pulled_everything(tmp_path, monkeypatch, status, lost_count, exit_code):
    kit_path = mock_curl(tmp_path, monkeypatch, status, lost_count)
    with pytest.raises(subprocess.CalledProcessError) if exit_code else contextlib.nullcontext():
        assert run_example("curl.sh", kit_path, "shell", tmp_path / "pulled").startswith("saved")


@pytest.mark.skipif(not (shutil.which("curl") and shutil.which("jq")), reason="needs curl and jq")
def test_curl_names_its_own_segment_as_unsaved(tmp_path, monkeypatch, capfd):
    kit_path = mock_curl(tmp_path, monkeypatch, "queued", pulled_ids=[blake3(b"").hexdigest()])
    with pytest.raises(subprocess.CalledProcessError) as raised:
        run_example("curl.sh", kit_path, "shell", tmp_path / "pulled")
    _, published_id, action, _ = raised.value.stdout.split()
    assert action == "pulled"
    assert f"Segment {published_id} is queued" in capfd.readouterr().err
