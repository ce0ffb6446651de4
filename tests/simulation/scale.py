"""Scales the product's byte constants down, so that a segment of 1 kB takes the code paths of a large one."""

import contextlib
import sys
from collections import deque
from unittest.mock import patch

from replayhub.store.blocks import BLOCK_BYTES as PRODUCTION_BLOCK_BYTES

# These shrink in proportion to the block size, as link rates do, so that durations stay those of production.
PROPORTIONAL_CONSTANTS = [
    "store.blocks.BLOCK_BYTES",
    "store.chunks.READ_CHUNK_BYTES",
    "store.chunks.UPLOAD_CHUNK_BYTES",
    "transfer.flow_control.BLOCK_BYTES",
    "transfer.flow_control.RANGE_BYTES",
    "transfer.flow_control.LONG_RANGE_BYTES",
    "transfer.flow_control.INITIAL_RANGE_BYTES",
    "transfer.flow_control.MAX_ROUTE_BYTES",
    "transfer.flow_control.MAX_LINK_BYTES",
    "transport.send_scheduler.TURN_BYTES",
    "transport.send_scheduler.MIN_WINDOW_BYTES",
    "transport.send_scheduler.SLOW_LINK_WINDOW_BYTES",
    "transport.send_scheduler.INITIAL_WINDOW_BYTES",
    "transport.send_scheduler.MAX_WINDOW_BYTES",
    "transport.segment_sender.MAX_NATIVE_BYTES",
    "store.incoming.MAX_AWAITED_BYTES",
    "transfer.state.SMALL_FILE_BYTES",
    "transfer.state.MEDIUM_FILE_BYTES",
    "node.fetcher.TYPICAL_SEGMENT_BYTES",
    "site.delivery.prefetch.INITIAL_BYTES_PER_SECOND",
    "node.meters.MIN_SAMPLE_BYTES",
    "node.range_downloader.MIN_MEASURING_FILE_BYTES",
    "node.range_downloader.MEASURING_BYTES",
    "node.range_uploader.DECODING_BYTES_PER_SECOND",
    "hub.replication.partial_uploads.MAX_BACKLOG_BYTES",
    "hub.replication.partial_uploads.MAX_CLIENT_BUFFERED_BYTES",
    "hub.replication.partial_uploads.MAX_BUFFERED_BYTES",
]
# A size threshold lies within the range of the agents' segments, so that a run has segments on both of its sides.
FIXED_CONSTANTS = {
    "catalog.catalog.MIN_BULK_ID_COUNT": 4,
    "catalog.catalog.MIN_BUFFERED_PRUNE_SIZE": 2,
    "segment.header.MAX_HEADER_BYTES": 320,
    "store.compression.MIN_COMPRESSED_SEGMENT_BYTES": 750,
    "store.deferred_file.MAX_DEFERRED_FILE_BYTES": 800,
    "store.incoming.MAX_INLINE_HASH_BYTES": 800,
    "store.files.MAX_TRANSFER_BLOCK_COUNT": 2,
    "store.small_segments.MAX_BATCHED_SEGMENT_BYTES": 900,
    "store.small_segments.MAX_SMALL_SEGMENT_BYTES": 900,
    "hub.replication.repair.MIN_DEFERRABLE_BYTES": 901,
}


def get_constant(path):
    """Return None if the constant has moved. One test then fails, instead of every seed."""
    module_name, _, name = path.rpartition(".")
    return getattr(sys.modules.get(f"replayhub.{module_name}"), name, None)


@contextlib.contextmanager
def scale_constants(block_bytes):
    """Make `block_bytes` the block size of every node. None keeps the constants of production."""
    with contextlib.ExitStack() as stack:
        if block_bytes:
            factor = block_bytes / PRODUCTION_BLOCK_BYTES
            values = {path: round((get_constant(path) or 0) * factor) for path in PROPORTIONAL_CONSTANTS}
            values |= FIXED_CONSTANTS
            values["store.blocks._free_mappings"] = deque(maxlen=8)  # The pool must not mix block sizes.
            modules = [module for name, module in sys.modules.items() if name.startswith("replayhub.")]
            for path, value in values.items():
                name, original = path.rpartition(".")[2], get_constant(path)
                for module in modules:
                    if (
                        original is not None and vars(module).get(name) is original
                    ):  # Also where it was imported by name.
                        stack.enter_context(patch.object(module, name, value))
        yield
