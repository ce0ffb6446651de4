"""A site's links to the relays of its group, as its downloader sees them."""

from collections import deque

from replayhub.node.environment import Environment
from replayhub.node.links import ROUND_TRIP_SAMPLE_COUNT
from replayhub.transfer.events import Peer
from replayhub.transport.messages.relay import RelayEntry


class RelayLink:
    def __init__(self, entry: RelayEntry, environment: Environment) -> None:
        self.name = entry.name
        self.entry = entry  # Replaced with each new ticket.
        self.url = f"https://{entry.address}"
        self.channel = environment.create_relay_channel(self.url, entry.certificate, lambda: self.entry.ticket)
        self.is_up = False
        self.error: str | None = None  # Of the latest ping.
        self.round_trip_samples: deque[float] = deque(maxlen=ROUND_TRIP_SAMPLE_COUNT)

    def create_peer(self) -> Peer:
        return Peer(self.name, min(self.round_trip_samples, default=0.0), self.entry.weight)
