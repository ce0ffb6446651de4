"""Systems of `benchmarks.rounds` that lose one storage node to SIGKILL during a save."""

import contextlib
import os
import signal
import threading
from collections.abc import Iterator
from pathlib import Path

import psutil

from benchmarks.peers.systems import GarageMirrors, SeaweedMirrors
from benchmarks.rounds.load import INDEX_BYTES
from benchmarks.rounds.records import Records
from benchmarks.rounds.replayhub_system import ReplayHubSystem
from benchmarks.rounds.schedule import Plan
from benchmarks.rounds.system import Client

PROCESS_ID_FILE_NAME = "failing-node.pid"
KILL_DELAY_SECONDS = 0.05


class NodeFailure:
    """A mixin. The node is killed after a third of the timed rounds, and does not return."""

    def __init__(self, plan: Plan) -> None:
        super().__init__(plan)
        timed_rounds = [entry for entry in plan.rounds if entry.end_time >= plan.workload.warmup_seconds]
        self.failure_round = timed_rounds[len(timed_rounds) // 3]

    def get_failing_process_id(self, data_directory: Path) -> int:
        """A peer keeps the node or the filer to which its clients connect."""
        return self.store.process_ids[-1]

    @contextlib.contextmanager
    def run_nodes(self, host: str, plan_directory: Path, data_directory: Path) -> Iterator[Records]:
        with super().run_nodes(host, plan_directory, data_directory) as records:
            (data_directory / PROCESS_ID_FILE_NAME).write_text(str(self.get_failing_process_id(data_directory)))
            yield records

    def open_client(self, agent: str, site: str, data_directory: Path) -> Client:
        client = super().open_client(agent, site, data_directory)
        save_payload, process_id = client.save_payload, int((data_directory / PROCESS_ID_FILE_NAME).read_text())

        def save_payload_during_failure(payload: memoryview, task: str) -> str:
            if int.from_bytes(payload[:INDEX_BYTES], "little") == self.failure_round.index:
                threading.Timer(KILL_DELAY_SECONDS, os.kill, (process_id, signal.SIGKILL)).start()
            return save_payload(payload, task)

        client.save_payload = save_payload_during_failure
        return client


class FailingReplayHub(NodeFailure, ReplayHubSystem):
    def get_failing_process_id(self, data_directory: Path) -> int:
        """replayhub loses the hub that receives the save."""
        site = next(site for site in self._plan.sites if site.name == self.failure_round.site)
        config_path = data_directory / self._plan.get_nearest_hub(site).name / "hub.toml"
        return next(child.pid for child in psutil.Process().children() if str(config_path) in child.cmdline())


class FailingGarageMirrors(NodeFailure, GarageMirrors):
    pass


class FailingSeaweedMirrors(NodeFailure, SeaweedMirrors):
    pass
