"""Runs every condition with every seed, several networks at a time."""

import threading
from collections.abc import Callable, Sequence
from concurrent.futures import CancelledError, ThreadPoolExecutor, as_completed
from pathlib import Path

from replayhub.demo.experiment.analysis import ExperimentReport, RunResult, summarize_experiment, summarize_run
from replayhub.demo.experiment.conditions import CONDITIONS, create_sharing_plan
from replayhub.demo.plan import DemoPlan
from replayhub.demo.progress import ProgressListener
from replayhub.demo.records import History
from replayhub.demo.scenario import run_scenario


class _CancellingListener(ProgressListener):
    def __init__(self) -> None:
        self.cancelled = threading.Event()

    def update_progress(self, time: float, history: History) -> None:
        if self.cancelled.is_set():
            raise CancelledError


def run_experiment(
    base_plan: DemoPlan,
    condition_names: Sequence[str],
    seeds: Sequence[int],
    job_count: int,
    log_directory: Path,
    show_progress: Callable[[str], None],
) -> ExperimentReport:
    listener = _CancellingListener()

    def run_condition(name: str, seed: int) -> RunResult:
        plan = CONDITIONS[name].adapt_plan(create_sharing_plan(base_plan, seed))
        run_log_directory = log_directory / f"{name}-{seed}"
        run_log_directory.mkdir(exist_ok=True)
        return summarize_run(plan, run_scenario(plan, run_log_directory, listener))

    keys, results = [(name, seed) for seed in seeds for name in condition_names], {}
    show_progress(f"Runs: {len(keys)} of {base_plan.duration_seconds:g} s, at most {job_count} at a time.")
    executor = ThreadPoolExecutor(job_count)
    try:
        futures = {executor.submit(run_condition, *key): key for key in keys}
        for future in as_completed(futures):
            name, seed = futures[future]
            result = results[name, seed] = future.result()
            show_progress(
                f"{len(results):3}/{len(keys)}  {name:10}  seed {seed}  "
                f"error {result.metrics['mean_error']:5.2f}  {result.report.describe_outcome()}"
            )
            for check in result.report.checks:
                for violation in check.violations:
                    show_progress(f"        {check.name}: {violation}")
    finally:
        listener.cancelled.set()
        executor.shutdown(cancel_futures=True)
    return summarize_experiment({name: [results[name, seed] for seed in seeds] for name in condition_names})
