"""Messages of the quorum sync (Q1). The receiver of a request forwards it to `relay_names`."""

from collections.abc import Iterable
from typing import Annotated, Literal

import msgspec

from replayhub.catalog.settings import VoterSet
from replayhub.catalog.vectors import Heads
from replayhub.names import Name
from replayhub.transport.messages.base import Count, Empty, Names, Request
from replayhub.transport.messages.replication import ReportCopy, SiteReport
from replayhub.transport.messages.retention import CapPruneVote
from replayhub.transport.messages.sync import DiskVersion, HubState, VoterState

MAX_EPOCH_COUNT = 32  # Hubs and sites keep only the highest epochs of a site.


class QuorumAnswer(msgspec.Struct):
    incarnation: Count
    state: VoterState
    heads: Heads  # Of the records in effect.
    vote: CapPruneVote | None = None  # For `needs_vote`.
    relayed_answers: dict[str, "QuorumAnswer"] = {}


class JoinQuorum(Request[QuorumAnswer]):
    """Succeeds once the hub has committed the records up to `heads`, which anti-entropy brings."""

    heads: Heads
    needs_vote: bool = False
    relay_names: Names = []


class ConfirmChanges(Request[list[str]]):
    """Returns no names once a majority stores every prune and setting in effect at the hub, or else the absent hubs."""


class Epoch(msgspec.Struct, frozen=True, order=True, array_like=True):
    """One attempt of a site's process to start (Q3). The process uses `number` only once it is confirmed."""

    number: Count
    incarnation: Count


Epochs = Annotated[list[Epoch], msgspec.Meta(max_length=MAX_EPOCH_COUNT)]


def select_highest_epochs(epochs: Iterable[Epoch]) -> list[Epoch]:
    return sorted(set(epochs))[-MAX_EPOCH_COUNT:]


class SiteState(msgspec.Struct):
    incarnation: Count
    state: VoterState  # It is "started" only once the hub has also copied the reports and epochs of a quorum.
    epochs: Epochs
    report_version: tuple[Count, Count] | None  # Of a valid report.
    first_voters: VoterSet | None  # They are in the hubs' node.json, and in no record.
    heads: Heads  # Of the settings in effect. For "start", of all records in effect. For "coverage", pending ones too.
    # Of a hub and its `relayed_answers`, only the one with the latest report has `report` or `report_copy`.
    report: SiteReport | None = None  # For "start".
    seal: DiskVersion | None = None  # For "start".
    hub: HubState | None = None  # For "coverage".
    report_copy: ReportCopy | None = None  # For "transfer".
    relayed_answers: dict[str, "SiteState"] = {}


class SyncSiteState(Request[SiteState]):
    """One round of a quorum sync of a site's state. A site may name only itself, and may not ask for a "transfer"."""

    site: Name
    purpose: Literal["confirm", "start", "coverage", "transfer"] = "confirm"
    new_epochs: Epochs = []  # The hub stores them before it answers.
    relay_names: Names = []


class CopySiteEpochs(Request[dict[Name, Epochs]]):
    """Asks a peer for the epochs of every site."""


class StoreSeal(Request[Empty]):
    """States that a process of the requesting site has stopped at `version` (Q7)."""

    version: DiskVersion
