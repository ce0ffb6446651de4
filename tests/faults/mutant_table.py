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

# The scenario that exercises each rule, and the check that must fail without the rule.
CASES_BY_RULE = {
    "R1": ("concurrent_saves", "check_catch_up"),
    "R2": ("hub_isolation", "check_isolated_hubs"),
    "R4": ("hub_isolation", "check_two_copies"),
    "R5": ("catalog_loss_without_repair", "check_two_copies"),
    "R6": ("offline_bit_rot", "check_two_copies"),
    "R7": ("bit_rot", "check_integrity"),
    "R8": ("concurrent_prune", "check_pruned"),
    "R9": ("prune_backlog", "check_prune_order"),
    "R10": ("partition", "check_deliberate_prunes"),
    "R12": ("hub_restore", "check_listings_grow"),
    "R13": ("hub_replacement", "check_two_copies"),
    "R14": ("site_crash", "check_unseen_once"),
    "R15": ("agent_crash", "check_exactly_once"),
    "R16": ("site_data_loss", "check_unseen_once"),
    "R17": ("site_isolation", "check_exactly_once"),
}
FINAL_STATE_CHECKS = {"check_no_loss", "check_convergence"}  # These fail on any incomplete history.


def run_mutant(key, options):
    """Return whether the result is the expected one, and the failed checks. A run ends once its mutant is caught."""
    rule = key.partition("-")[0]
    scenario, expected_check = CASES_BY_RULE[rule]
    with tempfile.TemporaryDirectory(prefix="replayhub-mutant-", ignore_cleanup_errors=True) as name:
        directory = options.output / key if options.output else Path(name)
        history_path, use_storage_cap = directory / "run" / "history.jsonl", rule == "R10"
        command = [sys.executable, "-m", "tests.faults", f"--output={history_path.parent}"]
        command += [f"--seed={options.seed}", f"--duration={options.duration}", f"--scenario={scenario}"]
        command += ["--storage-cap"] * use_storage_cap
        environment = os.environ if options.control else create_mutant_environment(key, directory)
        with subprocess.Popen(
            command, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        ) as process:
            while process.poll() is None:
                if history_path.exists() and not use_storage_cap:  # A cap's prunes are all known only at the end.
                    check_names = find_violations(load_history(history_path)).keys() - FINAL_STATE_CHECKS
                    if expected_check in check_names:
                        process.terminate()
                        return not options.control, check_names
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(3)
        check_names = find_violations(load_history(history_path)).keys()
        return not check_names if options.control else expected_check in check_names, check_names


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.faults.mutant_table", description=__doc__)
    parser.add_argument("keys", nargs="*", default=list(CASES_BY_RULE), help="Keys of MUTANTS. Default: one per rule.")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=60, help="Seconds of faults for each mutant.")
    parser.add_argument("--workers", type=int, default=max(1, os.cpu_count() // 2))
    parser.add_argument("--control", action="store_true", help="Use the unchanged package: no check may fail.")
    parser.add_argument("--output", type=Path, help="A new directory that keeps each run's history, logs and data.")
    options = parser.parse_args()
    with ThreadPoolExecutor(options.workers) as executor:
        results = list(executor.map(lambda key: run_mutant(key, options), options.keys))
    print("| Mutant | Violation | Failed checks |\n|---|---|---|")
    for key, (_is_expected, check_names) in zip(options.keys, results, strict=True):
        print(f"| {key} | {MUTANTS[key].description} | {', '.join(sorted(check_names)) or 'none'} |")
    return int(not all(is_expected for is_expected, _check_names in results))


if __name__ == "__main__":
    sys.exit(main())
