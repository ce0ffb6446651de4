"""Messages with which hubs check each other's decisions about storage caps (R10)."""

import msgspec

from replayhub.transport.messages.base import Count, Request, SegmentIds


class ConfirmCaps(Request[bool]):
    """Asks whether the hub knows exactly `caps`, and whether they would prune nothing more from its catalog."""

    caps: dict[str, Count | None]


class CapPruneConfirmation(msgspec.Struct):
    ids: list[str]
    unlearned_ids: list[str]  # Those of `ids` that the hub does not know every active agent to have committed.


class ConfirmCapPrune(Request[CapPruneConfirmation]):
    """Asks which of `ids`, taken in order, the hub's own catalog and settings require to be pruned."""

    ids: SegmentIds
    prune_vector_hash: str  # Of the prunes that the sender has applied. A hub that has applied others confirms nothing.
