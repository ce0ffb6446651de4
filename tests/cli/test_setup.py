import contextlib
import json
import shutil
import signal
import socket
import subprocess
import sys

import pytest

from replayhub import Agent
from replayhub.deployment.local_network import reserve_ports
from tests.harness import publish_saved, pull_segments, run_cli

INVENTORY = """
hubs = [{name = "north", address = "localhost:7401", capacity = "27 TB"}, {name = "south", address = "localhost:7402"}]
sites = [{name = "st-marys", address = "localhost:7403", preferred_hub = "south"}]
"""


@contextlib.contextmanager
def run_up_command(directory, signal_number=signal.SIGTERM):
    command = [sys.executable, "-m", "replayhub", "up", directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline() == "ready\n"
            yield
        finally:
            process.send_signal(signal_number)
        assert process.wait() == 0


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_up_runs_all_nodes_until_a_signal(tmp_path, signal_number):
    base_port, reservation = reserve_ports()
    run_cli("init", tmp_path, "--hubs", 2, "--sites", 1, "--base-port", base_port)
    with reservation:
        with run_up_command(tmp_path, signal_number):
            status = json.loads(run_cli("status", "--json", "--kit", tmp_path / "admin.toml").stdout)
            assert [hub["state"] for hub in status["hubs"]] == ["ready", "ready"]
        for port in range(base_port, base_port + 3):
            socket.create_server(("127.0.0.1", port)).close()


def test_restart_of_up_marks_no_first_delivery_as_redelivered(tmp_path):
    """With four hubs, the site's start awaits a complete read, however late a hub starts."""
    base_port, reservation = reserve_ports()
    run_cli("init", tmp_path, "--hubs", 4, "--sites", 1, "--base-port", base_port)
    kit_path = tmp_path / "site-1" / "agent.toml"
    with reservation:
        with run_up_command(tmp_path), Agent("writer", kit_path) as writer:
            publish_saved(writer)
        with run_up_command(tmp_path), Agent("learner", kit_path) as learner:
            assert [segment.redelivered for segment in pull_segments(learner, 1)] == [False]


def test_init_reads_an_inventory_and_never_overwrites(tmp_path):
    (tmp_path / "inventory.toml").write_text(INVENTORY)
    arguments = ["init", tmp_path, "--inventory", tmp_path / "inventory.toml"]
    assert "cannot be combined" in run_cli(*arguments, "--hubs", 3, expected_exit_code=2).stderr
    assert json.loads(run_cli(*arguments, "--json").stdout)["sites"] == {"st-marys": "https://localhost:7403"}
    kit_text = (tmp_path / "admin.toml").read_text()
    assert "never overwritten" in run_cli(*arguments, expected_exit_code=1).stderr
    assert (tmp_path / "admin.toml").read_text() == kit_text


@pytest.mark.parametrize("role", ["hub", "site"])
def test_serve_refuses_a_missing_data_directory(create_network, role):
    node = create_network(2, 1).nodes[f"{role}-1"]
    shutil.rmtree(node.data_path)
    assert "--rebuild" in run_cli(role, "serve", node.config_path, expected_exit_code=1).stderr


def test_help_imports_no_slow_library():
    """The top-level help imports the module of every command."""
    command = [sys.executable, "-X", "importtime", "-m", "replayhub", "--help"]
    lines = subprocess.run(command, capture_output=True, text=True, check=True).stderr.splitlines()
    assert not {line.split()[-1] for line in lines} & {"numpy", "rich", "cryptography", "granian"}


@pytest.mark.parametrize("address", ["https://localhost:7401", "localhost", "local host:7401"])
def test_invalid_address_is_named_before_any_change(tmp_path, address):
    inventory_path = tmp_path / "inventory.toml"
    inventory_path.write_text(INVENTORY.replace("localhost:7401", address))
    init_result = run_cli("init", tmp_path, "--inventory", inventory_path, expected_exit_code=1)
    reissue_result = run_cli("kit", "reissue", "--kit", "agent.toml", "--address", address, expected_exit_code=2)
    assert all(f"Invalid address {address!r}" in result.stderr for result in (init_result, reissue_result))
    assert list(tmp_path.iterdir()) == [inventory_path]


@pytest.mark.parametrize("options", [[], ["--json"]])
def test_path_that_is_not_utf8_is_printed(tmp_path, monkeypatch, options):
    monkeypatch.setenv("PYTHONIOENCODING", "utf-8:strict")
    assert "caf\ufffd" in run_cli("init", tmp_path / "caf\udce9", *options).stdout
