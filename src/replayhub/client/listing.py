"""Follows the pages of a listing."""

from collections.abc import Callable, Iterator
from typing import NamedTuple

import msgspec

from replayhub.client.connection import SiteConnection
from replayhub.transport.messages.agent import ListPruned
from replayhub.transport.messages.status import ListSegments, SegmentEntry, SegmentPage


class PrunedSegment(NamedTuple):
    id: str
    reason: str


class PrunedSegments(list[PrunedSegment]):
    """Pruned segments, and the `position` from which to list the next ones."""

    position: str


def iterate_segments(call: Callable[[ListSegments], SegmentPage], request: ListSegments) -> Iterator[SegmentEntry]:
    while True:
        page = call(request)
        yield from page.segments
        if page.next_page_token is None:
            return
        request = msgspec.structs.replace(request, page_token=page.next_page_token)


def list_pruned(connection: SiteConnection, since: str | None) -> PrunedSegments:
    reasons: dict[str, str] = {}  # Two hubs can prune one segment concurrently.
    while True:
        page = connection.call(ListPruned(since))
        reasons.update((segment_id, prune.reason) for prune in page.prunes for segment_id in prune.ids)
        since = page.position
        if page.is_complete:
            result = PrunedSegments(map(PrunedSegment._make, reasons.items()))
            result.position = since
            return result
