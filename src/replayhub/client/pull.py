"""The iterator that `Agent.pull` returns."""

import math
import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Self

from msgspec import structs

from replayhub.client.connection import MAX_RETRY_SECONDS, Deadline, clamp_socket_timeout
from replayhub.client.read_ahead import ReadAhead
from replayhub.client.segments import MIN_READ_TIMEOUT_SECONDS, Segment, has_lease, read_segment
from replayhub.client.session_channel import SessionChannel
from replayhub.client.timings import StageTimer, Timings
from replayhub.errors import NotFoundError, SegmentPrunedError, UnavailableError, UnreachableError
from replayhub.transport.messages.agent import MAX_PULL_BATCH_SIZE, CountPending, Delivery, Pull, PullBatch, PullOrder
from replayhub.transport.messages.reader import LocateSegment

BATCH_SECONDS = 0.1  # Of the learner's time, in a pull that is likely to end early.
START_POLL_SECONDS = 0.1
INITIAL_LOOKAHEAD_COUNT = 3
STAGES = ("site", "download", "idle", "read", "learner")


@dataclass(frozen=True)
class PullOptions:
    """The validated arguments of `Agent.pull`. Infinity stands for no limit."""

    limit: float
    tasks: list[str] | None
    sites: list[str] | None
    order: PullOrder
    timeout_seconds: float
    max_seconds: float
    wait_seconds: float


class PullIterator(Iterator[Segment]):
    """Yields unlearned segments. Once it is exhausted, `pending_count` is the number that were not obtainable."""

    def __init__(self, channel: SessionChannel, options: PullOptions, read_ahead: ReadAhead) -> None:
        self.pending_count = 0
        self._lost_count = 0
        self._yielded_count = 0
        self._channel = channel
        self._session = channel.session
        self._options = options
        self._read_ahead = read_ahead
        self._end, self._wait = Deadline(options.max_seconds), Deadline(options.wait_seconds)
        self._first_yield_time = 0.0
        self._timer = StageTimer(STAGES)
        with channel.hold_session():
            self._session.pull_number += 1
            self._pull_number = self._session.pull_number
            if options.order == "newest":  # They may no longer be the newest.
                self._session.return_unyielded()
        self._segments = self._generate_segments()

    @property
    def timings(self) -> Timings:
        """Where the time has gone, from the first request for a segment until the latest one has ended."""
        return self._timer.get_timings()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Segment:
        session, delivery = self._session, None
        try:
            with self._channel.hold_session():
                if session.pull_number != self._pull_number:
                    raise StopIteration  # A later pull has taken over what this one has not yielded.
                self._timer.start_stage("site")
                if session.committed:  # An interrupted load must discard the unyielded deliveries first.
                    self._channel.open_session()
                segment = next(self._segments)
                if not self._yielded_count:
                    self._first_yield_time = time.monotonic()
                session_id = session.id
                delivery, self._yielded_count = session.unyielded[segment.id], self._yielded_count + 1
                session.mark_yielded(segment.id)
                self._timer.start_stage("learner")
            return segment
        except StopIteration:
            self._timer.stop()
            raise
        except BaseException:
            # R15: no commit may cover a segment that an exception kept from the caller. A signal handler can raise one
            # as late as the release of the lock.
            with self._channel.hold_session():
                if delivery and session.id == session_id:
                    session.unyielded[delivery.segment.id] = delivery
                    self._yielded_count -= 1
                self._segments = self._generate_segments()  # A generator that has raised would appear exhausted.
                self._timer.start_stage("learner")
            raise

    @property
    def _has_ended(self) -> bool:
        return self._yielded_count >= self._options.limit or not self._end.remaining_seconds

    @property
    def _is_waiting(self) -> bool:
        return not self._yielded_count and self._wait.remaining_seconds > 0

    def _generate_segments(self) -> Iterator[Segment]:
        deadline, is_finished, is_stalled = Deadline(self._options.timeout_seconds), False, False
        while not self._has_ended:
            has_yielded, session_id = False, self._session.id
            for segment in self._open_deliveries():
                yield segment
                deadline.restart_timer()
                has_yielded = True
            is_finished &= session_id == self._session.id  # A session that was reopened meanwhile has a new scan.
            unreadable_ids = {delivery.segment.id for delivery in self._list_deliveries()}
            if self._has_ended:
                break
            if not self._is_waiting:
                if is_finished and unreadable_ids <= self._session.timed_out_ids:  # Those are retried, but not awaited.
                    self.pending_count = len(unreadable_ids) + self._lost_count
                    break
                if is_stalled and not has_yielded and not deadline.remaining_seconds:
                    self._session.timed_out_ids = unreadable_ids
                    self.pending_count = len(unreadable_ids) + self._count_pending()
                    break
            if unreadable_ids and not has_yielded:
                time.sleep(min(MAX_RETRY_SECONDS, self._get_poll_seconds(deadline)))
            self._timer.start_stage("site")
            was_waiting, batch = self._is_waiting, self._request_batch(deadline)
            is_finished, is_stalled = batch.is_finished, not (batch.has_progress or was_waiting)
            if not is_stalled:
                deadline.restart_timer()
        self._timer.start_stage("site")
        self._read_ahead.release_memory()
        self._channel.commit_if_automatic()

    def _get_poll_seconds(self, deadline: Deadline) -> float:
        return min((self._wait if self._is_waiting else deadline).poll_seconds, self._end.remaining_seconds)

    def _count_pending(self) -> int:
        with self._channel.skip_before_start():
            return self._channel.call(self._create_count_request)
        return self._channel.connection.call(self._session.add_evidence(self._create_count_request()))

    def _create_count_request(self) -> CountPending:
        session, options = self._session, self._options
        return CountPending(session.agent_name, session.id, options.tasks, options.sites, session.include_own)

    def _request_batch(self, deadline: Deadline) -> PullBatch:
        """Add the next batch to the unyielded deliveries."""
        if self._session.is_full:
            return PullBatch([], is_finished=False, next_batch_number=0)
        batch = None
        with self._channel.skip_before_start():
            self._channel.checkpoint_if_needed()
            batch = self._channel.call(lambda: self._create_request(deadline))
        if batch is None:
            time.sleep(min(START_POLL_SECONDS, self._get_poll_seconds(deadline)))
            return PullBatch([], is_finished=False, next_batch_number=0)
        self._session.receive_batch(batch)
        self._lost_count = batch.lost_count
        self._timer.reassign_seconds("download", batch.download_seconds, batch.source_names)
        self._timer.reassign_seconds("idle", batch.idle_seconds)
        return batch

    def _create_request(self, deadline: Deadline) -> Pull:
        options, (batch_size, lookahead_count) = self._options, self._plan_batch()
        return structs.replace(
            self._session.create_pull(batch_size, options.tasks, self._get_poll_seconds(deadline)),
            sites=options.sites,
            order=options.order,
            max_seconds=self._end.remaining_seconds if math.isfinite(options.max_seconds) else None,
            wait_for_new=self._is_waiting,
            lookahead_count=lookahead_count,
        )

    def _plan_batch(self) -> tuple[float, int]:
        """Return how many segments to request, and how many more the site should download.

        A handed segment has had its task's and site's turn. So a pull that may end early requests only a few at a time.
        """
        remaining_count = self._options.limit - self._yielded_count
        if self._options.order == "oldest" and math.isinf(self._options.max_seconds):
            return remaining_count, 0
        if not self._yielded_count:
            return 1, int(min(INITIAL_LOOKAHEAD_COUNT, remaining_count - 1))
        segments_per_second = self._yielded_count / max(time.monotonic() - self._first_yield_time, 1e-6)
        expected_count = min(
            remaining_count, MAX_PULL_BATCH_SIZE, 1 + segments_per_second * self._end.remaining_seconds
        )
        batch_size = max(1, int(min(expected_count, segments_per_second * BATCH_SECONDS, 2 * self._yielded_count)))
        return batch_size, int(expected_count) - batch_size

    def _list_deliveries(self) -> list[Delivery]:
        tasks, sites = self._options.tasks, self._options.sites
        return [
            delivery
            for segment_id, delivery in self._session.unyielded.items()
            if (tasks is None or delivery.segment.task in tasks)
            and (sites is None or delivery.segment.site in sites)
            and segment_id not in self._session.published_ids
        ]

    def _open_deliveries(self) -> Iterator[Segment]:
        """Yield the readable deliveries. Each is confirmed only in its turn, so one pruned meanwhile is dropped."""
        unyielded, deliveries = self._session.unyielded, self._list_deliveries()
        for index, delivery in enumerate(deliveries):
            if self._has_ended:
                return
            if delivery.segment.id not in unyielded or delivery.segment.id in self._session.published_ids:
                continue
            self._timer.start_stage("read")
            try:
                data = self._read_delivery(deliveries, index)
            except SegmentPrunedError:
                del unyielded[delivery.segment.id]  # A commit may cover it: no agent can ever be handed it again.
            except UnreachableError:
                return
            except (UnavailableError, NotFoundError):
                continue  # R17: it stays unyielded, so no commit covers it.
            else:
                yield Segment(delivery.segment, data, redelivered=delivery.redelivered, is_pulled=True)

    def _read_delivery(self, deliveries: list[Delivery], index: int) -> memoryview:
        """P5: the site deletes a pruned segment's file in the background, so a lease or a response must confirm it."""
        channel, delivery = self._channel.connection.channel, deliveries[index]
        data = self._read_ahead.load_segment(deliveries, index) if channel.kit.memory_map else None
        if data and has_lease(channel, delivery):
            return data
        timeout_seconds = clamp_socket_timeout(self._options.timeout_seconds, MIN_READ_TIMEOUT_SECONDS)
        request = LocateSegment(delivery.segment.id, self._session.agent_name, self._session.ticket)
        located = channel.call(request, timeout_seconds)
        return data or read_segment(channel, located, timeout_seconds)
