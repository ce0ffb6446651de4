"""Prints the first seed that catches each mutant: `python -m tests.simulation.catch_mutants [RULE...]`."""

import subprocess
import sys
import tempfile
from pathlib import Path

from tests.mutants import MUTANTS, create_mutant_environment

MAX_SEED_COUNT = 3000


def find_violation(rule):
    command = [sys.executable, "-m", "tests.simulation", f"--count={MAX_SEED_COUNT}", "--stop-at-failure"]
    with tempfile.TemporaryDirectory() as directory:
        environment = create_mutant_environment(rule, Path(directory))
        output = subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, check=False).stdout
    return output.splitlines()[0] if output.startswith("seed") else None


def main():
    survivor_count = 0
    for rule in sys.argv[1:] or MUTANTS:
        violation = find_violation(rule)
        survivor_count += violation is None
        print(f"| {rule} | {MUTANTS[rule].description} | {violation or 'not caught'} |", flush=True)
    sys.exit(bool(survivor_count))


if __name__ == "__main__":
    main()
