"""Hands segments to agents, each at most once as unseen (P3, R14)."""

import asyncio
import contextlib
import functools
import math
from dataclasses import replace

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.dot_sets import PullFilter
from replayhub.catalog.group_index import GroupIndex
from replayhub.catalog.records import Add
from replayhub.concurrency import get_time
from replayhub.errors import ConflictError
from replayhub.node.base import Node
from replayhub.site.agents.cursors import Cursor, CursorStore, Session
from replayhub.site.agents.sessions import SKIPPED_KEY, Sessions
from replayhub.site.catalog.lost_segments import LostSegments
from replayhub.site.delivery.batch_leases import BatchLeases
from replayhub.site.delivery.demand import AgentDemand
from replayhub.site.delivery.lost_positions import LostPositions
from replayhub.site.delivery.prefetch import RETRY_SECONDS, Prefetcher
from replayhub.site.delivery.pull_scan import Candidate, PullScan
from replayhub.site.delivery.pull_waits import PullWaits
from replayhub.store.cache import SegmentCache
from replayhub.transfer.events import Direction
from replayhub.transport.messages.agent import CountPending, Delivery, Pull, PullBatch, ReportProgress
from replayhub.transport.messages.base import Empty
from replayhub.transport.messages.status import SegmentEntry
from replayhub.transport.service import Principal

MIN_SCAN_SECONDS = 0.5  # For how long a request searches the catalog, even if its `wait_seconds` is shorter.


def create_delivery(cache: SegmentCache, entry: SegmentEntry, *, is_redelivered: bool = False) -> Delivery:
    path = cache.files.volume.get_path(entry.id)
    if cached := cache.get_trusted_entry(entry.id):
        return Delivery(entry, is_redelivered, path, cached.status.changed_ns, xxh3=cached.xxh3, memory=cached.memory)
    return Delivery(entry, is_redelivered, path, None)


class Deliverer:
    def __init__(
        self,
        node: Node,
        cursors: CursorStore,
        sessions: Sessions,
        prefetcher: Prefetcher,
        needs: AgentDemand,
        lost_ids: LostSegments,
        index: GroupIndex,
        leases: BatchLeases,
    ) -> None:
        self._leases = leases
        self._node = node
        self._cursors = cursors
        self._sessions = sessions
        self._prefetcher = prefetcher
        self._needs = needs
        prefetcher.is_lost = lambda segment_id: segment_id in lost_ids
        self._lost_positions = LostPositions(node.name, node.catalog, node.cache, lost_ids)
        self._create_scan = functools.partial(
            PullScan, node.catalog, node.cache, prefetcher, needs, lost_ids, self._lost_positions, index
        )
        self._scans: dict[str, tuple[Pull, PullScan]] = {}  # The first request and state of each agent's latest pull.
        self._failure_counts: dict[str, int] = {}  # `failed_transfer_count` at each agent's latest new pull or batch.

    async def handle_pull(self, _principal: Principal, request: Pull) -> PullBatch:
        await self._lost_positions.update_positions()
        waits = PullWaits(self._node.downloader.planner.links[Direction.DOWNLOAD])
        batch = await self._wait_for_batch(request, waits)
        batch.disk = self._node.disk.get_version()
        return waits.annotate_batch(batch)

    async def _wait_for_batch(self, request: Pull, waits: PullWaits) -> PullBatch:
        deadline, min_scan_end_time = get_time() + request.wait_seconds, get_time() + MIN_SCAN_SECONDS
        initial_progress, has_waited = self._node.fetcher.get_progress(), False
        while True:
            start_time = get_time()
            async with self._cursors.locks.hold(request.agent):
                cursor, session = self._sessions.get_session(request)
                if session.batch_number == request.batch_number:
                    with contextlib.suppress(ConflictError):  # A later pull may be the first to receive this batch.
                        self._get_scan(cursor, request)
                    return self._repeat_batch(cursor, session, PullFilter.from_names(request.tasks, request.sites))
                scan = self._get_scan(cursor, request)
                if get_time() >= scan.end_time:
                    scan.request_downloads(0)
                    return PullBatch([], is_finished=True, next_batch_number=request.batch_number)
                if request.wait_for_new:
                    scan.include_arrivals(cursor)
                scan.skip_segments(cursor.rejections)
                has_advanced = scan.examine_next(cursor)
                batch = scan.list_ready(request.limit)
                deliveries = await self._deliver_batch(cursor, request, scan, batch)
                scan.request_downloads(request.limit + request.lookahead_count - len(batch))
            wait_seconds = min(deadline, scan.end_time) - get_time()
            if not deliveries and scan.is_finished and request.wait_for_new and wait_seconds > 0:
                with waits.measure_idle():
                    await self._node.catalog.changed.wait_until(lambda: scan.has_arrivals, wait_seconds)  # noqa: B023
                continue
            is_late = get_time() >= (max(deadline, min_scan_end_time) if has_advanced else deadline)
            if deliveries or scan.is_finished or is_late:
                # A wait is followed by a retry of the failed segments. That is no progress, or no pull would time out.
                is_searching = is_late and has_advanced and not has_waited
                has_progress = is_searching or self._has_progress(request.agent, scan, initial_progress)
                next_batch_number = request.batch_number + bool(deliveries)
                return PullBatch(deliveries, scan.is_finished, next_batch_number, len(scan.lost), has_progress)
            if has_advanced:
                await asyncio.sleep(0)
                if scan.lost:  # An upload takes many steps of the event loop, and each would wait for a whole window.
                    await asyncio.sleep(min(get_time() - start_time, RETRY_SECONDS))
            else:
                with waits.measure_download():
                    await self._prefetcher.download_ended.wait(min(RETRY_SECONDS, wait_seconds))
                scan.retry_deferred()
                has_waited = True

    def _has_progress(self, agent_name: str, scan: PullScan, initial_progress: dict[str, int]) -> bool:
        """After a failed transfer, only a delivery counts. Transfers that keep failing would never let a pull end."""
        fetcher = self._node.fetcher
        return fetcher.failed_transfer_count == self._failure_counts[agent_name] and any(
            key in scan and size > initial_progress.get(key, 0) for key, size in fetcher.get_progress().items()
        )

    def _get_scan(self, cursor: Cursor, request: Pull) -> PullScan:
        pull_filter = PullFilter.from_names(request.tasks, request.sites)
        first, previous = self._scans.get(request.agent, (None, None))
        if first and previous and first.session == request.session:
            if request.pull_number < first.pull_number:
                raise ConflictError(f"Pull {request.pull_number} ended when pull {first.pull_number} began.")
            if (request.pull_number, pull_filter, request.order) == (first.pull_number, previous.filter, first.order):
                return previous
        is_skipping = request.order == "newest" and previous is not None and previous.is_skipping
        self._needs.record_pull(request, pull_filter, is_skipping=is_skipping)
        scan = self._create_scan(
            cursor,
            pull_filter,
            request.order,
            previous,
            include_own=request.include_own,
            max_seconds=request.max_seconds,
        )
        self._scans[request.agent] = request, scan
        self._failure_counts[request.agent] = self._node.fetcher.failed_transfer_count
        return scan

    async def _deliver_batch(
        self, cursor: Cursor, request: Pull, scan: PullScan, batch: dict[str, Candidate]
    ) -> list[Delivery]:
        flags = {key: self._cursors.may_be_handed(cursor, item.adds) for key, item in batch.items()}
        positions = scan.skipped | BitMap64([position for item in batch.values() for position in item.positions])
        never_handed = scan.skipped & cursor.handed.by_task.get(SKIPPED_KEY, BitMap64())
        cursor = replace(
            cursor,
            handed=cursor.handed.with_positions(positions - never_handed, scan.filter),
            delivered=cursor.delivered.with_positions(positions, scan.filter),
            last_pull_time=self._node.environment.get_wall_time(),
        )
        self._needs.record_batch(cursor.agent, batch)
        if batch:
            self._failure_counts[request.agent] = self._node.fetcher.failed_transfer_count
            # R14: `handed` is durable before the response exists, so no crash can present these as unseen again. The
            # batch is stored with it, so a lost response can be repeated to the same process instead.
            await self._cursors.save([replace(cursor, session=Session(request.session, request.batch_number, flags))])
        else:
            self._cursors.by_agent[cursor.agent] = cursor  # Skipped positions need no write: a later scan finds them.
        scan.mark_delivered(batch)
        deliveries = [self._create_delivery(item.add, is_redelivered=flags[key]) for key, item in batch.items()]
        self._leases.grant_lease(cursor.agent, deliveries)
        return deliveries

    def _repeat_batch(self, cursor: Cursor, session: Session, pull_filter: PullFilter) -> PullBatch:
        def rank_add(add: Add) -> tuple[bool, float]:
            return not pull_filter.matches(add), add.time  # `PullScan` selects the earliest add that matches.

        live = self._node.catalog.look_up(session.batch).adds
        deliveries = [
            self._create_delivery(min(live[segment_id].values(), key=rank_add), is_redelivered=is_redelivered)
            for segment_id, is_redelivered in session.batch.items()
            if segment_id in live and segment_id not in cursor.rejections
        ]
        return PullBatch(deliveries, is_finished=False, next_batch_number=session.batch_number + 1)

    def _create_delivery(self, add: Add, *, is_redelivered: bool) -> Delivery:
        return create_delivery(self._node.cache, SegmentEntry.from_add(add), is_redelivered=is_redelivered)

    def end_pull(self, agent_name: str) -> None:
        """Make the agent's open pull hand over nothing more, because its candidates may have been skipped."""
        if agent_name in self._scans:
            self._scans[agent_name][1].end_time = -math.inf
            self._prefetcher.request_downloads(agent_name, [])

    async def handle_report_progress(self, _principal: Principal, request: ReportProgress) -> Empty:
        async with self._cursors.locks.hold(request.agent):
            await self._sessions.apply_progress(request)
            if request.agent in self._scans:
                self._scans[request.agent][1].skip_segments(request.published_ids)
            return Empty()

    async def handle_count_pending(self, _principal: Principal, request: CountPending) -> int:
        is_ready = self._node.is_ready  # Before the start, this disk's cursor gives an estimate.
        cursor = self._sessions.get_session(request)[0] if is_ready else self._cursors.get_or_create(request.agent)
        first_request, scan = self._scans.get(request.agent, (None, None))
        if not (first_request and scan and first_request.session == request.session):
            pull_filter = PullFilter.from_names(request.tasks, request.sites)
            scan = self._create_scan(cursor, pull_filter, include_own=request.include_own)
        return scan.count_pending(cursor)
