"""Creates, publishes and pulls segments through the public client."""

import itertools

import numpy as np
from blake3 import blake3

from replayhub.segment.encoding import encode_segment
from replayhub.transport.messages.base import Upload
from tests.harness.waiting import TIMEOUT_SECONDS, wait_until

_seeds = itertools.count()


def create_arrays(size_bytes=1000):
    """Return incompressible arrays that differ on every call."""
    return {"observation": np.frombuffer(np.random.default_rng(next(_seeds)).bytes(size_bytes), dtype=np.uint8)}


def publish_saved(agent, count=1, task="liver", size_bytes=1000):
    """Publish `count` new segments, wait until they are saved, and return their IDs."""
    receipts = [agent.publish(create_arrays(size_bytes), task=task) for _ in range(count)]
    for receipt in receipts:
        receipt.wait(timeout=TIMEOUT_SECONDS)
    return [receipt.segment_id for receipt in receipts]


def pull_segments(agent, count, **pull_options):
    """Pull until at least `count` segments were yielded, and return all of them. Does not commit."""
    segments = []
    wait_until(lambda: segments.extend(agent.pull(**pull_options)) or len(segments) >= count)
    return segments


def get_sorted_ids(segments):
    """Keeps duplicates, so that a comparison detects a repeated delivery."""
    return sorted(segment.id for segment in segments)


def create_segment(size_bytes=1000, task="liver"):
    return encode_segment(create_arrays(size_bytes), task)


def upload_segment(channel, segment):
    return channel.put_segment(Upload(segment.id, segment.size, "uploader"), segment.buffers).status


def compute_sorted_hashes(segments):
    """Like `get_sorted_ids`, but from the delivered bytes."""
    return sorted(blake3(segment.data).hexdigest() for segment in segments)
