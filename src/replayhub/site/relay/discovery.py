"""Finds the relays from which a site downloads, and keeps its tickets for them fresh."""

import logging
from collections.abc import Callable

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.records import Add
from replayhub.concurrency import gather_all, get_time
from replayhub.errors import InvalidRequestError, ReplayHubError
from replayhub.node.environment import Environment
from replayhub.node.links import HubLink, HubLinks
from replayhub.node.relay_links import RelayLink
from replayhub.site.catalog.mirror import CatalogMirror
from replayhub.transfer.state import SMALL_FILE_BYTES
from replayhub.transport.messages.relay import ListRelays, RelayEntry
from replayhub.transport.messages.status import LinkStatus
from replayhub.transport.messages.sync import Ping

logger = logging.getLogger(__name__)

REFRESH_INTERVAL_SECONDS = 10.0
REQUEST_TIMEOUT_SECONDS = 3.0
MAX_SEGMENT_AGE_SECONDS = 600.0  # Few sites need an older segment at the same time, so a relay would save nothing.


def is_relayed(add: Add, get_wall_time: Callable[[], float]) -> bool:
    return add.stored_size > SMALL_FILE_BYTES and get_wall_time() - add.time < MAX_SEGMENT_AGE_SECONDS


class RelayDiscovery:
    def __init__(
        self,
        site_name: str,
        environment: Environment,
        catalog: Catalog,
        hubs: HubLinks,
        mirror: CatalogMirror,
        set_health: Callable[[str, bool], None],
    ) -> None:
        self.links: dict[str, RelayLink] = {}  # Includes this site, if it is a relay.
        self._site_name = site_name
        self._environment = environment
        self._catalog = catalog
        self._hubs = hubs
        self._mirror = mirror
        self._set_health = set_health

    def list_relays(self, segment_id: str) -> list[RelayLink]:
        """Every site omits the segment's publisher, so all agree on the relay of each range."""
        add = self._catalog.get_add(segment_id) if self.links else None
        if add is None or not is_relayed(add, self._environment.get_wall_time):
            return []
        return [link for link in self.links.values() if link.name != add.site]

    def list_link_statuses(self) -> list[LinkStatus]:
        return [
            LinkStatus(link.name, link.url, link.is_up, link.error)
            for link in self.links.values()
            if link.name != self._site_name
        ]

    async def refresh_links(self) -> None:
        """Ask the best hub, and wait until that is due again. A network without relays exchanges no message."""
        state = self._get_state()
        if state is None:
            self.links = {}
            await self._hubs.changed.wait_until(self._get_state)
            return
        hub, group, _ = state
        self._replace_links(await hub.channel.call(ListRelays(group), REQUEST_TIMEOUT_SECONDS))
        await gather_all(
            self._hubs.changed.wait_until(lambda: self._get_state() != state, REFRESH_INTERVAL_SECONDS),
            *(self._ping_relay(link) for link in self.links.values() if link.name != self._site_name),
        )

    def _get_state(self) -> tuple[HubLink, str, int] | None:
        """Return the hub to ask, this site's group and the version of the hub's relays, if it has any."""
        if any(link.state and link.state.relay_version for link in self._hubs):
            for hub in self._mirror.rank_hubs():
                if hub.state and hub.state.relay_version and (group := self._mirror.get_home_name()):
                    return hub, group, hub.state.relay_version
        return None

    def _replace_links(self, entries: list[RelayEntry]) -> None:
        links = {}
        for entry in entries:
            link = self.links.get(entry.name)
            try:
                if not link or (link.entry.address, link.entry.certificate) != (entry.address, entry.certificate):
                    link = RelayLink(entry, self._environment)
            except InvalidRequestError as error:
                logger.debug("Ignoring relay %s: %s", entry.name, error)
                continue
            link.entry, links[entry.name] = entry, link
        self.links = links

    async def _ping_relay(self, link: RelayLink) -> bool:
        """Open a connection ahead of the first range, and measure the round trip on it."""
        try:
            for _ in range(1 if link.round_trip_samples else 2):
                start_time = get_time()
                await link.channel.call(Ping(), REQUEST_TIMEOUT_SECONDS)
                link.round_trip_samples.append(get_time() - start_time)
        except ReplayHubError as error:
            if link.error is None:
                logger.warning("Cannot use relay %s, so hubs send its ranges: %.500s", link.name, error)
            link.is_up, link.error = False, str(error)[:500]
            self._set_health(link.name, False)
        else:
            if not link.is_up:  # Only then, because a relay may answer every ping and stall its ranges.
                self._set_health(link.name, True)
            link.is_up, link.error = True, None
        return link.is_up
