"""The state of the sampled model's nodes and agents."""

from dataclasses import dataclass, field
from typing import NamedTuple

from tests.quorum_model.rules import STARTING


class ViolationError(Exception):
    pass


class AbortedError(Exception):
    """A request was refused or timed out. Hubs may still store its records."""


def select_records(records, *prefix):
    return frozenset(record for record in records if record[: len(prefix)] == prefix)


def select_values(records, kind):
    return {record[1] for record in records if record[0] == kind}


def list_segments(records):
    return select_values(records, "add") - select_values(records, "prune")


class Report(NamedTuple):
    """Q4: a site's agent state. `version` and `ticket` are (epoch, counter, process); the process only breaks ties."""

    version: tuple = (0, 0, 0)
    ticket: tuple = (0, 0, 0)
    cursor: frozenset = frozenset()
    rejected: frozenset = frozenset()
    discarded: frozenset = frozenset()
    owner: tuple | None = None  # The session of `ticket` and the ID of its open, if a start applied that open.
    pending_ids: frozenset = frozenset()  # Q10: the pending opens that have been applied or replaced.
    operation_ids: frozenset = frozenset()  # The operations that this state includes. Only the checker reads them.


class PendingOpen(NamedTuple):
    open_id: int
    period: int  # Shared memory has this value until the next start on the host.
    epoch: int  # Of the disk.


def select_latest(*reports):
    return max(reports, key=lambda report: report.version)


@dataclass(eq=False)
class Node:
    name: str
    disk: dict = field(default_factory=dict)  # The values are immutable, so a shallow copy is a snapshot.
    snapshots: list = field(default_factory=list)
    process: int | None = None  # None while the node is down.
    state: str = STARTING
    side: int = 0
    synced_hubs: set = field(default_factory=set)  # Those that this process has caught up with.
    # Only the checker reads these.
    has_loss: bool = False
    applied_prunes: set = field(default_factory=set)
    required_prunes: set = field(default_factory=set)  # Those that were confirmed before this process started.


@dataclass(eq=False)
class Site(Node):
    host: int = 0
    memory_seals: dict = field(default_factory=dict)  # By host. A rollback of the disk does not change them.
    initial_seal: tuple | None = None  # The one that proves the disk as this process found it.
    is_intact: bool = False  # Shared memory had that seal.
    memory_periods: dict = field(default_factory=dict)  # By host, like `memory_seals`.
    period: int = 0
    initial_epoch: int = 0
    direct_id: int | None = None  # The latest plain open or removal that this process received as a first request.
    waiting_ids: list = field(default_factory=list)  # The processes that have yet to repeat their pending open.
    learners: list = field(default_factory=list)
    checkpoints: list = field(default_factory=list)
    variant_state: object = None  # What a rejected alternative remembers from the start.
    # Only the checker reads these. Operation IDs rise in real time.
    operation_ids: set = field(default_factory=set)
    confirmed_ids: set = field(default_factory=set)
    lost_ids: set = field(default_factory=set)  # Unconfirmed operations that a disk loss has removed.
    open_ids: list = field(default_factory=list)  # Opens, loads and removals.
    deferred_hosts: dict = field(default_factory=dict)  # The host of each pending open.
    stale_periods: dict = field(default_factory=dict)  # Of the pending opens on a disk that lacks a used epoch.
    unordered_ids: set = field(default_factory=set)  # Those that lost their period, and those before a disk loss.
    moved_ids: set = field(default_factory=set)  # The pending opens that precede a start on another host.
    reset_id: int | None = None  # The latest operation that removed segments from `committed_model`.
    committed_model: frozenset = frozenset()
    rejection_ids: dict = field(default_factory=dict)
    discard_ids: dict = field(default_factory=dict)
    received: set = field(default_factory=set)
    listed: set = field(default_factory=set)
    used_epochs: set = field(default_factory=set)
    confirmed_version: tuple = (0, 0, 0)
    exempt_prefixes: tuple = ()  # The violations that a window of small networks permits from now on.


@dataclass(eq=False)
class Learner:
    """One process of the agent. `learned` is its model, which only the checker reads."""

    open_id: int
    ticket: tuple
    site_process: int
    cursor: frozenset  # The dots that it has learned.
    learned: frozenset
    committed: tuple  # `cursor` and `learned` at its last commit, open or load.
    delivered: frozenset = frozenset()  # The site's copy of `cursor` for this session.
    batch_id: int | None = None
