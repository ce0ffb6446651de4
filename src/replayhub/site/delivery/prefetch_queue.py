"""The order in which a site downloads new segments ahead of its agents' pulls."""

import contextlib
from collections.abc import Callable, Collection, Iterator
from typing import NamedTuple

from replayhub.catalog.records import Add
from replayhub.concurrency import get_time
from replayhub.site.delivery.fair_queue import FairQueue
from replayhub.store.small_segments import MAX_BATCHED_SEGMENT_BYTES
from replayhub.transport.messages.agent import PullOrder

MAX_GROUP_LENGTH = 1024
MAX_LAG_SECONDS = 120.0  # A site whose oldest job has waited longer cannot take the whole feed. A burst takes less.


def get_cached_size(add: Add) -> int:
    """Return the bytes that a download of the segment takes in a `DecodingCache`."""
    return add.size if add.size <= MAX_BATCHED_SEGMENT_BYTES else add.stored_size


class Job(NamedTuple):
    position: int
    add: Add
    attempt_count: int = 0
    queued_time: float = 0.0

    @property
    def is_small(self) -> bool:
        return self.add.size <= MAX_BATCHED_SEGMENT_BYTES


class PrefetchQueue:
    """Serves what the agents' filters match before the rest, which only readers and later agents may need."""

    def __init__(self, is_requested: Callable[[Add], bool]) -> None:
        self._is_requested = is_requested
        self._requested: FairQueue[Job] = FairQueue(MAX_GROUP_LENGTH)
        self._others: FairQueue[Job] = FairQueue(MAX_GROUP_LENGTH)
        self._running: list[Collection[Job]] = []

    def __len__(self) -> int:
        return len(self._requested) + len(self._others)

    def __bool__(self) -> bool:
        return bool(self._requested or self._others)

    @contextlib.contextmanager
    def track_running(self, jobs: Collection[Job]) -> Iterator[None]:
        """Within the block, `jobs` count towards the site's lag, although they have left the queue."""
        self._running.append(jobs)
        try:
            yield
        finally:
            self._running.remove(jobs)

    def list_unfinished_groups(self) -> list[Collection[Job]]:
        return [*self._running, *self._requested.list_groups(), *self._others.list_groups()]

    def push(self, job: Job) -> None:
        queue = self._requested if self._is_requested(job.add) else self._others
        queue.push(job.add.task, job.add.site, job._replace(queued_time=get_time()))

    def drain(self, order: PullOrder) -> Iterator[Job]:
        while self:
            yield self.pop(order)

    def pop(self, order: PullOrder) -> Job:
        """A round needs every older segment, so the oldest goes first. A site that cannot keep up alternates groups."""
        queue = self._requested or self._others
        if order == "newest":
            return queue.pop(newest=True)
        oldest = min(queue.list_first_items(), key=lambda job: job.add.time)
        if get_time() - oldest.queued_time > MAX_LAG_SECONDS:
            return queue.pop()
        return queue.pop_group(oldest.add.task, oldest.add.site)
