"""Counts the replica files on the hubs' disks, which is the only way to see that "saved" means two copies."""

import contextlib
import time
from collections import Counter

from tests.harness.node import is_intact

SCAN_COUNT = 3  # One scan is not atomic, and can miss a replica that moves between two disks.


def list_segment_files(node, volume="segments"):
    """Return the verified files by segment ID."""
    with contextlib.suppress(FileNotFoundError):
        return {path.name[:64]: path for path in node.data_path.glob(f"{volume}/??/*")}
    return {}


class ReplicaScanner:
    def __init__(self, network, workload):
        self.damaged_paths = set()  # Only these are hashed.
        self._network, self._workload = network, workload

    def record_replica_counts(self):
        start_time, ids, replicas = time.time(), self._workload.list_live_ids(), set()
        for _ in range(SCAN_COUNT):
            for name in self._workload.list_hub_names():
                files = list_segment_files(self._network.nodes[name])
                replicas |= {(segment_id, name) for segment_id, path in files.items() if self._is_intact(path)}
            counts = Counter(segment_id for segment_id, _name in replicas)
            if not (ids := [segment_id for segment_id in ids if counts[segment_id] < 2]):
                return
        for count in {counts[segment_id] for segment_id in ids}:
            matching_ids = [segment_id for segment_id in ids if counts[segment_id] == count]
            self._workload.record_event("replica_scan", start_time, matching_ids, count=count)

    def _is_intact(self, path):
        return path not in self.damaged_paths or is_intact(path)
