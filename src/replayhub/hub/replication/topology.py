"""Notices changes that affect where replicas belong, and queues exactly the replicas that they affect."""

from collections import defaultdict

import msgspec

from replayhub.concurrency import get_time
from replayhub.hub.replicas.index import Replica, ReplicaIndex
from replayhub.hub.replication.failure_detector import FailureDetector
from replayhub.node.base import Node
from replayhub.node.links import HubLink
from replayhub.node.placement import Placement

SWEEP_PAGE_SIZE = 512
MAX_SWEEP_STEP_PAGE_COUNT = 16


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
        self._swept_view = node.database.get_value("swept_view", TopologyView)  # Of the last complete sweep.
        self._view = self._swept_view
        self._is_sweep_due = False
        self._sweep_after_id: str | None = None
        self._availability: dict[str, bool] = {}

    def get_placement(self) -> Placement:
        """Return the placement of `apply_changes`. A replica may settle only under it, or no sweep would revisit it."""
        return Placement(self._view.weights if self._view else {})

    def _is_absent(self, link: HubLink) -> bool:
        """Return whether a hub was unusable for `repair_delay`. This starts repairs, and allows no deletion."""
        outages = self._outages[link.name]
        outages.record_sample(is_usable=link.is_up and link.state is not None and link.state.is_ready)
        # A link fails only after a timeout, which also counts towards the delay.
        silent_seconds = get_time() - (link.last_success_time or get_time())
        return outages.is_absent or (not link.is_up and silent_seconds >= self._repair_delay_seconds)

    @property
    def is_sweeping(self) -> bool:
        return self._sweep_after_id is not None

    async def apply_changes(self) -> None:
        """Adopt the present view, and sweep until a batch of replicas lacks copies, so that repair starts at once."""
        availability = {link.name: link.is_accepting for link in self._node.links.list_reachable()}
        view = self.get_view()
        if availability != self._availability or view != self._view:
            self._availability = availability
            self._index.expedite_retries()
        if view != self._view:
            self._view, self._is_sweep_due = view, True
        if self._is_sweep_due and not self.is_sweeping:  # A running sweep continues, so frequent changes starve no row.
            self._sweep_after_id, self._is_sweep_due = "", False
        if self._sweep_after_id is None:
            return
        after_id = await self._sweep_pages(view, self._sweep_after_id)
        if after_id is None and not self._is_sweep_due:
            await self._store_swept_view(view)
        elif self._swept_view and self._swept_view.weights:
            # Rows now settle under several views. Without weights, the stored one makes a restart sweep again.
            await self._store_swept_view(TopologyView({}, self._swept_view.generations))
        self._sweep_after_id = after_id

    async def _store_swept_view(self, view: TopologyView) -> None:
        await self._node.database.set_value("swept_view", view)
        self._swept_view = view

    def get_view(self) -> TopologyView:
        node = self._node
        generations = self._view.generations if self._view else {}
        generations = generations | {link.name: link.state.disk.generation for link in node.links if link.state}
        weights = Placement.from_settings(node.catalog.settings).weights
        absent = {link.name for link in node.links if self._is_absent(link)}
        present_weights = {name: weight for name, weight in weights.items() if name not in absent}
        return TopologyView(present_weights, generations | {node.name: node.disk.generation})

    async def _sweep_pages(self, view: TopologyView, after_id: str) -> str | None:
        """Continue a local pass over this hub's replicas. Return its position, or None at its end."""
        own_name, placement = self._node.name, Placement(view.weights)
        is_same_disk = self._swept_view and self._swept_view.generations[own_name] == view.generations[own_name]

        def has_partner(replica: Replica) -> bool:
            is_present = replica.partner in view.weights or replica.partner in self._availability
            return is_present and view.generations.get(replica.partner) == replica.partner_generation

        def is_unaffected(replica: Replica) -> bool:
            return bool(is_same_disk) and {own_name, replica.partner} == set(placement.select_homes(replica.id))

        single_count = 0
        for _ in range(MAX_SWEEP_STEP_PAGE_COUNT):
            async with self._index.pacer.pace_batch(len(page := self._index.list_page(after_id, SWEEP_PAGE_SIZE))):
                single_ids = [item.id for item in page if not has_partner(item)]
                misplaced_ids = [item.id for item in page if has_partner(item) and not is_unaffected(item)]
                await self._index.schedule_checks(single_ids, copy_count=1)
                await self._index.schedule_checks(misplaced_ids)
            if len(page) < SWEEP_PAGE_SIZE:
                return None
            after_id, single_count = page[-1].id, single_count + len(single_ids)
            if single_count >= SWEEP_PAGE_SIZE:
                break
        return after_id
