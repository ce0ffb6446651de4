"""The promises hold in simulation, runs are reproducible, and the simulator notices violations."""

import logging
import os
import subprocess
import sys

import pytest

from replayhub.errors import UnavailableError
from replayhub.site.site import Site
from tests.mutants import create_mutant_environment
from tests.simulation.minority import run_minority_simulation
from tests.simulation.oracle import ViolationError
from tests.simulation.world import run_simulation

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


def run_simulator(environment, *options):
    command = [sys.executable, "-m", "tests.simulation", "--workers=1", *options]
    return subprocess.run(command, env=environment, capture_output=True, text=True, check=False)


@pytest.mark.parametrize("seed", range(200))
def test_promises_hold_under_faults(seed, caplog):
    caplog.set_level(logging.CRITICAL)
    counts = run_simulation(seed)
    assert counts["R4: saved"] > 0
    assert counts["R14: handed as unseen"] > 0


@pytest.mark.parametrize("seed", range(6))
def test_promises_hold_in_a_network_that_starts_with_two_hubs(seed, caplog):
    caplog.set_level(logging.CRITICAL)
    assert run_simulation(seed, hub_count=2)["R4: saved"] > 0


@pytest.mark.parametrize("seed", range(10))
def test_nodes_start_while_two_of_six_hubs_are_down(seed, caplog):
    caplog.set_level(logging.CRITICAL)
    assert run_minority_simulation(seed)["R4: saved"] > 0


def test_a_run_fails_if_sites_refuse_every_publication(monkeypatch):
    async def refuse_segment(*_arguments):
        raise UnavailableError("Refused.")

    monkeypatch.setattr(Site, "put_segment", refuse_segment)
    with pytest.raises(ViolationError, match=r"Liveness: .* is not saved"):
        run_simulation(0, hub_count=3, site_count=2)


def test_a_seed_reproduces_a_run_in_another_process():
    outputs = [run_simulator({**os.environ, "PYTHONHASHSEED": value}, "--count=2").stdout for value in "12"]
    assert '"steps"' in outputs[0]
    assert outputs[0] == outputs[1]


@pytest.mark.parametrize(("rule", "expected_violation"), [("R2", "R2: "), ("R4", "P1: ")])
def test_random_seeds_detect_mutant(rule, expected_violation, tmp_path):
    result = run_simulator(create_mutant_environment(rule, tmp_path), "--count=5", "--stop-at-failure")
    assert result.returncode == 1
    assert expected_violation in result.stdout
