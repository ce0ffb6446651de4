"""Executes the download instructions of a node's transfer planner: it requests ranges, writes them and verifies."""

import asyncio
import contextlib
import logging
import math
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterator

from replayhub.concurrency import KeyedLock, RateLimiter, cancel_tasks, get_time
from replayhub.errors import (
    InvalidRequestError,
    RangeNotSatisfiableError,
    ReplayHubError,
    SegmentPrunedError,
    UnavailableError,
    UnreachableError,
)
from replayhub.node.batch_downloader import BatchDownloader, BatchStore
from replayhub.node.download_state import RangeBuffer, SegmentDownload, Step
from replayhub.node.hedging import select_error
from replayhub.node.links import HubLink, call_each
from replayhub.node.meters import DownloadMeter
from replayhub.node.relay_links import RelayLink
from replayhub.node.transfer_driver import TaskStarter, TransferDriver, classify_error
from replayhub.store.incoming import IncomingSegment
from replayhub.store.volume import Chunk
from replayhub.transfer import events
from replayhub.transfer.events import Direction, Failure, Priority, Version
from replayhub.transfer.flow_control import (
    BLOCK_BYTES,
    MAX_ROUTE_BYTES,
    REFUSAL_SECONDS,
    TARGET_DELAY_SECONDS,
    Route,
    compute_weight_factor,
)
from replayhub.transport.messages.replication import ReportCorruption
from replayhub.transport.service import Download

logger = logging.getLogger(__name__)

CHECK_INTERVAL_SECONDS = 0.05
WHOLE_FILE_SECONDS = 600.0  # After a proxy has ignored `Range`, downloads request whole files for this long.
WHOLE_FILE_PASS_COUNT = 2
MAX_PAUSED_WINDOW_BYTES = 4 * 1024 * 1024  # That of a link of 160 Mbit/s.
MIN_MEASURING_FILE_BYTES = 128 * 1024 * 1024  # From this size on, a download measures the link before it pauses.
MEASURING_BYTES = 16 * 1024 * 1024  # On a fast link, they open the smallest window beyond MAX_PAUSED_WINDOW_BYTES.
CATCH_UP_DELAY_SECONDS = 0.45
MIN_CATCH_UP_BYTES_PER_SECOND = 30e6  # A slower link needs so little of its peers that it is full anyway.


class _RangeIgnoredError(Exception):
    """A proxy answered a request for a range with the whole file."""


class RangeDownloader:
    def __init__(
        self,
        node_name: str,
        list_sources: Callable[[str], list[HubLink]],
        list_standby_names: Callable[[str], frozenset[str]],
        start_task: TaskStarter,
    ) -> None:
        self._driver = TransferDriver(node_name, self._execute_instruction)
        self._batches = BatchDownloader(self._driver, start_task, self.record_downloaded_bytes)
        self.planner = self._driver.planner
        self.is_saturated = self._driver.is_saturated
        self.rate_limiter: RateLimiter | None = None
        self.downloaded_bytes = 0
        self.relayed_bytes = 0  # The part of `downloaded_bytes` that came from relays, in complete ranges.
        self.list_relays: Callable[[str], list[RelayLink]] = lambda _segment_id: []
        self.meter = DownloadMeter()
        self._list_sources = list_sources
        self._list_standby_names = list_standby_names
        self._start_task = start_task
        self._range_owners: dict[int, SegmentDownload] = {}
        self._whole_file_end_time = -math.inf
        self._has_received_range = False
        self._first_range_locks = KeyedLock()

    def set_rate_limit(self, bytes_per_second: float) -> None:
        """The planner paces requests. The limiter also counts the bytes that no planner has requested."""
        self.planner.links[Direction.DOWNLOAD].rate_limit = bytes_per_second
        self.rate_limiter = RateLimiter(bytes_per_second)

    def set_behind(self, is_behind: bool) -> None:
        """A fast link that is behind keeps more bytes outstanding, so that it stays full while its peers are busy."""
        is_fast = MIN_CATCH_UP_BYTES_PER_SECOND < self.meter.peak_bytes_per_second < math.inf
        seconds = CATCH_UP_DELAY_SECONDS if is_behind and is_fast else TARGET_DELAY_SECONDS
        self.planner.links[Direction.DOWNLOAD].set_target(seconds)

    async def record_downloaded_bytes(self, byte_count: int) -> None:
        """Count bytes as they crossed the network, and wait until the rate limit allows the next ones."""
        self.downloaded_bytes += byte_count
        if self.rate_limiter:
            await self.rate_limiter.consume(byte_count)

    def set_relay_health(self, name: str, is_reachable: bool) -> None:
        """Spare the planner a timeout, or its probes. A relay that has sent damaged bytes stays suspect."""
        route = self.planner.links[Direction.DOWNLOAD].routes.setdefault(name, Route(name))
        if not is_reachable:
            route.mark_suspect(get_time())
        elif get_time() >= route.penalty_end_time:
            route.clear_suspicion()

    def raise_priority(self, download: SegmentDownload, priority: Priority) -> None:
        if priority < download.priority:
            download.priority = priority
            submit = self._driver.submit_soon if download in self._batches else self._driver.submit_events
            submit(events.SetPriority(download, priority))

    async def run_batched_download(self, download: SegmentDownload, expected_size: int, store: BatchStore) -> None:
        """Like `run_download` for a small segment, but the file goes to `store`."""
        download.links = {link.name: link for link in self._list_sources(download.id)}
        await self._batches.run_download(download, expected_size, self._list_standby_names(download.id), store)

    async def run_download(self, download: SegmentDownload, expected_size: int) -> None:
        """Return once the verified file is published."""
        download.links = {link.name: link for link in self._list_sources(download.id)}
        download.size = expected_size
        if get_time() >= self._whole_file_end_time:
            with contextlib.suppress(_RangeIgnoredError):
                return await self._download_ranges(download)
        for link in list(download.links.values()) * WHOLE_FILE_PASS_COUNT:
            if isinstance(download.errors.get(link.name, UnreachableError("")), UnreachableError):
                with self._record_error(download, link):
                    return await self._download_whole_file(download, link)
        raise select_error(list(download.errors.values()))

    async def _download_ranges(self, download: SegmentDownload) -> None:
        hubs = tuple(events.Peer(link.name, link.round_trip_seconds) for link in download.links.values())
        download.relays = {link.name: link for link in self.list_relays(download.id)}
        transfer = events.AddTransfer(
            download,
            download.id,
            Direction.DOWNLOAD,
            download.size,
            download.priority,
            hubs,
            tuple(link.create_peer() for link in download.relays.values()),
            standby_names=self._list_standby_names(download.id),
        )
        async with contextlib.AsyncExitStack() as resources:
            try:
                self._driver.submit_events(transfer, events.SetPaused(download, self._should_pause(download)))
                await self._execute_steps(download, resources)
            finally:
                download.incoming, download.accepted_bytes, tasks = None, 0, list(download.range_tasks.values())
                self._driver.submit_events(events.CancelTransfer(download))
                await cancel_tasks(tasks)

    async def _execute_steps(self, download: SegmentDownload, resources: contextlib.AsyncExitStack) -> None:
        files: dict[Version, IncomingSegment] = {}
        while True:
            step = await self._wait_for_step(download)
            if isinstance(step, Exception):
                raise step
            match step:
                case events.WriteRange(version=version, start=start), chunks:
                    if version not in files:
                        creation = download.destination.create_incoming(version.size)
                        files[version], download.size = await resources.enter_async_context(creation), version.size
                        files[version].record_etag(version.tag.removeprefix("etag "))
                    download.incoming = files[version]
                    download.changed.notify()
                    await files[version].write_ranges({start: chunks, **download.take_writes(version)})
                case events.VerifyFile(version=version), _:
                    is_correct = await self._publish_file(download, files[version])
                    self._driver.submit_events(events.FileVerified(download, is_correct))
                    if is_correct:  # At once, because the published file must not count as incoming too.
                        return
                case events.EndTransfer(), _:
                    raise select_error(list(download.errors.values()))

    def _should_pause(self, download: SegmentDownload) -> bool:
        """On a fast link, the window's queue is short, and an upload is slow for another reason.

        Small files leave the window small on any link, and a paused download cannot open it. So a huge one, for which
        the measurement is a small part of its bytes, first receives MEASURING_BYTES.
        """
        if download.size >= MIN_MEASURING_FILE_BYTES and download.accepted_bytes < MEASURING_BYTES:
            return False
        return self.planner.links[Direction.DOWNLOAD].window_bytes < MAX_PAUSED_WINDOW_BYTES and download.is_suspended

    async def _wait_for_step(self, download: SegmentDownload) -> Step:
        while True:
            transfer = self.planner.transfers.get(download)
            if transfer and transfer.is_paused != self._should_pause(download):
                self._driver.submit_events(events.SetPaused(download, not transfer.is_paused))
            if download.steps:
                return download.steps.popleft()
            download.changed.notify()  # Ranges may be waiting for the disk.
            await download.changed.wait(CHECK_INTERVAL_SECONDS if download.suspension_conditions else None)

    async def _publish_file(self, download: SegmentDownload, incoming: IncomingSegment) -> bool:
        try:
            await incoming.verify_ranges()
            await download.destination.publish(incoming)  # A site decodes the file now, and may find it damaged.
        except InvalidRequestError as error:
            logger.debug("The download of segment %s is damaged: %s", download.id, error)
            incoming.discard_hash()
            return False
        return True

    def _execute_instruction(self, planned: events.Instruction) -> None:
        match instruction := self._batches.execute_instruction(planned):
            case events.SendRequest():
                for part in instruction.ranges:  # Files that are too large for a batch, or not for the cache.
                    download = part.key
                    assert isinstance(download, SegmentDownload)
                    self._range_owners[part.id], download.buffers[part.id] = download, RangeBuffer(part.start)
                    download.range_tasks[part.id] = asyncio.create_task(self._fetch_range(download, instruction, part))
            case events.CancelRange(range_id=range_id):
                self._forget_range(range_id).cancel()
            case events.WriteRange(key=SegmentDownload() as download, range_id=range_id, start=start, stop=stop):
                download.accepted_bytes += stop - start
                download.add_step((instruction, download.buffers[range_id].slice_chunks(start, stop)))
            case events.ReportCorruption(key=SegmentDownload() as download, peer=peer):
                if peer in download.relays:
                    logger.warning("Relay %s sent damaged bytes for segment %s, and is avoided.", peer, download.id)
                else:
                    self._report_damage(download, download.links[peer])
            case (
                events.VerifyFile(key=SegmentDownload() as download)
                | events.EndTransfer(key=SegmentDownload() as download)
            ):
                download.add_step((instruction, []))

    def _forget_range(self, range_id: int) -> "asyncio.Task[None]":
        """The planner has had the range's whole blocks written. Keep the rest for the next request of that block.

        That block then counts as the next sender's. So only a hub may begin it: a relay could get another peer blamed.
        """
        download = self._range_owners.pop(range_id)
        buffer = download.buffers.pop(range_id)
        if buffer.is_interrupted and (byte_count := buffer.byte_count % BLOCK_BYTES):
            start = buffer.start + buffer.byte_count - byte_count
            chunk = b"".join(buffer.slice_chunks(start, start + byte_count))
            download.partial_blocks[start] = RangeBuffer(start, [chunk], byte_count, buffer.version)
        return download.range_tasks.pop(range_id)

    def _report_damage(self, download: SegmentDownload, link: HubLink) -> None:
        logger.warning("Hub %s sent damaged bytes for segment %s.", link.name, download.id)
        download.errors[link.name] = UnavailableError(f"Hub {link.name} sent damaged bytes for segment {download.id}.")
        with contextlib.suppress(UnavailableError):  # The node is stopping.
            self._start_task(call_each([link], ReportCorruption(download.id)))

    @contextlib.contextmanager
    def _record_error(self, download: SegmentDownload, link: HubLink) -> Iterator[None]:
        try:
            yield
        except SegmentPrunedError:
            raise
        except ReplayHubError as error:
            download.errors[link.name] = error

    async def _fetch_range(self, download: SegmentDownload, request: events.SendRequest, part: events.Range) -> None:
        start_time = get_time()
        # A slow disk must not let received ranges accumulate in memory.
        await download.changed.wait_until(lambda: download.count_queued_bytes() < MAX_ROUTE_BYTES)
        wait_seconds = get_time() - start_time
        try:
            receive_range = self._receive_from_relay if request.peer in download.relays else self._receive_from_hub
            result = await receive_range(download, request, part)
        except Exception as error:  # The download's own task raises it, and cancels this range.
            download.add_step(error)
            return
        if part.id not in self._range_owners:  # The client turned a cancellation into a result.
            return
        if isinstance(result, Version):
            wait_seconds += download.buffers[part.id].wait_seconds
            self._driver.submit_events(events.RangeCompleted(part.id, result, wait_seconds))
        else:
            self._driver.submit_events(events.RangeFailed(part.id, result))
        self._forget_range(part.id)

    async def _receive_from_hub(
        self, download: SegmentDownload, request: events.SendRequest, part: events.Range
    ) -> Version | Failure:
        with self._record_error(download, link := download.links[request.peer]):
            return await self._receive_range(download, link, request, part)
        return classify_error(download.errors[link.name])

    async def _receive_from_relay(
        self, download: SegmentDownload, request: events.SendRequest, part: events.Range
    ) -> Version | Failure:
        """Nothing that a relay says is believed: no size but the expected one, no prune, and no ignored `Range`."""
        channel, buffer = download.relays[request.peer].channel, download.buffers[part.id]
        try:
            async with channel.get_segment(download.id, part.start, part.stop, priority=request.priority) as response:
                if response.size != download.size or response.is_range_ignored:
                    return Failure.PERMANENT
                buffer.wait_seconds = min(REFUSAL_SECONDS, response.wait_seconds)
                await self._fill_buffer(download, response, part, buffer)
        except ReplayHubError as error:
            logger.debug("Relay %s sent no range of segment %s: %.500s", request.peer, download.id, error)
            return classify_error(error)
        if buffer.byte_count != min(part.stop, response.size) - part.start:
            return Failure.INTERRUPTED
        self.relayed_bytes += buffer.byte_count
        return _get_version(response)

    @contextlib.asynccontextmanager
    async def _open_range(
        self, download: SegmentDownload, link: HubLink, request: events.SendRequest, part: events.Range
    ) -> AsyncIterator[Download]:
        """Until a part of a file has arrived, each hub gets one request at a time, which may fetch all of it."""
        async with contextlib.AsyncExitStack() as stack:
            async with contextlib.AsyncExitStack() as turn:
                if not self._has_received_range and part.stop - part.start < download.size:
                    await turn.enter_async_context(self._first_range_locks.hold(link.name))
                    if self._has_received_range:
                        await turn.aclose()
                    elif get_time() < self._whole_file_end_time:
                        raise _RangeIgnoredError
                opening = link.channel.get_segment(
                    download.id,
                    part.start,
                    part.stop,
                    priority=request.priority,
                    is_relay_fill=request.is_relay_fill,
                    weight_factor=compute_weight_factor(self.meter.peak_bytes_per_second),
                )
                response = await stack.enter_async_context(opening)
                if response.is_range_ignored:
                    self._whole_file_end_time = get_time() + WHOLE_FILE_SECONDS
                    self._has_received_range = False
                    raise _RangeIgnoredError
                if part.stop - part.start < response.size:
                    self._has_received_range = True
            yield response

    async def _receive_range(
        self, download: SegmentDownload, link: HubLink, request: events.SendRequest, part: events.Range
    ) -> Version:
        buffer = download.buffers[part.id]
        if (partial := download.partial_blocks.pop(part.start, None)) and part.start + partial.byte_count < part.stop:
            buffer = download.buffers[part.id] = partial
        remainder = part._replace(start=part.start + buffer.byte_count)
        try:
            async with self._open_range(download, link, request, remainder) as response:
                if buffer.version not in (None, version := _get_version(response)):
                    raise UnreachableError(f"Hub {link.name} cannot resume a block of another stored file.")
                buffer.version, buffer.is_interrupted = version, True
                buffer.wait_seconds = response.wait_seconds
                await self._fill_buffer(download, response, part, buffer)
                buffer.is_interrupted = False
        except RangeNotSatisfiableError:  # This hub's file is shorter. Its first byte comes with the version.
            async with link.channel.get_segment(download.id, 0, 1) as response:
                pass
        if buffer.byte_count != (expected_bytes := max(0, min(part.stop, response.size) - part.start)):
            raise UnreachableError(f"Hub {link.name} sent {buffer.byte_count} bytes of a range of {expected_bytes}.")
        return _get_version(response)

    async def _fill_buffer(
        self, download: SegmentDownload, response: Download, part: events.Range, buffer: RangeBuffer
    ) -> None:
        self.planner.record_progress(part.id, version := _get_version(response), buffer.byte_count)
        async with contextlib.aclosing(self._meter_chunks(download, response, buffer)) as chunks:
            async for chunk in chunks:
                buffer.chunks.append(chunk)
                if part.start + buffer.byte_count > min(part.stop, response.size):
                    break
                self.planner.record_progress(part.id, version, buffer.byte_count)

    async def _download_whole_file(self, download: SegmentDownload, link: HubLink) -> None:
        """Behind a proxy that ignores `Range`, nothing can be resumed, so nothing is suspended or hedged either."""
        buffer = download.buffers[-1] = RangeBuffer(0)
        try:
            async with (
                link.channel.get_segment(download.id, priority=download.priority) as response,
                download.destination.create_incoming(response.size) as incoming,
                contextlib.aclosing(self._meter_chunks(download, response, buffer)) as chunks,
            ):
                download.incoming, download.size = incoming, response.size
                download.changed.notify()
                await incoming.receive(chunks)
                await download.destination.publish(incoming)
        except InvalidRequestError as error:
            self._report_damage(download, link)
            raise download.errors[link.name] from error
        finally:
            download.incoming = None
            del download.buffers[-1]

    async def _meter_chunks(
        self, download: SegmentDownload, response: Download, buffer: RangeBuffer
    ) -> AsyncGenerator[Chunk, None]:
        async with self.meter.measure_transfer():
            async for chunk in response.chunks:
                download.transferred_bytes += len(chunk)
                buffer.byte_count += len(chunk)
                self.meter.record_bytes(len(chunk))
                yield chunk
                await self.record_downloaded_bytes(len(chunk))


def _get_version(response: Download) -> Version:
    return Version(f"etag {response.etag}", response.size)
