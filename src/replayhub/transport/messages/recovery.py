"""Messages with which a node finds out that its disk was rolled back, and when it has caught up again (R12, R16)."""

from typing import Annotated

import msgspec

from replayhub.catalog.vectors import Heads
from replayhub.names import Name
from replayhub.transport.messages.base import Count, Request
from replayhub.transport.messages.sync import DiskVersion

MAX_SUPERSEDED_COUNT = 64
MAX_STATE_COPY_COUNT = 8
MAX_INQUIRY_LIFETIME_SECONDS = 20.0


class DiskState(msgspec.Struct, frozen=True):
    version: DiskVersion
    # The generations whose acknowledgements a recovery of this disk has accounted for, oldest first.
    superseded_generations: Annotated[list[Count], msgspec.Meta(max_length=MAX_SUPERSEDED_COUNT)]


class WitnessedDisk(msgspec.Struct):
    stored: DiskState | None = None  # Before this request.
    synced: DiskVersion | None = None  # Of a hub: the version in its latest sync response to this one.
    copies: Annotated[list[DiskState], msgspec.Meta(max_length=MAX_STATE_COPY_COUNT)] = []  # From the hub's peers.


class SwapDiskState(Request[WitnessedDisk]):
    """Stores `state` for the requesting node, if the hub stores `expected` for it, or nothing."""

    state: DiskState
    expected: DiskState | None = None


class RelayDiskInquiry(Request[dict[str, WitnessedDisk]]):
    """Asks all hubs, through this one, what they have seen of the site's disk. Returns the answers so far, by hub."""

    nonce: Count  # Chosen by the site's process, so that no answer precedes its start.


class DiskInquiry(msgspec.Struct):
    node: Name
    nonce: Count
    lifetime_seconds: Annotated[float, msgspec.Meta(ge=0, le=MAX_INQUIRY_LIFETIME_SECONDS)]
    answers: dict[Name, WitnessedDisk]


class DiskEvidence(msgspec.Struct):
    states: dict[Name, DiskState]  # As the named nodes stored them at the sender.
    inquiries: list[DiskInquiry]
    # The sender's copies of the states that its peers store. Sent only for `needs_states`.
    copies: dict[Name, Annotated[list[DiskState], msgspec.Meta(max_length=MAX_STATE_COPY_COUNT)]] = {}


class ExchangeDiskEvidence(Request[DiskEvidence]):
    evidence: DiskEvidence
    needs_states: bool = False  # Otherwise, a hub that can dial the requester sends its states in its own requests.


class RemovalSync(msgspec.Struct):
    removed_names: list[str]  # The hubs after whose removal this one has read all of the peer's records.
    heads: Heads  # Covers those records.


class GetRemovalSync(Request[RemovalSync]):
    peer_name: Name
