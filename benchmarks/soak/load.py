"""An agent process. It appends its events to a file, so that they survive SIGKILL and do not grow its memory."""

import math
import multiprocessing
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
from blake3 import blake3

from benchmarks.rounds.schedule import draw_zipf
from benchmarks.scale.network import require
from replayhub import Agent
from replayhub.store.blocks import BLOCK_BYTES

TASK_COUNT = 8
PULL_INTERVAL_SECONDS = 0.5
TIMEOUT_SECONDS = 120.0
SIZE_RANGE_WEIGHTS = {  # Log-uniform within each range. The mean is 1.5 MB.
    (2_000, 100_000): 60,
    (100_000, BLOCK_BYTES): 28,
    (BLOCK_BYTES, 10_000_000): 10,
    (39_000_000, 40_000_000): 2,
}


class Event(msgspec.Struct, array_like=True):
    kind: Literal["save", "pull", "delivery", "redelivery", "flush"]
    segment_id: str = ""
    duration_seconds: float = 0.0
    size: int = 0
    end_time: float = msgspec.field(default_factory=time.monotonic)


def save_segments(agent: Agent, rate: float, end_time: float, record_event: Callable[[Event], None]) -> None:
    """Save `rate` segments a second, at Poisson arrival times. A late save does not shift the schedule."""
    generator, due_time = random.Random(), time.monotonic()
    while max(time.monotonic(), due_time := due_time + generator.expovariate(rate)) < end_time:
        [size_range] = generator.choices(list(SIZE_RANGE_WEIGHTS), list(SIZE_RANGE_WEIGHTS.values()))
        size = round(math.exp(generator.uniform(*map(math.log, size_range))))
        arrays = {"payload": np.random.default_rng().integers(256, size=size, dtype=np.uint8)}
        time.sleep(max(0, due_time - time.monotonic()))
        start_time = time.monotonic()
        receipt = agent.publish(arrays, f"task-{draw_zipf(generator, TASK_COUNT) + 1}")
        receipt.wait(TIMEOUT_SECONDS)
        record_event(Event("save", receipt.segment_id, time.monotonic() - start_time, size))
    agent.flush(TIMEOUT_SECONDS)
    record_event(Event("flush"))


def pull_segments(agent: Agent, record_event: Callable[[Event], None]) -> None:
    """Pull, verify and commit. The recorded duration excludes the verification."""
    start_time = time.monotonic()
    for segment in agent.pull():
        delivery_time = time.monotonic()
        require(blake3(segment.data).hexdigest() == segment.id, f"intact bytes of {segment.id}")
        # After a restart, the publications since the last commit are redelivered.
        require(segment.redelivered or segment.agent != agent.name, f"no delivery of {segment.id} to its publisher")
        record_event(Event("redelivery" if segment.redelivered else "delivery", segment.id))
        start_time += time.monotonic() - delivery_time
    agent.commit()
    record_event(Event("pull", duration_seconds=time.monotonic() - start_time))


def run_agent(name: str, kit_path: Path, rate: float, end_time: float, events_path: Path) -> None:
    """Save until `end_time`, and pull until the process is killed. Any error ends the process."""
    with events_path.open("ab", buffering=0) as events_file, Agent(name, kit_path, timeout=TIMEOUT_SECONDS) as agent:

        def record_event(event: Event) -> None:
            events_file.write(msgspec.json.encode(event) + b"\n")

        saver = ThreadPoolExecutor(1).submit(save_segments, agent, rate, end_time, record_event)
        while multiprocessing.parent_process().is_alive():
            pull_segments(agent, record_event)
            time.sleep(PULL_INTERVAL_SECONDS)
            if saver.done():
                saver.result()


class AgentProcess:
    """Starts and stops like a node."""

    def __init__(self, name: str, kit_path: Path, rate: float, end_time: float, output_directory: Path) -> None:
        self.name = name
        self._events_path = output_directory / f"{name}.jsonl"
        self._events_path.write_bytes(b"")
        self._arguments = name, kit_path, rate, end_time, self._events_path

    def start(self) -> None:
        self.process = multiprocessing.get_context("spawn").Process(target=run_agent, args=self._arguments)
        self.process.start()

    def stop(self) -> None:
        self.process.terminate()
        self.process.join()

    def kill(self) -> None:
        self.process.kill()
        self.process.join()

    def check_running(self) -> None:
        require(self.process.is_alive(), f"that {self.name} runs without an error")

    def read_events(self) -> list[Event]:
        complete_lines = self._events_path.read_bytes().rpartition(b"\n")[0]
        return msgspec.json.Decoder(Event).decode_lines(complete_lines)
