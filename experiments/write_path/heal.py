"""Times saves while a hub that was away obtains its home segments. See journal/repair.md.

Run it under `unshare --map-root-user --net`. All nodes then share one rate-limited loopback link.
"""

import socket
import subprocess
import time

import psutil

from benchmarks.peers.hubs import Hubs
from benchmarks.peers.store import retry_call, run_store
from benchmarks.transfers.load import create_object

SEGMENT_BYTES = 40_000_000
BACKLOG_COUNT = 45
TIMED_SAVE_COUNT = 8
LINK_LIMITS = "rate 1gbit burst 1mb latency 50ms"


def enable_loopback():
    if any(statistics.isup for statistics in psutil.net_if_stats().values()):
        raise SystemExit(f"Run this under 'unshare --map-root-user --net', not on {socket.gethostname()}'s network.")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def limit_loopback():
    subprocess.run(f"tc qdisc add dev lo root tbf {LINK_LIMITS}".split(), check=True)


def measure_heal(store, client):
    absent_hub = psutil.Process(store.process_ids[-1])
    absent_hub.suspend()
    for _ in range(BACKLOG_COUNT):
        retry_call(lambda: client.prepare_upload(*create_object(SEGMENT_BYTES))())
    uploads = [client.prepare_upload(*create_object(SEGMENT_BYTES)) for _ in range(TIMED_SAVE_COUNT)]
    limit_loopback()
    absent_hub.resume()
    for upload_object in uploads:
        start_time = time.monotonic()
        upload_object()
        print(f"{time.monotonic() - start_time:.2f}", end=" ")
    print("seconds")


if __name__ == "__main__":
    enable_loopback()
    with run_store(Hubs) as running_store:
        measure_heal(*running_store)
