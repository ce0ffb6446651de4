"""Readers' requests to their site node. They need no session, and change no cursor."""

from typing import Annotated, Literal

import msgspec

from replayhub.names import Name, SegmentId
from replayhub.transport.messages.agent import Delivery
from replayhub.transport.messages.base import Count, Names, Request, SegmentIds, Ticket

MAX_SAMPLE_COUNT = 4096

BalanceField = Literal["task", "site"]


class LocateSegment(Request[Delivery]):
    """Describes a segment that is listed, or that was published at this site."""

    id: SegmentId
    agent: Name | None = None  # Set by a pull that now reads the segment. The cache need not keep it for that agent.
    ticket: Ticket = ""  # Of that pull. A site refuses that of a removed agent.


class FindExcluded(Request[list[str]]):
    """Returns those of `ids` that are pruned, or that `agent` has rejected."""

    ids: SegmentIds
    agent: Name | None = None
    may_be_incomplete: bool = False  # The site also answers before its start, from its present disk.


class SampleSegments(Request[list[Delivery]]):
    """Draws `count` live segments, split evenly by each field of `balance` in turn, or none if none is listed."""

    count: Annotated[int, msgspec.Meta(ge=0, le=MAX_SAMPLE_COUNT)]
    seed: Count
    balance: Annotated[list[BalanceField], msgspec.Meta(max_length=2)] = msgspec.field(
        default_factory=lambda: ["task", "site"]
    )
    tasks: Names | None = None
    agent: Name | None = None  # What this agent has rejected is not drawn.
    unavailable_ids: SegmentIds = []  # Their reads have failed. While only some hubs are down, others replace them.
    is_cached_only: bool = False  # Draws from the MAX_SAMPLE_COUNT segments that the site's cache has used last.
