import contextlib
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from replayhub.demo.plan import create_plan

SMALL_NETWORK = ["--hubs", "3", "--sites", "2", "--agents", "6"]


@contextlib.contextmanager
def start_demo(directory, *options):
    with subprocess.Popen(
        [sys.executable, "-m", "replayhub", "demo", *options],
        cwd=directory,
        env=os.environ | {"TMPDIR": str(directory)},
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def test_fast_sites_run_four_times_the_rounds():
    plan = create_plan(6, 40, 150, duration_seconds=240, round_seconds=10)
    assert {(agent.is_fast, len(agent.round_end_times)) for agent in plan.agents} == {(True, 24), (False, 6)}
    assert len({(agent.site, agent.is_fast) for agent in plan.agents}) == 40


def test_agents_learn_and_promises_hold_through_a_hub_restart(tmp_path):
    with start_demo(tmp_path, *SMALL_NETWORK, "--duration", "12s", "--round-interval", "1s", "--json") as process:
        stdout, stderr = process.communicate(timeout=300)
    assert process.returncode == 0, stdout + stderr
    report = json.loads(stdout)
    assert [check["passed"] for check in report["checks"]] == [True] * 6
    assert report["segment_count"] == 3 * 12 + 3 * 3
    first_point, *_, last_point = report["learning_curve"]
    assert all(last_point["errors"][task] < error / 2 for task, error in first_point["errors"].items())
    assert "hub-1 killed" in stderr
    assert "\x1b" not in stderr
    (output_directory,) = tmp_path.iterdir()
    assert json.loads((output_directory / "report.json").read_text()) == report
    assert (output_directory / "report.html").read_text().count("hub-1 restarted") == 2


def test_demo_with_three_sites_has_a_relay(tmp_path):
    options = "--hubs", "3", "--sites", "3", "--agents", "3", "--duration", "8s", "--round-interval", "1s", "--json"
    with start_demo(tmp_path, *options) as process:
        stdout, stderr = process.communicate(timeout=300)
    assert process.returncode == 0, stdout + stderr
    transfer = json.loads(stdout)["relay_transfer"]
    assert (transfer["relay"], transfer["reader_count"]) == ("site-3", 1)
    assert "The relay is listening" in (tmp_path / "replayhub-demo/logs/site-3.log").read_text()


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_an_interrupt_leaves_no_process_or_data(tmp_path, signal_number):
    with start_demo(tmp_path, *SMALL_NETWORK) as process:
        assert any("deliveries" in line for line in process.stderr)
        child_ids = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
        process.send_signal(signal_number)
        _, stderr = process.communicate(timeout=120)
    assert process.returncode > 0
    assert "Traceback" not in stderr
    assert len(child_ids) > 5
    assert not [child_id for child_id in child_ids if Path("/proc", child_id).exists()]
    assert [path.name for path in tmp_path.iterdir()] == ["replayhub-demo"]


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        (["--duration", "60"], "a number and a unit"),
        (["--duration", "1s"], "--duration must be"),
        (["--round-interval", "0s"], "--round-interval must be"),
        (["--hubs", "2"], "--hubs"),
        (["--output", "file/report"], "Change --output"),
    ],
)
def test_invalid_options_are_refused(tmp_path, options, expected_message):
    (tmp_path / "file").touch()
    with start_demo(tmp_path, *options) as process:
        _, stderr = process.communicate(timeout=120)
    assert process.returncode > 0
    assert expected_message in stderr
    assert "Traceback" not in stderr
