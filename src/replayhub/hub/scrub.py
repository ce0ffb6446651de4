"""Rereads every replica at a limited rate, so that damage is found while the other copy is still good."""

import asyncio

import msgspec

from replayhub.concurrency import RateLimiter, gather_all
from replayhub.hub.replica_index import ReplicaState, split_by_size
from replayhub.hub.replicas import ReplicaStore
from replayhub.names import validate_segment_id
from replayhub.node.environment import Environment
from replayhub.store.volume import SHARDS
from replayhub.transport.messages.admin import CheckPage, ScrubReplicas
from replayhub.transport.service import Principal

PAGE_REPLICA_COUNT = 512
SEEK_COST_BYTES = 128 * 1024  # What opening a file counts towards the rate limit, however small it is.
STATUS_COST_BYTES = 8 * 1024


class _Progress(msgspec.Struct):
    last_id: str | None  # None between passes.
    time: float


class Scrubber:
    def __init__(
        self, environment: Environment, replicas: ReplicaStore, bytes_per_second: float, interval_seconds: float
    ) -> None:
        self._environment = environment
        self._replicas = replicas
        self._rate_limiter = RateLimiter(bytes_per_second)
        self._interval_seconds = interval_seconds
        self._has_reconciled = False

    async def adopt_all_files(self) -> None:
        for shard in SHARDS:
            await self._replicas.adopt_files(shard)

    async def _reconcile_files(self) -> None:
        """Find, without reading any file, the files and rows that were deleted while the hub was not running."""
        await self.adopt_all_files()
        last_id = ""
        while page := self._replicas.index.list_page(last_id, PAGE_REPLICA_COUNT):
            last_id = page[-1].id
            await self._rate_limiter.consume(len(page) * STATUS_COST_BYTES)
            missing_ids = await self._environment.run_blocking(
                lambda: [replica.id for replica in page if not self._replicas.has_file(replica)]
            )
            await gather_all(*map(self._replicas.verify_replica, missing_ids))

    async def advance_pass(self) -> None:
        """Scrub the next page. Progress is stored, so frequent restarts cannot keep a pass from finishing."""
        if not self._has_reconciled:
            await self._reconcile_files()
            self._has_reconciled = True
        database, get_wall_time = self._environment.database, self._environment.get_wall_time
        progress = database.get_value("scrub", _Progress)
        last_id = None
        if progress:
            if progress.last_id is None:
                await asyncio.sleep(self._interval_seconds - abs(get_wall_time() - progress.time))
            last_id = (await self._scrub_page(progress.last_id or "", self._rate_limiter)).next_page_token
        await database.set_value("scrub", _Progress(last_id, get_wall_time()))

    async def handle_scrub(self, _principal: Principal, request: ScrubReplicas) -> CheckPage:
        return await self._scrub_page(validate_segment_id(request.page_token) if request.page_token else "")

    async def _scrub_page(self, after_id: str, rate_limiter: RateLimiter | None = None) -> CheckPage:
        index = self._replicas.index
        candidates = index.list_page(after_id, PAGE_REPLICA_COUNT)
        page = candidates[: len(next(split_by_size(candidates), []))]
        faulty_ids = []
        for replica in page:
            if rate_limiter:
                await rate_limiter.consume(replica.size + SEEK_COST_BYTES)
            is_good = replica.state != ReplicaState.HELD or await self._replicas.verify_replica(replica.id)
            if not is_good and index.get_state(replica.id) == ReplicaState.MISSING:
                faulty_ids.append(replica.id)
        last_id = page[-1].id if page else None
        for shard in SHARDS:
            if after_id < shard <= (last_id or SHARDS[-1]):
                await self._replicas.adopt_files(shard)
        return CheckPage(len(page), len(faulty_ids), last_id, faulty_ids)
