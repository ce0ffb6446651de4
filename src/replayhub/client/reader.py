"""`Reader`: random access to segments, for replay."""

import itertools
import secrets
from collections.abc import Iterable
from pathlib import Path

from msgspec.structs import replace

from replayhub.client.arguments import (
    DEFAULT_BALANCE,
    normalize_balance,
    normalize_segment_ids,
    normalize_tasks,
    validate_count,
)
from replayhub.client.connection import Deadline, NodeConnection
from replayhub.client.read_ahead import ReadAhead
from replayhub.client.segments import MIN_READ_TIMEOUT_SECONDS, ReadProgress, Segment, read_segment
from replayhub.errors import NotFoundError, OverloadedError, SegmentPrunedError, UnavailableError, UnreachableError
from replayhub.names import is_segment_id, validate_segment_id
from replayhub.transport.messages.agent import Delivery
from replayhub.transport.messages.base import MAX_BATCH_ID_COUNT
from replayhub.transport.messages.reader import MAX_SAMPLE_COUNT, FindExcluded, LocateSegment, SampleSegments
from replayhub.transport.service import INACTIVITY_TIMEOUT_SECONDS

LOOKUP_BATCH_SIZE = 1024


class SampleObserver:
    """Follows `Reader.read_sample`. An exception ends that call."""

    def order_reads(self, deliveries: list[Delivery]) -> list[Delivery]:
        """Called with each draw. The result may have repeats."""
        return deliveries

    def record_read(self, segment: Segment) -> None:
        pass


class Reader:
    """Reads segments without moving any cursor. It is safe in threads, after a fork, and when pickled."""

    def __init__(
        self,
        kit_path: Path,
        timeout_seconds: float,
        agent_name: str | None = None,
        connection: NodeConnection | None = None,
    ) -> None:
        self._kit_path = kit_path
        self._timeout_seconds = timeout_seconds
        self._agent_name = agent_name  # Whose rejections apply to samples.
        self._loaded_connection = connection

    def __reduce__(self) -> tuple[type["Reader"], tuple[Path, float, str | None]]:
        """Omit the kit's token, because a pickled reader may be part of a checkpoint that is shared."""
        return type(self), (self._kit_path, self._timeout_seconds, self._agent_name)

    @property
    def _connection(self) -> NodeConnection:
        if self._loaded_connection is None:
            self._loaded_connection = NodeConnection.from_agent_kit(self._kit_path, self._timeout_seconds)
        return self._loaded_connection

    def get_segment(self, segment_id: str) -> Segment:
        """Return a segment that is listed, or queued at this site. Raise SegmentPrunedError or NotFoundError."""
        request = LocateSegment(validate_segment_id(segment_id))
        deadline = Deadline(self._connection.timeout_seconds)
        progress = ReadProgress(deadline)
        # Each attempt locates the segment again, because the site may have evicted it since the previous one.
        return self._connection.retry(
            lambda: self._read_delivery(self._connection.call_once(request, deadline), progress), deadline
        )

    def get_listed_segment(self, segment_id: str) -> Segment:
        """Like `get_segment`, for a segment that a hub lists: it waits until the site lists it too."""

        def read_once_listed() -> Segment:
            try:
                return self.get_segment(segment_id)
            except NotFoundError as error:
                raise UnavailableError(str(error)) from error

        return self._connection.retry(read_once_listed)

    def find_excluded(self, segment_ids: Iterable[str], *, may_be_incomplete: bool = False) -> set[str]:
        """Return those of `segment_ids` that are pruned, or that this reader's agent has rejected.

        With `may_be_incomplete`, a site that has yet to start (Q3) returns those on its disk, instead of waiting.
        """
        segment_ids = normalize_segment_ids(segment_ids)
        # A buffer may also hold rows under a key of the learner's own, which no prune can name.
        remaining_ids = filter(is_segment_id, segment_ids)
        excluded_ids: set[str] = set()
        while batch := list(itertools.islice(remaining_ids, LOOKUP_BATCH_SIZE)):
            excluded_ids.update(self._connection.call(FindExcluded(batch, self._agent_name, may_be_incomplete)))
        return excluded_ids

    def sample_segments(
        self,
        count: int,
        balance: str | Iterable[str] = DEFAULT_BALANCE,
        seed: int | None = None,
        tasks: str | Iterable[str] | None = None,
    ) -> list[Segment]:
        """Return `count` listed segments in random order, or none if none is listed.

        Rejected and lost segments are omitted. While only some hubs are down, others replace the unreadable ones.
        By default, `count` is split evenly among tasks, and within a task among sites. A segment repeats only if its
        task and site have fewer segments than their share. While the site's catalog is unchanged, a `seed` gives the
        same result.
        """
        request = SampleSegments(
            count=validate_count(count, "count", maximum=MAX_SAMPLE_COUNT),
            seed=secrets.randbits(63) if seed is None else validate_count(seed, "seed") % 2**63,
            balance=list(normalize_balance(balance)),
            tasks=normalize_tasks(tasks),
        )
        return self.read_sample(request, SampleObserver())

    def read_sample(self, request: SampleSegments, observer: SampleObserver) -> list[Segment]:
        """The implementation of `sample_segments`, for this package's adapters."""
        request = replace(request, agent=self._agent_name)
        deadline = Deadline(self._connection.timeout_seconds)
        segments: dict[str, Segment] = {}
        unavailable_ids: dict[str, None] = {}
        progress = ReadProgress(deadline)

        def read_draw() -> list[Segment]:
            nonlocal progress
            request.unavailable_ids = list(unavailable_ids)[-MAX_BATCH_ID_COUNT:]
            deliveries = self._connection.call(request, deadline)
            last_error = None
            ordered = {item.segment.id: item for item in observer.order_reads(deliveries)}
            unread, read_ahead = [item for key, item in ordered.items() if key not in segments], ReadAhead()
            for index, delivery in enumerate(unread):
                segment_id = delivery.segment.id
                data = read_ahead.load_segment(unread, index) if self._connection.channel.kit.memory_map else None
                try:
                    segments[segment_id] = (
                        Segment(delivery.segment, data) if data else self._read_delivery(delivery, progress)
                    )
                except (SegmentPrunedError, NotFoundError) as error:
                    raise UnavailableError(f"A sampled segment could not be read. {error}") from error
                except UnavailableError as error:
                    if isinstance(error, UnreachableError | OverloadedError) or not deadline.remaining_seconds:
                        raise
                    unavailable_ids[segment_id], last_error = None, error  # The next draw may replace it.
                else:
                    unavailable_ids.pop(segment_id, None)
                    observer.record_read(segments[segment_id])
                    deadline.restart_timer()
                    progress = ReadProgress(deadline)
            if last_error:
                raise last_error
            return [segments[delivery.segment.id] for delivery in deliveries]

        return self._connection.retry(read_draw, deadline)

    def _read_delivery(self, delivery: Delivery, progress: ReadProgress) -> Segment:
        timeout_seconds = min(max(self._timeout_seconds, MIN_READ_TIMEOUT_SECONDS), INACTIVITY_TIMEOUT_SECONDS)
        data = read_segment(self._connection.channel, delivery, timeout_seconds, progress)
        return Segment(delivery.segment, data)
