"""Measures an agent's backlog, lag and uncommitted segments, in bounded time."""

import math

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.group_index import split_by_stream
from replayhub.catalog.records import decode_add
from replayhub.catalog.view import CatalogView
from replayhub.site.agents.cursors import Cursor

MAX_SAMPLE_SIZE = 4096  # The adds that one status reads, for all agents together.


def count_backlog(catalog: CatalogView, cursor: Cursor) -> int:
    """Return an upper bound, or 0 for an agent that has never pulled."""
    if cursor.last_pull_time is None:
        return 0
    return catalog.add_positions.difference_cardinality(cursor.delivered.get_scanned())


def measure_lag(catalog: CatalogView, cursor: Cursor, max_sample_size: int, now: float) -> float:
    """Return the age of the oldest live segment of the backlog. Pruned adds before it can make the result too low."""
    if cursor.last_pull_time is None:
        return 0.0
    backlog = catalog.add_positions - cursor.delivered.get_scanned()
    # Each stream is in the order of time, so its first live add is its oldest.
    streams, oldest_time = split_by_stream(backlog), now
    for indexes in streams[:max_sample_size]:
        step = math.ceil(len(indexes) / max(1, max_sample_size // len(streams)))
        for position in (backlog[index] for index in indexes[::step]):
            if body := catalog.read_intact([position]).get(position):
                oldest_time = min(oldest_time, decode_add(body).time)
                break
    return now - oldest_time


def count_uncommitted(catalog: CatalogView, cursor: Cursor, max_sample_size: int) -> int:
    """The result is an estimate if filtered pulls have passed more than `max_sample_size` adds since the commit."""
    delivered, committed = cursor.delivered, cursor.committed
    unfiltered = delivered.any_task - committed.any_task - committed.get_scanned()
    # An entry of `by_task` includes positions of other tasks and sites, so only their adds identify its members.
    differences = (positions - committed.by_task.get(key, BitMap64()) for key, positions in delivered.by_task.items())
    candidates = delivered.any_task.union(*differences) - committed.any_task - unfiltered
    candidates &= catalog.add_positions
    step = max(1, math.ceil(len(candidates) / max_sample_size))
    bodies = catalog.read_intact([candidates[index] for index in range(0, len(candidates), step)])
    adds = [{position: decode_add(body)} for position, body in bodies.items() if body]
    sampled_count = sum(delivered.contains_segment(add) and not committed.contains_segment(add) for add in adds)
    return len(unfiltered) + min(len(candidates), step * sampled_count)
