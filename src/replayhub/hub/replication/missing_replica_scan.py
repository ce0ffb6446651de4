"""Finds the listed segments that have fewer than two replicas, although no row or event has started their repair.

All other repair starts from a row. Here each hub compares the catalog with its rows, for the segments whose home it is:
all of them after its start, after a change of the members or their disks, and periodically; in between, the new ones.
A segment with fewer than two replicas has a home without one, so some hub finds it, whatever the cause.
A pass continues at the stored position of the previous one and wraps around, so restarts starve no segment.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Awaitable, Callable

from replayhub.catalog.bitmap import BitMap64
from replayhub.concurrency import get_time
from replayhub.errors import StorageFullError
from replayhub.hub.replicas.index import ReplicaIndex
from replayhub.hub.replication.replica_query import SURVEY_BATCH_SIZE, Surveyor
from replayhub.hub.replication.topology import Topology, TopologyView
from replayhub.node.base import Node
from replayhub.node.placement import COPY_COUNT, Placement
from replayhub.transport.messages.base import Upload

POLL_INTERVAL_SECONDS = 0.5
PAGE_PAUSE_SECONDS = 0.005
NEW_SEGMENT_DELAY_SECONDS = 20.0  # By then a new segment has normally reached its homes, and needs no survey.
STORE_INTERVAL_SECONDS = 5.0
PASS_INTERVAL_SECONDS = 60.0
PASS_INTERVAL_SECONDS_PER_SEGMENT = 0.002

_Conditions = tuple[TopologyView, bool]  # The hubs, and whether this one is ready. A change invalidates a pass.


class Census:
    def __init__(
        self,
        node: Node,
        index: ReplicaIndex,
        surveyor: Surveyor,
        topology: Topology,
        adopt_files: Callable[[], Awaitable[None]],
    ) -> None:
        self._node = node
        self._catalog = node.catalog
        self._index = index
        self._surveyor = surveyor
        self._topology = topology
        self._adopt_files = adopt_files
        self._started_conditions: _Conditions | None = None
        self._completed_conditions: _Conditions | None = None
        self._unchecked = BitMap64()
        self._recent = BitMap64()  # They become unchecked at `_next_intake_time`.
        self._inconclusive = BitMap64()  # They are checked again with the recent ones.
        self._known = BitMap64()  # Checked, unchecked or recent.
        self._next_intake_time = 0.0
        self._next_pass_time = 0.0
        self._position = node.database.get_value("census_position", int) or 0
        self._next_store_time = 0.0

    @property
    def is_complete(self) -> bool:
        """Whether a whole pass has ended since the start, and since the latest change of the hubs or their disks."""
        return self._completed_conditions == self._get_conditions() and not self._inconclusive

    def _get_conditions(self) -> _Conditions:
        return self._topology.get_view(), self._node.is_ready

    async def check_segments(self) -> None:
        """Check the due segments, and wait until others may be due."""
        links = self._node.links
        await self._adopt_files()
        await links.changed.wait_until(
            lambda: any(link.completed_sync for link in links) and all(link.is_up or link.error for link in links)
        )
        while positions := self._select_page():
            damaged = positions & self._catalog.damaged_positions
            async with self._index.pacer.pace_batch(len(positions)):
                inconclusive = damaged | await self._check_page(list(positions - damaged))
            self._inconclusive = (self._inconclusive - positions) | inconclusive
            self._unchecked -= positions
            self._recent |= inconclusive
            if len(positions) == SURVEY_BATCH_SIZE:
                await self._advance_position(positions.max() + 1)
            await self._catalog.scan_pacer.pause(PAGE_PAUSE_SECONDS)
            if self._topology.is_sweeping:  # The holders are requesting most of what this pass would find.
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
        self._completed_conditions = self._started_conditions
        await links.changed.wait_until(
            lambda: self._get_conditions() != self._started_conditions, POLL_INTERVAL_SECONDS
        )

    def _select_page(self) -> BitMap64:
        conditions, listed, now = self._get_conditions(), self._catalog.add_positions, get_time()
        if conditions != self._started_conditions:
            self._started_conditions, self._completed_conditions = conditions, None
            self._recent, self._known = BitMap64(), listed.copy()
            self._start_pass()
        elif now >= self._next_pass_time and not self._unchecked:
            self._start_pass()
        elif now >= self._next_intake_time:
            self._unchecked |= self._recent
            self._recent, self._known = listed - self._known, listed.copy()
            self._next_intake_time = now + NEW_SEGMENT_DELAY_SECONDS
        following = itertools.islice(self._unchecked.iter_equal_or_larger(self._position), SURVEY_BATCH_SIZE)
        return BitMap64(following) or self._unchecked[:SURVEY_BATCH_SIZE]

    async def _advance_position(self, position: int) -> None:
        self._position = position
        if get_time() >= self._next_store_time:
            self._next_store_time = get_time() + STORE_INTERVAL_SECONDS
            with contextlib.suppress(StorageFullError):
                await self._node.database.set_value("census_position", self._position)

    def _start_pass(self) -> None:
        self._unchecked = self._known - self._recent
        self._next_pass_time = get_time() + PASS_INTERVAL_SECONDS + PASS_INTERVAL_SECONDS_PER_SEGMENT * len(self._known)

    async def _check_page(self, positions: list[int]) -> BitMap64:
        """Start the repair of the home segments that lack copies. Return the positions that need another survey."""
        own_name, placement = self._node.name, Placement(self._topology.get_view().weights)
        with self._catalog.scan_pacer.measure_work():
            adds = self._catalog.read_adds(positions) if positions else {}
            absent = {add.id: add for add in adds.values() if own_name in placement.select_homes(add.id)}
            for replica in self._index.get_replicas(absent):
                del absent[replica.id]
        if not absent:
            return BitMap64()
        survey = await self._surveyor.survey_hubs(list(absent))
        uploads = [Upload(add.id, add.stored_size, add.agent, add.site) for add in absent.values()]
        single = [upload for upload in uploads if survey.count_replicas(upload.id) == 1]
        if survey.is_complete:
            await self._index.insert_missing(single, copy_count=1, is_requested=False)
        elif single:  # Their holders know whether a silent hub has the other copy, and apply `repair_delay`.
            await self._surveyor.survey_hubs([upload.id for upload in single], should_recheck=True)
        unheld = {upload.id: upload for upload in uploads if not survey.count_replicas(upload.id)}
        if not survey.are_silent_hubs_down:
            return BitMap64(position for position, add in adds.items() if add.id in unheld)
        # The row of an absent home's substitute makes sites upload their cached copies. That takes two hubs, so an
        # isolated hub does not queue the whole catalog.
        members, has_peer = Placement.from_settings(self._catalog.settings), len(survey.states) >= COPY_COUNT
        own_ids = [
            item for item in unheld if has_peer or survey.has_source(item) or own_name in members.select_homes(item)
        ]
        await self._index.insert_missing((unheld[segment_id] for segment_id in own_ids), copy_count=0)
        return BitMap64()
