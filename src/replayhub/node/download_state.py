"""The state of one download: its sources, its received ranges, and the steps that wait for the disk."""

import asyncio
import contextlib
from collections import deque
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass, field

from replayhub.concurrency import Signal
from replayhub.errors import ReplayHubError
from replayhub.node.links import HubLink
from replayhub.node.relay_links import RelayLink
from replayhub.store.incoming import IncomingSegment
from replayhub.store.volume import Chunk
from replayhub.transfer import events
from replayhub.transfer.events import Priority, Version
from replayhub.transport.service import SegmentSource

Step = tuple[events.Instruction, list[Chunk]] | Exception


@contextlib.contextmanager
def open_arriving_source(incoming: IncomingSegment) -> Iterator[SegmentSource]:
    """R7: these bytes are not verified yet. The requester hashes the whole file before anything can read it."""
    with incoming.open_range_follower() as (follow_chunks, locate_range, prepare_range):
        yield SegmentSource(incoming.size, follow_chunks, incoming.etag, locate_range, prepare_range)


@dataclass(frozen=True)
class DownloadDestination:
    create_incoming: Callable[[int], contextlib.AbstractAsyncContextManager[IncomingSegment]]  # Takes the size.
    publish: Callable[[IncomingSegment], Awaitable[None]]


@dataclass(eq=False, slots=True)
class RangeBuffer:
    start: int
    chunks: list[Chunk] = field(default_factory=list)
    byte_count: int = 0
    version: Version | None = None
    is_interrupted: bool = False  # A hub's response has begun, and not ended.
    wait_seconds: float = 0.0  # As the sender reported it.

    def slice_chunks(self, start: int, stop: int) -> list[Chunk]:
        """Return views of the bytes between two offsets of the file. A copy would take half of the loop's time."""
        views: list[Chunk] = []
        offset = self.start
        for chunk in self.chunks:
            if view := memoryview(chunk)[max(0, start - offset) : max(0, stop - offset)]:
                views.append(view)
            offset += len(chunk)
        return views


@dataclass(eq=False)
class SegmentDownload:
    id: str
    destination: DownloadDestination
    priority: Priority
    suspension_conditions: list[Callable[[], bool]] = field(default_factory=list)  # One for each caller.
    transferred_bytes: int = 0  # Including repeated ones.
    incoming: IncomingSegment | None = None  # The file that was written last.
    changed: Signal = field(default_factory=Signal)
    links: dict[str, HubLink] = field(default_factory=dict)
    relays: dict[str, RelayLink] = field(default_factory=dict)
    errors: dict[str, ReplayHubError] = field(default_factory=dict)  # The latest of each hub.
    steps: deque[Step] = field(default_factory=deque)  # Executed in order.
    range_tasks: dict[int, "asyncio.Task[None]"] = field(default_factory=dict)
    buffers: dict[int, RangeBuffer] = field(default_factory=dict)  # What each outstanding range has received.
    partial_blocks: dict[int, RangeBuffer] = field(default_factory=dict)  # By start, from interrupted ranges.
    accepted_bytes: int = 0
    size: int = 0

    @property
    def is_suspended(self) -> bool:
        return bool(self.suspension_conditions) and all(condition() for condition in self.suspension_conditions)

    def get_progress(self) -> int:
        return min(self.size, self.accepted_bytes + sum(buffer.byte_count for buffer in self.buffers.values()))

    def count_queued_bytes(self) -> int:
        return sum(sum(map(len, step[1])) for step in self.steps if not isinstance(step, Exception))

    def add_step(self, step: Step) -> None:
        self.steps.append(step)
        self.changed.notify()

    def take_writes(self, version: Version) -> dict[int, list[Chunk]]:
        """Remove the next steps while they write to `version`. On a busy event loop, a call for each would be slow."""
        ranges = {}
        while self.steps and not isinstance(step := self.steps[0], Exception):
            if not isinstance(write := step[0], events.WriteRange) or write.version != version:
                break
            ranges[write.start] = step[1]
            self.steps.popleft()
        return ranges
