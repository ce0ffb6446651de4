"""Infers the owner of a database that names none, before the node uses or sends any of its content.

Stream IDs are random, so two catalogs belong to one network exactly if they share a stream.
"""

import asyncio
import logging
from collections.abc import AsyncIterable, Callable, Sequence
from contextlib import AbstractAsyncContextManager
from typing import Any, NoReturn, cast

from replayhub.catalog.records import Dot
from replayhub.catalog.settings import Setting, Settings, SiteRegistration
from replayhub.catalog.vectors import VectorSummary
from replayhub.errors import UnavailableError
from replayhub.hub.auth.authentication import Authenticator
from replayhub.hub.hub import Hub
from replayhub.node.links import HubLink, LinkSignal, call_each
from replayhub.site.site import Site
from replayhub.store.volume import Chunk
from replayhub.transport.messages.base import R, Request, Upload
from replayhub.transport.messages.replication import GetSiteReport
from replayhub.transport.messages.sync import GetRecords, Sync, SyncResponse
from replayhub.transport.service import DECODED_READ, Principal, ReadRequest, Service

logger = logging.getLogger(__name__)

REQUEST_TIMEOUT_SECONDS = 5.0
RETRY_INTERVAL_SECONDS = 0.25
SAMPLED_STREAM_COUNT = 256


class OwnerInference:
    """Also the node's `Service` meanwhile: it names its streams to hubs, which may be waiting for the same reason."""

    def __init__(
        self, node: Hub | Site, initial_settings: Sequence[Setting], refuse_data: Callable[[str], NoReturn]
    ) -> None:
        self.routes = node.routes
        self._node = node
        self._refuse_data = refuse_data
        settings, environment = Settings(initial_settings), node.environment  # Not those of the catalog in question.
        members = [member for member in settings.list_members() if member.name != node.name]
        self._links = [HubLink(environment, member, LinkSignal()) for member in members]
        self._authenticator = Authenticator(settings, environment.get_wall_time, accept_expired_tokens=True)
        self._generation = (node.database.get_value("disk", dict[str, Any]) or {}).get("generation")

    async def verify_owner(
        self, serve: Callable[[Service], AbstractAsyncContextManager[None]], stop_requested: asyncio.Event
    ) -> None:
        """Return once the database is known to be this node's, or on a stop. Raise ConfigurationError otherwise."""
        node = self._node
        owner = node.database.get_value("owner", str)
        if owner or self._generation is None or self._check_local_evidence():
            return
        logger.info("The data directory names no owner. Waiting for a hub that knows its catalog.")
        async with serve(self):
            while not stop_requested.is_set():
                if await (self._ask_peers(node) if isinstance(node, Hub) else self._ask_hubs()):
                    return
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    def _check_local_evidence(self) -> bool:
        node = self._node
        if isinstance(node, Site):
            token_hash = node.database.get_value("agent_token", str)
            if token_hash == node.options.agent_token_hash or not (token_hash or node.catalog.vector.heads):
                return True
            registrations = node.catalog.settings.get_all(SiteRegistration)
            generations = {name: registration.disk_generation for name, registration in registrations.items()}
        else:
            generations = (node.database.get_value("swept_view", dict[str, Any]) or {}).get("generations", {})
        for name, generation in generations.items():
            if generation == self._generation and name != node.name:
                self._refuse_data(repr(name))
        return isinstance(node, Hub) and not node.sync.get_stored_heads()

    async def _ask_peers(self, hub: Hub) -> bool:
        request = Sync(VectorSummary({}), id_limit=0, sender=hub.get_hub_state())
        responses = list((await call_each(self._links, request, REQUEST_TIMEOUT_SECONDS)).values())
        informed = [response for response in responses if _get_streams(response)]
        # A response without a session is from a hub whose own catalog is in question, so the others overrule it.
        verified = [response for response in informed if response.session]
        if any(_get_streams(response) & hub.sync.get_stored_heads().keys() for response in verified or informed):
            return True
        are_all_empty = not informed and len(responses) == len(self._links)
        if are_all_empty and (not hub.catalog.vector.heads or any(item.hub.is_recovering for item in responses)):
            return True  # No peer ever stored one of these records, or the peer that did has lost its disk.
        if verified or are_all_empty:
            self._refuse_data("a hub of another network")
        return False

    async def _ask_hubs(self) -> bool:
        """Identify a site whose agents' token differs from the one in its database, as it does after a reissue."""
        node = self._node
        dots = [Dot(stream, 1) for stream in list(node.catalog.vector.heads)[:SAMPLED_STREAM_COUNT]]
        records = await call_each(self._links, GetRecords(dots), REQUEST_TIMEOUT_SECONDS)
        reports = await call_each(self._links, GetSiteReport(), REQUEST_TIMEOUT_SECONDS)
        if not records or not reports:
            return False
        if not any(response.bodies for response in records.values()):
            self._refuse_data("a site of another network")
        registration = node.catalog.settings.get(SiteRegistration, node.name)
        token_hash = node.database.get_value("agent_token", str)
        if (registration and registration.disk_generation == self._generation) or any(
            self._generation in (report.disk.generation, report.void_generation)
            or token_hash in report.revoked_token_hashes
            for report in filter(None, reports.values())
        ):
            return True
        return self._refuse_data("another site")

    def check_ready(self) -> NoReturn:
        raise UnavailableError(f"{self._node.name} is waiting for a hub to confirm the owner of its data directory.")

    def authenticate(self, token: str) -> Principal:
        return self._authenticator.authenticate(token) if isinstance(self._node, Hub) else self.check_ready()

    async def handle_request(self, principal: Principal, request: Request[R]) -> R:
        hub = self._node
        if not (
            isinstance(hub, Hub) and principal.role == "hub" and isinstance(request, Sync) and not request.id_limit
        ):
            self.check_ready()
        return cast("R", SyncResponse(hub.get_hub_state(), summary=VectorSummary(dict(hub.catalog.vector.heads))))

    async def put_segment(self, principal: Principal, upload: Upload, chunks: AsyncIterable[Chunk]) -> NoReturn:
        self.check_ready()

    def open_segment(self, principal: Principal, segment_id: str, request: ReadRequest = DECODED_READ) -> NoReturn:
        self.check_ready()


def _get_streams(response: SyncResponse) -> set[int]:
    return {*(response.summary.heads if response.summary else ()), *response.pending_heads}
