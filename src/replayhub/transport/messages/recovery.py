"""The messages with which a site finds out whether it may skip an absent hub (R16)."""

import msgspec

from replayhub.catalog.vectors import Heads
from replayhub.names import Name
from replayhub.transport.messages.base import Request


class RemovalSync(msgspec.Struct):
    removed_names: list[str]  # The hubs after whose removal this one has read all of the peer's records.
    heads: Heads  # Covers those records.


class GetRemovalSync(Request[RemovalSync]):
    peer_name: Name
