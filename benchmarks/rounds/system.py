"""The interface through which the harness drives a system under test."""

import pkgutil
from collections.abc import Iterator
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Protocol

from benchmarks.rounds.records import Records
from benchmarks.rounds.schedule import Plan


class Client(Protocol):
    """One agent's connection. `save_payload` and `pull_payloads` run concurrently, in two threads."""

    def save_payload(self, payload: memoryview, task: str) -> str:
        """Return the system's ID for `payload`, once it is durable on two hubs."""

    def pull_payloads(self) -> Iterator[memoryview]:
        """Yield the other agents' unseen payloads, each verified and readable, and then mark them as seen."""

    def list_segment_ids(self) -> set[str]:
        """Return every ID that is listed at the agent's site."""


class System(Protocol):
    """Constructed with the plan as its only argument, in every process that uses it."""

    def write_configuration(self, plan_directory: Path) -> None:
        """Write the files that every host receives."""

    def run_nodes(self, host: str, plan_directory: Path, data_directory: Path) -> AbstractContextManager[Records]:
        """Run the nodes of `host`: ready on entry, stopped on exit. On exit the result holds their counters."""

    def open_client(self, agent: str, site: str, data_directory: Path) -> Client:
        """Connect on the host of `site`."""


def load_system(plan: Plan) -> System:
    return pkgutil.resolve_name(plan.workload.system)(plan)
