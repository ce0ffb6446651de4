"""Systems of `benchmarks.rounds` that lose one storage node to SIGKILL during a save."""

import contextlib
import itertools
import socket
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import psutil

from benchmarks.peers.store import kill_process_tree
from benchmarks.peers.systems import GarageMirrors, SeaweedMirrors
from benchmarks.rounds.plan import WARMUP_PHASE, Plan
from benchmarks.rounds.records import Records
from benchmarks.rounds.replayhub_system import ReplayHubSystem
from benchmarks.rounds.system import Client, Nodes

KILL_DELAY_SECONDS = 0.25  # Near the end of a 40 MB upload at 1 Gbit/s.


class NodeFailure:
    """A mixin. After a third of the timed rounds, the node nearest to a saving agent is killed, and does not return.

    The agent reports the start of that save to the node's host, in a datagram that holds the run's ID.
    The first node is exempt in every system, because it has SeaweedFS's master.
    """

    def __init__(self, plan: Plan) -> None:
        super().__init__(plan)
        timed_rounds = [entry for entry in plan.rounds if entry.phase != WARMUP_PHASE]
        nearest_nodes = {site.name: plan.get_node(site.home_hub) for site in plan.sites}
        candidates = timed_rounds[len(timed_rounds) // 3 :]
        self._round = next(entry for entry in candidates if nearest_nodes[entry.site] != plan.hubs[0])
        self._node = nearest_nodes[self._round.site]

    @contextlib.contextmanager
    def run_nodes(self, host: str, plan_directory: Path, data_directory: Path) -> Iterator[Nodes]:
        with super().run_nodes(host, plan_directory, data_directory) as nodes:
            if host == self._node.host:
                threading.Thread(target=self._kill_node, args=(data_directory, nodes.records), daemon=True).start()
            yield nodes

    def _kill_node(self, data_directory: Path, records: Records) -> None:
        records.violations.append(violation := f"{self._node.name} was not killed.")
        node_path = str(data_directory / self._node.name)
        processes = [child for child in psutil.Process().children() if node_path in " ".join(child.cmdline())]
        with socket.socket(type=socket.SOCK_DGRAM) as receiver:
            receiver.bind((self._node.host, self._node.port))
            while receiver.recv(64) != self._plan.run_id.encode():
                pass
        time.sleep(KILL_DELAY_SECONDS)
        for process in processes:
            kill_process_tree(process.pid)
        if processes:
            records.violations.remove(violation)

    def open_client(self, agent: str, site: str, data_directory: Path) -> Client:
        client = super().open_client(agent, site, data_directory)
        save_payload, save_counter = client.save_payload, itertools.count()
        indexes = [index for entry in self._plan.rounds if entry.agent == agent for index in entry.segment_indexes]

        def save_payload_during_failure(payload: Any, task: str, on_queued: Callable[[], None]) -> str:
            if indexes[next(save_counter)] == self._round.segment_indexes[0]:
                with socket.socket(type=socket.SOCK_DGRAM) as sender:
                    sender.sendto(self._plan.run_id.encode(), (self._node.host, self._node.port))
            return save_payload(payload, task, on_queued)

        client.save_payload = save_payload_during_failure
        return client


class FailingReplayHub(NodeFailure, ReplayHubSystem):
    pass


class FailingGarageMirrors(NodeFailure, GarageMirrors):
    pass


class FailingSeaweedMirrors(NodeFailure, SeaweedMirrors):
    pass
