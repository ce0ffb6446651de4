"""Reads one page of a filtered listing. The index by task, site and time excludes most segments without a read."""

import math

from replayhub.catalog.dot_sets import PullFilter
from replayhub.catalog.group_blocks import TimeRange
from replayhub.catalog.group_index import GroupIndex
from replayhub.catalog.records import Add
from replayhub.catalog.view import PAGE_POSITION_COUNT, CatalogView
from replayhub.errors import InvalidRequestError
from replayhub.transport.messages.status import ListSegments


def list_page(
    catalog: CatalogView, index: GroupIndex, start_position: int, request: ListSegments
) -> tuple[list[Add], int | None]:
    """Return a page, possibly empty, with one matching add for each live segment, and the next page's start."""
    segment_filter, since, until = request.filter, request.filter.since, request.filter.until
    names = PullFilter(
        *(None if item is None else frozenset(item) for item in (segment_filter.tasks, segment_filter.sites))
    )
    times = TimeRange(-math.inf if since is None else since, math.inf if until is None else until)
    positions, next_position = index.select_candidates(start_position, PAGE_POSITION_COUNT, names, times)
    if not positions:
        return [], next_position
    adds, span = catalog.read_sorted_adds(positions), range(positions[0], positions[-1] + 1)
    if not (request.may_omit_uncertain or segment_filter.is_time_uncertain or since is until is None):
        # Without this refusal, the caller would report a complete recall.
        for add in catalog.select_listed_adds(
            adds, span, lambda add: not segment_filter.matches(add) and segment_filter.may_match(add)
        ).values():
            raise InvalidRequestError(
                f"The clocks disagreed when segment {add.id} was saved, so it may be in the time range. "
                "Set may_omit_uncertain and list such segments with is_time_uncertain, or select without a time."
            )
    return list(catalog.select_listed_adds(adds, span, segment_filter.matches).values()), next_position
