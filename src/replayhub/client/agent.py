"""`Agent`: a learner's handle on the network."""

import logging
import math
import os
import secrets
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import replace
from typing import Any, NoReturn, Self

import msgspec

from replayhub.client.arguments import (
    normalize_sites,
    normalize_start,
    normalize_tasks,
    validate_count,
    validate_kit_path,
)
from replayhub.client.connection import DEFAULT_TIMEOUT_SECONDS, NodeConnection, validate_timeout
from replayhub.client.listing import PrunedSegments, iterate_segments, list_pruned
from replayhub.client.pull import PullIterator, PullOptions
from replayhub.client.read_ahead import ReadAhead
from replayhub.client.reader import Reader
from replayhub.client.receipts import Receipt, UnconfirmedSegments, publish_segment
from replayhub.client.session import ClientSession
from replayhub.client.session_channel import SessionChannel
from replayhub.errors import (
    InvalidCheckpointError,
    InvalidRequestError,
)
from replayhub.names import validate_name, validate_segment_id
from replayhub.transport.messages.agent import (
    Backlog,
    Checkpoint,
    CreateCheckpoint,
    GetBacklog,
    GetInitialCheckpoint,
    PullOrder,
    RejectSegment,
    Start,
)
from replayhub.transport.messages.base import normalize_reason
from replayhub.transport.messages.status import GetStatus, ListSegments, SegmentEntry, SegmentFilter, SiteStatus
from replayhub.transport.responses import check_response_type

logger = logging.getLogger(__name__)

DEFAULT_PULL_TIMEOUT_SECONDS = 10.0


def has_cursor(connection: NodeConnection, agent_name: str) -> bool:
    status = check_response_type(connection.channel.url, connection.call(GetStatus()), SiteStatus)
    return any(agent.name == agent_name for agent in status.agents)


class Agent:
    """A named learner at one site. Opening a name fences any other process that has it open.

    Args:
        name: Identifies the agent's cursor at its site.
        kit: The path of the site's `agent.toml`.
        start: What a new name learns: "all" (the default), only what is listed from "now", or also the newest N
            segments of each task, or a `Sample` of the history. An existing name resumes, unless `rewind` is called.
        auto_commit: Commit whenever a pull is exhausted, and on a close without an exception.
        timeout: For how many seconds a call retries while the site node is unavailable or its outbox is full.
    """

    def __init__(
        self,
        name: str,
        kit: str | os.PathLike[str],
        start: Start | None = None,
        *,
        auto_commit: bool = False,
        timeout: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> None:
        self.name = validate_name(name, "agent")
        self._start = normalize_start(start)
        self._kit_path = validate_kit_path(kit)
        self._connection = replace(NodeConnection.from_agent_kit(kit, timeout), logs_retries=True)
        self.site = next(iter(self._connection.channel.kit.urls))
        self._session = ClientSession(self.name, self._start, secrets.token_hex)
        self._channel = SessionChannel(self._connection, self._session, auto_commit=auto_commit)
        self._unconfirmed = UnconfirmedSegments(self._connection)
        self._read_ahead = ReadAhead()
        is_resumed = start is not None and has_cursor(self._connection, name)
        if is_resumed:
            logger.warning("Agent %s resumes from its existing cursor. Call rewind() to apply start=%r.", name, start)
        if self._start == "all" or is_resumed:
            with self._channel.skip_before_start():
                self._channel.open_session()
        else:
            self._channel.open_session()  # A pending open would apply `start` to a later catalog.

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_details: object) -> None:
        self._channel.is_closed |= exception_type is not None
        self.close()

    def __reduce__(self) -> NoReturn:
        raise InvalidRequestError("An Agent cannot be pickled or copied. Give workers agent.create_reader().")

    def close(self) -> None:
        """Close the agent. This does not wait for "saved": the site goes on uploading what was published."""
        self._read_ahead.release_memory()
        if not self._channel.is_closed:
            self._channel.commit_if_automatic()
            self._channel.is_closed = True

    def publish(self, arrays: Mapping[Any, Any], task: str) -> Receipt:
        """Publish columns of equal row count, and return once they are durable in the site's outbox.

        The segment counts as yielded: no pull delivers it, and the next checkpoint or commit covers it.
        """
        self._channel.check_usable()
        receipt = publish_segment(self._connection, self.name, arrays, task, self._channel)
        self._unconfirmed.add_receipt(receipt)
        return receipt

    def flush(self, timeout: float = DEFAULT_TIMEOUT_SECONDS) -> None:
        """Wait until everything published under this name is saved or pruned. Raise TimeoutError otherwise."""
        self._unconfirmed.flush(timeout, self.name)

    def pull(
        self,
        limit: int | None = None,
        tasks: str | Iterable[str] | None = None,
        timeout: float = DEFAULT_PULL_TIMEOUT_SECONDS,
        *,
        max_seconds: float | None = None,
        order: PullOrder = "oldest",
        sites: str | Iterable[str] | None = None,
        wait_seconds: float = 0.0,
    ) -> PullIterator:
        """Iterate over the listed segments that this agent has neither learned from nor published.

        The iteration ends after those listed at its start. Starting another pull ends this one; nothing is lost.

        Args:
            limit: Yield at most this many segments.
            tasks: Yield only these tasks.
            timeout: End after this many seconds without progress.
            max_seconds: End at the first request for a segment after this time, the learner's own time included.
            order: Whether the "oldest" or the "newest" segments of each task and site come first.
            sites: Yield only what these sites have published.
            wait_seconds: If there is no such segment, wait this long for a first one.
        """
        if not isinstance(order, str) or order not in ("oldest", "newest"):
            raise InvalidRequestError(f'order must be "oldest" or "newest", not {order!r:.100}.')
        options = PullOptions(
            math.inf if limit is None else validate_count(limit, "limit"),
            normalize_tasks(tasks),
            normalize_sites(sites),
            order,
            validate_timeout(timeout),
            math.inf if max_seconds is None else validate_timeout(max_seconds, "max_seconds"),
            validate_timeout(wait_seconds, "wait_seconds"),
        )
        return PullIterator(self._channel, options, self._read_ahead)

    def get_backlog(
        self, *, tasks: str | Iterable[str] | None = None, sites: str | Iterable[str] | None = None
    ) -> Backlog:
        """Return the `count`, `size` and `age_seconds` of the segments that a pull would yield now."""
        names = {"tasks": normalize_tasks(tasks), "sites": normalize_sites(sites)}
        return self._channel.call(lambda: msgspec.structs.replace(self._session.describe_progress(GetBacklog), **names))

    def skip_backlog(
        self,
        keep_newest: int = 0,
        *,
        tasks: str | Iterable[str] | None = None,
        sites: str | Iterable[str] | None = None,
    ) -> int:
        """Give up the unlearned segments, except the newest `keep_newest` of each task and site. Return how many.

        They count as yielded, so the next checkpoint or commit covers them. This ends an open pull.
        """
        keep_newest = validate_count(keep_newest, "keep_newest", maximum=2**63 - 1)
        task_names, site_names = normalize_tasks(tasks), normalize_sites(sites)
        with self._channel.hold_session():
            self._session.pull_number += 1
            self._session.return_unyielded()
            result = self._channel.call(lambda: self._session.create_skip(keep_newest, task_names, site_names))
            self._session.complete_checkpoint(result.checkpoint)
        return result.count

    def commit(self) -> None:
        """Mark everything that was yielded or published as learned, durably."""
        self._channel.commit()

    def reject(self, segment_id: str, reason: str) -> bool:
        """Never deliver this segment to this agent or sample it for its readers again, even after a crash or a load.

        Return whether a majority of the hubs stores the rejection, so that it outlasts a loss of the site's disk.
        """
        segment_id, reason = validate_segment_id(segment_id), normalize_reason(str(reason))
        with self._channel.hold_session():
            result = self._channel.call(lambda: RejectSegment(self.name, self._session.id, segment_id, reason))
            self._session.mark_rejected(segment_id, result)
        return result.is_confirmed

    def state_dict(self) -> dict[str, Any]:
        """Return a small, JSON-safe cursor that covers everything committed, yielded or published."""
        return msgspec.structs.asdict(self._channel.call(lambda: self._session.describe_progress(CreateCheckpoint)))

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Return to a cursor. Whatever it does not cover is delivered, including what this agent published later."""
        try:
            checkpoint = msgspec.convert(state, Checkpoint)
            # An open that cannot be encoded would stay pending for ever.
            msgspec.msgpack.encode(checkpoint, enc_hook=str.__str__)
        except (msgspec.ValidationError, OverflowError, UnicodeEncodeError) as error:
            raise InvalidCheckpointError(f"state is not the result of Agent.state_dict(): {error}.") from error
        self._load_checkpoint(checkpoint)

    def rewind(self) -> None:
        """Return to the cursor of a new name with this `start`. Call it when a learner starts without a checkpoint."""
        self._load_checkpoint(self._connection.call(GetInitialCheckpoint(self.name, self._start)))

    def _load_checkpoint(self, checkpoint: Checkpoint) -> None:
        with self._channel.hold_session():
            self._channel.open_session()
            self._session.begin_load(checkpoint)
            self._channel.open_session()

    def list_available(self, tasks: str | Iterable[str] | None = None) -> Iterator[SegmentEntry]:
        """Iterate over every live segment that the site lists, learned or not."""
        return iterate_segments(self._connection.call, ListSegments(SegmentFilter(tasks=normalize_tasks(tasks))))

    def create_reader(self) -> Reader:
        """Return a picklable, fork-safe reader that moves no cursor. It stays usable after the agent is closed."""
        return Reader(self._kit_path, self._connection.timeout_seconds, self.name, self._connection)

    def list_pruned(self, since: str | None = None) -> PrunedSegments:
        """Return the segments pruned after `since`, which is the `position` of an earlier result."""
        return list_pruned(self._connection, since)
