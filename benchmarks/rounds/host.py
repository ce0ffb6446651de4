"""Runs one host's share of a plan: its nodes, their outages, and one process for each agent."""

import contextlib
import multiprocessing
import shutil
import threading
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, NamedTuple

import click

from benchmarks.rounds.analysis import REPLICA_COUNT
from benchmarks.rounds.barrier import Barrier
from benchmarks.rounds.load import AgentLoad, ListingObserver
from benchmarks.rounds.monitor import Monitor
from benchmarks.rounds.plan import Node, Plan
from benchmarks.rounds.records import RecordsFile, RunClock
from benchmarks.rounds.shaping import find_interface
from benchmarks.rounds.system import Nodes, load_system

STAGE_GRACE_SECONDS = 30.0  # A call that began before a stage's timeout may end after it.


class Worker(NamedTuple):
    load_type: type[AgentLoad | ListingObserver]
    name: str
    site: str


def list_workers(plan: Plan, host: str) -> list[Worker]:
    workers = [Worker(AgentLoad, agent, site) for agent, site in plan.agent_sites.items()]
    stable_sites = [site for site in plan.sites[::-1] if all(outage.node != site.name for outage in plan.outages)]
    workers += [Worker(ListingObserver, site.name, site.name) for site in stable_sites][
        : plan.workload.observed_site_count
    ]
    return [worker for worker in workers if plan.get_node(worker.site).host == host]


def run_worker(pipe: Connection, worker: Worker, plan: Plan, plan_directory: Path, data_directory: Path) -> None:
    client = load_system(plan).open_client(worker.name, worker.site, data_directory)
    load = worker.load_type(client, plan, worker.name, plan_directory)
    pipe.send(None)
    load.run_load(pipe.recv())
    pipe.send(None)
    load.drain_backlog(pipe.recv())
    pipe.send(load.records)
    pipe.recv()  # The monitor reads this process's CPU time until the run ends.


@contextlib.contextmanager
def start_worker(worker: Worker, plan: Plan, *directories: Path) -> Iterator[tuple[Connection, int]]:
    """Yield the worker's pipe and process ID."""
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload([__name__, plan.workload.system.partition(":")[0]])
    pipe, child_pipe = context.Pipe()
    process = context.Process(target=run_worker, args=(child_pipe, worker, plan, *directories), name=worker.name)
    with child_pipe:
        process.start()
    try:
        yield pipe, process.pid
    finally:
        process.kill()
        process.join()
        pipe.close()


def receive_replies(pipes: dict[str, Connection]) -> list[Any]:
    replies = []
    for name, pipe in pipes.items():
        try:
            replies.append(pipe.recv())
        except EOFError:
            raise click.ClickException(f"The process of {name} has exited.") from None
    return replies


def run_stage(pipes: dict[str, Connection], clock: RunClock) -> list[Any]:
    for pipe in pipes.values():
        pipe.send(clock)
    return receive_replies(pipes)


def inject_outages(plan: Plan, host: str, nodes: Nodes, clock: RunClock, stop_event: threading.Event) -> None:
    outages = [outage for outage in plan.outages if plan.get_node(outage.node).host == host]
    events = [(outage.start_time, nodes.kill_node, outage.node) for outage in outages]
    events += [(outage.end_time, nodes.start_node, outage.node) for outage in outages if outage.end_time]
    for time, action, name in sorted(events, key=lambda event: event[0]):
        if not stop_event.wait(time - clock.get_time()):
            action(name)


def check_disk_space(plan: Plan, nodes: list[Node], data_directory: Path) -> None:
    """A node with too little space evicts segments and downloads them again, which would distort the figures."""
    workload, total_bytes = plan.workload, sum(segment.size for segment in plan.segments)
    site_bytes = workload.site_cache_bytes or total_bytes
    hub_bytes = (workload.hub_cache_bytes or total_bytes) + REPLICA_COUNT * total_bytes / len(plan.hubs)
    required_bytes = sum(min(total_bytes, site_bytes if node.home_hub else hub_bytes) for node in nodes)
    if (free_bytes := shutil.disk_usage(data_directory).free) < required_bytes:
        raise click.ClickException(
            f"The run may store {required_bytes / 1e9:.1f} GB in {data_directory}, which has {free_bytes / 1e9:.1f} GB "
            "free. Use another directory, a smaller --scale, or --site-cache and --hub-cache."
        )


def run_host(
    plan: Plan, host: str, plan_directory: Path, data_directory: Path, earliest_unix_time: float = 0.0
) -> RecordsFile:
    """Run the schedule once every host is ready, and not before `earliest_unix_time`."""
    system, stage_seconds = load_system(plan), plan.workload.timeout_seconds + STAGE_GRACE_SECONDS
    release, stop_event = system.describe_release(), threading.Event()
    with contextlib.ExitStack() as stack:
        nodes = stack.enter_context(system.run_nodes(host, plan_directory, data_directory))
        pipes, agent_ids = {}, defaultdict(list)
        for worker in list_workers(plan, host):
            worker_context = start_worker(worker, plan, plan_directory, data_directory)
            pipes[worker.name], process_id = stack.enter_context(worker_context)
            agent_ids[worker.site].append(process_id)
        receive_replies(pipes)
        monitor = Monitor(plan, host, nodes, find_interface(plan, host), agent_ids)
        barrier = stack.enter_context(Barrier(plan, host))
        clock = RunClock(barrier.agree_on_start_time(earliest_unix_time, nodes.start_delay_seconds))
        nodes.start_load(clock)

        executor = stack.enter_context(ThreadPoolExecutor())
        stack.callback(stop_event.set)
        futures = [
            executor.submit(monitor.record_until_stopped, clock, stop_event),
            executor.submit(inject_outages, plan, host, nodes, clock, stop_event),
        ]
        run_stage(pipes, clock)
        clock.sleep_until(plan.load_seconds)
        # All agents pull the remainder at once, which must not compete with any host's timed rounds.
        barrier.wait_for_hosts(clock.start_unix_time + plan.load_seconds + stage_seconds)
        drain_deadline = clock.start_unix_time + clock.get_time() + stage_seconds
        worker_records = run_stage(pipes, clock)
        barrier.wait_for_hosts(drain_deadline)
        stop_event.set()
        for future in futures:
            future.result()
    for records in worker_records:
        nodes.records.merge_from(records)
    return RecordsFile(
        plan=plan, host=host, release=release, start_unix_time=clock.start_unix_time, records=nodes.records
    )
