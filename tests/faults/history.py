"""The record of what clients sent and received, and of the faults. Clients' times come from one clock."""

import functools
import threading
import time
from typing import Literal

import msgspec

CONVERGENCE_SECONDS = 60  # P4.
ID_PREFIX_LENGTH = 12
OPERATOR_REASON = "fault test"

Kind = Literal[
    "publish",  # Recorded before `ids` is sent.
    "saved",  # `start_time` is that of the publish call.
    "refused",  # A receipt or a download raised SegmentPrunedError.
    "outbox_loss",  # The receipt raised NotFoundError.
    "prune_request",  # Recorded before `ids` is sent.
    "pruned",  # `node` acknowledged or reported the prune of `ids`, with the reason `detail`.
    "listing",  # A hub's live catalog, or a site's available set.
    "final_listing",  # Once all listings are equal, or 60 s after the last fault.
    "read",  # A download from a hub, with the right hash.
    "open",  # A new agent process, without a checkpoint.
    "load",  # `ids` is what the model had learned at the checkpoint.
    "delivery",  # `is_valid`: the hash, the task and the pull's filter and limit matched.
    "complete_pull",  # A pull of `task` ended with nothing pending. `ids` was available before it.
    "commit_request",
    "commit",
    "fence",  # `is_valid`: the superseded process was refused.
    "fault",
    "data_loss",  # `node` lost state, including its replicas of `ids`.
    "verified",  # `replayhub verify` exited with 0.
    "isolation",  # `node` reached no other hub throughout.
    "connected",  # No fault was in force throughout. `ids` were saved before.
    "prune_barrier",  # Throughout, every hub that could save had applied the prune of `ids`.
    "replica_scan",  # `ids` were saved before the scan, and had only `count` intact replica files.
    "storage_cap",  # Each of `count` hubs has a cap of `size` bytes.
    "failure",  # An undocumented error, or a timeout without a fault in force.
]


class Event(msgspec.Struct, omit_defaults=True):
    kind: Kind
    start_time: float
    end_time: float
    node: str = ""
    agent: str = ""
    ids: frozenset[str] = frozenset()
    task: str | None = None
    size: int = 0
    count: int = 0
    redelivered: bool = False
    is_valid: bool = True
    detail: str = ""
    absent_hubs: frozenset[str] = frozenset()  # Of a listing: `SegmentPage.absent_hubs`.


class Recorder:
    """Appends events to a JSON Lines file, from any thread."""

    def __init__(self, path):
        self._path = path
        self._lock = threading.Lock()
        path.write_bytes(b"")

    def record_event(self, kind, start_time=None, ids=(), **fields):
        prefixes = frozenset(segment_id[:ID_PREFIX_LENGTH] for segment_id in ids)
        end_time = time.time()
        self.append_event(Event(kind, start_time or end_time, end_time, ids=prefixes, **fields))

    def append_event(self, event):
        with self._lock, self._path.open("ab") as file:
            file.write(msgspec.json.encode(event) + b"\n")


class History:
    def __init__(self, events):
        self.events = sorted(events, key=lambda event: event.end_time)

    def select_events(self, *kinds):
        return [event for event in self.events if event.kind in kinds]

    def get_first_times(self, *kinds):
        """Return, for each ID, the earliest `end_time` of an event of `kinds` that names it."""
        events = reversed(self.select_events(*kinds))
        return {segment_id: event.end_time for event in events for segment_id in event.ids}

    @functools.cached_property
    def cap_pruned_ids(self):
        events = self.select_events("pruned") if self.select_events("storage_cap") else []
        return frozenset().union(*(event.ids for event in events if event.detail != OPERATOR_REASON))

    @functools.cached_property
    def prunable_ids(self):
        """A prune may take effect although its request failed."""
        return self.cap_pruned_ids.union(self.get_first_times("prune_request"))

    def has_data_loss_during(self, event):
        losses = self.select_events("data_loss")
        return any(loss.node == event.node and event.start_time < loss.end_time < event.end_time for loss in losses)

    def list_unrepaired_losses(self, event):
        times = [other.end_time for other in self.select_events("verified") if other.end_time < event.start_time]
        return [
            loss for loss in self.select_events("data_loss") if max(times, default=0) < loss.end_time < event.end_time
        ]


def load_history(path):
    data = path.read_bytes()
    return History(msgspec.json.Decoder(Event).decode_lines(data[: data.rfind(b"\n") + 1]))
