"""Executes the transfer planner's instructions for small segments, each of which is one range.

Downloads that start in one iteration of the event loop reach the planner together, so it puts them in one request. The
files of a response are then verified and written in one blocking call. See journal/small-segments.md.
"""

import asyncio
import contextlib
import dataclasses
from collections.abc import Awaitable, Callable, Coroutine, Hashable, Mapping
from dataclasses import dataclass, field
from typing import Any, Protocol

from replayhub.errors import (
    InvalidSegmentError,
    ReplayHubError,
    SegmentPrunedError,
    UnavailableError,
    UnreachableError,
)
from replayhub.node.hedging import select_error
from replayhub.node.links import HubLink
from replayhub.node.transfer_driver import TransferDriver, classify_error
from replayhub.store.small_segments import MAX_BATCHED_SEGMENT_BYTES
from replayhub.transfer import events
from replayhub.transfer.state import SMALL_FILE_BYTES
from replayhub.transport.messages.batch import ReadSegmentBatch, SegmentBatch
from replayhub.transport.service import INACTIVITY_TIMEOUT_SECONDS

SUSPENSION_CHECK_INTERVAL_SECONDS = 0.25

# Verifies and stores files by ID, and returns the errors. InvalidSegmentError means that the sender is at fault.
BatchStore = Callable[[Mapping[str, bytes]], Awaitable[dict[str, ReplayHubError]]]


class Download(Hashable, Protocol):
    """The planner's key for one segment."""

    id: str
    priority: events.Priority
    transferred_bytes: int
    links: dict[str, HubLink]
    errors: dict[str, ReplayHubError]  # The latest of each hub.

    @property
    def is_suspended(self) -> bool: ...


@dataclass(eq=False, slots=True)
class _Member:
    download: Download
    version: events.Version  # The same from every hub, because a response has the whole file.
    store: BatchStore
    outcome: "asyncio.Future[ReplayHubError | None]"
    is_paused: bool
    content: bytes = b""

    def finish(self, error: ReplayHubError | None) -> None:
        if not self.outcome.done():
            self.outcome.set_result(error)


@dataclass(eq=False, slots=True)
class _Request:
    members: dict[int, _Member] = field(default_factory=dict)  # By the ID of each outstanding range.
    task: "asyncio.Task[None] | None" = None


class BatchDownloader:
    def __init__(
        self,
        driver: TransferDriver,
        start_task: Callable[[Coroutine[Any, Any, None]], "asyncio.Task[None]"],
        record_bytes: Callable[[int], Awaitable[None]],
    ) -> None:
        self._driver = driver
        self._start_node_task = start_task
        self._record_bytes = record_bytes
        self._members: dict[Hashable, _Member] = {}  # By the planner's key.
        self._requests: dict[int, _Request] = {}  # By range ID.
        self._received: dict[int, bytes] = {}  # By range ID: the files that the planner is being told of.
        self._unverified: dict[BatchStore, list[_Member]] = {}
        self._suspension_timer: asyncio.TimerHandle | None = None

    def __contains__(self, download: Download) -> bool:
        return download in self._members

    async def run_download(
        self, download: Download, size: int, standby_names: frozenset[str], store: BatchStore
    ) -> None:
        """Return once `store` has accepted the file. `size` is its expected size."""
        version = events.Version("batch", min(size, SMALL_FILE_BYTES))
        outcome = asyncio.get_running_loop().create_future()
        member = self._members[download] = _Member(download, version, store, outcome, download.is_suspended)
        hubs = tuple(events.Peer(link.name, link.round_trip_seconds) for link in download.links.values())
        self._driver.submit_soon(
            events.AddTransfer(
                download,
                download.id,
                events.Direction.DOWNLOAD,
                version.size,
                download.priority,
                hubs,
                (),
                standby_names,
            )
        )
        if member.is_paused:
            self._driver.submit_soon(events.SetPaused(download, is_paused=True))
        self._schedule_suspension_check()
        try:
            if error := await outcome:
                raise error
        finally:
            if outcome.cancelled():  # At once, so that no later instruction names it.
                self._driver.submit_events(events.CancelTransfer(download))
            del self._members[download]

    def _schedule_suspension_check(self) -> None:
        if self._members and not self._suspension_timer:
            loop = asyncio.get_running_loop()
            self._suspension_timer = loop.call_later(SUSPENSION_CHECK_INTERVAL_SECONDS, self._apply_suspensions)

    def _apply_suspensions(self) -> None:
        self._suspension_timer = None
        for download, member in self._members.items():
            if member.is_paused != member.download.is_suspended:
                member.is_paused = not member.is_paused
                self._driver.submit_soon(events.SetPaused(download, member.is_paused))
        self._schedule_suspension_check()

    def execute_instruction(self, instruction: events.Instruction) -> events.Instruction | None:
        """Return the part of `instruction` that is not for this downloader."""
        match instruction:
            case events.SendRequest(ranges=ranges):
                request = _Request({part.id: self._members[part.key] for part in ranges if part.key in self._members})
                if request.members:
                    self._requests.update(dict.fromkeys(request.members, request))
                    request.task = self._start_task(self._send_request(instruction.peer, instruction.priority, request))
                others = [part for part in ranges if part.id not in request.members]
                return dataclasses.replace(instruction, ranges=others) if others else None
            case events.CancelRange(range_id=range_id) if range_id in self._requests:
                request = self._requests.pop(range_id)
                del request.members[range_id]
                if request.task and not request.members:
                    request.task.cancel()
            case events.WriteRange(key=key) if key in self._members:
                self._members[key].content = self._received[instruction.range_id]
            case events.VerifyFile(key=key) if key in self._members:
                if (store := self._members[key].store) not in self._unverified:
                    self._start_task(self._store_files(store))
                self._unverified.setdefault(store, []).append(self._members[key])
            case events.EndTransfer(key=key, version=version) if key in self._members:
                member = self._members[key]
                member.finish(None if version else select_error(list(member.download.errors.values())))
            case _:
                return instruction
        return None

    def _start_task(self, work: Coroutine[Any, Any, None]) -> "asyncio.Task[None] | None":
        with contextlib.suppress(UnavailableError):  # The node is stopping, and cancels the downloads too.
            return self._start_node_task(work)
        return None

    async def _send_request(self, peer: str, priority: events.Priority, request: _Request) -> None:
        downloads = [member.download for member in request.members.values()]
        response = SegmentBatch()
        request_error: ReplayHubError = UnreachableError(f"Hub {peer} omitted a segment from its batch.")
        try:
            message = ReadSegmentBatch([download.id for download in downloads], priority)
            response = await downloads[0].links[peer].channel.call(message, INACTIVITY_TIMEOUT_SECONDS)
        except ReplayHubError as error:
            request_error = error
        await self._record_bytes(sum(map(len, response.files.values())))
        outcomes: list[events.Event] = []
        for range_id, member in request.members.items():
            del self._requests[range_id]
            content = response.files.get(member.download.id)
            if content is not None and len(content) <= MAX_BATCHED_SEGMENT_BYTES:
                self._received[range_id] = content
                member.download.transferred_bytes += len(content)
                outcomes.append(events.RangeCompleted(range_id, member.version, response.wait_seconds))
                continue
            described = response.errors.get(member.download.id)
            failure = member.download.errors[peer] = described.create_exception() if described else request_error
            outcomes.append(events.RangeFailed(range_id, classify_error(failure)))
            if described and isinstance(failure, SegmentPrunedError):
                member.finish(failure)
                outcomes.append(events.CancelTransfer(member.download))
        request.members.clear()
        self._driver.submit_events(*outcomes)
        self._received.clear()

    async def _store_files(self, store: BatchStore) -> None:
        members = self._unverified.pop(store)
        try:
            errors = await store({member.download.id: member.content for member in members})
        except ReplayHubError as error:
            errors = {member.download.id: error for member in members}
        outcomes: list[events.Event] = []
        for member in members:
            member.content, own_error = b"", errors.get(member.download.id)
            if own_error is None or isinstance(own_error, InvalidSegmentError):
                outcomes.append(events.FileVerified(member.download, is_correct=own_error is None))
            else:
                member.finish(own_error)
                outcomes.append(events.CancelTransfer(member.download))
        self._driver.submit_events(*outcomes)
