"""Mirrors the catalog, and ranks the hubs for this site.

The best hub streams records. The others are polled less often, which keeps their health known and their connections
open, and delivers records that the best hub cannot see. With many hubs, a site polls most of them so rarely that its
requests hardly grow with their number. It then streams from the second hub too, in larger batches, and so does not wait
for a poll after the best hub has vanished.
"""

import asyncio
import functools
import logging

from blake3 import blake3

from replayhub.node.base import Node
from replayhub.node.follower import POLL_SECONDS, SYNC_ID_LIMIT
from replayhub.node.links import UNPACED_HUB_COUNT, HubLink

logger = logging.getLogger(__name__)

BATCHING_DELAY_SECONDS = 0.05
SECOND_BATCHING_DELAY_SECONDS = 0.2
STANDBY_POLL_SECONDS = (2.0, 3.0)
FOLLOWED_HUB_COUNT = 3
PACING_SECONDS_PER_HUB = 1.5
MAX_PACING_SECONDS = 30.0  # Well below the timeout of an idle connection.
SERVED_PING_BACK_OFF_SECONDS = 10.0
UNSERVED_PING_BACK_OFF_SECONDS = 30.0
CATCH_UP_POLL_SECONDS = 0.25
CATCH_UP_ID_LIMIT = 64
DISTANCE_STEP_SECONDS = 0.02  # Smaller differences are mostly noise.


@functools.cache
def _compute_tiebreak(site_name: str, hub_name: str) -> bytes:
    return blake3(f"{site_name}/{hub_name}".encode()).digest(8)


class CatalogMirror:
    def __init__(self, node: Node, preferred_hub: str | None) -> None:
        self.has_caught_up = False
        self._node = node
        self._preferred_hub = preferred_hub
        self._ranking: tuple[int, list[HubLink]] = -1, []  # With the `change_count` of the links that it reflects.

    def rank_hubs(self, *, by_distance: bool = False) -> list[HubLink]:
        """Return the reachable hubs, best first. Sites order the standbys differently, which spreads a failover.

        `by_distance` puts the nearest standby first. That suits uploads, which are urgent and a small part of the load.
        """

        def get_rank(link: HubLink) -> tuple[bool, bool, int, bytes]:
            is_isolated = not (link.state and link.state.has_peer)
            distance = int(link.round_trip_seconds / DISTANCE_STEP_SECONDS) if by_distance else 0
            return (
                is_isolated,
                link.name != self._preferred_hub,
                distance,
                _compute_tiebreak(self._node.name, link.name),
            )

        return sorted(self._node.links.list_reachable(), key=get_rank)

    def _get_ranking(self) -> list[HubLink]:
        """Like `rank_hubs`, but cached: each change of a link wakes the tasks of all links."""
        if self._ranking[0] != (change_count := self._node.links.changed.change_count):
            self._ranking = change_count, self.rank_hubs()
        return self._ranking[1]

    def get_home_name(self) -> str | None:
        """Return the preferred hub, also while it is down, or else the best one. Sites with one home share relays."""
        if any(link.name == self._preferred_hub for link in self._node.links):
            return self._preferred_hub
        return next((link.name for link in self.rank_hubs()), None)

    async def maintain_link(self, link: HubLink) -> None:
        def is_saturated() -> bool:
            return self._node.downloader.is_saturated() or self._node.range_uploader.driver.is_saturated()

        def get_pacing_factor() -> float:
            return 1.0 if link.name == self._preferred_hub else self._node.links.get_pacing_factor()

        await self._node.follower.follow_hub(
            link, self._poll_hub, is_saturated, self._get_back_off_seconds, get_pacing_factor
        )

    def _get_back_off_seconds(self) -> float:
        return SERVED_PING_BACK_OFF_SECONDS if self._is_served() else UNSERVED_PING_BACK_OFF_SECONDS

    def _is_served(self) -> bool:
        """Return whether this site is ready, and reaches a hub that has a peer."""
        links = self._node.links.list_reachable()
        return self._node.is_ready and any(link.state and link.state.has_peer for link in links)

    async def _poll_hub(self, link: HubLink) -> None:
        follower, changed = self._node.follower, self._node.links.changed

        def is_best() -> bool:
            return self._get_ranking()[:1] == [link]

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
        if self._is_second(link):
            await follower.exchange_records(link, POLL_SECONDS, SYNC_ID_LIMIT)
            await changed.wait_until(is_best, SECOND_BATCHING_DELAY_SECONDS)
            return
        # While the best hub sends the whole catalog, large batches from the others would only repeat it.
        id_limit = SYNC_ID_LIMIT if self.has_caught_up else CATCH_UP_ID_LIMIT
        interval_seconds = CATCH_UP_POLL_SECONDS * self._node.links.get_pacing_factor()
        if await follower.exchange_records(link, id_limit=id_limit):
            self._record_catch_up()
            if self._node.is_ready:
                interval_seconds = self._node.environment.random.uniform(*STANDBY_POLL_SECONDS)
        await changed.wait_until(lambda: is_best() or self._is_second(link), interval_seconds)
        await changed.wait_until(lambda: not self._may_defer_poll(link), self._get_pacing_seconds())

    def _get_pacing_seconds(self) -> float:
        """Return the further delay between the polls of a hub that this site does not follow."""
        excess_count = max(0, len(self._get_ranking()) - UNPACED_HUB_COUNT)
        is_paced = excess_count and self.has_caught_up and self._node.is_ready
        return min(MAX_PACING_SECONDS, excess_count * PACING_SECONDS_PER_HUB) if is_paced else 0.0

    def _is_second(self, link: HubLink) -> bool:
        return self._get_pacing_seconds() > 0 and self._get_ranking()[1] is link

    def _may_defer_poll(self, link: HubLink) -> bool:
        """A hub that the best one cannot reach may have failed, or may have records that the best one lacks.

        The best hub also shows when another one's list of unavailable segments has changed.
        """
        if not (self._get_pacing_seconds() and link.state and link.state.is_ready and link.state.is_accepting):
            return False
        followed_links = self._get_ranking()[:FOLLOWED_HUB_COUNT]
        best_state = followed_links[0].state
        if link in followed_links or best_state is None or link.name in best_state.unreachable_hubs:
            return False
        reported_counts = best_state.peer_unavailable_counts.get(link.name, (0, 0))
        return reported_counts == (link.state.unavailable_count, link.state.lost_count)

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
