"""The state of one pull: it finds an agent's unlearned segments in bounded memory, cached ones first."""

import itertools
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.records import Add
from replayhub.catalog.rows import create_position, split_position
from replayhub.node.base import Node
from replayhub.site.balanced_queue import BalancedQueue
from replayhub.site.cursors import Cursor
from replayhub.site.prefetch import Prefetcher

WINDOW_SIZE = 1024
MAX_LOOKAHEAD_COUNT = 32
LOOKAHEAD_CACHE_FRACTION = 0.125
EXACT_PENDING_COUNT = 10_000


class Candidate(NamedTuple):
    add: Add
    positions: list[int]  # Of all adds of the segment.


class PullScan:
    """Each position listed at the start is in one of: unexamined, the window, deferred, `skipped`, or delivered."""

    def __init__(
        self,
        node: Node,
        prefetcher: Prefetcher,
        find_published: Callable[[str, Iterable[str]], set[str]],
        cursor: Cursor,
        tasks: Sequence[str] | None,
    ) -> None:
        self.tasks = tasks
        self.skipped = BitMap64()  # Positions that need no delivery under `tasks`, and are not in the cursor yet.
        self._node = node
        self._prefetcher = prefetcher
        self._find_published = find_published
        self._unexamined = node.catalog.add_positions - cursor.delivered.get_covered(tasks)
        self._window: dict[str, Candidate] = {}  # In delivery order.
        self._deferred = BitMap64()  # R17: their download failed. They wait here, so that they block nothing else.

    @property
    def is_finished(self) -> bool:
        return not (self._unexamined or self._window or self._deferred)

    def examine_next(self, cursor: Cursor) -> bool:
        """Move a bounded number of positions into the window. Return False if there was nothing to do."""
        positions = (self._unexamined & self._prefetcher.fetched_positions)[:WINDOW_SIZE]
        if not positions and len(self._window) < WINDOW_SIZE // 2:
            positions = _take_from_each_stream(self._unexamined, WINDOW_SIZE)
        if not positions:
            return False
        candidates, skipped = self._classify_positions(cursor, positions)
        self.skipped |= skipped
        self._unexamined -= skipped
        for segment_id, candidate in candidates.items():
            if len(self._window) < WINDOW_SIZE or segment_id in self._node.cache:
                self._window[segment_id] = candidate
                self._unexamined -= BitMap64(candidate.positions)
            else:
                self._prefetcher.fetched_positions -= BitMap64(candidate.positions)
        queue: BalancedQueue[tuple[str, Candidate]] = BalancedQueue()
        for item in sorted(self._window.items(), key=lambda item: item[1].add.time):
            queue.push(item[1].add.task, item[1].add.site, item)
        self._window = dict(queue.drain())
        return True

    def _classify_positions(self, cursor: Cursor, positions: BitMap64) -> tuple[dict[str, Candidate], BitMap64]:
        """Return the segments at `positions` that the agent must be handed, and the remaining positions."""
        adds = self._node.catalog.read_adds(list(positions))
        selected = {position: add for position, add in adds.items() if self.tasks is None or add.task in self.tasks}
        adds_by_id = self._node.catalog.look_up(add.id for add in selected.values()).adds
        for position, add in selected.items():  # A lost index entry must not make the pull skip a segment.
            adds_by_id.setdefault(add.id, {})[position] = add
        published_ids = self._find_published(cursor.agent, adds_by_id)
        candidates = {}
        for segment_id, segment_adds in adds_by_id.items():
            add = next(iter(segment_adds.values()))
            is_own = segment_id in published_ids or any(
                other.agent == cursor.agent and other.site == self._node.name for other in segment_adds.values()
            )
            # R14: one dot of a segment stands for all of them, so a duplicate add causes no second delivery.
            if not (is_own or segment_id in cursor.rejections or cursor.delivered.contains_any(segment_adds, add.task)):
                candidates[segment_id] = Candidate(add, list(segment_adds))
        needed = BitMap64([position for candidate in candidates.values() for position in candidate.positions])
        return candidates, positions - needed

    def list_ready(self, limit: int) -> dict[str, Candidate]:
        """Return the first candidates whose verified bytes are cached. A pruned segment never is (R8)."""
        ready = (item for item in self._window.items() if self._node.cache.is_ready(item[0]))
        return dict(itertools.islice(ready, limit))

    def mark_delivered(self, segment_ids: Iterable[str]) -> None:
        self.skipped = BitMap64()
        for segment_id in segment_ids:
            del self._window[segment_id]

    def request_downloads(self, limit: int) -> None:
        """Defer the candidates whose download has failed, and request the next ones, as far as the cache allows."""
        for segment_id in list(filter(self._prefetcher.has_failed_recently, self._window)):
            self._deferred.update(self._window.pop(segment_id).positions)
        remaining_bytes = self._node.cache.get_capacity_bytes() * LOOKAHEAD_CACHE_FRACTION
        uncached = (candidate for key, candidate in self._window.items() if not self._node.cache.is_ready(key))
        for candidate in itertools.islice(uncached, min(limit, MAX_LOOKAHEAD_COUNT)):
            self._prefetcher.request_download(candidate.positions[0], candidate.add)
            remaining_bytes -= candidate.add.size
            if remaining_bytes <= 0:
                return

    def retry_deferred(self) -> None:
        if not self._unexamined:
            self._unexamined, self._deferred = self._deferred, BitMap64()

    def count_pending(self, cursor: Cursor) -> int:
        window_positions = BitMap64([candidate.positions[0] for candidate in self._window.values()])
        positions = self._unexamined | self._deferred | window_positions
        candidates, _ = self._classify_positions(cursor, positions[:EXACT_PENDING_COUNT])
        return len(candidates) + max(0, len(positions) - EXACT_PENDING_COUNT)


def _take_from_each_stream(positions: BitMap64, count: int) -> BitMap64:
    """Return about `count` of `positions`: the oldest of each stream, so that every hub's sites are represented."""
    if len(positions) <= count:
        return positions.copy()
    starts = [0]
    while (first := next(positions.iter_equal_or_larger(starts[-1]), None)) is not None:
        starts.append(create_position(split_position(first)[0] + 1, 0))
    share = max(1, count // (len(starts) - 1))
    return BitMap64(
        [item for start in starts for item in itertools.islice(positions.iter_equal_or_larger(start), share)]
    )
