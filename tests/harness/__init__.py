"""Runs real networks for tests. The `start_network` fixture is the entry point."""

from tests.harness.commands import run_cli
from tests.harness.network import Network
from tests.harness.segments import (
    compute_sorted_hashes,
    create_arrays,
    create_segment,
    get_sorted_ids,
    publish_saved,
    pull_segments,
    upload_segment,
)
from tests.harness.waiting import wait_until

__all__ = [
    "Network",
    "compute_sorted_hashes",
    "create_arrays",
    "create_segment",
    "get_sorted_ids",
    "publish_saved",
    "pull_segments",
    "run_cli",
    "upload_segment",
    "wait_until",
]
