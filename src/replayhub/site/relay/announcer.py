"""Tells every hub about this site's relay, and learns whether the operator allows it."""

import contextlib
import logging
from collections.abc import Iterator

from replayhub.concurrency import get_time, repeat_forever
from replayhub.errors import AuthenticationError, ReplayHubError
from replayhub.node.environment import Environment
from replayhub.node.links import HubLink, HubLinks
from replayhub.site.catalog.mirror import CatalogMirror
from replayhub.transport.messages.relay import TICKET_KEY_BYTES, AnnounceRelay, RelayListener
from replayhub.transport.relay_tickets import verify_ticket

logger = logging.getLogger(__name__)

ANNOUNCEMENT_INTERVAL_SECONDS = 5.0
REQUEST_TIMEOUT_SECONDS = 3.0
RETRY_SECONDS = 1.0
FULL_WEIGHT_BYTES_PER_SECOND = 125e6  # A relay without a rate limit is assumed to have 1 Gbit/s.
MIN_WEIGHT = 0.001


class RelayAnnouncer:
    def __init__(
        self, environment: Environment, hubs: HubLinks, mirror: CatalogMirror, bytes_per_second: float | None
    ) -> None:
        self.granted_address: str | None = None
        self.listener: RelayListener | None = None
        self.bytes_per_second = bytes_per_second
        self._hubs = hubs
        self._mirror = mirror
        self._random = environment.random
        self._start_time = get_time()
        self._has_answer = False
        rate = min(FULL_WEIGHT_BYTES_PER_SECOND, bytes_per_second or FULL_WEIGHT_BYTES_PER_SECOND)
        self._weight = max(MIN_WEIGHT, rate / FULL_WEIGHT_BYTES_PER_SECOND)

    async def wait_for_address(self) -> str:
        while self.granted_address is None:
            await self._hubs.changed.wait()
        return self.granted_address

    async def wait_for_other_address(self, address: str, timeout_seconds: float) -> None:
        await self._hubs.changed.wait_until(lambda: self.granted_address != address, timeout_seconds)

    @contextlib.contextmanager
    def announce_listener(self, address: str, certificate: str) -> Iterator[None]:
        self.listener = RelayListener(address, certificate, self._random.randbytes(TICKET_KEY_BYTES), self._weight)
        self._hubs.changed.notify()
        try:
            yield
        finally:
            self.listener = None
            self._hubs.changed.notify()

    def verify_ticket(self, ticket: str) -> str:
        """Return the name of the ticket's site."""
        if self.listener is None:
            raise AuthenticationError("This relay is stopping, and accepts no ticket.")
        return verify_ticket(self.listener.ticket_key, ticket, get_time() - self._start_time)

    async def announce_to_hubs(self) -> None:
        await self._hubs.run_for_each(lambda link: repeat_forever(lambda: self._announce_once(link)))

    async def _announce_once(self, link: HubLink) -> None:
        def get_state() -> tuple[object, ...]:  # A new session is a new process of the hub, which knows no relay.
            return link.session, self._mirror.get_home_name(), self.listener

        await self._hubs.changed.wait_until(lambda: link.is_up)
        state, interval_seconds = get_state(), ANNOUNCEMENT_INTERVAL_SECONDS
        group = self._mirror.get_home_name() or link.name
        try:
            request = AnnounceRelay(group, int(get_time() - self._start_time), self.listener)
            address = await link.channel.call(request, REQUEST_TIMEOUT_SECONDS)
        except ReplayHubError as error:
            logger.debug("Cannot announce the relay to hub %s: %s", link.name, error)
            interval_seconds = RETRY_SECONDS
        else:
            # Only one hub decides, because hubs can disagree for as long as they are partitioned.
            if not self._has_answer or self._mirror.rank_hubs()[:1] == [link]:
                self._record_address(address)
        await self._hubs.changed.wait_until(lambda: get_state() != state, interval_seconds)

    def _record_address(self, address: str | None) -> None:
        if address is None and (self.granted_address or not self._has_answer):
            logger.warning("relay_listen is set, but the operator has granted no relay_address. The port stays closed.")
        self.granted_address, self._has_answer = address, True
        self._hubs.changed.notify()
