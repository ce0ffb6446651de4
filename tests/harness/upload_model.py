"""A real `RangeUploader` and real `PartialUploads`, joined by a shared link and model disks, in simulated time."""

import asyncio
import itertools
import math
from types import SimpleNamespace
from unittest.mock import Mock

from replayhub.concurrency import RateLimiter, Signal, get_time, repeat_forever
from replayhub.errors import StorageFullError, UnreachableError
from replayhub.hub.replication.partial_uploads import PartialUploads
from replayhub.node.links import HubLink
from replayhub.node.range_uploader import OutgoingFile, RangeUploader
from replayhub.transport.messages.base import Upload, UploadResult
from replayhub.transport.service import Principal

SIZE = 40_000_000
ZEROS = memoryview(bytes(SIZE))
PIECE_BYTES = 64 * 1024
SLOW_BYTES_PER_SECOND = 5 * 2**20
PRINCIPAL = Principal("site", "site")


class ModelHub(HubLink):
    """A link and its hub. `fault` is "frozen", "killed", "full", "slow disk", "stalled disk" or "congested"."""

    def __init__(self, name, site, disk_buffer_bytes):
        super().__init__(Mock(create_channel=lambda _url: self), SimpleNamespace(name=name, url=name), Signal())
        self.is_up = True
        self.fault = None
        self.reply_seconds = 0.2  # For the end of the second copy, and the add.
        self.latency_seconds = 0.005
        self.max_request_seconds = math.inf
        self.congestion = RateLimiter(SLOW_BYTES_PER_SECOND)
        self.uploads = []  # Those that it has begun to store.
        self.requests = []
        self.received_bytes = 0
        self._site = site
        self._writes = []  # Start and end times.
        self._disk_buffer_seconds = disk_buffer_bytes / SLOW_BYTES_PER_SECOND
        self.restart()

    def restart(self):
        self.partial_uploads = PartialUploads(
            self._store_file, lambda *_: None, self._get_disk_seconds, asyncio.create_task
        )
        self._expiry = asyncio.create_task(repeat_forever(self.partial_uploads.expire_uploads))

    def _get_disk_seconds(self):
        return max((get_time() - start for start, end in self._writes if end > get_time()), default=0.0)

    async def _wait_until_running(self):
        while self.fault == "frozen":
            await asyncio.sleep(0.01)
        if self.fault == "killed":
            raise UnreachableError("Connection reset.")

    async def call(self, request, _timeout_seconds):
        await self._wait_until_running()
        return await self.partial_uploads.handle_abort(PRINCIPAL, request)

    async def put_range(self, upload, data, timeout_seconds):
        async def generate_body():
            yield data

        self.requests.append(upload)
        tunnel_seconds = self._site.tunnel_seconds
        try:
            async with asyncio.timeout(
                min(timeout_seconds, self.max_request_seconds, tunnel_seconds - get_time() % tunnel_seconds)
            ):
                await asyncio.sleep(self.latency_seconds)
                for offset in range(0, len(data), PIECE_BYTES):
                    await self._transmit_piece(min(PIECE_BYTES, len(data) - offset))
                await self._wait_until_running()
                receive_body = self.partial_uploads.receive_range if upload.upload_id else self._store_file
                result = await receive_body(PRINCIPAL, upload, generate_body())
                await self._wait_until_running()
                await asyncio.sleep(self.latency_seconds)
                return result
        except TimeoutError:
            raise UnreachableError("Timeout.") from None

    async def _transmit_piece(self, byte_count):
        await self._wait_until_running()
        if self.fault == "congested":
            await self.congestion.consume(byte_count)
        async with self._site.link_lock:
            await asyncio.sleep(byte_count * 8e-6 / self._site.megabits_per_second)
        self.received_bytes += byte_count

    async def _store_file(self, _principal, upload, chunks):
        self.uploads.append(upload)
        if self.fault == "full":
            raise StorageFullError("The disk is full.")
        size, idle_time = 0, get_time()
        if self.fault == "stalled disk":
            self._writes.append((get_time(), idle_time := math.inf))
        async for chunk in chunks:
            size += len(chunk)
            if self.fault == "slow disk":
                idle_time = max(idle_time, get_time()) + len(chunk) / SLOW_BYTES_PER_SECOND
                self._writes.append((get_time(), idle_time))
                await asyncio.sleep(idle_time - self._disk_buffer_seconds - get_time())
        assert size == upload.size
        end_time = get_time()
        await asyncio.sleep(min(3600, max(0, idle_time - get_time())) + self.reply_seconds)
        return UploadResult("saved", commit_seconds=get_time() - end_time)


class ModelSite:
    def __init__(self, megabits_per_second=400, hub_count=6, disk_buffer_bytes=16_000_000):
        self.megabits_per_second = megabits_per_second
        self.tunnel_seconds = math.inf  # A proxy closes all connections at multiples of this time.
        self.link_lock = asyncio.Lock()
        self.hubs = [ModelHub(f"hub-{index}", self, disk_buffer_bytes) for index in range(hub_count)]
        self.uploader = RangeUploader("site", itertools.count().__next__, asyncio.create_task)

    @property
    def sent_bytes(self):
        return sum(hub.received_bytes for hub in self.hubs)

    def list_upload_counts(self):
        return [len(hub.uploads) for hub in self.hubs]

    async def time_upload(self, size=SIZE, decoded_size=None):
        async def read_chunks(start, stop):
            yield ZEROS[start:stop]

        def list_hubs():
            return [hub for hub in self.hubs if hub.is_up]

        start_time = get_time()
        file = OutgoingFile(Upload("0" * 64, size), read_chunks, list_hubs, decoded_size or size)
        await self.uploader.upload_file(file)
        return get_time() - start_time


def set_later(delay_seconds, target, **attributes):
    asyncio.get_running_loop().call_later(delay_seconds, vars(target).update, attributes)
