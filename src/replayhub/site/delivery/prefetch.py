"""Decides which segments the site downloads, and in which order: those that a pull waits for, then new ones."""

import asyncio
import itertools
import logging
import math
from collections.abc import Callable, Iterable, Sequence

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.records import Add
from replayhub.concurrency import Signal, gather_all, get_time
from replayhub.errors import ReplayHubError, UnavailableError
from replayhub.node.base import Node
from replayhub.node.transfer_driver import SLOW_TRANSFER_SECONDS
from replayhub.site.agents.cursors import CursorStore
from replayhub.site.catalog.mirror import CatalogMirror
from replayhub.site.delivery.demand import AgentDemand
from replayhub.site.delivery.prefetch_queue import Job, PrefetchQueue, get_cached_size
from replayhub.site.outbox.queue import Outbox
from replayhub.transfer.events import Priority
from replayhub.transport.messages.batch import MAX_SEGMENT_BATCH_LENGTH

logger = logging.getLogger(__name__)

DEMAND_CONCURRENCY = 4
RETRY_CONCURRENCY = DEMAND_CONCURRENCY - 1  # Retries that wait for a timeout leave a worker for the other segments.
PREFETCH_CONCURRENCY = 3  # More would delay the oldest segment, which a round needs first.
MAX_GROUP_BYTES = 4 * 1024 * 1024  # Of the small segments that one worker downloads together.
GROUP_CACHE_FRACTION = 1 / 32  # The checks for space do not count the other downloads in progress.
SCAN_BATCH_SIZE = 1024
RESUME_COUNT_PER_STREAM = 256
PREFETCH_ATTEMPT_COUNT = 4
INITIAL_BYTES_PER_SECOND = 500e3  # Assumed until downloads have been measured.
LATE_PREFETCH_SECONDS = 2.5  # After the save. A site that keeps up has started the download by then.
BEHIND_SECONDS = 5.0  # With this lag, a round waits longer for its downloads than for its save.
RETRY_SECONDS = 0.5
OWN_UPLOAD_WAIT_SECONDS = 2.0


class Prefetcher:
    def __init__(
        self,
        node: Node,
        cursors: CursorStore,
        needs: AgentDemand,
        mirror: CatalogMirror,
        outbox: Outbox,
        tasks: Sequence[str] | None,
    ) -> None:
        self.fetched_positions = BitMap64()  # A hint at what the cache holds, with which a pull finds it first.
        self.failed_positions = BitMap64()  # Their latest download failed, so a pull requests them after the others.
        self.deferred_positions = BitMap64()  # Those that failed in the present pass over `failed_positions`.
        self.is_lost: Callable[[str], bool] = lambda _segment_id: False
        self.download_ended = Signal()
        self.queue = PrefetchQueue(needs.is_requested)
        self._node = node
        self._catalog = node.catalog
        self._cursors = cursors
        self._needs = needs
        self._mirror = mirror
        self._outbox = outbox
        self._tasks = tasks
        self._demands: dict[str, list[Job]] = {}  # By agent, in round-robin order.
        self._active_demand_ids: set[str] = set()
        self._retry_worker_count = 0
        self._retry_times: dict[str, float] = {}  # Earliest first.
        self._scanned: BitMap64 | None = None
        self._queued = Signal()
        node.cache.find_readers = needs.find_needing_agents

    def request_downloads(self, agent_name: str, jobs: list[Job]) -> None:
        """Replace the downloads that the pull of an agent is waiting for."""
        if jobs := [job for job in jobs if job.add.id not in self._active_demand_ids]:
            self._demands[agent_name] = jobs
            self._queued.notify()
        else:
            self._demands.pop(agent_name, None)

    def has_failed_recently(self, segment_id: str) -> bool:
        return segment_id in self._retry_times and get_time() < self._retry_times[segment_id]

    async def queue_new_segments(self) -> None:
        catalog = self._catalog
        if self._scanned is None:
            await self._node.links.changed.wait_until(lambda: self._mirror.has_caught_up and self._node.is_ready)
            self._scanned = catalog.add_positions - self._select_resumed()
        while not (positions := (catalog.add_positions - self._scanned)[:SCAN_BATCH_SIZE]):
            await catalog.changed.wait()
        for position, add in catalog.read_adds(list(positions)).items():
            if self._tasks is None or add.task in self._tasks:
                self.queue.push(Job(position, add))
        self._scanned |= positions
        self._scanned.run_optimize()
        self._queued.notify()

    def _select_resumed(self) -> BitMap64:
        """After a start, prefetch only the recent segments that some agent lacks, not the whole history."""
        recent = BitMap64()
        for stream, head in self._catalog.vector.summarize().heads.items():
            recent.update(self._catalog.get_positions(stream, max(1, head - RESUME_COUNT_PER_STREAM), head))
        lacking = (recent - cursor.delivered.get_scanned() for cursor in self._cursors.by_agent.values())
        return BitMap64().union(*lacking)

    async def serve_demand(self, has_slow_upload: Callable[[float], bool]) -> None:
        """Download for a pull. A slow download waits for the uploads of its round; later ones cannot starve it."""
        while (agent_name := self._find_next_agent()) is None:
            await self._queued.wait()
        demanded = self._demands.pop(agent_name)
        is_retry = demanded[0].attempt_count > 0
        jobs = self._take_group(itertools.takewhile(lambda job: (job.attempt_count > 0) == is_retry, demanded))
        self.request_downloads(agent_name, demanded[len(jobs) :])
        jobs = [job for job in jobs if job.add.id not in self._active_demand_ids]
        self._active_demand_ids.update(job.add.id for job in jobs)
        max_start_time = get_time() + SLOW_TRANSFER_SECONDS

        async def download_demanded(job: Job) -> None:
            bytes_per_second = self._node.downloader.meter.get_bytes_per_second() or INITIAL_BYTES_PER_SECOND
            is_slow = job.add.stored_size / bytes_per_second > SLOW_TRANSFER_SECONDS
            try:
                await self._download(job, Priority.PULL, lambda: is_slow and has_slow_upload(max_start_time))
            finally:
                self._active_demand_ids.discard(job.add.id)

        self._retry_worker_count += is_retry
        try:
            await gather_all(*map(download_demanded, jobs))
        finally:
            self._retry_worker_count -= is_retry
            self._queued.notify()

    def _take_group(self, jobs: Iterable[Job]) -> list[Job]:
        """Return the first of `jobs`, and more while they are small. Downloads that start together share requests."""
        group, free_bytes = [], min(MAX_GROUP_BYTES, GROUP_CACHE_FRACTION * self._node.cache.get_usable_bytes())
        for job in jobs:
            group.append(job)
            free_bytes -= job.add.size
            if not job.is_small or free_bytes <= 0 or len(group) == MAX_SEGMENT_BATCH_LENGTH:
                break
        return group

    def _find_next_agent(self) -> str | None:
        may_retry = self._retry_worker_count < RETRY_CONCURRENCY
        return next((name for name, jobs in self._demands.items() if may_retry or not jobs[0].attempt_count), None)

    async def prefetch_next(self, has_slow_upload: Callable[[float], bool]) -> None:
        await self._queued.wait_until(lambda: self.queue)
        if not self._mirror.rank_hubs():
            await asyncio.sleep(RETRY_SECONDS)
            return

        async def prefetch_job(job: Job) -> None:
            with self.queue.track_running([job]):
                is_finished = await self._download(job, self._get_priority(job.add), lambda: has_slow_upload(math.inf))
            if not is_finished and job.attempt_count + 1 < PREFETCH_ATTEMPT_COUNT:
                await asyncio.sleep(RETRY_SECONDS)
                self.queue.push(job._replace(attempt_count=job.attempt_count + 1))
                self._queued.notify()

        jobs = self._take_group(self.queue.drain(self._needs.get_prefetch_order()))
        # A pull downloads the others if they are needed after all. Waiting would block the later jobs.
        await gather_all(*(prefetch_job(job) for job in jobs if self._is_worth_prefetching(job.add)))

    def get_age_seconds(self, add: Add) -> float:
        return self._node.clock.get_time() - add.time

    def _get_priority(self, add: Add) -> Priority:
        is_late = self.get_age_seconds(add) > LATE_PREFETCH_SECONDS
        return min(self._needs.get_prefetch_priority(), Priority.LATE_PREFETCH if is_late else Priority.PREFETCH)

    async def _download(self, job: Job, priority: Priority, should_suspend: Callable[[], bool]) -> bool:
        """Bring a segment into the cache. Return False if that failed and a retry may succeed."""
        segment_id = job.add.id
        await self._outbox.changed.wait_until(lambda: segment_id not in self._outbox.entries, OWN_UPLOAD_WAIT_SECONDS)
        if not job.is_small:
            self._node.downloader.set_behind(self.get_age_seconds(job.add) > BEHIND_SECONDS)
        try:
            await self._node.fetcher.fetch_segment(segment_id, should_suspend, priority=priority)
        except ReplayHubError as error:
            logger.debug("Cannot download segment %s: %s", segment_id, error)
            now = get_time()
            self._retry_times.pop(segment_id, None)
            while self._retry_times and next(iter(self._retry_times.values())) <= now:
                del self._retry_times[next(iter(self._retry_times))]
            self._retry_times[segment_id] = now + RETRY_SECONDS
            self.fetched_positions.discard(job.position)
            self.failed_positions.add(job.position)
            self.deferred_positions.add(job.position)
            return not isinstance(error, UnavailableError)
        else:
            self.fetched_positions.add(job.position)
            self.failed_positions.discard(job.position)
            self.deferred_positions.discard(job.position)
            return True
        finally:
            self.download_ended.notify()

    def _is_worth_prefetching(self, add: Add) -> bool:
        if self.is_lost(add.id):
            return False
        if not self._needs.is_prefetch_wasted(add.id) and self._node.cache.has_space_for(get_cached_size(add), set()):
            return True  # Whoever needs it, which is a query.
        agent_names = self._needs.find_needing_agents(add.id)
        if not agent_names and self._needs.is_prefetch_wasted(add.id):
            return False
        return self._node.cache.has_space_for(get_cached_size(add), agent_names)
