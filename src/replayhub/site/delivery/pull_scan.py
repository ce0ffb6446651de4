"""The state of one pull: it finds an agent's unlearned segments in bounded memory, cached ones first."""

import itertools
import math
from collections import Counter
from collections.abc import Collection, Iterable, Iterator
from typing import NamedTuple

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.dot_sets import PullFilter
from replayhub.catalog.group_index import GroupIndex, iterate_newest, split_by_stream
from replayhub.catalog.records import Add
from replayhub.catalog.view import CatalogView
from replayhub.concurrency import get_time
from replayhub.site.agents.cursors import Cursor
from replayhub.site.catalog.lost_segments import LostSegments
from replayhub.site.delivery.demand import AgentDemand
from replayhub.site.delivery.fair_queue import RoundRobin
from replayhub.site.delivery.lost_positions import LostPositions
from replayhub.site.delivery.prefetch import Prefetcher
from replayhub.site.delivery.prefetch_queue import MAX_LAG_SECONDS, Job, get_cached_size
from replayhub.store.cache import SegmentCache
from replayhub.store.small_segments import MAX_BATCHED_SEGMENT_BYTES
from replayhub.transport.messages.agent import PullOrder

WINDOW_SIZE = 1024
MAX_LOOKAHEAD_COUNT = 32  # Of the segments that are too large for a batch.
LOOKAHEAD_CACHE_FRACTION = 0.125
EXACT_PENDING_COUNT = 10_000


class Candidate(NamedTuple):
    add: Add
    adds: dict[int, Add]  # All adds of the segment, by position.
    is_retry: bool  # Its latest download had failed when it entered the window.

    @property
    def positions(self) -> list[int]:
        return list(self.adds)

    @property
    def selected_position(self) -> int:
        """The position of `add`, which the pull's filter matches."""
        return next(position for position, add in self.adds.items() if add is self.add)


class PullScan:
    """Each position listed at the start is in one of: unexamined, the window, deferred, lost, skipped, delivered."""

    def __init__(
        self,
        catalog: CatalogView,
        cache: SegmentCache,
        prefetcher: Prefetcher,
        needs: AgentDemand,
        lost_ids: LostSegments,
        lost_positions: LostPositions,
        index: GroupIndex,
        cursor: Cursor,
        pull_filter: PullFilter,
        order: PullOrder = "oldest",
        previous: "PullScan | None" = None,
        *,
        include_own: bool,
        max_seconds: float | None = None,
    ) -> None:
        self.end_time = math.inf if max_seconds is None else get_time() + max_seconds
        self._include_own = include_own
        self.filter = pull_filter
        self.skipped = BitMap64()  # Positions that need no delivery under `filter`, and are not in the cursor yet.
        self.lost: BitMap64 = BitMap64()  # No hub has a copy. They stay unseen.
        # A later pull examines them again only if these values have changed.
        self._lost_conditions: object = pull_filter, lost_ids.removal_count, set(cursor.rejections)
        self._catalog = catalog
        self._cache = cache
        self._prefetcher = prefetcher
        self._needs = needs
        self._lost_ids = lost_ids
        self._agent_name = cursor.agent
        self._is_newest_first = order == "newest"
        self._round_robin: RoundRobin = previous._round_robin if previous else RoundRobin()
        self._listed: BitMap64 = catalog.add_positions.copy()
        self._arrived = self._listed - previous._listed if previous else self._listed  # Since the previous pull.
        self._active_groups: set[tuple[str, str]] = set()  # The tasks and sites of the examined arrivals.
        # One pull without an arrival may be jitter. A first pull counts the whole history as arrivals.
        self._earlier_groups = previous._active_groups if previous and not previous._is_first else set()
        self._is_first: bool = previous is None
        self._unexamined = self._listed - cursor.delivered.get_covered(pull_filter)
        if previous and previous._lost_conditions == self._lost_conditions:
            self.lost = (previous.lost & self._unexamined) - prefetcher.fetched_positions
        self.lost |= (
            lost_positions.select_unlearned(cursor, pull_filter) & self._unexamined
        ) - prefetcher.fetched_positions
        self._unexamined -= self.lost
        self._index = index
        self._needs_index = pull_filter != PullFilter() and len(self._unexamined) > WINDOW_SIZE
        self._fetched: BitMap64 = prefetcher.fetched_positions.copy()
        self._fetched_earlier = previous._fetched if previous else self._fetched  # Before the previous pull began.
        self._window: dict[str, Candidate] = {}  # In delivery order.
        # R17: their download failed. They wait here, also across pulls, until the other failed ones had their retry.
        self._deferred = self._unexamined & prefetcher.deferred_positions
        self._unexamined -= self._deferred
        self._overtaken_count = 0  # The candidates whose share of the latest batch went to later, cached ones.
        self._batch_bytes = 0  # Of the latest batch, which the agent has yet to read.
        self.retry_deferred()

    def __contains__(self, segment_id: str) -> bool:
        return segment_id in self._window

    @property
    def is_finished(self) -> bool:
        return not (self._unexamined or self._window or self._deferred)

    @property
    def is_skipping(self) -> bool:
        """Whether it left new segments behind, which the next arrivals will precede."""
        return self._is_newest_first and self._arrived.intersect(self._get_remaining())

    @property
    def has_arrivals(self) -> bool:
        return len(self._catalog.add_positions) > len(self._listed)

    def include_arrivals(self, cursor: Cursor) -> None:
        """Extend the pull to what was listed since its start."""
        arrivals = self._catalog.add_positions - self._listed
        self._listed |= arrivals
        self._arrived |= arrivals
        self._unexamined |= arrivals - cursor.delivered.get_covered(self.filter)

    def skip_segments(self, segment_ids: Iterable[str]) -> None:
        """Remove the candidates that the agent has rejected or published since they entered the window."""
        for segment_id in self._window.keys() & segment_ids:
            self.skipped.update(self._window.pop(segment_id).positions)

    def examine_next(self, cursor: Cursor) -> bool:
        """Move a bounded number of positions into the window. Return False if there was nothing to do."""
        if self._needs_index:
            if not self._index.load_next_block():
                self._needs_index = False
                self.skipped |= self._index.select_unmatched(self._unexamined, self.filter)
                self._unexamined -= self.skipped
            return True
        fetched = BitMap64() if self._is_newest_first else self._unexamined & self._prefetcher.fetched_positions
        failed = self._unexamined & self._prefetcher.failed_positions
        positions = _take_oldest(fetched)
        # Untried and failed segments each have a share of the window, so that no kind can keep another out of it.
        counts = Counter(
            item.is_retry for key, item in self._window.items() if self._is_newest_first or key not in self._cache
        )
        for is_retry, group in (False, self._unexamined - fetched - failed), (True, failed):
            if counts[is_retry] < WINDOW_SIZE // 2:
                positions |= self._take_newest(group) if self._is_newest_first else _take_oldest(group)
        if not positions:
            return False
        candidates, skipped = self._classify_positions(cursor, positions)
        self.skipped |= skipped
        self._unexamined -= skipped
        for segment_id, candidate in candidates.items():
            is_evicted = segment_id not in self._cache and any(position in fetched for position in candidate.adds)
            if len(self._window) < WINDOW_SIZE or not is_evicted:
                self._window[segment_id] = candidate
                self._unexamined -= BitMap64(candidate.positions)
            else:
                self._prefetcher.fetched_positions -= BitMap64(candidate.positions)
        by_time = sorted(
            self._window.values(), key=lambda item: (item.add.time, item.positions), reverse=self._is_newest_first
        )
        self._window = {
            item.add.id: item
            for tier in self._split_superseded(by_time)
            for item in self._round_robin.interleave_groups(tier, lambda item: item.add)
        }
        return True

    def _split_superseded(self, items: list[Candidate]) -> tuple[list[Candidate], list[Candidate]]:
        """In newest order, a group with arrivals for this or the previous pull supplies its earlier segments last.

        Otherwise a group with few arrivals would fill its share with stale segments while others have fresh ones.
        """
        tiers: tuple[list[Candidate], list[Candidate]] = [], []
        for item in items:
            group, is_fresh = (item.add.task, item.add.site), item.selected_position in self._arrived
            if is_fresh:
                self._active_groups.add(group)
            is_active = group in self._active_groups or group in self._earlier_groups
            tiers[self._is_newest_first and is_active and not is_fresh].append(item)
        return tiers

    def _take_newest(self, positions: BitMap64) -> BitMap64:
        return BitMap64(itertools.islice(iterate_newest(self._catalog, positions), WINDOW_SIZE))

    def _classify_positions(self, cursor: Cursor, positions: BitMap64) -> tuple[dict[str, Candidate], BitMap64]:
        """Return the segments at `positions` that the agent must be handed, and the remaining positions."""
        adds = self._catalog.read_adds(list(positions))
        selected = {position: add for position, add in adds.items() if self.filter.matches(add)}
        adds_by_id = self._catalog.look_up(add.id for add in selected.values()).adds
        for position, add in selected.items():  # A lost index entry must not make the pull skip a segment.
            adds_by_id.setdefault(add.id, {})[position] = add
        candidates = {}
        for segment_id in self._needs.select_needed(cursor, adds_by_id, include_own=self._include_own):
            first_add = min(filter(self.filter.matches, adds_by_id[segment_id].values()), key=lambda add: add.time)
            is_retry = any(position in self._prefetcher.failed_positions for position in adds_by_id[segment_id])
            candidates[segment_id] = Candidate(first_add, adds_by_id[segment_id], is_retry)
        needed = BitMap64([position for candidate in candidates.values() for position in candidate.positions])
        return candidates, positions - needed

    def list_ready(self, limit: int) -> dict[str, Candidate]:
        """Return the first candidates whose verified bytes are cached. A pruned segment never is (R8)."""
        select = itertools.takewhile if self._is_newest_first else filter  # Old cached segments must not overtake.
        items = ((key, item) for key, item in self._window.items() if not item.is_retry or self._cache.is_ready(key))
        ready = dict(itertools.islice(select(lambda item: self._cache.is_ready(item[0]), items), limit))
        if not ready and self._is_newest_first and self.end_time < math.inf:
            # On a slow link, a newer segment arrives before each download ends. So those that just ended may overtake.
            recent = self._prefetcher.fetched_positions - self._fetched_earlier
            items = ((key, item) for key, item in self._window.items() if any(map(recent.__contains__, item.adds)))
            ready = dict(itertools.islice((item for item in items if self._cache.is_ready(item[0])), limit))
        return ready

    def mark_delivered(self, segment_ids: Collection[str]) -> None:
        self.skipped = BitMap64()
        self._overtaken_count = sum(key not in segment_ids for key in itertools.islice(self._window, len(segment_ids)))
        self._batch_bytes = sum(get_cached_size(self._window[segment_id].add) for segment_id in segment_ids)
        for segment_id in segment_ids:
            self._round_robin.record_delivery(self._window.pop(segment_id).add)

    def request_downloads(self, limit: int) -> None:
        """Defer the candidates whose download has failed, and request the next ones, as far as the cache allows."""
        for segment_id in [key for key in self._window if key in self._lost_ids and key not in self._cache]:
            self.lost.add(self._window.pop(segment_id).selected_position)
        for segment_id in list(filter(self._prefetcher.has_failed_recently, self._window)):
            self._deferred.update(self._window.pop(segment_id).positions)
        jobs: list[Job] = []
        job_bytes, usable_bytes = 0, self._cache.get_usable_bytes()
        # Overtaken candidates are downloaded for the next pull, or cached ones could fill every batch.
        for candidate in self._generate_uncached(limit + self._overtaken_count):
            job_bytes += get_cached_size(candidate.add)
            if self._batch_bytes > max(0, usable_bytes - job_bytes) and len(jobs) >= self._overtaken_count:
                break  # The download would evict a part of the batch.
            jobs.append(Job(next(iter(candidate.adds)), candidate.add, attempt_count=int(candidate.is_retry)))
            if job_bytes >= usable_bytes * LOOKAHEAD_CACHE_FRACTION:
                break
        self._prefetcher.request_downloads(self._agent_name, jobs)

    def _generate_uncached(self, limit: int) -> Iterator[Candidate]:
        """Yield up to `limit` candidates that need a download, and then as many whose download has failed before."""
        candidates = self._order_downloads(limit)
        for is_retry in False, True:
            group = (item for item in candidates if item.is_retry == is_retry)
            upcoming = itertools.islice(group, limit if self._is_newest_first else None)
            uncached = (item for item in upcoming if not self._cache.is_ready(item.add.id))
            large_count = 0
            for item in itertools.islice(uncached, limit):
                yield item
                if (large_count := large_count + (item.add.size > MAX_BATCHED_SEGMENT_BYTES)) == MAX_LOOKAHEAD_COUNT:
                    break

    def _order_downloads(self, limit: int) -> Collection[Candidate]:
        """While the site keeps up, a pull of the whole backlog follows the prefetch: all its agents need the oldest.

        Any other pull may end before its backlog does, so it downloads in its balanced order of delivery.
        """
        if not self._is_newest_first and self.end_time == math.inf:
            uncached = (item for key, item in self._window.items() if not self._cache.is_ready(key))
            by_time = sorted(uncached, key=lambda item: item.add.time)
            if 0 < len(by_time) <= limit and self._prefetcher.get_age_seconds(by_time[0].add) <= MAX_LAG_SECONDS:
                return by_time
        return self._window.values()

    def retry_deferred(self) -> None:
        """Start the next pass over the failed segments, unless the present one has some left."""
        has_retries = any(item.is_retry and key not in self._cache for key, item in self._window.items())
        if not (has_retries or self._unexamined.intersect(self._prefetcher.failed_positions)):
            self._prefetcher.deferred_positions -= self._deferred
            self._unexamined |= self._deferred
            self._deferred = BitMap64()

    def count_pending(self, cursor: Cursor) -> int:
        positions = self._get_remaining() | self.lost
        candidates, _ = self._classify_positions(cursor, positions[:EXACT_PENDING_COUNT])
        return len(candidates) + max(0, len(positions) - EXACT_PENDING_COUNT)

    def _get_remaining(self) -> BitMap64:
        return self._unexamined | self._deferred | BitMap64([item.selected_position for item in self._window.values()])


def _take_oldest(positions: BitMap64) -> BitMap64:
    """Return about WINDOW_SIZE of `positions`: the oldest of each stream, so that every hub's sites are represented."""
    if len(positions) <= WINDOW_SIZE:
        return positions.copy()
    streams = split_by_stream(positions)
    share = max(1, WINDOW_SIZE // len(streams))
    return BitMap64([positions[index] for indexes in streams for index in indexes[:share]])
