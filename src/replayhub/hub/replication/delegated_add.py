"""Lets the second hub of a save create the add, which removes one round trip between hubs (journal/save-latency.md).

R4: the first hub sends `CreateAdd` only once its own copy is verified and synced, and the second hub appends the add
only once its copy is too. P1: the first hub still answers "saved" only when the add is in effect in its own catalog,
which takes the commits of two hubs (R2). If that takes too long, it creates an add itself. So a lost, late or repeated
request costs only time or a duplicate add, as a repeated upload does.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Container

from replayhub.catalog.catalog import Catalog
from replayhub.concurrency import Signal, cancel_tasks
from replayhub.errors import ReplayHubError, UnavailableError
from replayhub.hub.catalog.record_writer import RecordWriter
from replayhub.hub.replicas.store import ReplicaStore
from replayhub.node.links import HubLink
from replayhub.segment.header import SegmentHeader
from replayhub.transport.messages.base import Upload
from replayhub.transport.messages.replication import CreateAdd, CreatedAdd
from replayhub.transport.service import Principal

START_WAIT_SECONDS = 1.0  # For the first range of the second copy.
COPY_WAIT_SECONDS = 10.0  # For its remainder.
ADD_WAIT_SECONDS = 0.5  # For the add, from the end of both copies, in addition to two round trips.
MAX_REMEMBERED_COPY_COUNT = 256


class AddDelegation:
    """The first hub's side, for one upload."""

    def __init__(self, catalog: Catalog, upload: Upload) -> None:
        self._catalog = catalog
        self._upload = upload
        self._link: HubLink | None = None
        self._tasks: list[asyncio.Task[None]] = []

    @contextlib.asynccontextmanager
    async def cancel_on_exit(self) -> AsyncIterator["AddDelegation"]:
        try:
            yield self
        finally:
            if self._tasks:
                await cancel_tasks(self._tasks)

    def send_request(self, link: HubLink) -> None:
        """R4: call only once this hub has stored its copy. `link` is the hub that probably stores the other one."""
        if self._catalog.get_add(self._upload.id) is None:
            self._link = link
            self._tasks.append(asyncio.create_task(self._request_add(link)))

    async def _request_add(self, link: HubLink) -> None:
        with contextlib.suppress(ReplayHubError):
            dot = (await link.channel.call(CreateAdd(self._upload), 2 * COPY_WAIT_SECONDS)).dot
            with link.expedite_polls():
                await self._catalog.changed.wait_until(
                    lambda: self._catalog.is_in_effect(dot) if dot else self._catalog.get_add(self._upload.id)
                )

    async def wait_for_add(self, second_hub_name: str) -> None:
        """Return once the segment is listed, or `second_hub_name` is not expected to list it soon."""
        if self._link and self._link.name == second_hub_name:
            await asyncio.wait(self._tasks, timeout=ADD_WAIT_SECONDS + 2 * self._link.round_trip_seconds)


class DelegatedAddWriter:
    """The second hub's side."""

    def __init__(self, replicas: ReplicaStore, author: RecordWriter, incoming_ids: Container[str]) -> None:
        self._incoming_ids = incoming_ids
        self._replicas = replicas
        self._author = author
        self._headers: dict[tuple[str, int], SegmentHeader] = {}  # Of recent copies by ID and file size, oldest first.
        self._changed = Signal()

    def record_copy(self, upload: Upload, header: SegmentHeader) -> None:
        """Call once a second copy is verified and synced."""
        self._headers[upload.id, upload.size] = header
        if len(self._headers) > MAX_REMEMBERED_COPY_COUNT:
            del self._headers[next(iter(self._headers))]
        self._changed.notify()

    async def handle_create_add(self, _principal: Principal, request: CreateAdd) -> CreatedAdd:
        upload = request.upload
        key = upload.id, upload.size
        # A request for a copy that went to another hub must not delay this hub's stop.
        if not await self._changed.wait_until(lambda: key in self._headers, START_WAIT_SECONDS):
            timeout_seconds = COPY_WAIT_SECONDS if upload.id in self._incoming_ids else 0.0
            await self._changed.wait_until(lambda: key in self._headers, timeout_seconds)
        # The header may be from an earlier upload, whose copy has been evicted or found damaged since.
        if (header := self._headers.pop(key, None)) is None or not self._replicas.list_held([upload.id]):
            raise UnavailableError(f"This hub has stored no second copy of {upload.id} with {upload.size} bytes.")
        return CreatedAdd(await self._author.append_add(upload, header))
