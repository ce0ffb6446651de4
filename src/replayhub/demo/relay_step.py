"""Shows the demo's relay at work. The agents' segments are too small for it, so this publishes one large segment."""

import time

import numpy as np

from replayhub import Publisher
from replayhub.demo.records import RelayTransfer
from replayhub.deployment.config import NodeDirectory
from replayhub.deployment.local_network import LocalNode
from replayhub.transport.messages.status import GetStatus, SiteStatus

SEGMENT_BYTES = 16_000_000
TIMEOUT_SECONDS = 60.0
POLL_SECONDS = 0.1


def run_relay_step(publisher: LocalNode, readers: list[LocalNode], relay: LocalNode) -> RelayTransfer:
    channels = [reader.create_channel() for reader in readers]

    def get_statuses() -> list[SiteStatus]:
        return [status for channel in channels if isinstance(status := channel.call(GetStatus()), SiteStatus)]

    initial_sizes = [status.cache_bytes for status in get_statuses()]
    with Publisher("demo-volume", NodeDirectory(publisher.directory).agent_kit_path) as client:
        volume = np.frombuffer(np.random.default_rng().bytes(SEGMENT_BYTES), np.uint8)
        client.publish({"volume": volume}, "volume").wait(TIMEOUT_SECONDS)
    end_time = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < end_time and any(
        status.cache_bytes < size + SEGMENT_BYTES for status, size in zip(get_statuses(), initial_sizes, strict=True)
    ):
        time.sleep(POLL_SECONDS)
    relayed_bytes = sum(status.relay.received_bytes for status in get_statuses())
    return RelayTransfer(relay.name, SEGMENT_BYTES, len(readers), relayed_bytes)
