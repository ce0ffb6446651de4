"""Notices changes that affect where replicas belong, and queues exactly the replicas that they affect."""

import asyncio
from collections import defaultdict

import msgspec

from replayhub.concurrency import get_time
from replayhub.hub.replicas.index import Replica, ReplicaIndex
from replayhub.hub.replication.failure_detector import FailureDetector
from replayhub.node.base import Node
from replayhub.node.links import HubLink
from replayhub.node.placement import Placement

SWEEP_PAGE_SIZE = 512


class TopologyView(msgspec.Struct, frozen=True):
    """The active hubs that are not absent."""

    weights: dict[str, int] = {}
    generations: dict[str, int] = {}


class Topology:
    def __init__(self, node: Node, index: ReplicaIndex, repair_delay_seconds: float) -> None:
        self._node = node
        self._index = index
        self._repair_delay_seconds = repair_delay_seconds
        self._outages: defaultdict[str, FailureDetector] = defaultdict(lambda: FailureDetector(repair_delay_seconds))
        self._swept_view = node.database.get_value("swept_view", TopologyView)
        self._availability: dict[str, bool] = {}

    def get_placement(self) -> Placement:
        """Return the placement of the last sweep. A replica may settle only under it, or no sweep would revisit it."""
        return Placement(self._swept_view.weights if self._swept_view else {})

    def _is_absent(self, link: HubLink) -> bool:
        """Return whether a hub was unusable for `repair_delay`. This starts repairs, and allows no deletion."""
        outages = self._outages[link.name]
        outages.record_sample(is_usable=link.is_up and link.state is not None and link.state.is_ready)
        # A link fails only after a timeout, which also counts towards the delay.
        silent_seconds = get_time() - (link.last_success_time or get_time())
        return outages.is_absent or (not link.is_up and silent_seconds >= self._repair_delay_seconds)

    async def apply_changes(self) -> None:
        availability = {link.name: link.is_accepting for link in self._node.links.list_reachable()}
        view = self.get_view()
        if availability != self._availability or view != self._swept_view:
            self._availability = availability
            self._index.expedite_retries()
        if view != self._swept_view:
            await self._sweep_replicas(view)
            await self._node.database.set_value("swept_view", view)
            self._swept_view = view

    def get_view(self) -> TopologyView:
        node = self._node
        generations = self._swept_view.generations if self._swept_view else {}
        generations = generations | {link.name: link.state.disk.generation for link in node.links if link.state}
        weights = Placement.from_settings(node.catalog.settings).weights
        absent = {link.name for link in node.links if self._is_absent(link)}
        present_weights = {name: weight for name, weight in weights.items() if name not in absent}
        return TopologyView(present_weights, generations | {node.name: node.disk.generation})

    async def _sweep_replicas(self, view: TopologyView) -> None:
        """Make one pass over this hub's replicas, without network traffic."""
        own_name, placement = self._node.name, Placement(view.weights)
        is_same_disk = self._swept_view and self._swept_view.generations[own_name] == view.generations[own_name]

        def has_partner(replica: Replica) -> bool:
            is_present = replica.partner in view.weights or replica.partner in self._availability
            return is_present and view.generations.get(replica.partner) == replica.partner_generation

        def is_unaffected(replica: Replica) -> bool:
            return bool(is_same_disk) and {own_name, replica.partner} == set(placement.select_homes(replica.id))

        after_id = ""
        while page := self._index.list_page(after_id, SWEEP_PAGE_SIZE):
            await self._index.schedule_checks((item.id for item in page if not has_partner(item)), copy_count=1)
            await self._index.schedule_checks(item.id for item in page if has_partner(item) and not is_unaffected(item))
            after_id = page[-1].id
            await asyncio.sleep(0)
