"""An agent that records its calls and their results."""

import contextlib
import itertools
import time

from blake3 import blake3

import replayhub
from replayhub.errors import AgentFencedError, NotFoundError, SegmentPrunedError
from replayhub.segment.encoding import encode_segment
from tests.faults.payloads import create_mixed_arrays, create_random_arrays, estimate_stored_size

TASKS = ("liver", "spleen", "ventricle")
CALL_TIMEOUT_SECONDS = 3
RECEIPT_TIMEOUT_SECONDS = 60


class Learner:
    """Used by one thread at a time. Its model is the set of IDs that it has learned."""

    def __init__(self, name, kit_path, workload, uses_checkpoints=False):
        self.name, self.site_name = name, kit_path.parent.name
        self._kit_path, self._workload = kit_path, workload
        self._random = workload.create_random(name)
        self._uses_checkpoints = uses_checkpoints
        self._agent = None
        self._model = set()
        self._checkpoints = []
        self._receipts = []  # With the start time of the publish call.

    def _record_event(self, kind, start_time=None, ids=(), **fields):
        self._workload.record_event(kind, start_time, ids, node=self.site_name, agent=self.name, **fields)

    def _get_agent(self):
        if self._agent is None:
            self.restart_agent()
        return self._agent

    def restart_agent(self):
        """Abandon the Agent without closing it, as a crash does, and open a new one."""
        previous_agent, self._agent, start_time = self._agent, None, time.time()
        agent = replayhub.Agent(self.name, self._kit_path, timeout=CALL_TIMEOUT_SECONDS)
        if self._uses_checkpoints:
            self._checkpoints = self._checkpoints or [(agent.state_dict(), frozenset())]
            if len(self._checkpoints) > 1 and self._random.random() < 0.3:
                self._checkpoints.pop()
            state, model = self._checkpoints[-1]
            agent.load_state_dict(state)
            self._model = set(model)
            self._record_event("load", start_time, model)
        else:
            self._record_event("open", start_time)
        self._agent = agent
        if previous_agent:
            self._probe_fence(previous_agent, start_time)

    def _probe_fence(self, previous_agent, start_time):
        try:
            previous_agent.state_dict()
        except AgentFencedError:
            self._record_event("fence", start_time)
        else:
            self._record_event("fence", start_time, is_valid=False)
            self._agent = None  # It may now be fenced itself. Replace it, so that the run continues.
            self.restart_agent()

    def _create_arrays(self, content_seed, size_bytes):
        if self._workload.max_segment_bytes and not size_bytes:
            return create_mixed_arrays(content_seed, self._workload.segment_bytes, self._workload.max_segment_bytes)
        return create_random_arrays(content_seed, size_bytes or self._workload.segment_bytes)

    def publish_segment(self, content_seed=None, size_bytes=None):
        """Publish new content, or that of `content_seed`, and return its ID."""
        content_seed = content_seed or self._random.getrandbits(63)
        arrays, task = self._create_arrays(content_seed, size_bytes), TASKS[content_seed % 3]
        segment, agent, start_time = encode_segment(arrays, task), self._get_agent(), time.time()
        self._record_event("publish", ids=[segment.id], task=task, size=estimate_stored_size(segment))
        self._workload.content_seeds.append(content_seed)
        self._model.add(segment.id)
        self._receipts.append((agent.publish(arrays, task=task), start_time))
        return segment.id

    def wait_for_receipts(self, timeout_seconds=CALL_TIMEOUT_SECONDS):
        while self._receipts:
            receipt, start_time = self._receipts[0]
            try:
                receipt.wait(timeout_seconds)
            except SegmentPrunedError:
                self._record_event("refused", start_time, [receipt.segment_id])
            except NotFoundError:
                self._record_event("outbox_loss", start_time, [receipt.segment_id])
            else:
                self._record_event("saved", start_time, [receipt.segment_id])
                self._workload.saved_ids.append(receipt.segment_id)
            self._receipts.pop(0)

    def save_segment(self):
        """A round without a pull, which would delay the observation of "saved"."""
        if not self._receipts:
            self.publish_segment()
        self.wait_for_receipts(RECEIPT_TIMEOUT_SECONDS)

    def flush_outbox(self):
        """Also waits for segments whose publish call failed after the site had stored them."""
        self.wait_for_receipts()
        self.restart_agent()
        self._agent.flush(CALL_TIMEOUT_SECONDS)

    def pull_segments(self, task=None, limit=None, abandon_after=None, timeout_seconds=0.5):
        """Return whether the pull was complete. `abandon_after` leaves the iteration in the middle of a batch."""
        agent, start_time = self._get_agent(), time.time()
        available_ids = [entry.id for entry in agent.list_available(task)]
        segments = agent.pull(limit, task, timeout_seconds)
        for index, segment in enumerate(itertools.islice(segments, abandon_after)):
            is_selected = task in (None, segment.task) and (limit is None or index < limit)
            is_valid = is_selected and blake3(segment.data).hexdigest() == segment.id
            fields = {"task": segment.task, "redelivered": segment.redelivered, "is_valid": is_valid}
            self._record_event("delivery", start_time, [segment.id], **fields)
            self._model.add(segment.id)
        is_complete = limit is None and abandon_after is None and not segments.pending_count
        if is_complete:
            self._record_event("complete_pull", start_time, available_ids, task=task)
        return is_complete

    def commit_progress(self):
        agent, start_time = self._get_agent(), time.time()
        self._record_event("commit_request")
        agent.commit()
        self._record_event("commit", start_time)

    def save_checkpoint(self):
        if self._uses_checkpoints:
            self._checkpoints = [*self._checkpoints[-2:], (self._get_agent().state_dict(), frozenset(self._model))]

    def run_round(self):
        """Publish, pull, and then perhaps checkpoint, commit and crash."""
        choose, draw, seeds = self._random.choice, self._random.random, self._workload.content_seeds
        if len(self._receipts) < 4:
            self.publish_segment(choose(seeds[-choose([2, 200]) :]) if seeds and draw() < 0.2 else None)
        with contextlib.suppress(TimeoutError):
            self.wait_for_receipts(1)
        self.pull_segments(choose([None, None, None, *TASKS]), choose([None, None, 1, 5]), choose([None, None, 1]))
        for probability, operation in (
            (0.3, self.save_checkpoint),
            (0.5, self.commit_progress),
            (0.15, self.restart_agent),
        ):
            if draw() < probability:
                operation()
