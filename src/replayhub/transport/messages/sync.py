"""Anti-entropy and audit messages, which hubs and sites send to hubs."""

from typing import Annotated, Literal

import msgspec

from replayhub.catalog.records import Dot, Run, SequenceNumber, StreamId
from replayhub.catalog.vectors import Heads, VectorSummary
from replayhub.transport.messages.base import MAX_BATCH_ID_COUNT, Count, Empty, Request, Timestamp, WaitSeconds

MAX_SYNC_ID_COUNT = 16_384
MAX_INQUIRY_COUNT = 256
MAX_PAUSE_SECONDS = 0.5

# Whether the process has completed a read. If it has not: whether it knows that its disk has lost data.
VoterState = Literal["started", "starting", "recovering"]


class DiskVersion(msgspec.Struct, frozen=True, array_like=True):
    """How far a node's disk had advanced. Other nodes echo it, so that a rolled-back node finds out."""

    generation: Count  # Random; replaced whenever the node starts to recover.
    incarnation: Count  # Random; replaced at every start.
    commit_count: Count
    mac: Annotated[bytes, msgspec.Meta(max_length=32)]  # Only the node itself can compute or verify it.


class VectorInquiry(msgspec.Struct, frozen=True, array_like=True):
    """Q3: a starting hub asks the hubs that it cannot dial for their vectors, pending records included."""

    hub_name: str
    incarnation: Count
    hop_count: Count = 0
    answers: dict[str, Heads] = {}


class HubState(msgspec.Struct, frozen=True):
    name: str
    disk: DiskVersion
    is_ready: bool
    is_accepting: bool  # It has space for replicas, and is not leaving.
    has_peer: bool
    is_recovering: bool = False
    may_list: bool = False  # Q3: it serves clients, even if it `is_recovering`.
    is_drained: bool = False  # R13: it holds no replica, and two remaining members hold all its records.
    time: Timestamp | None = None  # By its own clock.
    unavailable_count: Count = 0  # The length of its `ListUnavailableSegments`.
    lost_count: Count = 0  # The lost ones among those.
    peer_unavailable_counts: dict[str, tuple[Count, Count]] = {}  # Both counts of each reachable peer, unless 0.
    is_unconfirmed: bool = True  # Q3: it has yet to catch up with some member since its start.
    is_salvaging: bool = False  # R12: its damaged catalog may hold records that it has yet to offer.
    unreachable_hubs: list[str] = []
    is_joining: bool = False  # It was added, and is in the first recovery of its first disk.
    relay_version: Count = 0  # Changes with the relays that it lists, and is 0 without any.
    report_state: VoterState = "starting"  # Q1, for the reports of sites.
    inquiries: Annotated[list[VectorInquiry], msgspec.Meta(max_length=MAX_INQUIRY_COUNT)] = []

    @property
    def may_have_lost_records(self) -> bool:
        return self.is_recovering and not self.is_joining


class HubSignature(msgspec.Struct, frozen=True, array_like=True):
    certificate: Annotated[bytes, msgspec.Meta(max_length=4096)]  # Of the signing key, as DER.
    value: Annotated[bytes, msgspec.Meta(max_length=256)]


class SyncResponse(msgspec.Struct, omit_defaults=True):
    hub: HubState
    runs: list[Run] = []
    is_complete: bool = False  # With `runs`, the requester holds everything that this hub may show it.
    backlog_count: Count = 0  # Otherwise, the number of records that follow `runs`.
    needs_full_vector: bool = False
    pending_heads: Heads = {}
    summary: VectorSummary | None = None  # Sent to hubs only.
    overdue_heads: Heads = {}  # The requester should have had these records from their origins. Sent to hubs only.
    session: int = 0
    needs_signature: bool = False  # This hub has not dialled the requester's process. Sent to hubs only.
    removed_hubs: list[str] = []  # Sent to hubs only.
    witnessed_disk: DiskVersion | None = None  # Of the requesting hub. Sent until it has `session`.
    # The delay before the next poll, which batches frequent adds. Sent to hubs only.
    pause_seconds: Annotated[float, msgspec.Meta(ge=0, le=MAX_PAUSE_SECONDS)] = 0.0


class Sync(Request[SyncResponse], omit_defaults=True):
    """Asks for the records that `summary` lacks. If there are none, the hub waits up to `wait_seconds` for some."""

    summary: VectorSummary
    id_limit: Annotated[int, msgspec.Meta(ge=0, le=MAX_SYNC_ID_COUNT)]
    wait_seconds: WaitSeconds = 0.0
    received_heads: Heads = {}  # Records that the requester is still storing. They are omitted, and count as no copy.
    witnessed_disk: DiskVersion | None = None
    time: Timestamp | None = None  # By the requester's clock.
    # The remaining fields are accepted from hubs only.
    sender: HubState | None = None
    runs: list[Run] = []
    session: int = 0  # From the last response. Without it, `runs` is ignored.
    sender_session: int = 0  # From the sender's own responses to this hub.
    signature: HubSignature | None = None  # Of `session`. Settings and prunes in `runs` need it or `sender_session`.
    removed_hubs: list[str] = []  # The receiver accepts no `signature` from these hubs.


class Ping(Request[Empty]):
    """Succeeds if the node is reachable and accepts the token."""

    padding: bytes = b""  # Ignored. It gives a probe of the link its size.


class RecordsResponse(msgspec.Struct):
    bodies: list[tuple[Dot, bytes | None]]  # The requested records that are intact and in effect. None is a gap.
    prune_heads: Heads  # The prunes that explain the gaps.


class GetRecords(Request[RecordsResponse]):
    dots: Annotated[list[Dot], msgspec.Meta(max_length=MAX_BATCH_ID_COUNT)]


class GetRangeHashes(Request[list[bytes]]):
    """Asks for the hash of each inclusive sequence range of a stream, computed from the stored rows."""

    stream: StreamId
    ranges: Annotated[list[tuple[SequenceNumber, SequenceNumber]], msgspec.Meta(max_length=MAX_BATCH_ID_COUNT)]
