"""Follows the pages of a listing."""

import queue
import threading
from collections.abc import Callable, Iterator
from typing import NamedTuple, Protocol, TypeVar

import msgspec

from replayhub.client.connection import NodeConnection
from replayhub.transport.messages.agent import ListPruned
from replayhub.transport.messages.base import Request
from replayhub.transport.messages.status import ListSegments, SegmentEntry, SegmentPage

P = TypeVar("P", bound="Page")
FetchPage = Callable[[Request[P]], P]


class Page(Protocol):
    next_page_token: str | None


class PrunedSegment(NamedTuple):
    id: str
    reason: str


class PrunedSegments(list[PrunedSegment]):
    """Pruned segments, and the `position` from which to list the next ones."""

    position: str


def iterate_pages(call: FetchPage[P], request: Request[P]) -> Iterator[P]:
    """Repeat `request` with the `page_token` from each response, until the last page."""
    while True:
        yield (page := call(request))
        if page.next_page_token is None:
            return
        request = msgspec.structs.replace(request, page_token=page.next_page_token)


def iterate_segments(call: FetchPage[SegmentPage], request: ListSegments) -> Iterator[SegmentEntry]:
    for page in iterate_pages(call, request):
        yield from page.segments


def prefetch_pages(call: FetchPage[SegmentPage], request: ListSegments) -> Iterator[SegmentPage]:
    """Request each page while the caller processes the previous one. The thread is a daemon, and delays no exit."""
    outcomes: queue.Queue[SegmentPage | Exception | None] = queue.Queue(1)

    def fetch_pages() -> None:
        try:
            for page in iterate_pages(call, request):
                outcomes.put(page)
            outcomes.put(None)
        except Exception as error:
            outcomes.put(error)

    threading.Thread(target=fetch_pages, daemon=True).start()
    while (outcome := outcomes.get()) is not None:
        if isinstance(outcome, Exception):
            raise outcome
        yield outcome


def list_pruned(connection: NodeConnection, since: str | None) -> PrunedSegments:
    reasons: dict[str, str] = {}  # Two hubs can prune one segment concurrently.
    while True:
        page = connection.call(ListPruned(since))
        reasons.update((segment_id, prune.reason) for prune in page.prunes for segment_id in prune.ids)
        since = page.position
        if page.is_complete:
            result = PrunedSegments(map(PrunedSegment._make, reasons.items()))
            result.position = since
            return result
