"""Messages with which a node finds out that its disk was rolled back, and when it has caught up again (R12, R16)."""

from typing import Annotated

import msgspec

from replayhub.catalog.vectors import Heads
from replayhub.names import Name
from replayhub.transport.messages.base import Count, Request
from replayhub.transport.messages.sync import DiskVersion

MAX_SUPERSEDED_COUNT = 64


class DiskState(msgspec.Struct, frozen=True):
    version: DiskVersion
    # The generations whose acknowledgements a recovery of this disk has accounted for, oldest first.
    superseded_generations: Annotated[list[Count], msgspec.Meta(max_length=MAX_SUPERSEDED_COUNT)]


class WitnessedDisk(msgspec.Struct):
    stored: DiskState | None = None  # Before this request.
    synced: DiskVersion | None = None  # Of a hub: the version in its latest sync response to this one.


class SwapDiskState(Request[WitnessedDisk]):
    """Stores `state` for the requesting node, if the hub stores `expected` for it, or nothing."""

    state: DiskState
    expected: DiskState | None = None


class RemovalSync(msgspec.Struct):
    removed_names: list[str]  # The hubs after whose removal this one has read all of the peer's records.
    heads: Heads  # Covers those records.


class GetRemovalSync(Request[RemovalSync]):
    peer_name: Name
