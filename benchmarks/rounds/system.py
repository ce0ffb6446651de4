"""The interface through which the harness drives a system under test."""

import pkgutil
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any, Protocol

import click

from benchmarks.rounds.payloads import Columns
from benchmarks.rounds.plan import Plan
from benchmarks.rounds.records import Records, RunClock


class Client(Protocol):
    """One agent's connection. Saves run concurrently with each other and with a pull, in threads."""

    def encode_payload(self, columns: Columns) -> Any:
        """Return the argument of `save_payload`. This is called before the load, and is not timed."""

    def save_payload(self, payload: Any, task: str, on_queued: Callable[[], None]) -> str:
        """Return the system's ID for `payload`, once it is on two hubs. Call `on_queued` if the site queues it."""

    def pull_payloads(self) -> Iterator[Columns]:
        """Yield the other agents' unseen segments, verified, and mark them as seen. Raise an error if any remain."""

    def list_segment_ids(self) -> set[str]:
        """Return every ID that is listed at the agent's site."""


class Nodes:
    """The running nodes of one host. A system overrides what it supports, and the report omits the other figures."""

    start_delay_seconds = 1.0  # From `start_load` to the start of the schedule.

    def __init__(self) -> None:
        self.records = Records()

    def start_load(self, clock: RunClock) -> None:
        """Called once every agent of the run has encoded its payloads."""

    def get_process_id(self, name: str) -> int | None:
        """Return the ID of the node's process, if that is running."""
        return None

    def kill_node(self, name: str) -> None:
        raise click.ClickException(f"This system cannot kill {name}. Use a profile without outages.")

    def start_node(self, name: str) -> None:
        raise click.ClickException(f"This system cannot restart {name}. Use a profile without outages.")

    def get_download_counts(self, site: str) -> tuple[int, int] | None:
        """Return the bytes that the site's process has downloaded, and how many of them came from relays."""
        return None

    def list_replica_files(self, hub: str) -> dict[str, Path] | None:
        """Return the hub's durable copies, by segment ID."""
        return None

    def list_cache_files(self, name: str) -> dict[str, Path] | None:
        """Return the node's other complete segment files, by ID. The change time of each is that of its arrival."""
        return None


class System(Protocol):
    """Constructed with the plan as its only argument, in every process that uses it."""

    def describe_release(self) -> str:
        """Return a text that differs between versions of the code under test."""

    def write_configuration(self, plan_directory: Path) -> None:
        """Write the files that every host receives."""

    def run_nodes(self, host: str, plan_directory: Path, data_directory: Path) -> AbstractContextManager[Nodes]:
        """Run the nodes of `host`: ready on entry, stopped on exit."""

    def open_client(self, agent: str, site: str, data_directory: Path) -> Client:
        """Connect on the host of `site`."""


def load_system(plan: Plan) -> System:
    return pkgutil.resolve_name(plan.workload.system)(plan)
