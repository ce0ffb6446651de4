"""Runs the fault test against copies of the package that each violate one rule, and prints which checks fail."""

import argparse
import contextlib
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.faults.checker import find_violations
from tests.faults.history import load_history
from tests.mutants import MUTANTS, create_mutant_environment

SCENARIOS_BY_RULE = {
    "R1": "crash",
    "R2": "hub_isolation",
    "R4": "hub_isolation",
    "R5": "catalog_loss",
    "R6": "offline_bit_rot",
    "R7": "bit_rot",
    "R8": "concurrent_prune",
    "R9": "prune_backlog",
    "R10": "partition",
    "R12": "hub_restore",
    "R13": "hub_replacement",
    "R14": "site_crash",
    "R15": "site_crash",
    "R16": "site_data_loss",
    "R17": "site_isolation",
}
FINAL_STATE_CHECKS = {"check_no_loss", "check_convergence"}


def run_mutant(key, options):
    """Return the messages of each failed check, by its name. The run is interrupted at the first violation."""
    rule = key.partition("-")[0]
    with tempfile.TemporaryDirectory(prefix="replayhub-mutant-", ignore_cleanup_errors=True) as name:
        directory = options.output / key if options.output else Path(name)
        history_path, use_storage_cap = directory / "run" / "history.jsonl", rule == "R10"
        command = [sys.executable, "-m", "tests.faults", f"--output={history_path.parent}"]
        command += [f"--seed={options.seed}", f"--duration={options.duration}"]
        command += [f"--scenario={SCENARIOS_BY_RULE[rule]}"] * (rule in SCENARIOS_BY_RULE)
        command += ["--storage-cap"] * use_storage_cap
        environment = os.environ if options.control else create_mutant_environment(key, directory)
        with subprocess.Popen(
            command, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        ) as process:
            while process.poll() is None:
                if history_path.exists() and not use_storage_cap:  # A cap's prunes are all known only at the end.
                    violations = find_violations(load_history(history_path))
                    check_names = violations.keys() - FINAL_STATE_CHECKS
                    if check_names - {"check_failures", "check_fencing"}:
                        process.terminate()
                        return {check_name: violations[check_name] for check_name in check_names}
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(3)
        return find_violations(load_history(history_path))


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.faults.mutant_table", description=__doc__)
    parser.add_argument("keys", nargs="*", default=list(MUTANTS), help="Keys of MUTANTS. The default is all.")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=60, help="Seconds of faults for each mutant.")
    parser.add_argument("--workers", type=int, default=max(1, os.cpu_count() // 2))
    parser.add_argument("--control", action="store_true", help="Use the unchanged package: no check may fail.")
    parser.add_argument("--output", type=Path, help="A new directory that keeps each run's history, logs and data.")
    options = parser.parse_args()
    with ThreadPoolExecutor(options.workers) as executor:
        results = list(executor.map(lambda key: run_mutant(key, options), options.keys))
    print("| Mutant | Violation | Failed checks |\n|---|---|---|")
    for key, check_names in zip(options.keys, results, strict=True):
        print(f"| {key} | {MUTANTS[key].description} | {', '.join(sorted(check_names)) or 'none'} |")
    return int(any(results) if options.control else not all(results))


if __name__ == "__main__":
    sys.exit(main())
