"""The requesting side of anti-entropy.

Each exchange sends this node's vector and receives the records beyond it. A hub that has none holds the request until
it has, so records stream over the open connection. No exchange depends on an earlier one, which makes a lost, late or
repeated message harmless.
"""

import asyncio
import contextlib
import itertools
import math
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple, NoReturn, Protocol

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.records import Run
from replayhub.catalog.vectors import Heads, covers
from replayhub.concurrency import cancel_tasks, get_time
from replayhub.errors import ConfigurationError, ReplayHubError, UnreachableError
from replayhub.node.drain_seal import DrainSeal
from replayhub.node.links import CompletedSync, HubLink
from replayhub.transport.messages.sync import (
    MAX_SYNC_ID_COUNT,
    DiskVersion,
    HubSignature,
    HubState,
    Ping,
    Sync,
    SyncResponse,
)

POLL_SECONDS = 1.0
RESPONSE_TIMEOUT_SECONDS = 1.5
MAX_RESPONSE_TIMEOUT_SECONDS = 30.0
RECONNECT_INTERVAL_SECONDS = 0.4
PING_TIMEOUT_SECONDS = (2.0, 2.0, 2.0, 2.0, 8.0)
SINGLE_PING_TIMEOUT_SECONDS = 8.0
SYNC_ID_LIMIT = 4096
REQUEST_START_SECONDS = 0.001  # Lets a request leave before a merge occupies the event loop.
EXCHANGES_PER_ROUND_TRIP_SAMPLE = 32


class _Exchange(NamedTuple):
    number: int
    session: int  # The link's, when the request was sent.
    response: SyncResponse


class PeerChecks(Protocol):
    """What a hub adds to each exchange. See `hub/catalog/peer_authentication.py`."""

    def sign_session(self, link: HubLink) -> HubSignature | None: ...

    def record_removals(self, link: HubLink, removed_names: list[str]) -> None: ...

    def record_process(self, link: HubLink, exchange_number: int, incarnation: int) -> None: ...

    async def check_membership(self, hub_name: str) -> None: ...


class CatalogFollower:
    def __init__(
        self,
        catalog: Catalog,
        seal: DrainSeal,
        get_own_state: Callable[[], HubState | None],
        get_wall_time: Callable[[], float],
    ) -> None:
        self.peer_checks: PeerChecks | None = None
        self.report_missed_records: Callable[[], None] = lambda: None  # Called once an overdue record is stored.
        self.check_witness: Callable[[HubLink, DiskVersion], Awaitable[None]] | None = None  # Set by a hub.
        self._needs_signature: dict[str, bool] = {}
        self._catalog = catalog
        self._seal = seal
        self._get_own_state = get_own_state
        self._get_wall_time = get_wall_time
        self._timeouts: dict[str, float] = {}

    @property
    def is_sealed(self) -> bool:
        return self._seal.is_sealed

    async def follow_hub(
        self,
        link: HubLink,
        poll: Callable[[HubLink], Awaitable[object]],
        is_saturated: Callable[[], bool] = lambda: False,
        get_back_off_seconds: Callable[[], float] = lambda: math.inf,
        get_pacing_factor: Callable[[], float] = lambda: 1.0,
    ) -> NoReturn:
        """Call `poll` repeatedly, and reconnect after each failure."""
        while True:
            try:
                await poll(link)
                self._timeouts.pop(link.name, None)
            except ReplayHubError as error:
                link.record_failure(error)
                await asyncio.sleep(RECONNECT_INTERVAL_SECONDS / 4)
                interval_seconds = RECONNECT_INTERVAL_SECONDS * get_pacing_factor()
                if isinstance(error, UnreachableError):
                    # Where pings succeed and exchanges keep timing out, the link is slow rather than broken.
                    self._timeouts[link.name] = min(MAX_RESPONSE_TIMEOUT_SECONDS, 2 * self._get_timeout(link))
                    await _wait_until_reachable(link, interval_seconds, is_saturated, get_back_off_seconds)
                else:
                    await asyncio.sleep(interval_seconds)

    def _get_timeout(self, link: HubLink) -> float:
        return self._timeouts.get(link.name, RESPONSE_TIMEOUT_SECONDS)

    async def exchange_records(
        self, link: HubLink, wait_seconds: float = 0.0, id_limit: int = SYNC_ID_LIMIT, runs: Sequence[Run] = ()
    ) -> bool:
        """Offer `runs`, merge one batch of the hub's records, and return whether this node has caught up with it."""
        return await self._merge_response(link, await self._request_records(link, wait_seconds, id_limit, runs, {}))

    async def copy_backlog(self, link: HubLink, should_continue: Callable[[], bool]) -> bool:
        """Merge large batches while `should_continue`, and return whether this node has caught up with the hub.

        The hub reads and sends each batch while this node stores the previous one.
        """
        exchange = await self._request_records(link, 0.0, MAX_SYNC_ID_COUNT, (), {})
        while exchange.response.runs and not exchange.response.is_complete and should_continue():
            received_heads = {run.stream: run.last_sequence for run in exchange.response.runs}
            next_request = asyncio.create_task(self._request_records(link, 0.0, MAX_SYNC_ID_COUNT, (), received_heads))
            try:
                await asyncio.sleep(REQUEST_START_SECONDS)
                await self._merge_response(link, exchange)
                if not covers(self._catalog.vector.heads, received_heads):
                    return False  # R9: the next batch may have gaps that only the prunes of this one explain.
                exchange = await next_request
            finally:
                await cancel_tasks([next_request])
        return await self._merge_response(link, exchange)

    async def _request_records(
        self, link: HubLink, wait_seconds: float, id_limit: int, runs: Sequence[Run], received_heads: Heads
    ) -> _Exchange:
        link.exchange_count += 1
        exchange_number, session = link.exchange_count, link.session
        if not link.is_up or exchange_number % EXCHANGES_PER_ROUND_TRIP_SAMPLE == 2:  # The first has a handshake.
            wait_seconds = 0.0
        request = Sync(
            summary=self._catalog.vector.summarize(in_full=link.needs_full_vector),
            id_limit=id_limit,
            wait_seconds=wait_seconds,
            received_heads=received_heads,
            witnessed_disk=link.witnessed_disk,
            time=self._get_wall_time(),
            sender=self._get_own_state(),
            runs=list(runs),
            session=link.remote_session,
        )
        start_time = get_time()
        response = await self._send_request(link, request)
        if not wait_seconds:
            link.round_trip_samples.append(get_time() - start_time)
        return _Exchange(exchange_number, session, response)

    async def _merge_response(self, link: HubLink, exchange: _Exchange) -> bool:
        exchange_number, session, response = exchange
        if response.hub.name != link.name:
            raise ConfigurationError(f"{link.url} should be hub {link.name}, but hub {response.hub.name} answered.")
        if self.peer_checks:
            self.peer_checks.record_process(link, exchange_number, response.hub.disk.incarnation)
            self.peer_checks.record_removals(link, response.removed_hubs)
            await self.peer_checks.check_membership(link.name)
        if self.check_witness and response.witnessed_disk:
            await self.check_witness(link, response.witnessed_disk)
        if link.session != session:
            return False  # R12: the response may be from a process whose disk has been replaced since.
        link.observe_state(response.hub)
        link.remote_session, link.witnessed_disk = response.session, response.hub.disk
        link.needs_full_vector = response.needs_full_vector or (link.needs_full_vector and not response.is_complete)
        if response.summary:
            heads = self._catalog.vector.expand(response.summary)
            link.heads = link.heads if heads is None else heads
            link.needs_full_vector |= heads is None
        if not self.is_sealed:
            has_missed_records = not covers(self._catalog.vector.heads, response.overdue_heads)
            await self._catalog.merge_runs(response.runs, values={f"witness/{link.name}": response.hub.disk})
            if has_missed_records:
                self.report_missed_records()
            if response.is_complete and not link.get_sync_after(exchange_number):
                link.completed_sync = CompletedSync(
                    exchange_number,
                    response.pending_heads,
                    response.hub.is_ready,
                    response.hub.is_unconfirmed,
                    response.hub.may_have_lost_records,
                    response.hub.is_salvaging,
                )
        if response.summary:
            await self._catalog.confirm_pending(response.summary.heads)
        link.backlog_count, link.pause_seconds = response.backlog_count, response.pause_seconds
        link.record_success()
        return response.is_complete

    async def _send_request(self, link: HubLink, request: Sync) -> SyncResponse:
        if self.peer_checks:
            request.sender_session = link.session
            request.removed_hubs = self._catalog.settings.list_removed_hub_names()
            if self._needs_signature.get(link.name):
                request.signature = self.peer_checks.sign_session(link)
        try:
            response = await link.channel.call(request, request.wait_seconds + self._get_timeout(link))
        except ReplayHubError:
            if self.peer_checks:
                self.peer_checks.record_removals(link, [])
            raise
        self._needs_signature[link.name] = response.needs_signature
        return response


async def _wait_until_reachable(
    link: HubLink, interval_seconds: float, is_saturated: Callable[[], bool], get_back_off_seconds: Callable[[], float]
) -> None:
    """Start pings at a fixed interval without waiting for earlier ones, whose packets may have been dropped.

    While this node's link `is_saturated`, they are more likely queued, and each further ping would open a connection.
    After `get_back_off_seconds`, send one at a time: a paused hub must later accept every connection.
    """
    answered, start_time = asyncio.Event(), get_time()

    async def ping_hub(timeout_seconds: float) -> None:
        try:
            await link.channel.call(Ping(), timeout_seconds)
        except ReplayHubError as error:
            link.record_error(error)
        else:
            answered.set()

    pings: list[asyncio.Task[None]] = []
    try:
        for timeout_seconds in itertools.cycle(PING_TIMEOUT_SECONDS):
            pings = [ping for ping in pings if not ping.done()]
            if not (is_saturated() or get_time() - start_time > get_back_off_seconds()):
                pings.append(asyncio.create_task(ping_hub(timeout_seconds)))
            elif not pings:
                single_timeout_seconds = MAX_RESPONSE_TIMEOUT_SECONDS if is_saturated() else SINGLE_PING_TIMEOUT_SECONDS
                pings.append(asyncio.create_task(ping_hub(single_timeout_seconds)))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(interval_seconds):
                    await answered.wait()
                return
    finally:
        await cancel_tasks(pings)
