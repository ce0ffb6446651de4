"""What the sites have published and transferred. Only operators may ask, because the answers name every site."""

from collections.abc import Iterable
from typing import Annotated, Self

import msgspec

from replayhub.names import MAX_NAME_LENGTH
from replayhub.transport.messages.base import Empty, Request, Timestamp

UNKNOWN_LABEL = "(unknown)"  # For a segment that was never saved, or was pruned at once. It is not a valid name.
OPERATOR_LABEL = "(operator)"
SAMPLE_SECONDS = 10
MAX_HISTORY_SECONDS = 3600
MAX_COPIED_ROW_COUNT = 20_000

_Label = Annotated[str, msgspec.Meta(max_length=MAX_NAME_LENGTH)]
_Amount = Annotated[int, msgspec.Meta(ge=0, le=2**44)]  # SQLite's sums fail above 2**63.
TrafficRow = tuple[_Amount, _Label, _Label, _Amount, _Amount, _Amount]
"""The start of a sample, the site, the task, and the uploaded, downloaded and replicated bytes."""


class Usage(msgspec.Struct, gc=False):
    """The figures of one site and task. None stands for the sum of all sites, or of all tasks."""

    site: str | None = None
    task: str | None = None
    segment_count: int = 0  # The live segments that the site has published.
    decoded_bytes: int = 0
    stored_bytes: int = 0  # Of one copy.
    uploaded_bytes: int = 0  # From the site to hubs, including repeated and abandoned transfers.
    downloaded_bytes: int = 0  # From hubs to the site, whoever published the segments.
    replicated_bytes: int = 0  # Between hubs, of the segments that the site has published.

    @classmethod
    def from_parts(cls, site: str | None, task: str | None, parts: Iterable["Usage"]) -> Self:
        return cls(site, task, *map(sum, zip(*(msgspec.structs.astuple(part)[2:] for part in parts), strict=True)))


class UsagePage(msgspec.Struct):
    rows: list[Usage]
    next_page_token: str | None
    scanned_fraction: float = 1.0


class GetSegmentUsage(Request[UsagePage]):
    """Asks for the sums of the live segments that were saved at or after `since`. The caller adds up the pages."""

    since: Timestamp = 0.0
    page_token: str | None = None


class StoreTrafficCopy(Request[Empty]):
    """Gives a peer the sender's latest counts. Each is sent once, to one peer, so the copies can be added up."""

    rows: Annotated[list[TrafficRow], msgspec.Meta(max_length=MAX_COPIED_ROW_COUNT)]


class GetTrafficUsage(Request[dict[str, list[Usage]]]):
    """Asks for the transferred bytes by the hub that was the server: this one, and those whose copies it has."""

    since: Timestamp = 0.0


class TrafficSample(msgspec.Struct, array_like=True):
    time: int  # The start of SAMPLE_SECONDS, by the hub's clock.
    uploaded_bytes: int
    downloaded_bytes: int
    replicated_bytes: int


class GetTrafficHistory(Request[dict[str, list[TrafficSample]]]):
    """Like `GetTrafficUsage`, for the recent samples that have traffic."""

    duration_seconds: Annotated[int, msgspec.Meta(ge=0, le=MAX_HISTORY_SECONDS)] = MAX_HISTORY_SECONDS
