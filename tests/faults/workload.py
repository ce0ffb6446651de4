"""The clients of a running network: learners, an operator who prunes, and an observer of each node."""

import contextlib
import random
import threading
import time
import traceback
from collections import defaultdict

from blake3 import blake3

import replayhub
from replayhub.client.listing import iterate_pages
from replayhub.errors import NotFoundError, SegmentPrunedError, UnavailableError
from replayhub.transport.blocking import BlockingChannel
from replayhub.transport.kit import load_kit
from replayhub.transport.messages.admin import PruneSegments
from replayhub.transport.messages.status import ListSegments
from tests.faults.history import CONVERGENCE_SECONDS, OPERATOR_REASON
from tests.faults.learner import CALL_TIMEOUT_SECONDS, Learner
from tests.harness import run_cli, wait_until

RECOVERY_TIMEOUT_SECONDS = 120
PADDING_REASON = "padding"  # Of prunes of IDs that nobody publishes. They are left out of the history.


def attempt_call(operation, *arguments, **options):
    """Return False if `operation` returns False, or raises an error that the docs allow during a fault."""
    with contextlib.suppress(UnavailableError, TimeoutError):
        return operation(*arguments, **options) is not False
    return False


def retry_call(operation, *arguments, **options):
    wait_until(lambda: attempt_call(operation, *arguments, **options), RECOVERY_TIMEOUT_SECONDS)


class Workload:
    """Needs only the kits in `directory`, so the nodes may run on other machines."""

    def __init__(self, directory, recorder, seed, segment_bytes, max_segment_bytes=None):
        """With `max_segment_bytes`, the segments have mixed sizes and compressibility. Otherwise they are random."""
        self.max_segment_bytes = max_segment_bytes
        self.record_event, self.segment_bytes = recorder.record_event, segment_bytes
        self.content_seeds, self.saved_ids, self.pruned_ids = [], [], set()
        self.channels, self.learners = {}, []
        self._seed, self._admin_kit_path = seed, directory / "admin.toml"
        self._kit_paths = {path.parent.name: path for path in sorted(directory.glob("*/agent.toml"))}
        self._observers, self._prune_positions = {}, {}
        self._listed_ids_by_node = defaultdict(set)
        self._threads, self._stop_requested = [], threading.Event()

    def create_random(self, name):
        return random.Random(f"{self._seed}/{name}")

    def create_learner(self, site_name, **options):
        self.learners.append(Learner(f"agent-{len(self.learners)}", self._kit_paths[site_name], self, **options))
        return self.learners[-1]

    def list_hub_names(self):
        return [name for name in list(self.channels) if name not in self._kit_paths]

    @contextlib.contextmanager
    def record_failure(self):
        try:
            yield
        except Exception:
            self.record_event("failure", detail=traceback.format_exc())

    def start_thread(self, interval_seconds, operation, *arguments):
        def repeat_operation():
            while not self._stop_requested.wait(interval_seconds):
                with self.record_failure():
                    attempt_call(operation, *arguments)

        self._threads.append(threading.Thread(target=repeat_operation, daemon=True))
        self._threads[-1].start()

    def start_clients(self, round_seconds):
        self.start_observers()
        for site_name in self._kit_paths:
            for uses_checkpoints in (False, True):
                learner = self.create_learner(site_name, uses_checkpoints=uses_checkpoints)
                self.start_thread(round_seconds, learner.run_round)

    def start_observers(self):
        """Observe each node that the kits name and that has no observer yet."""
        for kit in map(load_kit, [self._admin_kit_path, *self._kit_paths.values()]):
            for name in sorted(kit.urls.keys() - self.channels.keys()):
                self.channels[name] = BlockingChannel(kit, kit.urls[name])
                self.start_thread(0.3, self._observe_node, name)

    def stop_clients(self):
        self._stop_requested.set()
        for thread in self._threads:
            thread.join()

    def list_segments(self, node_name, kind="listing"):
        start_time = time.time()
        pages = list(iterate_pages(self.channels[node_name].call, ListSegments()))
        ids = [entry.id for page in pages for entry in page.segments]
        absent_hubs = frozenset(name for page in pages for name in page.absent_hubs)
        is_valid = len(ids) == len(set(ids))
        self.record_event(kind, start_time, ids, node=node_name, is_valid=is_valid, absent_hubs=absent_hubs)
        self._listed_ids_by_node[node_name].update(ids)
        return frozenset(ids)

    def _observe_node(self, name):
        if name in self._kit_paths:
            if name not in self._observers:
                self._observers[name] = replayhub.Agent("observer", self._kit_paths[name], timeout=CALL_TIMEOUT_SECONDS)
            start_time, entries = time.time(), self._observers[name].list_pruned(self._prune_positions.get(name))
            self._prune_positions[name] = entries.position
            for reason in {entry.reason for entry in entries} - {PADDING_REASON}:
                ids = [entry.id for entry in entries if entry.reason == reason]
                self.record_event("pruned", start_time, ids, node=name, detail=reason)
                self.pruned_ids.update(ids)
        if name in self.channels:
            self.list_segments(name)

    def list_live_ids(self):
        """Return the saved IDs without a known prune, oldest first."""
        return [segment_id for segment_id in dict.fromkeys(self.saved_ids[:]) if segment_id not in self.pruned_ids]

    def prune_segments(self, hub_name, ids):
        start_time = time.time()
        self.record_event("prune_request", ids=ids, node=hub_name)
        self.channels[hub_name].call(PruneSegments(ids, OPERATOR_REASON), CALL_TIMEOUT_SECONDS)
        self.record_event("pruned", start_time, ids, node=hub_name, detail=OPERATOR_REASON)
        self.pruned_ids.update(ids)

    def prune_oldest(self, generator, retained_count):
        """Prune only what every hub has listed and can still be read, so that a prune never hides a loss."""
        hub_name = generator.choice(self.list_hub_names())
        listed_ids = set.intersection(*(self._listed_ids_by_node[name] for name in self.list_hub_names()))
        candidate_ids = [item for item in self.list_live_ids()[:-retained_count] if item in listed_ids][:4]
        if ids := [segment_id for segment_id in candidate_ids if attempt_call(self.read_segment, hub_name, segment_id)]:
            self.prune_segments(hub_name, ids)

    def read_segment(self, hub_name, segment_id):
        """Return whether the hub sent the right bytes, or answered that the segment is pruned."""
        start_time, hasher = time.time(), blake3()
        try:
            with self.channels[hub_name].get_segment(segment_id, CALL_TIMEOUT_SECONDS) as (_size, chunks):
                for chunk in chunks:
                    hasher.update(chunk)
        except SegmentPrunedError:
            self.record_event("refused", start_time, [segment_id], node=hub_name)
            return True
        except NotFoundError:
            return False
        if is_intact := hasher.hexdigest() == segment_id:
            self.record_event("read", start_time, [segment_id], node=hub_name)
        return is_intact

    def wait_until_verified(self):
        end_time = time.time() + RECOVERY_TIMEOUT_SECONDS
        while (result := run_cli("verify", "--kit", self._admin_kit_path, expected_exit_code=None)).returncode:
            assert time.time() < end_time, f"verify still fails:\n{result.stdout}{result.stderr}"
        self.record_event("verified")

    def record_catch_up(self):
        """Call when a fault has ended. Lists each hub until it has every saved segment, or the limit of P4 passes."""
        start_time, expected_ids = time.time(), set(self.list_live_ids())

        def is_finished():
            is_overdue = time.time() > start_time + CONVERGENCE_SECONDS
            listings = [self.list_segments(name) for name in self.list_hub_names()]
            return is_overdue or all(expected_ids <= ids | self.pruned_ids for ids in listings)

        retry_call(is_finished)
        self.record_event("connected", start_time, expected_ids)

    def record_final_state(self):
        """Call once all faults have ended. Stops the load, and records what the network converges to."""
        self.stop_clients()
        for learner in self.learners:
            retry_call(learner.flush_outbox)
        with self.record_failure():
            wait_until(lambda: len(set(map(self.list_segments, self.channels))) == 1, CONVERGENCE_SECONDS)
        for name in self.channels:
            self.list_segments(name, "final_listing")
        for learner in self.learners:
            retry_call(learner.restart_agent)
            retry_call(learner.pull_segments)
        self.wait_until_verified()
        generator = self.create_random("final")
        for segment_id in self.list_live_ids():
            retry_call(self.read_segment, generator.choice(self.list_hub_names()), segment_id)
        for name in self._kit_paths:
            retry_call(self._observe_node, name)
