"""The checks of P3 that follow each agent through its deliveries, commits, crashes and checkpoints."""

from collections import defaultdict
from dataclasses import dataclass, field


@dataclass
class Bounds:
    """A set of learned IDs that a client knows only within bounds, after a lost response or a lost disk."""

    lower: set = field(default_factory=set)  # Must not be delivered again.
    upper: set = field(default_factory=set)  # Everything else must still be delivered.

    def copy(self):
        return Bounds(set(self.lower), set(self.upper))


class AgentModel:
    def __init__(self):
        self.learned, self.committed = Bounds(), Bounds()
        self.published_ids = set()  # Since the latest open or load.
        self._ever_committed_ids = set()
        self._is_session_lost = False

    def apply_event(self, event):
        match event.kind:
            case "delivery":
                self.learned.upper |= event.ids
                if not self._is_session_lost:
                    self.learned.lower |= event.ids
            case "publish":  # It counts as yielded, and the process restores it after a loss of its session.
                self.learned.upper |= event.ids
                self.learned.lower |= event.ids
                self.published_ids |= event.ids
            case "commit_request":
                self.committed.upper |= self.learned.upper
            case "commit":
                self.committed, self._is_session_lost = self.learned.copy(), False
            case "open":
                self.learned, self._is_session_lost = self.committed.copy(), False
            case "load":
                self.learned = Bounds(set(event.ids), set(event.ids))
                self.committed, self._is_session_lost = self.learned.copy(), False
            case "data_loss":
                # The limit of P3: a running agent continues from its last commit, a new one from any mirrored cursor.
                self.learned.lower &= self.committed.lower | self.published_ids
                self.committed, self._is_session_lost = Bounds(set(), set(self._ever_committed_ids)), True
        if event.kind in {"open", "load"}:
            self.published_ids = set()
        if event.kind in {"commit_request", "load"}:
            self._ever_committed_ids |= self.committed.upper


def check_exactly_once(history):
    """P3, R15, R17: an agent is delivered nothing that it has learned, and a complete pull skips nothing else."""
    models = defaultdict(AgentModel)
    for event in history.events:
        learned = models[event.node, event.agent].learned
        if event.kind == "delivery":
            (segment_id,) = event.ids
            if segment_id in learned.lower:
                yield f"{event.agent} was delivered {segment_id}, which it had learned, at {event.end_time}."
        elif event.kind == "complete_pull":
            for segment_id in event.ids - learned.upper - history.prunable_ids:
                yield f"The pull of {event.agent} at {event.end_time} skipped {segment_id}."
        for (site_name, agent_name), model in models.items():
            if site_name == event.node and event.agent in {agent_name, ""}:
                model.apply_event(event)


def check_unseen_once(history):
    """P3, R14, R16: every delivery of a segment to an agent after the first is marked as redelivered."""
    delivered_ids = defaultdict(set)
    for event in history.select_events("delivery"):
        if event.ids <= delivered_ids[event.agent] and not event.redelivered:
            yield f"{event.agent} was delivered {sorted(event.ids)} as unseen again at {event.end_time}."
        delivered_ids[event.agent] |= event.ids


def check_fencing(history):
    """R17: a process whose name was taken over is refused, unless the site has lost its record of that."""
    for event in history.select_events("fence"):
        if not (event.is_valid or history.has_data_loss_during(event)):
            yield f"A superseded process of {event.agent} was served at {event.end_time}."
