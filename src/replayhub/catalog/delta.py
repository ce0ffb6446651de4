"""Selects the records that another node lacks."""

from collections.abc import Mapping

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.records import MAX_IDS_PER_PRUNE, Kind, Run, count_ids, get_kind


def _list_lagging_streams(offered_heads: Mapping[int, int], receiver_heads: Mapping[int, int]) -> list[int]:
    """Return the streams in which the receiver is behind: settings, then prunes, then adds."""
    if offered_heads == receiver_heads:
        return []
    lagging = (stream for stream, head in offered_heads.items() if head > receiver_heads.get(stream, 0))
    return sorted(lagging, key=get_kind)


def read_delta(
    catalog: Catalog, offered_heads: Mapping[int, int], receiver_heads: Mapping[int, int], id_limit: int
) -> tuple[list[Run], bool]:
    """Return runs with about `id_limit` segment IDs at most, and whether they bring the receiver up to date.

    R9: the runs are read from one snapshot, and a batch reaches the adds only once it holds every missing prune.
    """
    runs = []
    remaining = id_limit
    for stream in _list_lagging_streams(offered_heads, receiver_heads):
        is_prune = get_kind(stream) == Kind.PRUNE
        sent_head = receiver_heads.get(stream, 0)
        run = Run(stream, sent_head + 1, [])
        while sent_head < offered_heads[stream] and remaining > 0:
            record_count = max(1, remaining // MAX_IDS_PER_PRUNE) if is_prune else remaining
            last_sequence = min(offered_heads[stream], sent_head + record_count)
            bodies = catalog.read_run(stream, sent_head + 1, last_sequence).bodies
            remaining -= count_ids(stream, bodies)
            run.bodies.extend(bodies)
            sent_head = last_sequence
        if run.bodies:
            runs.append(run)
        if sent_head < offered_heads[stream]:
            return runs, False
    return runs, True
