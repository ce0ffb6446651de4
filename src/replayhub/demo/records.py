"""What agents and the operator observed. The promise checks and the report are computed from these records alone."""

from collections import defaultdict
from collections.abc import Iterable
from typing import Any, TypeVar

import msgspec

from replayhub.units import format_count, format_size


class Record(msgspec.Struct, tag=True):
    time: float


class Evaluation(Record):
    agent: str
    site: str  # Whose held-out volumes were used.
    step_count: int  # Gradient steps so far.
    errors: dict[str, float]  # In voxels, by task.


class Publication(Record):
    """`time` is when the agent saw "saved"."""

    agent: str
    segment_id: str


class Delivery(Record):
    agent: str
    segment_id: str
    content_hash: str  # Computed by the agent.
    redelivered: bool


class Exchange(Record):
    """A round's segment is saved, and its pull is committed."""

    agent: str
    round_index: int


class Listing(Record):
    """How an agent's available set, or a hub's catalog, differs from its previous listing."""

    observer: str
    added_ids: set[str]
    removed_ids: set[str]


class Prune(Record):
    """`time` is before any node applied it."""

    segment_id: str


class CopyCount(Record):
    """A hub's count of the listed segments that have fewer than `required_count` copies on running hubs."""

    required_count: int
    checked_count: int
    fault_count: int


class Fault(Record):
    description: str
    ends_outage: bool = False


class AgentFailure(Record):
    agent: str
    message: str


AnyRecord = Evaluation | Publication | Delivery | Exchange | Listing | Prune | CopyCount | Fault | AgentFailure
RecordType = TypeVar("RecordType", bound=Record)


class RelayTransfer(msgspec.Struct):
    """The distribution of one large segment, after the agents have stopped."""

    relay: str
    segment_bytes: int
    reader_count: int  # The sites other than its publisher and the relay.
    relayed_bytes: int

    def __str__(self) -> str:
        return (
            f"{self.relay} is a relay. Of a final {format_size(self.segment_bytes)} segment, it sent "
            f"{format_size(self.relayed_bytes)} to {format_count(self.reader_count, 'other site')} instead of the hubs."
        )


class History:
    """Records by type, in the order of their arrival. Threads may append while another one reads."""

    def __init__(self, records: Iterable[Record] = ()) -> None:
        self.relay_transfer: RelayTransfer | None = None
        self._records: dict[type[Record], list[Any]] = defaultdict(list)
        for record in records:
            self.append(record)

    def append(self, record: Record) -> None:
        self._records[type(record)].append(record)

    def get_records(self, record_type: type[RecordType]) -> list[RecordType]:
        return self._records[record_type].copy()


class ListingTracker:
    """Turns an observer's successive listings into `Listing` records."""

    def __init__(self, observer: str) -> None:
        self._observer = observer
        self._listed_ids: set[str] = set()

    def create_record(self, listed_ids: set[str], time: float) -> Listing:
        previous_ids, self._listed_ids = self._listed_ids, listed_ids
        return Listing(time, self._observer, listed_ids - previous_ids, previous_ids - listed_ids)
