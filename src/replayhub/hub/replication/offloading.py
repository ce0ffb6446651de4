"""Moves replicas from a hub that is at or above its cap to hubs that have space.

Placement alone can fill all hubs but one while the segments fit the limit, which stops saving and repair. This module
only selects replicas. Repair copies them, and evicts them with vouches (R6).
"""

import asyncio

from replayhub.concurrency import get_time
from replayhub.hub.replicas.index import Replica, ReplicaState
from replayhub.hub.replicas.store import ReplicaStore
from replayhub.hub.replication.replica_query import SURVEY_BATCH_SIZE, Survey, Surveyor
from replayhub.hub.replication.upload import UploadReceiver
from replayhub.hub.retention.capacity import TRANSIT_FRACTION
from replayhub.node.base import Node
from replayhub.node.placement import COPY_COUNT

OFFLOAD_INTERVAL_SECONDS = 0.5
PROGRESS_TIMEOUT_SECONDS = 60.0
HEADROOM_FRACTION = 0.02


class Offloader:
    def __init__(self, node: Node, replicas: ReplicaStore, surveyor: Surveyor, uploads: UploadReceiver) -> None:
        self._node = node
        self._replicas = replicas
        self._index = replicas.index
        self._surveyor = surveyor
        self._uploads = uploads
        self._after_id = ""
        self._release_bytes = 0.0  # The spare bytes above which this hub takes moves again.

    async def offload_next_batch(self) -> None:
        spare_bytes = self._replicas.get_bytes_under_cap()
        if spare_bytes is None or not self._node.is_ready or not self._replicas.is_active:
            return
        totals = self._node.catalog.get_totals()
        usable_bytes = self._index.get_stored_bytes() + spare_bytes
        segment_bytes = totals.live_bytes / max(1, totals.live_count)
        if upload := self._uploads.get_refused_upload():  # Its size is unverified, so the transit space bounds it.
            segment_bytes = max(segment_bytes, min(upload.size, TRANSIT_FRACTION * usable_bytes))
        headroom_bytes = segment_bytes + HEADROOM_FRACTION * usable_bytes
        if spare_bytes < segment_bytes:
            self._surveyor.is_congested = True
            replicas = await self._select_replicas(headroom_bytes - spare_bytes)
            # Hysteresis: the space that this batch frees must not attract its own replicas again.
            self._release_bytes = spare_bytes + sum(replica.size for replica in replicas) + headroom_bytes
            await self._offload_replicas(replicas)
        elif spare_bytes > self._release_bytes:
            self._surveyor.is_congested = False

    async def _select_replicas(self, byte_count: float) -> list[Replica]:
        page = self._index.list_page(self._after_id, SURVEY_BATCH_SIZE)
        self._after_id = page[-1].id if len(page) == SURVEY_BATCH_SIZE else ""
        selected = []
        for replica in await self._list_movable([replica.id for replica in page]):
            if byte_count > 0:
                selected.append(replica)
                byte_count -= replica.size
        return selected

    async def _offload_replicas(self, replicas: list[Replica]) -> None:
        """Return once `replicas` are evicted or have no destination, or none has moved for PROGRESS_TIMEOUT_SECONDS."""
        progress_time = get_time()
        try:
            while replicas and get_time() - progress_time < PROGRESS_TIMEOUT_SECONDS:
                segment_ids = [replica.id for replica in replicas]
                self._surveyor.offloading_ids = set(segment_ids)
                await self._index.schedule_checks(segment_ids)
                await asyncio.sleep(OFFLOAD_INTERVAL_SECONDS)
                if len(replicas := await self._list_movable(segment_ids)) < len(segment_ids):
                    progress_time = get_time()
        finally:
            self._surveyor.offloading_ids = set()

    async def _list_movable(self, segment_ids: list[str]) -> list[Replica]:
        survey = await self._surveyor.survey_hubs(segment_ids)
        replicas = self._index.get_replicas(self._node.catalog.look_up(segment_ids).adds)
        return [item for item in replicas if item.state == ReplicaState.HELD and self._is_movable(item, survey)]

    def _is_movable(self, replica: Replica, survey: Survey) -> bool:
        """Return whether two other hubs, which reach each other and this one, hold `replica` or have space for it."""
        own_name = self._node.name
        names = survey.holders[replica.id] - survey.offloading[replica.id]
        names |= survey.find_accepting(replica) - survey.congested
        names = {name for name in names - {own_name} if survey.are_connected(own_name, name)}
        return any(sum(survey.are_connected(name, other) for other in names) >= COPY_COUNT for name in names)
