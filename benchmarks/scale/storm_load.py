"""The downloaders of a restart storm. Each function runs in a worker process, and stops at a Unix time."""

import contextlib
import itertools
import random
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from blake3 import blake3

import replayhub
from benchmarks.scale.network import require
from replayhub.errors import UnavailableError
from replayhub.transport.blocking import BlockingChannel

TASK = "missed"
STALLED_CONNECTION_COUNT = 8


def download_directly(channel: BlockingChannel, segment_ids: Sequence[str], end_time: float) -> int:
    """Download and verify one segment at a time, obeying Retry-After. Return the bytes received."""
    byte_count = 0
    for segment_id in itertools.cycle(random.sample(segment_ids, len(segment_ids))):
        try:
            with channel.get_segment(segment_id) as (_, chunks):
                hasher = blake3()
                for chunk in chunks:
                    if time.time() >= end_time:
                        return byte_count
                    hasher.update(chunk)
                    byte_count += len(chunk)
            require(hasher.hexdigest() == segment_id, "correct bytes")
        except UnavailableError as error:
            time.sleep(max(0.1, error.retry_after_seconds))
        if time.time() >= end_time:
            break
    return byte_count


def read_slowly(channel: BlockingChannel, segment_ids: Sequence[str], end_time: float) -> None:
    """Hold downloads open. Half of them read 1 MB a second, and the others read nothing."""

    def hold_download(index: int) -> None:
        while time.time() < end_time:
            with contextlib.suppress(UnavailableError), channel.get_segment(random.choice(segment_ids)) as (_, chunks):
                while time.time() < end_time and (index % 2 or next(chunks, None)):
                    time.sleep(1)
            time.sleep(0.1)

    with ThreadPoolExecutor(STALLED_CONNECTION_COUNT) as pool:
        list(pool.map(hold_download, range(STALLED_CONNECTION_COUNT)))


def pull_through_site(kit_path: Path, agent_name: str, segment_ids: Sequence[str], end_time: float) -> None:
    """Pull and verify the missed segments. Any exception voids the run."""
    remaining_ids = set(segment_ids)
    with replayhub.Agent(agent_name, kit_path) as agent:
        while remaining_ids and time.time() < end_time:
            for segment in agent.pull(limit=8, tasks=TASK, timeout=1):
                require(segment.id in remaining_ids, "no repeated delivery")
                require(blake3(segment.data).hexdigest() == segment.id, "correct bytes")
                remaining_ids.remove(segment.id)
            agent.commit()
