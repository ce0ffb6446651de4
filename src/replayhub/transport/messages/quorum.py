"""Messages of the quorum sync (Q1). The receiver of a request forwards it to `relay_names`."""

import msgspec

from replayhub.catalog.settings import VoterSet
from replayhub.catalog.vectors import Heads
from replayhub.transport.messages.base import Count, Empty, Names, Request
from replayhub.transport.messages.replication import SiteReport
from replayhub.transport.messages.sync import DiskVersion, VoterState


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


class SiteState(msgspec.Struct):
    incarnation: Count
    state: VoterState  # It is "started" only once the hub has also copied the reports of a quorum.
    heads: Heads  # Of the records in effect.
    report: SiteReport | None
    seal: DiskVersion | None
    first_voters: VoterSet | None  # They are in the hubs' node.json, and in no record.


class ReadSiteState(Request[SiteState]):
    """Asks one hub for its part of the requesting site's read. It is not forwarded."""


class StoreSeal(Request[Empty]):
    """States that a process of the requesting site has stopped at `version` (Q7)."""

    version: DiskVersion


class ConfirmSiteEpoch(Request[Empty]):
    """Succeeds once a majority stores an epoch of the requesting site that is at least `number`."""

    number: Count
