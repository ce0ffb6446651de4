"""The iterator that `Agent.pull` returns."""

import time
from collections.abc import Iterator
from typing import Self

from replayhub.client.connection import MAX_RETRY_SECONDS, Deadline, clamp_socket_timeout
from replayhub.client.segments import MIN_READ_TIMEOUT_SECONDS, Segment, read_segment
from replayhub.client.session_channel import SessionChannel
from replayhub.errors import NotFoundError, SegmentPrunedError, UnavailableError, UnreachableError
from replayhub.transport.messages.agent import CountPending, Delivery
from replayhub.transport.messages.reader import LocateSegment


class PullIterator(Iterator[Segment]):
    """Yields unlearned segments. Once it is exhausted, `pending_count` is the number that were not obtainable."""

    def __init__(self, channel: SessionChannel, limit: float, tasks: list[str] | None, timeout_seconds: float) -> None:
        self.pending_count = 0
        self._lost_count = 0
        self._channel = channel
        self._session = channel.session
        self._remaining_count = limit
        self._tasks = tasks
        self._timeout_seconds = timeout_seconds
        with channel.hold_session():
            self._session.pull_number += 1
            self._pull_number = self._session.pull_number
        self._segments = self._generate_segments()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Segment:
        session, delivery = self._session, None
        try:
            with self._channel.hold_session():
                if session.pull_number != self._pull_number:
                    raise StopIteration  # A later pull has taken over what this one has not yielded.
                self._channel.open_session()  # An interrupted load must discard the unyielded deliveries first.
                segment = next(self._segments)
                session_id = session.id
                delivery, self._remaining_count = session.unyielded[segment.id], self._remaining_count - 1
                session.mark_yielded(segment.id)
            return segment
        except StopIteration:
            raise
        except BaseException:
            # R15: no commit may cover a segment that an exception kept from the caller. A signal handler can raise one
            # as late as the release of the lock.
            with self._channel.hold_session():
                if delivery and session.id == session_id:
                    session.unyielded[delivery.segment.id] = delivery
                    self._remaining_count += 1
                self._segments = self._generate_segments()  # A generator that has raised would appear exhausted.
            raise

    def _generate_segments(self) -> Iterator[Segment]:
        deadline, is_finished, has_requested = Deadline(self._timeout_seconds), False, False
        while self._remaining_count:
            has_yielded, session_id = False, self._session.id
            for segment in self._open_deliveries():
                yield segment
                deadline, has_yielded = Deadline(self._timeout_seconds), True
            is_finished &= session_id == self._session.id  # A session that was reopened meanwhile has a new scan.
            unreadable_ids = {delivery.segment.id for delivery in self._list_deliveries()}
            if not self._remaining_count:
                break
            if is_finished and unreadable_ids <= self._session.timed_out_ids:  # Those are retried, but not awaited.
                self.pending_count = len(unreadable_ids) + self._lost_count
                break
            if has_requested and not has_yielded and not deadline.remaining_seconds:
                self._session.timed_out_ids = unreadable_ids
                undelivered_count = self._channel.call(
                    lambda: CountPending(
                        self._session.agent_name, self._session.id, self._tasks, None, self._session.include_own
                    )
                )
                self.pending_count = len(unreadable_ids) + undelivered_count
                break
            if unreadable_ids and not has_yielded:
                time.sleep(min(MAX_RETRY_SECONDS, deadline.remaining_seconds))
            is_finished, has_requested = self._request_batch(deadline), True
        self._channel.commit_if_automatic()

    def _request_batch(self, deadline: Deadline) -> bool:
        """Add the next batch to the unyielded deliveries, and return whether the site has no more."""
        if self._session.is_full:
            return False
        self._channel.checkpoint_if_needed()
        batch = self._channel.call(
            lambda: self._session.create_pull(self._remaining_count, self._tasks, deadline.poll_seconds)
        )
        self._session.receive_batch(batch)
        self._lost_count = batch.lost_count
        if batch.has_progress:
            deadline.restart_timer()
        return batch.is_finished

    def _list_deliveries(self) -> list[Delivery]:
        return [
            delivery
            for segment_id, delivery in self._session.unyielded.items()
            if (self._tasks is None or delivery.segment.task in self._tasks)
            and segment_id not in self._session.published_ids
        ]

    def _open_deliveries(self) -> Iterator[Segment]:
        """Yield the readable deliveries. Each is opened only in its turn, so one pruned meanwhile is dropped."""
        unyielded, channel = self._session.unyielded, self._channel.connection.channel
        read_timeout_seconds = clamp_socket_timeout(self._timeout_seconds, MIN_READ_TIMEOUT_SECONDS)
        for delivery in self._list_deliveries():
            is_yielded = delivery.segment.id not in unyielded or delivery.segment.id in self._session.published_ids
            if not self._remaining_count or is_yielded:
                continue
            try:
                # P5: the site deletes a pruned segment's file in the background, so only its catalog is authoritative.
                request = LocateSegment(delivery.segment.id, self._session.agent_name, self._session.id)
                location = channel.call(request, read_timeout_seconds)
                data = read_segment(channel, location, read_timeout_seconds)
            except SegmentPrunedError:
                del unyielded[delivery.segment.id]  # A commit may cover it: no agent can ever be handed it again.
            except UnreachableError:
                return
            except (UnavailableError, NotFoundError):
                continue  # R17: it stays unyielded, so no commit covers it.
            else:
                yield Segment(delivery.segment, data, redelivered=delivery.redelivered, is_pulled=True)
