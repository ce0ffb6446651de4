"""What a relay's port offers to other sites: pings, and ranges of stored files. It shares no route with the agents."""

import contextlib
import math
from collections.abc import AsyncIterable, AsyncIterator, Callable, Coroutine, Mapping
from typing import Any, cast

from replayhub.catalog.catalog import Catalog
from replayhub.concurrency import repeat_forever
from replayhub.errors import AuthenticationError, BusyError, InvalidRequestError, PermissionDeniedError
from replayhub.node.environment import Environment
from replayhub.node.links import HubLink
from replayhub.node.window_control import RELAY_QUEUE_SECONDS, WindowController
from replayhub.site.relay.announcer import RelayAnnouncer
from replayhub.site.relay.stored_files import StoredFiles
from replayhub.store.volume import Chunk
from replayhub.transport.admission import AdmissionPool
from replayhub.transport.messages.base import Empty, R, Request, Upload, UploadResult
from replayhub.transport.messages.sync import Ping
from replayhub.transport.send_scheduler import SendScheduler, refuse_when_late
from replayhub.transport.service import DECODED_READ, Principal, ReadRequest, Route, SegmentSource


async def _handle_ping(_principal: Principal, _request: Ping) -> Empty:
    return Empty()


class RelayService:
    def __init__(
        self,
        environment: Environment,
        catalog: Catalog,
        announcer: RelayAnnouncer,
        files: StoredFiles,
        check_ready: Callable[[], None],
        is_uploading: Callable[[], bool],
    ) -> None:
        self.routes: Mapping[type[Request[Any]], Route] = {Ping: Route(("site",), _handle_ping)}
        self.announcer = announcer
        self.files = files
        self.sent_bytes = 0
        self._catalog = catalog
        self._check_ready = check_ready
        self._is_uploading = is_uploading
        self._scheduler = SendScheduler(announcer.bytes_per_second or math.inf)
        self._pool = AdmissionPool("relayed ranges", environment.random, slot_count=256, client_slot_count=32)

    def list_background_work(self, rank_hubs: Callable[[], list[HubLink]]) -> list[Coroutine[Any, Any, object]]:
        return [
            self.announcer.announce_to_hubs(),
            self._scheduler.grant_turns(),
            repeat_forever(WindowController(self._scheduler, rank_hubs, RELAY_QUEUE_SECONDS).adjust_window),
            repeat_forever(lambda: self.files.fetch_new_segments(lambda: self.announcer.listener)),
        ]

    def check_ready(self) -> None:
        self._check_ready()

    def authenticate(self, token: str) -> Principal:
        site_name = self.announcer.verify_ticket(token)
        if (state := self._catalog.settings.get_access_state(site_name)) != "active":
            raise AuthenticationError(f"Site {site_name} is {state}. Contact the network's operator.")
        return Principal("site", site_name)

    async def handle_request(self, principal: Principal, request: Request[R]) -> R:
        return cast("R", await self.routes[type(request)].handle(principal, request))

    async def put_segment(self, principal: Principal, upload: Upload, chunks: AsyncIterable[Chunk]) -> UploadResult:
        raise PermissionDeniedError("A relay accepts no upload.")

    @contextlib.asynccontextmanager
    async def open_segment(
        self, principal: Principal, segment_id: str, request: ReadRequest = DECODED_READ
    ) -> AsyncIterator[SegmentSource]:
        if request.range_time is None:
            raise InvalidRequestError("A relay needs the query form=stored, and a Range header of at most 4 MiB.")
        self.check_ready()  # Q3: a catalog that was rolled back may lack a prune or a revocation.
        self._check_not_uploading()

        async def prepare_range(start: int, stop: int) -> float:
            wait_seconds = await source.prepare_range(start, stop)
            self._catalog.check_not_pruned(segment_id)  # R8
            self._check_not_uploading()
            self.sent_bytes += stop - start
            return wait_seconds

        async with contextlib.AsyncExitStack() as stack:
            async with refuse_when_late(request):
                await stack.enter_async_context(self._pool.admit(principal.name))
                source = await stack.enter_async_context(self.files.open_source(segment_id))
            source = self._scheduler.schedule_response(principal, request, source)
            yield source._replace(prepare_range=prepare_range)

    def _check_not_uploading(self) -> None:
        if self._is_uploading():
            raise BusyError("The relay's own site is saving a segment. Use a hub.")
