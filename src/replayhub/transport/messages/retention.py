"""Messages with which hubs check each other's decisions about storage caps (R10).

The receiver of a request forwards it to `relay_names`, and returns their answers by hub name in `relayed_answers`.
"""

import msgspec

from replayhub.catalog.vectors import Heads
from replayhub.transport.messages.base import Count, Names, Request, SegmentIds

Ballot = tuple[Count, Count]  # A round number, and a nonce that makes the ballot unique.


class CapsConfirmation(msgspec.Struct):
    stored_heads: Heads  # Pending records included.
    relayed_answers: dict[str, "CapsConfirmation"] = {}


class ConfirmCurrentCaps(Request[CapsConfirmation]):
    """Succeeds if the hub is ready, has published its configured cap, and knows exactly `caps`."""

    caps: dict[str, Count | None]
    relay_names: Names = []


class CapPruneVote(msgspec.Struct):
    promised_ballot: Ballot = (0, 0)
    accepted_ballot: Ballot = (0, 0)
    accepted_ids: SegmentIds = []
    incarnation: Count = 0  # Of the process that answers. It is not stored.
    relayed_answers: dict[str, "CapPruneVote"] = {}


class PrepareCapPrune(Request[CapPruneVote]):
    """Asks the hub to accept no ballot below `ballot`, and for the victims that it accepted last."""

    ballot: Ballot
    relay_names: Names = []


class CapPruneConfirmation(msgspec.Struct):
    ids: list[str]
    unlearned_ids: list[str]  # Those of `ids` that the hub does not know every active agent to have committed.
    incarnation: Count
    relayed_answers: dict[str, "CapPruneConfirmation"] = {}


class AcceptCapPrune(Request[CapPruneConfirmation]):
    """Asks the hub to store `ids` as the next victims, and which of them, in order, its catalog requires to prune."""

    ballot: Ballot
    ids: SegmentIds
    prune_vector_hash: str  # Of the prunes that the sender has applied. A hub that has applied others accepts nothing.
    relay_names: Names = []
