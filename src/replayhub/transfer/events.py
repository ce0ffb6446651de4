"""The planner's interface: the events that it takes, and the instructions that it returns."""

import enum
from collections.abc import Hashable
from dataclasses import dataclass
from typing import NamedTuple


class Direction(enum.Enum):
    DOWNLOAD = enum.auto()
    UPLOAD = enum.auto()


class Priority(enum.IntEnum):
    """A lower value is served first. Transfers of one priority are served in the order in which they were added.

    Except with MOVE, a small file may overtake large ones (`RangeAssigner._assign_small_files`).
    """

    SAVE = enum.auto()  # Includes second copies.
    RESTORATION = enum.auto()
    PULL = enum.auto()
    LATE_PREFETCH = enum.auto()  # A site that is behind has the longest rounds, and a slow one cannot catch up.
    PREFETCH = enum.auto()
    MOVE = enum.auto()


class Failure(enum.Enum):
    BUSY = enum.auto()  # The peer cannot serve this range soon.
    INTERRUPTED = enum.auto()  # The connection failed or timed out.
    PERMANENT = enum.auto()  # The peer lacks this file, or will not accept it.


class Peer(NamedTuple):
    name: str
    round_trip_seconds: float = 0.0
    weight: float = 1.0  # A relay's share of the ranges.


class Version(NamedTuple):
    """Identifies the file that ranges belong to: `tag` is a download's ETag, or the name of an upload's receiver."""

    tag: str
    size: int


class Range(NamedTuple):
    id: int
    key: Hashable
    start: int
    stop: int


@dataclass(frozen=True, slots=True)
class AddTransfer:
    key: Hashable
    segment_id: str
    direction: Direction
    size: int  # For a download, the expected size. A hub's stored file may have another.
    priority: Priority
    hubs: tuple[Peer, ...]  # In order of preference.
    relays: tuple[Peer, ...] = ()  # May include this node, which then fetches its own ranges first.
    standby_names: frozenset[str] = frozenset()  # Hubs that get ranges only while no other one is healthy.
    is_growing: bool = False  # An upload of a file that is still arriving sends only what RangeReadable has reported.
    decoding_seconds: float = 0.0  # What an upload's commit may take longer than usual, since hubs decode the file.


@dataclass(frozen=True, slots=True)
class AddHub:
    """Offers an upload a further hub, or one that has failed. That hub is assumed to have none of the file."""

    key: Hashable
    hub: Peer


@dataclass(frozen=True, slots=True)
class RangeReadable:
    """`start` is a multiple of BLOCK_BYTES, and so is `stop` unless it is the file's size."""

    key: Hashable
    start: int
    stop: int


@dataclass(frozen=True, slots=True)
class SetPriority:
    key: Hashable
    priority: Priority


@dataclass(frozen=True, slots=True)
class SetPaused:
    """A paused transfer starts no range, and interrupts those whose response has begun."""

    key: Hashable
    is_paused: bool


@dataclass(frozen=True, slots=True)
class CancelTransfer:
    key: Hashable


@dataclass(frozen=True, slots=True)
class RangeCompleted:
    """The peer has sent or accepted the part of the range that lies within its file, which may be empty."""

    range_id: int
    version: Version | None = None  # Required for a download.
    wait_seconds: float = 0.0  # How long the range waited at the peer: for its bytes, its turn or its commit.
    is_committed: bool = False  # This range completed an upload, and its answer makes a commit unnecessary.
    disk_seconds: float = 0.0  # How long a write has been waiting for the disk of an upload's receiver.


@dataclass(frozen=True, slots=True)
class CommitPending:
    """The receiver of a commit has answered that it is still working on it."""

    range_id: int
    disk_seconds: float


@dataclass(frozen=True, slots=True)
class RangeFailed:
    range_id: int
    failure: Failure


@dataclass(frozen=True, slots=True)
class FileVerified:
    """Answers VerifyFile."""

    key: Hashable
    is_correct: bool


Event = (
    AddTransfer
    | AddHub
    | RangeReadable
    | SetPriority
    | SetPaused
    | CancelTransfer
    | RangeCompleted
    | CommitPending
    | RangeFailed
    | FileVerified
)


@dataclass(frozen=True, slots=True)
class SendRequest:
    """Report each of `ranges` with RangeCompleted or RangeFailed. Several ranges are a batch of whole small files.

    An upload ends with a *commit*, which asks the peer to verify and store the file: a range that is the whole file,
    or else an empty range after all the others.
    """

    peer: str
    direction: Direction
    priority: Priority
    ranges: list[Range]
    is_relay_fill: bool = False  # Other sites wait for these bytes, so a hub serves them before other downloads.


@dataclass(frozen=True, slots=True)
class CancelRange:
    range_id: int


@dataclass(frozen=True, slots=True)
class WriteRange:
    """Write bytes `start` to `stop`, which the range has received, to the temporary file of `version`."""

    range_id: int
    key: Hashable
    version: Version
    start: int
    stop: int


@dataclass(frozen=True, slots=True)
class VerifyFile:
    key: Hashable
    version: Version


@dataclass(frozen=True, slots=True)
class ReportCorruption:
    key: Hashable
    peer: str


@dataclass(frozen=True, slots=True)
class EndTransfer:
    key: Hashable
    version: Version | None  # None if every hub has failed.


Instruction = SendRequest | CancelRange | WriteRange | VerifyFile | ReportCorruption | EndTransfer
