"""Runs one host's share of a plan: its nodes, one process for each agent, and its probes."""

import contextlib
import multiprocessing
from collections.abc import Callable, Iterator
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple

from benchmarks.rounds.barrier import agree_on_start_time
from benchmarks.rounds.load import observe_listing, run_agent
from benchmarks.rounds.probe import send_probes, serve_probes
from benchmarks.rounds.records import Records, RecordsFile, RunClock
from benchmarks.rounds.schedule import Plan
from benchmarks.rounds.system import Client, load_system


class Worker(NamedTuple):
    function: Callable[[Client, RunClock, Plan, str], Records]
    name: str
    site: str


def list_workers(plan: Plan, host: str) -> list[Worker]:
    workers = list(dict.fromkeys(Worker(run_agent, entry.agent, entry.site) for entry in plan.rounds))
    observed_sites = plan.sites[::-1][: plan.workload.observed_site_count]
    workers += [Worker(observe_listing, site.name, site.name) for site in observed_sites]
    local_sites = {site.name for site in plan.sites if site.host == host}
    return [worker for worker in workers if worker.site in local_sites]


def run_worker(pipe: Connection, worker: Worker, plan: Plan, data_directory: Path) -> None:
    client = load_system(plan).open_client(worker.name, worker.site, data_directory)
    pipe.send("ready")
    pipe.send(worker.function(client, pipe.recv(), plan, worker.name))


@contextlib.contextmanager
def start_worker(worker: Worker, plan: Plan, data_directory: Path) -> Iterator[Connection]:
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload([__name__, plan.workload.system.partition(":")[0]])
    pipe, child_pipe = context.Pipe()
    process = context.Process(target=run_worker, args=(child_pipe, worker, plan, data_directory), name=worker.name)
    with child_pipe:
        process.start()
    try:
        yield pipe
    finally:
        process.kill()
        process.join()
        pipe.close()


def run_host(
    plan: Plan, host: str, plan_directory: Path, data_directory: Path, earliest_unix_time: float | None
) -> RecordsFile:
    """Run the schedule once every host is ready, and not before `earliest_unix_time`."""
    has_hub = any(hub.host == host for hub in plan.hubs)
    with contextlib.ExitStack() as stack:
        records = stack.enter_context(load_system(plan).run_nodes(host, plan_directory, data_directory))
        pipes = [stack.enter_context(start_worker(worker, plan, data_directory)) for worker in list_workers(plan, host)]
        for pipe in pipes:
            pipe.recv()
        clock = RunClock(agree_on_start_time(plan, host, earliest_unix_time or 0.0))
        if has_hub:
            stack.enter_context(serve_probes(host, plan.probe_port))
        for pipe in pipes:
            pipe.send(clock)
        records.merge_from(send_probes(plan, host, clock))
        for pipe in pipes:
            records.merge_from(pipe.recv())
        if len(plan.hosts) > 1:  # Other hosts use this hub, and a site without rounds still prefetches.
            clock.sleep_until(plan.workload.total_seconds)
    return RecordsFile(plan=plan, host=host, start_unix_time=clock.start_unix_time, records=records)
