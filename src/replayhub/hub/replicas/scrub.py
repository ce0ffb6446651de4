"""Rereads every replica at a limited rate, so that damage is found while the other copy is still good."""

import asyncio
import bisect
import contextlib
import itertools
import logging

import msgspec

from replayhub.concurrency import RateLimiter, get_time, map_concurrently
from replayhub.errors import StorageFullError
from replayhub.hub.replicas.index import Replica, ReplicaState
from replayhub.hub.replicas.store import ReplicaStore
from replayhub.names import validate_segment_id
from replayhub.node.environment import Environment
from replayhub.store.small_segments import MAX_SMALL_SEGMENT_BYTES
from replayhub.store.volume import SHARDS, DiskError
from replayhub.transport.messages.admin import CheckPage, ScrubReplicas
from replayhub.transport.service import Principal

logger = logging.getLogger(__name__)

PAGE_REPLICA_COUNT = 512
PAGE_SECONDS = 5.0  # A page ends with the read that passes this, so that a slow disk does not time out `verify`.
READ_REPLICA_COUNT = 64
READ_BYTES = 8 * 1024 * 1024
DISK_CONCURRENCY = 16  # On a busy hub, waiting for a thread takes longer than a listing or a short read.
SEEK_COST_BYTES = 128 * 1024  # What opening a file counts towards the rate limit, however small it is.
SIZE_CHECKS_PER_SECOND = 6000.0
SIZE_CHECK_INTERVAL_SECONDS = 300.0
SIZE_CHECK_INTERVAL_SECONDS_PER_REPLICA = 0.002
LISTING_RETRY_SECONDS = 5.0


class _Progress(msgspec.Struct):
    last_id: str | None  # None between passes.
    time: float


def _limit_bytes(replicas: list[Replica]) -> list[Replica]:
    """End a batch with the replica that reaches READ_BYTES, so that two large files never compete for the disk."""
    byte_counts = list(itertools.accumulate(replica.size for replica in replicas))
    return replicas[: bisect.bisect_left(byte_counts, READ_BYTES) + 1]


class Scrubber:
    def __init__(
        self, environment: Environment, replicas: ReplicaStore, bytes_per_second: float, interval_seconds: float
    ) -> None:
        self._environment = environment
        self._replicas = replicas
        self._rate_limiter = RateLimiter(bytes_per_second)
        self._interval_seconds = interval_seconds
        self._adoption_lock = asyncio.Lock()
        self._has_listed_files = False
        self._progress: _Progress | None = None
        self.listing_errors: dict[str, DiskError] = {}  # By shard, for those whose latest listing failed.
        self.has_checked_sizes = False

    async def adopt_all_files(self) -> None:
        """Compare the names of all files with the rows. One listing after a start serves recovery, census and scrub."""
        async with self._adoption_lock:
            if not self._has_listed_files:
                for shard in SHARDS:
                    await self._adopt_files(shard)
                self._has_listed_files = True

    async def retry_failed_listings(self) -> None:
        for shard in list(self.listing_errors):
            await self._adopt_files(shard)

    async def _adopt_files(self, shard: str) -> None:
        """An unreadable directory stops no pass. Its replicas are still checked, one by one, from their rows."""
        try:
            await self._replicas.adopt_files(shard)
        except DiskError as error:
            if shard not in self.listing_errors:
                logger.warning("Cannot list the directory segments/%s. %s", shard, error)
            self.listing_errors[shard] = error
        else:
            self.listing_errors.pop(shard, None)

    async def check_sizes(self) -> None:
        """Schedule the repair of deleted, truncated and inaccessible files, without waiting for their hashes."""
        after_id, checked_count, rate_limiter = "", 0, RateLimiter(SIZE_CHECKS_PER_SECOND)
        while page := self._replicas.index.list_page(after_id, PAGE_REPLICA_COUNT):
            await rate_limiter.consume(len(page))
            async with self._replicas.index.pacer.pace_batch(len(page)):
                await self._replicas.verify_unopenable(page)
            after_id, checked_count = page[-1].id, checked_count + len(page)
        self.has_checked_sizes = True
        await asyncio.sleep(SIZE_CHECK_INTERVAL_SECONDS + SIZE_CHECK_INTERVAL_SECONDS_PER_REPLICA * checked_count)

    async def advance_pass(self) -> None:
        """Scrub the next page. Progress is stored, so frequent restarts cannot keep a pass from finishing."""
        await self.adopt_all_files()
        database, get_wall_time = self._environment.database, self._environment.get_wall_time
        progress = self._progress or database.get_value("scrub", _Progress)
        last_id = None
        if progress:
            if progress.last_id is None:
                await asyncio.sleep(self._interval_seconds - abs(get_wall_time() - progress.time))
            last_id = (await self._scrub_page(progress.last_id or "", self._rate_limiter)).next_page_token
        self._progress = _Progress(last_id, get_wall_time())
        with contextlib.suppress(StorageFullError):
            await database.set_value("scrub", self._progress)

    async def handle_scrub(self, _principal: Principal, request: ScrubReplicas) -> CheckPage:
        return await self._scrub_page(validate_segment_id(request.page_token) if request.page_token else "")

    async def _scrub_page(self, after_id: str, rate_limiter: RateLimiter | None = None) -> CheckPage:
        end_time, checked_count = get_time() + PAGE_SECONDS, 0
        faulty_ids: list[str] = []
        while batch := await self._list_batch(after_id):
            if rate_limiter:
                await rate_limiter.consume(sum(replica.size + SEEK_COST_BYTES for replica in batch))
            faulty_ids += await self._find_faulty_ids(batch)
            after_id, checked_count = batch[-1].id, checked_count + len(batch)
            if checked_count >= PAGE_REPLICA_COUNT or get_time() > end_time:
                break
        return CheckPage(checked_count, len(faulty_ids), after_id if batch else None, faulty_ids)

    async def _list_batch(self, after_id: str) -> list[Replica]:
        """Return the next replicas to hash. Files are adopted first, or one could count as a copy without a hash."""
        listed_id = after_id
        while True:
            batch = _limit_bytes(self._replicas.index.list_page(after_id, READ_REPLICA_COUNT))
            last_id = batch[-1].id if batch else SHARDS[-1]
            if not (shards := [shard for shard in SHARDS if listed_id < shard <= last_id]):
                return batch
            await map_concurrently(self._adopt_files, shards, DISK_CONCURRENCY)
            listed_id = last_id

    async def _find_faulty_ids(self, batch: list[Replica]) -> list[str]:
        """Hash the held replicas of `batch`, and return the IDs of those that now await repair."""

        async def is_faulty(segment_id: str) -> bool:
            is_good = await self._replicas.verify_replica(segment_id, from_disk=True)
            return not is_good and self._replicas.index.get_state(segment_id) == ReplicaState.MISSING

        small_ids = [replica.id for replica in batch if replica.size <= MAX_SMALL_SEGMENT_BYTES]
        intact_ids = set(await self._replicas.read_small_replicas(small_ids) if small_ids else ())
        other_ids = [item.id for item in batch if item.state == ReplicaState.HELD and item.id not in intact_ids]
        return list(itertools.compress(other_ids, await map_concurrently(is_faulty, other_ids, DISK_CONCURRENCY)))
