"""Loads a network that runs elsewhere while something else injects the faults, and records the history.

Run it with the directory that `replayhub init` wrote, and the path of a new history file. The load prunes,
so use a network made for the test. End all faults and send SIGTERM: it records the final state and checks the history.
Each node needs a `tests.faults.heartbeat` process that reports to `--collector`.
"""

import argparse
import signal
import socket
import sys
import threading
import time
from pathlib import Path

import msgspec

from tests.faults.heartbeat import MAX_DATAGRAM_BYTES, parse_address
from tests.faults.history import Recorder, load_history
from tests.faults.host_events import Heartbeat, derive_events
from tests.faults.report import report_history
from tests.faults.workload import Workload
from tests.harness import wait_until

RECEIVE_BUFFER_BYTES = 4_000_000


def collect_heartbeats(endpoint, heartbeats, output_path):
    with output_path.open("wb", buffering=0) as file:
        while True:
            heartbeats.append(msgspec.json.decode(endpoint.recv(MAX_DATAGRAM_BYTES), type=Heartbeat))
            file.write(msgspec.json.encode(heartbeats[-1]) + b"\n")


def group_heartbeats(heartbeats, hub_names):
    """Wait for a new heartbeat from each hub, and return all of them by hub name, oldest first."""
    end_time = time.time()
    wait_until(lambda: {heartbeat.node for heartbeat in heartbeats if heartbeat.time > end_time} >= set(hub_names))
    ordered = sorted(heartbeats, key=lambda heartbeat: heartbeat.time)
    return {name: [heartbeat for heartbeat in ordered if heartbeat.node == name] for name in hub_names}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("history", type=Path)
    parser.add_argument("--collector", type=parse_address, required=True, help="HOST:PORT that receives heartbeats.")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--segment-megabytes", type=int, default=40)
    parser.add_argument("--retained-count", type=int, default=80, help="Older segments are read and then pruned.")
    options = parser.parse_args()
    stop_requested = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_requested.set())
    recorder, heartbeats, endpoint = Recorder(options.history), [], socket.socket(type=socket.SOCK_DGRAM)
    endpoint.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
    endpoint.bind(options.collector)
    heartbeat_path = options.history.with_name("heartbeats.jsonl")
    threading.Thread(target=collect_heartbeats, args=(endpoint, heartbeats, heartbeat_path), daemon=True).start()
    workload = Workload(options.directory, recorder, options.seed, options.segment_megabytes * 10**6)
    workload.start_clients(round_seconds=0.3)
    for site_name in sorted({learner.site_name for learner in workload.learners}):
        workload.start_thread(2, workload.create_learner(site_name).save_segment)
    workload.start_thread(0.3, workload.prune_oldest, workload.create_random("prune"), options.retained_count)
    stop_requested.wait()
    with workload.record_failure():
        workload.record_final_state()
    with workload.record_failure():
        heartbeats_by_hub = group_heartbeats(heartbeats, workload.list_hub_names())
        for event in derive_events(load_history(options.history), heartbeats_by_hub):
            recorder.append_event(event)
    return report_history(options.history)


if __name__ == "__main__":
    sys.exit(main())
