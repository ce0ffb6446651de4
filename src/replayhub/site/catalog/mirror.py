"""Mirrors the catalog, and ranks the hubs for this site.

The best hub streams records. The others are polled less often, which keeps their health known and their connections
open, and delivers records that the best hub cannot see.
"""

import asyncio
import logging

from blake3 import blake3

from replayhub.node.base import Node
from replayhub.node.follower import POLL_SECONDS, SYNC_ID_LIMIT
from replayhub.node.links import HubLink

logger = logging.getLogger(__name__)

BATCHING_DELAY_SECONDS = 0.05
STANDBY_POLL_SECONDS = (2.0, 3.0)
SERVED_PING_BACK_OFF_SECONDS = 10.0
UNSERVED_PING_BACK_OFF_SECONDS = 30.0
CATCH_UP_POLL_SECONDS = 0.25
CATCH_UP_ID_LIMIT = 64
DISTANCE_STEP_SECONDS = 0.02  # Smaller differences are mostly noise.


class CatalogMirror:
    def __init__(self, node: Node, preferred_hub: str | None) -> None:
        self.has_caught_up = False
        self._node = node
        self._preferred_hub = preferred_hub

    def rank_hubs(self, *, by_distance: bool = False) -> list[HubLink]:
        """Return the reachable hubs, best first. Sites order the standbys differently, which spreads a failover.

        `by_distance` puts the nearest standby first. That suits uploads, which are urgent and a small part of the load.
        """

        def get_rank(link: HubLink) -> tuple[bool, bool, int, bytes]:
            is_isolated = not (link.state and link.state.has_peer)
            tiebreak = blake3(f"{self._node.name}/{link.name}".encode()).digest(8)
            distance = int(link.round_trip_seconds / DISTANCE_STEP_SECONDS) if by_distance else 0
            return is_isolated, link.name != self._preferred_hub, distance, tiebreak

        return sorted(self._node.links.list_reachable(), key=get_rank)

    async def maintain_link(self, link: HubLink) -> None:
        is_saturated = self._node.throughput.is_saturated
        await self._node.follower.follow_hub(link, self._poll_hub, is_saturated, self._get_back_off_seconds)

    def _get_back_off_seconds(self) -> float:
        return SERVED_PING_BACK_OFF_SECONDS if self._is_served() else UNSERVED_PING_BACK_OFF_SECONDS

    def _is_served(self) -> bool:
        """Return whether this site is ready, and reaches a hub that has a peer."""
        links = self._node.links.list_reachable()
        return self._node.is_ready and any(link.state and link.state.has_peer for link in links)

    async def _poll_hub(self, link: HubLink) -> None:
        follower, changed = self._node.follower, self._node.links.changed

        def is_best() -> bool:
            return self.rank_hubs()[:1] == [link]

        if is_best():
            if link.backlog_count and not self.has_caught_up:
                is_complete = await follower.copy_backlog(link, is_best)
            else:
                wait_seconds = POLL_SECONDS if self._node.is_ready else CATCH_UP_POLL_SECONDS
                is_complete = await follower.exchange_records(link, wait_seconds, SYNC_ID_LIMIT)
            if is_complete:
                self._record_catch_up()
                await asyncio.sleep(BATCHING_DELAY_SECONDS)
            return
        # While the best hub sends the whole catalog, large batches from the others would only repeat it.
        id_limit = SYNC_ID_LIMIT if self.has_caught_up else CATCH_UP_ID_LIMIT
        interval_seconds = CATCH_UP_POLL_SECONDS
        if await follower.exchange_records(link, id_limit=id_limit):
            self._record_catch_up()
            if self._node.is_ready:
                interval_seconds = self._node.environment.random.uniform(*STANDBY_POLL_SECONDS)
        await changed.wait_until(is_best, interval_seconds)

    def _record_catch_up(self) -> None:
        if not self.has_caught_up:
            self.has_caught_up = True
            self._node.links.changed.notify()
            self._check_preferred_hub()

    def _check_preferred_hub(self) -> None:
        """Only a current catalog names all members. The site keeps running, because the hub may have been removed."""
        names = [link.name for link in self._node.links]
        if self._preferred_hub not in {None, *names}:
            logger.warning("Ignoring preferred_hub = %r. The hubs are %s.", self._preferred_hub, ", ".join(names))
