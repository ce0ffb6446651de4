"""Starts the worker processes, and appends their records to the history."""

import contextlib
import os
import subprocess
import sys
import threading
from pathlib import Path
from typing import IO, cast

import msgspec

from replayhub.demo import worker
from replayhub.demo.plan import DemoPlan, count_usable_cores
from replayhub.demo.records import AnyRecord, History
from replayhub.errors import ReplayHubError

SINGLE_THREAD_VARIABLES = dict.fromkeys(["OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "OMP_NUM_THREADS"], "1")


class WorkerPool(contextlib.ExitStack):
    """As a context manager, stops the workers on exit. They also stop if this process dies."""

    def __init__(self, network_directory: Path, history: History) -> None:
        super().__init__()
        self.log_path = network_directory / "agents.log"
        self._network_directory = network_directory
        self._history = history
        self._processes: list[subprocess.Popen[bytes]] = []

    def start_workers(self, plan: DemoPlan) -> None:
        worker_count = min(len(plan.agents), count_usable_cores())
        log_file = self.enter_context(self.log_path.open("ab"))
        for index in range(worker_count):
            process = subprocess.Popen(
                [sys.executable, "-P", "-m", worker.__name__],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log_file,
                env=os.environ | SINGLE_THREAD_VARIABLES,
                process_group=0,
            )
            self._processes.append(self.enter_context(process))
            reader = threading.Thread(target=self._read_records, args=(process.stdout,), daemon=True)
            reader.start()
            self.callback(reader.join)
            self.callback(process.kill)
            agents = plan.agents[index::worker_count]
            directory, poll_seconds = str(self._network_directory), plan.round_seconds / 2
            _send_message(process, worker.WorkerPlan(directory, poll_seconds, agents, plan.learning))

    def start_rounds(self, start_time: float) -> None:
        """`start_time` is a value of `time.monotonic`, which all processes of a host share."""
        for process in self._processes:
            _send_message(process, start_time)

    def check_running(self) -> None:
        for process in self._processes:
            if process.poll() is not None:
                raise ReplayHubError(f"A worker process exited with status {process.returncode}.")

    def _read_records(self, stream: IO[bytes]) -> None:
        decoder = msgspec.json.Decoder(AnyRecord)
        for line in stream:
            if line.endswith(b"\n"):  # A killed worker may leave a partial line.
                self._history.append(decoder.decode(line))


def _send_message(process: subprocess.Popen[bytes], message: object) -> None:
    stream = cast("IO[bytes]", process.stdin)
    stream.write(msgspec.json.encode(message) + b"\n")
    stream.flush()
