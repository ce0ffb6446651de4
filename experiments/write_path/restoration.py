"""Times saves while two hubs restore the second copies of a lost hub. See journal/repair.md.

Run it under `unshare --map-root-user --net`. All nodes then share one rate-limited loopback link.
"""

import statistics
import sys
import tempfile
import time
from pathlib import Path

from experiments.write_path.heal import BACKLOG_COUNT, SEGMENT_BYTES, enable_loopback, limit_loopback
from tests.harness import Network, create_arrays

HUB_CONFIG = {"repair_delay": "1s", "cache_size": "1 MB"}  # A cached copy would need no transfer.


def measure_restoration(network):
    agent = network.open_agent("writer")

    def save_segment():
        arrays, start_time = create_arrays(SEGMENT_BYTES), time.monotonic()
        receipt = agent.publish(arrays, "liver")
        receipt.wait()
        return receipt.segment_id, time.monotonic() - start_time

    segment_ids = [save_segment()[0] for _ in range(2 * BACKLOG_COUNT)]
    network.wait_until_settled(segment_ids)
    limit_loopback()
    *survivors, lost_hub = network.hubs
    lost_hub.kill()
    start_time, save_seconds = time.monotonic(), []
    while not all(hub.get_segment_path(segment_id).exists() for hub in survivors for segment_id in segment_ids):
        save_seconds.append(save_segment()[1])
        time.sleep(1)
    print(
        f"Restored after {time.monotonic() - start_time:.1f} s, beside {len(save_seconds)} saves: "
        f"median {statistics.median(save_seconds):.1f} s, slowest {max(save_seconds):.1f} s",
        file=sys.stderr,
    )


if __name__ == "__main__":
    enable_loopback()
    with tempfile.TemporaryDirectory() as directory, Network(Path(directory), 3, 1, hub_config=HUB_CONFIG) as network:
        network.start_nodes()
        measure_restoration(network)
