"""Sends the requests of a `ClientSession`, and reopens the session if the site has lost it."""

import contextlib
import os
import threading
from collections.abc import Callable, Iterator
from dataclasses import replace

from replayhub.client.connection import NodeConnection, clamp_socket_timeout
from replayhub.client.session import ClientSession
from replayhub.errors import AgentFencedError, InvalidRequestError, NotFoundError, SiteStartingError, UnavailableError
from replayhub.transport.messages.agent import (
    Commit,
    CreateCheckpoint,
    GetDiskGeneration,
    OpenAgent,
    OpenedCheckpoint,
    SessionRequest,
)
from replayhub.transport.messages.base import MAX_BATCH_ID_COUNT, R

MAX_REOPEN_COUNT = 8  # For one request.


class SessionChannel:
    def __init__(self, connection: NodeConnection, session: ClientSession, *, auto_commit: bool) -> None:
        self.connection = connection
        self.session = session
        self.is_closed = False
        self._retrying = connection
        self._lock = threading.RLock()
        self._auto_commit = auto_commit
        self._process_id = os.getpid()
        self._fence_message: str | None = None  # Q5: a site that loses its disk may forget the fence.

    def check_usable(self) -> None:
        if self.is_closed:
            raise InvalidRequestError(f"Agent {self.session.agent_name} is closed.")
        if self._process_id != os.getpid():
            raise InvalidRequestError("An Agent cannot be used after a fork. Give workers agent.create_reader().")

    def hold_session(self) -> "threading.RLock":
        """Exclude other threads, from a read of `session` until the site's response is applied to it."""
        self.check_usable()  # After a fork, the lock may belong to a thread that no longer exists.
        return self._lock

    @contextlib.contextmanager
    def skip_before_start(self) -> Iterator[None]:
        """Q3: leave the context at a request that would wait for the site's start. An open stays pending."""
        with self.hold_session(), contextlib.suppress(SiteStartingError):
            previous, self._retrying = self._retrying, replace(self.connection, final_errors=(SiteStartingError,))
            try:
                yield
            finally:
                self._retrying = previous

    def open_session(self) -> None:
        self.check_usable()
        if self._fence_message is not None:
            raise AgentFencedError(self._fence_message)
        if request := self.session.pending_open:
            try:
                self.session.complete_open(request, self._retrying.retry(lambda: self._send_open(request)))
            except InvalidRequestError:
                self.session.pending_open = None  # The site refused it, so the previous session still applies.
                raise
            except AgentFencedError as error:
                self._fence_message = str(error)
                raise

    def _send_open(self, request: OpenAgent) -> OpenedCheckpoint:
        channel, timeout_seconds = self.connection.channel, clamp_socket_timeout(self.connection.timeout_seconds)
        request.disk_generation = channel.call(GetDiskGeneration(), timeout_seconds)
        try:
            return channel.call(self.session.add_evidence(request), timeout_seconds)
        except SiteStartingError:
            request.was_pending = True
            raise

    def call(self, create_request: Callable[[], SessionRequest[R]]) -> R:
        with self.hold_session():
            for _ in range(MAX_REOPEN_COUNT):
                self.open_session()
                try:
                    return self._send_after_reports(create_request)
                except NotFoundError:  # Q5: each unproven start ends the session, also during a waiting pull.
                    self.session.begin_reopen()
            self.open_session()
            return self._send_after_reports(create_request)

    def _send_after_reports(self, create_request: Callable[[], SessionRequest[R]]) -> R:
        while report := self.session.create_report():
            self._send_request(report)
            self.session.complete_report(report)
            if len(report.published_ids) < MAX_BATCH_ID_COUNT:
                break  # Other threads may publish without a pause.
        return self._send_request(create_request())

    def mark_published(self, segment_id: str) -> None:
        self.check_usable()
        self.session.mark_published(segment_id)
        if len(self.session.published_ids) % MAX_BATCH_ID_COUNT == 0:  # Bounds the memory of an agent that never pulls.
            with contextlib.suppress(UnavailableError, AgentFencedError), self.skip_before_start():
                self._store_progress()

    def _send_request(self, request: SessionRequest[R]) -> R:
        try:
            return self._retrying.call(self.session.add_evidence(request))
        except AgentFencedError as error:
            self._fence_message = str(error)
            raise

    def commit(self) -> None:
        with self.hold_session():
            self.session.complete_commit(self.call(lambda: self.session.describe_progress(Commit)))

    def checkpoint_if_needed(self) -> None:
        """Keep all uncommitted progress in this process, in bounded memory, in case the site loses its disk."""
        if self.session.needs_checkpoint:
            self._store_progress()

    def _store_progress(self) -> None:
        with self.hold_session():
            self.session.complete_checkpoint(self.call(lambda: self.session.describe_progress(CreateCheckpoint)))

    def commit_if_automatic(self) -> None:
        """A learner that has only published keeps running before the site's start. Its next commit covers that."""
        if self._auto_commit:
            with contextlib.nullcontext() if self.session.uncommitted_ids else self.skip_before_start():
                self.commit()
