"""Decides when a hub answers a peer's held poll.

A record's origin sends it to every peer at once. Relays only repair what a peer has missed, so they are batched. With
many peers they are also *paced*: a hub then relays about as often as if it had UNPACED_PEER_COUNT. A paced relay names
the records that its sender has had for a while. A peer that still lacked one has missed the origin's response, as
others may have, so it answers all its held polls at once.

A hub that sends a peer adds more often than its budget allows tells it to pause between polls. So the number of syncs
and of commits stops growing with the rate of saves. A peer whose save waits for an add does not pause.
Neither does the nearest one while requests to this hub wait for a second hub's commit (R2).
"""

import math
from collections.abc import Callable, Sequence
from random import Random

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.records import Kind, Run, get_kind
from replayhub.catalog.vectors import Heads, covers
from replayhub.concurrency import get_time
from replayhub.node.links import UNPACED_HUB_COUNT, HubLink, HubLinks
from replayhub.transport.messages.sync import MAX_PAUSE_SECONDS, HubState

MIN_RELAY_DELAY_SECONDS = 0.1
MAX_RELAY_DELAY_SECONDS = 0.3
UNPACED_PEER_COUNT = UNPACED_HUB_COUNT - 1
MIN_BROADCAST_INTERVAL_SECONDS = 0.5  # On overloaded hubs, any add can be overdue.
ADD_RESPONSES_PER_SECOND = 50  # A hub's budget for all its peers together.
BURST_RESPONSE_COUNT = 4  # For each peer.


class RelaySchedule:
    def __init__(
        self, catalog: Catalog, links: HubLinks, random: Random, needs_confirmations: Callable[[], bool]
    ) -> None:
        self._needs_confirmations = needs_confirmations
        self._catalog = catalog
        self._links = links
        self._random = random
        self._broadcast_time = -math.inf
        self._broadcast_heads: Heads = {}  # No poll that lacks one of these records is held.
        self._budget_times: dict[str, float] = {}  # By peer: when its budget will be full again.

    def schedule_next_poll(self, link: HubLink, sent_runs: Sequence[Run]) -> float:
        """Charge a response to the budget of `link`, and return how long that peer should pause."""
        if not sent_runs or any(get_kind(run.stream) != Kind.ADD for run in sent_runs):
            return 0.0
        now, links = get_time(), self._links.list_reachable()
        interval_seconds = self._get_interval_seconds()
        budget_time = max(now, self._budget_times.get(link.name, now)) + interval_seconds
        self._budget_times[link.name] = min(budget_time, now + (BURST_RESPONSE_COUNT + 1) * interval_seconds)
        if not link.is_up or (
            self._needs_confirmations() and link is min(links, key=lambda link: link.round_trip_seconds)
        ):
            return 0.0
        return min(interval_seconds, max(0.0, budget_time - now - BURST_RESPONSE_COUNT * interval_seconds))

    def broadcast_records(self) -> None:
        """Answer every held poll that lacks a record which this hub has now."""
        if get_time() - self._broadcast_time >= MIN_BROADCAST_INTERVAL_SECONDS:
            self._broadcast_time, self._broadcast_heads = get_time(), dict(self._catalog.vector.heads)
            self._catalog.changed.notify()

    async def hold_poll(self, peer: HubState, peer_heads: Heads, wait_seconds: float) -> Heads:
        """Wait until the peer should get the records that it lacks. Return the heads of those that are overdue."""
        catalog, deadline = self._catalog, get_time() + wait_seconds

        def lacks_record() -> bool:
            return not covers(peer_heads, catalog.vector.heads | catalog.pending_heads)

        was_current = not lacks_record()
        if not await catalog.changed.wait_until(lacks_record, wait_seconds):
            return {}
        delay_seconds = 0.0
        if was_current or self._is_over_budget(peer.name):
            delay_seconds = min(wait_seconds, self._random.uniform(MIN_RELAY_DELAY_SECONDS, MAX_RELAY_DELAY_SECONDS))
        if not (max_pacing_seconds := self._get_max_pacing_seconds(peer)):
            if delay_seconds:
                await catalog.changed.wait_until(lambda: not covers(peer_heads, catalog.pending_heads), delay_seconds)
            return {}
        start_time = get_time()
        lacking_heads = {key: head for key, head in catalog.vector.heads.items() if head > peer_heads.get(key, 0)}
        paced_seconds = min(deadline - start_time, delay_seconds + self._random.uniform(0, max_pacing_seconds))
        await catalog.changed.wait_until(
            lambda: self._lacks_urgent_record(peer_heads), max(delay_seconds, paced_seconds)
        )
        return lacking_heads if get_time() - start_time >= MIN_RELAY_DELAY_SECONDS else {}

    def _is_over_budget(self, peer_name: str) -> bool:
        return self._budget_times.get(peer_name, 0.0) - get_time() > BURST_RESPONSE_COUNT * self._get_interval_seconds()

    def _get_interval_seconds(self) -> float:
        return min(MAX_PAUSE_SECONDS, len(self._links.list_reachable()) / ADD_RESPONSES_PER_SECOND)

    def _get_max_pacing_seconds(self, peer: HubState) -> float:
        reachable_names = {link.name for link in self._links.list_reachable()}
        if len(reachable_names) <= UNPACED_PEER_COUNT or not reachable_names.isdisjoint(peer.unreachable_hubs):
            return 0.0  # In the second case, the peer depends on relays for the records of a running hub.
        return (len(reachable_names) / UNPACED_PEER_COUNT - 1) * (MIN_RELAY_DELAY_SECONDS + MAX_RELAY_DELAY_SECONDS)

    def _lacks_urgent_record(self, peer_heads: Heads) -> bool:
        catalog = self._catalog
        own_heads = {stream: catalog.vector.heads.get(stream, 0) for stream in catalog.own_streams}
        return not all(covers(peer_heads, heads) for heads in (catalog.pending_heads, own_heads, self._broadcast_heads))
