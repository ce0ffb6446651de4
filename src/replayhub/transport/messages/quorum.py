"""Messages of the quorum sync (Q1). The receiver of a request forwards it to `relay_names`."""

from typing import Literal

import msgspec

from replayhub.catalog.vectors import Heads
from replayhub.transport.messages.base import Count, Names, Request

# Whether the process has completed a read. If it has not: whether it knows that its disk has lost data.
VoterState = Literal["started", "starting", "recovering"]


class QuorumAnswer(msgspec.Struct):
    incarnation: Count
    state: VoterState
    heads: Heads  # Of the records in effect.
    relayed_answers: dict[str, "QuorumAnswer"] = {}


class JoinQuorum(Request[QuorumAnswer]):
    """Succeeds once the hub has committed the records up to `heads`, which anti-entropy brings."""

    heads: Heads
    relay_names: Names = []


class ConfirmChanges(Request[list[str]]):
    """Returns no names once a majority stores every prune and setting in effect at the hub, or else the absent hubs."""
