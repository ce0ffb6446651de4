"""Each mutant fails its scenario for the expected reason, and every scenario passes without a mutant."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.mutants import MUTANTS, create_mutant_environment


def run_scenarios(test_ids, environment):
    options = ["-q", "--tb=line", "--show-capture=no", "-p", "no:cacheprovider"]
    command = [sys.executable, "-m", "pytest", *options, *(f"tests/simulation/{test_id}" for test_id in test_ids)]
    return subprocess.run(command, env=environment, cwd=Path(__file__).parents[2], capture_output=True, text=True)


@pytest.mark.parametrize("rule", MUTANTS)
def test_scenario_detects_mutant(rule, tmp_path):
    mutant = MUTANTS[rule]
    result = run_scenarios([mutant.test_id], create_mutant_environment(rule, tmp_path))
    assert result.returncode == pytest.ExitCode.TESTS_FAILED, result.stdout + result.stderr
    assert mutant.expected_failure in result.stdout


def test_scenarios_pass_without_a_mutant():
    result = run_scenarios(sorted({mutant.test_id for mutant in MUTANTS.values()}), os.environ)
    assert result.returncode == pytest.ExitCode.OK, result.stdout + result.stderr
