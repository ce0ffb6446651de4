"""Executes the upload instructions of a transfer planner: it sends a stored file's ranges, and its commit.

The sender starts again at the next hub:

- At once, if the hub refuses, or its connections fail twice in a row.
- After 0.5 s (longer on a slow link), if another hub takes an overdue range first, or the hub does not answer a commit.
- After 0.5 s (longer if commits are usually slow), if the hub reports a write that waits for its disk.
- After 2.5 s, plus 5 ms for each decoded MB, if the hub answers, but does not finish.
- After 0.5 s below 84 Mbit/s, if a probe of 256 KiB shows that another hub would finish four times sooner.

A hub that lost is the last choice for the second copy. The only usable hub gets a stalled range again after 5 s, and
the whole file again if it has lost the partial upload.
"""

import asyncio
import contextlib
import math
from collections import Counter
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

import msgspec

from replayhub.concurrency import Signal, cancel_tasks, get_time
from replayhub.errors import ConflictError, ReplayHubError, SegmentPrunedError, UnavailableError, UnreachableError
from replayhub.node.hedging import select_error
from replayhub.node.links import HubLink, call_each
from replayhub.node.transfer_driver import SLOW_TRANSFER_SECONDS, TaskStarter, TransferDriver
from replayhub.store.chunks import ChunkReader
from replayhub.store.incoming import IncomingSegment
from replayhub.store.volume import Chunk
from replayhub.transfer import events
from replayhub.transfer.events import Direction, Failure, Priority
from replayhub.transfer.flow_control import (
    BLOCK_BYTES,
    INITIAL_RANGE_BYTES,
    LONG_TARGET_DELAY_SECONDS,
    TARGET_DELAY_SECONDS,
)
from replayhub.transfer.state import SMALL_FILE_BYTES
from replayhub.transport.messages.base import MAX_SLOW_HUB_COUNT, Upload, UploadResult
from replayhub.transport.messages.replication import AbortUpload
from replayhub.transport.service import INACTIVITY_TIMEOUT_SECONDS

DECODING_BYTES_PER_SECOND = 200e6  # A busy hub decodes and hashes at least this fast.
MIN_BYTES_PER_SECOND = 50e3  # A request's timeout grows by its size divided by this, and a commit's by the file's.
MAX_SILENCE_SECONDS = 2 * INACTIVITY_TIMEOUT_SECONDS  # Allows one timeout, after which ranges are smaller.
HUB_CHECK_INTERVAL_SECONDS = 0.5
MAX_HUB_ATTEMPT_COUNT = 6  # For each hub, so that an upload ends although its hubs refuse it by turns.


async def _prepare_nothing(_link: HubLink) -> None:
    pass


@dataclass(frozen=True)
class OutgoingFile:
    upload: Upload
    read_chunks: ChunkReader
    list_hubs: Callable[[], list[HubLink]]  # Best first.
    decoded_size: int
    incoming: IncomingSegment | None = None  # The transfer that `read_chunks` follows, if the file is still arriving.
    prepare_hub: Callable[[HubLink], Awaitable[None]] = _prepare_nothing  # No byte goes to a hub before it returns.
    check_allowed: Callable[[], None] = lambda: None  # Called before each range. Its error ends the upload.

    @property
    def decoding_seconds(self) -> float:
        return self.decoded_size / DECODING_BYTES_PER_SECOND if self.decoded_size != self.upload.size else 0.0


@dataclass(eq=False)
class _Receiver:
    """One hub's partial upload."""

    link: HubLink
    upload_id: str
    preparation_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    is_prepared: bool = False
    has_partial_upload: bool = False  # It was sent a range other than the whole file.
    has_accepted: bool = False
    has_refused: bool = False
    silence_start_time: float = math.inf  # The start of the first request after its latest answer.


@dataclass(eq=False)
class _Upload:
    file: OutgoingFile
    progress_time: float
    receivers: dict[str, _Receiver] = field(default_factory=dict)
    attempt_counts: Counter[str] = field(default_factory=Counter)
    errors: dict[str, ReplayHubError] = field(default_factory=dict)  # The latest of each hub.
    tasks: set["asyncio.Task[None]"] = field(default_factory=set)
    outcome: tuple[str, UploadResult] | Exception | None = None
    ended: Signal = field(default_factory=Signal)

    def get_silence_seconds(self, receiver: _Receiver) -> float:
        """While no hub accepts a range, the silence of one that was asked earlier counts too."""
        start_time = max(self.progress_time, min(other.silence_start_time for other in self.receivers.values()))
        return get_time() - min(receiver.silence_start_time, start_time)

    def set_outcome(self, outcome: tuple[str, UploadResult] | Exception) -> None:
        self.outcome = self.outcome or outcome
        self.ended.notify()


class RangeUploader:
    def __init__(self, node_name: str, create_nonce: Callable[[], int], start_task: TaskStarter) -> None:
        self.driver = TransferDriver(node_name, self._execute_instruction)
        self.has_competing_traffic: Callable[[], bool] = lambda: False
        self._create_nonce = create_nonce
        self._start_task = start_task
        self._range_tasks: dict[int, asyncio.Task[None]] = {}

    def set_rate_limit(self, bytes_per_second: float) -> None:
        self.driver.planner.links[Direction.UPLOAD].rate_limit = bytes_per_second

    def count_outstanding_bytes(self) -> int:
        return self.driver.planner.links[Direction.UPLOAD].outstanding_bytes

    def has_slow_ranges(self) -> bool:
        link = self.driver.planner.links[Direction.UPLOAD]
        return link.outstanding_bytes > 0 and link.delay_seconds > link.target_seconds / 2

    def list_suspects(self) -> list[str]:
        return self.driver.planner.list_suspects(Direction.UPLOAD)

    async def upload_file(self, file: OutgoingFile) -> tuple[str, UploadResult]:
        """Return the first hub that has committed the file, and its answer."""
        state, upload = _Upload(file, get_time()), file.upload
        target_seconds = LONG_TARGET_DELAY_SECONDS if self.has_competing_traffic() else TARGET_DELAY_SECONDS
        self.driver.planner.links[Direction.UPLOAD].set_target(target_seconds)
        transfer = events.AddTransfer(
            state,
            upload.id,
            Direction.UPLOAD,
            upload.size,
            Priority.SAVE,
            tuple(self._add_receiver(state, link) for link in file.list_hubs()),
            is_growing=file.incoming is not None,
            decoding_seconds=file.decoding_seconds,
        )
        try:
            self.driver.submit_events(transfer)
            if file.incoming:
                self._start_step(state, self._follow_arrival(state, file.incoming))
            while not await state.ended.wait_until(lambda: state.outcome, HUB_CHECK_INTERVAL_SECONDS):
                self._offer_hubs(state)
        finally:
            self.driver.submit_events(events.CancelTransfer(state))
            self._abort_partial_uploads(state)
            await cancel_tasks(state.tasks)
        if isinstance(state.outcome, tuple):
            return state.outcome
        assert state.outcome is not None
        raise state.outcome

    def _add_receiver(self, state: _Upload, link: HubLink) -> events.Peer:
        state.receivers[link.name] = _Receiver(link, f"{self._create_nonce():x}")
        state.attempt_counts[link.name] += 1
        return events.Peer(link.name, link.round_trip_seconds)

    def _offer_hubs(self, state: _Upload) -> None:
        """Add the hubs that have appeared since the start and, after a stall, those that have refused the upload."""
        is_stalled = get_time() - state.progress_time > SLOW_TRANSFER_SECONDS
        for link in state.file.list_hubs():
            receiver = state.receivers.get(link.name)
            may_retry = is_stalled and state.attempt_counts[link.name] < MAX_HUB_ATTEMPT_COUNT
            if receiver is None or (receiver.has_refused and may_retry):
                state.progress_time = get_time()
                self.driver.submit_events(events.AddHub(state, self._add_receiver(state, link)))

    def _abort_partial_uploads(self, state: _Upload) -> None:
        """This only frees the hubs' space and slots sooner than their timeout would."""
        committed_name = state.outcome[0] if isinstance(state.outcome, tuple) else None
        for name, receiver in state.receivers.items():
            if receiver.has_partial_upload and name != committed_name:
                with contextlib.suppress(UnavailableError):  # The node is stopping.
                    self._start_task(call_each([receiver.link], AbortUpload(receiver.upload_id)))

    async def _follow_arrival(self, state: _Upload, incoming: IncomingSegment) -> None:
        stop, size = 0, incoming.size
        while stop < size:
            # A small file is one request. Otherwise, wait for a whole block.
            last_offset = size - 1 if size <= SMALL_FILE_BYTES else min(size, stop + BLOCK_BYTES) - 1
            readable_bytes = await incoming.wait_until_readable(last_offset)
            stop = size if readable_bytes == size else readable_bytes - readable_bytes % BLOCK_BYTES
            self.driver.submit_events(events.RangeReadable(state, 0, stop))

    def _start_step(self, state: _Upload, step: Awaitable[None]) -> "asyncio.Task[None]":
        """An exception in `step` ends the upload."""

        def finish_step(task: "asyncio.Task[None]") -> None:
            state.tasks.remove(task)
            if not task.cancelled() and isinstance(error := task.exception(), Exception):
                state.set_outcome(error)

        state.tasks.add(task := asyncio.ensure_future(step))
        task.add_done_callback(finish_step)
        return task

    def _execute_instruction(self, instruction: events.Instruction) -> None:
        match instruction:
            case events.SendRequest(peer=peer):
                for part in instruction.ranges:  # Hubs have no route for batches.
                    state = part.key
                    assert isinstance(state, _Upload)
                    sending = self._send_range(state, state.receivers[peer], part)
                    self._range_tasks[part.id] = self._start_step(state, sending)
            case events.CancelRange(range_id=range_id):
                self._range_tasks.pop(range_id).cancel()
            case events.EndTransfer(key=_Upload() as state, version=None):
                state.set_outcome(select_error(list(state.errors.values())))

    async def _send_range(self, state: _Upload, receiver: _Receiver, part: events.Range) -> None:
        start_time, name = get_time(), receiver.link.name
        async with receiver.preparation_lock:
            if not receiver.is_prepared:
                await state.file.prepare_hub(receiver.link)
                receiver.is_prepared = True
        data = await _read_range(state.file.read_chunks, part.start, part.stop)
        if data:  # A commit sends no byte, and a hub stores a complete file without it.
            state.file.check_allowed()
        local_seconds = get_time() - start_time
        receiver.silence_start_time = min(receiver.silence_start_time, get_time())
        event: events.Event
        try:
            result = await self._put_range(state.file, receiver, part, data)
        except SegmentPrunedError:
            raise
        except ReplayHubError as error:
            state.errors[name] = error
            # After any answer but a success, the hub's partial upload has ended.
            receiver.has_refused |= not isinstance(error, UnreachableError)
            is_final = receiver.has_refused or state.get_silence_seconds(receiver) >= MAX_SILENCE_SECONDS
            event = events.RangeFailed(part.id, Failure.PERMANENT if is_final else Failure.INTERRUPTED)
            if isinstance(error, ConflictError) and part.id in self._range_tasks and _may_start_again(state, receiver):
                del self._range_tasks[part.id]
                self.driver.submit_events(event, events.AddHub(state, self._add_receiver(state, receiver.link)))
        else:
            receiver.has_accepted, state.progress_time = True, get_time()
            if is_committed := result.status != "received":
                state.set_outcome((name, result))
            wait_seconds = local_seconds + result.commit_seconds
            event = events.RangeCompleted(part.id, None, wait_seconds, is_committed, result.disk_seconds)
        if self._range_tasks.pop(part.id, None):  # Else the client turned a cancellation into a result.
            self.driver.submit_events(event)

    async def _put_range(
        self, file: OutgoingFile, receiver: _Receiver, part: events.Range, data: Chunk
    ) -> UploadResult:
        link, size = receiver.link, file.upload.size
        suspects = [name for name in self.list_suspects() if name != link.name][:MAX_SLOW_HUB_COUNT]
        request = msgspec.structs.replace(file.upload, slow_hubs=",".join(suspects) or None)
        uplink = self.driver.planner.links[Direction.UPLOAD]
        # The first ranges were not sized for this link, and share it.
        shared_bytes = 0 if uplink.is_measured else min(uplink.outstanding_bytes, 4 * INITIAL_RANGE_BYTES)
        transfer_seconds = max(len(data), shared_bytes) / MIN_BYTES_PER_SECOND
        timeout_seconds = INACTIVITY_TIMEOUT_SECONDS + transfer_seconds + file.decoding_seconds
        if len(data) < size:
            receiver.has_partial_upload = True
            request = msgspec.structs.replace(
                request, upload_id=receiver.upload_id, start=part.start, stop=part.stop, is_open=receiver.has_accepted
            )
        commit_end_time = get_time() + timeout_seconds + size / MIN_BYTES_PER_SECOND
        while True:
            result = await link.channel.put_range(request, data, timeout_seconds)
            receiver.silence_start_time = math.inf
            if result.status != "received" or 0 < len(data) < size:
                return result
            if data or get_time() > commit_end_time or result.disk_seconds > INACTIVITY_TIMEOUT_SECONDS:
                raise UnavailableError(f"Hub {link.name} has received segment {request.id}, but has not stored it.")
            self.driver.submit_events(events.CommitPending(part.id, result.disk_seconds))


def _may_start_again(state: _Upload, receiver: _Receiver) -> bool:
    """Return whether the last usable hub may get the file again, after it has lost its partial upload."""
    name = receiver.link.name
    is_last = state.receivers[name] is receiver and all(other.has_refused for other in state.receivers.values())
    return is_last and receiver.has_accepted and state.attempt_counts[name] < MAX_HUB_ATTEMPT_COUNT


async def _read_range(read_chunks: ChunkReader, start: int, stop: int) -> Chunk:
    async with contextlib.aclosing(read_chunks(start, stop)) as reader:
        chunks = [chunk async for chunk in reader]
    return chunks[0] if len(chunks) == 1 else b"".join(chunks)
