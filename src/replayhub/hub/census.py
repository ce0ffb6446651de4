"""Finds the listed segments for which no hub has a replica row, as after the loss of both holders' disks.

All other repair starts from a row. Here each hub compares the catalog with its rows, for the segments whose home it is:
all of them after its start and after a change of the members or their disks, and otherwise only the new ones.
"""

import asyncio
from collections.abc import Callable

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.catalog import Catalog
from replayhub.concurrency import get_time
from replayhub.hub.replica_index import ReplicaIndex
from replayhub.hub.survey import SURVEY_BATCH_SIZE, Surveyor
from replayhub.node.links import HubLinks
from replayhub.node.placement import Placement
from replayhub.transport.messages.base import Upload
from replayhub.transport.messages.sync import HubState

CENSUS_INTERVAL_SECONDS = 0.5
PAGE_PAUSE_SECONDS = 0.005
NEW_SEGMENT_DELAY_SECONDS = 20.0  # By then a new segment has normally reached its homes, and needs no survey.


class Census:
    def __init__(
        self,
        catalog: Catalog,
        links: HubLinks,
        index: ReplicaIndex,
        surveyor: Surveyor,
        get_state: Callable[[], HubState],
    ) -> None:
        self._catalog = catalog
        self._links = links
        self._index = index
        self._surveyor = surveyor
        self._get_state = get_state
        self._weights: dict[str, int] = {}
        self._generations: dict[str, int] = {}
        self._unchecked = BitMap64()
        self._recent = BitMap64()  # They become unchecked at `_next_intake_time`.
        self._known = BitMap64()  # Checked, unchecked or recent.
        self._next_intake_time = 0.0

    async def check_segments(self) -> None:
        """Check the due segments. Without an answer from every member, no survey could show that one has no replica."""
        while generations := self._get_generations():
            self._update_unchecked(generations)
            positions = self._unchecked[:SURVEY_BATCH_SIZE]
            if not positions or not await self._check_page(list(positions)):
                return
            self._unchecked -= positions
            await asyncio.sleep(PAGE_PAUSE_SECONDS)

    def _get_generations(self) -> dict[str, int] | None:
        """Return each member's disk generation, or None unless all members are reachable and ready."""
        states = [self._get_state(), *(link.state if link.is_up else None for link in self._links)]
        generations = {state.name: state.disk.generation for state in states if state and state.is_ready}
        return generations if len(generations) == len(states) else None

    def _update_unchecked(self, generations: dict[str, int]) -> None:
        weights, listed = Placement.from_settings(self._catalog.settings).weights, self._catalog.add_positions
        if (weights, generations) != (self._weights, self._generations):
            self._weights, self._generations = weights, generations
            self._unchecked, self._recent, self._known = listed.copy(), BitMap64(), listed.copy()
        elif get_time() >= self._next_intake_time:
            self._unchecked |= self._recent
            self._recent, self._known = listed - self._known, listed.copy()
            self._next_intake_time = get_time() + NEW_SEGMENT_DELAY_SECONDS

    async def _check_page(self, positions: list[int]) -> bool:
        """Queue the restoration of the home segments that have no replica. Return False if a member did not answer."""
        own_name, placement = self._get_state().name, Placement(self._weights)
        adds = self._catalog.read_adds(positions).values()
        absent = {add.id: add for add in adds if own_name in placement.select_homes(add.id)}
        for replica in self._index.get_replicas(absent):
            del absent[replica.id]
        if not absent:
            return True
        survey = await self._surveyor.survey_hubs(list(absent))
        if survey.is_complete:
            unheld = [add for add in absent.values() if not survey.count_replicas(add.id)]
            uploads = [Upload(add.id, add.size, add.agent, add.site) for add in unheld]
            await self._index.insert_missing(uploads, copy_count=0)
        return survey.is_complete
