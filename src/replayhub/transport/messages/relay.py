"""Requests with which relays announce themselves to hubs, and sites find them."""

from typing import Annotated

import msgspec

from replayhub.names import Name
from replayhub.transport.messages.base import Address, Count, Request

TICKET_KEY_BYTES = 32
MAX_GROUP_SIZE = 64

Certificate = Annotated[str, msgspec.Meta(max_length=4096)]  # As PEM.
Weight = Annotated[float, msgspec.Meta(ge=0.001, le=1)]


class RelayListener(msgspec.Struct, frozen=True):
    address: Address
    certificate: Certificate  # Of an authority that exists only for this listener.
    ticket_key: Annotated[bytes, msgspec.Meta(min_length=TICKET_KEY_BYTES, max_length=TICKET_KEY_BYTES)]
    weight: Weight  # Its share of the ranges, relative to the other relays of its group.


class AnnounceRelay(Request[Address | None]):
    """Returns the `relay_address` that the operator has granted. The hub lists only a `listener` with that address."""

    group: Name
    uptime_seconds: Count  # By the relay's own monotonic clock. Tickets carry it, so no two clocks are compared.
    listener: RelayListener | None


class RelayEntry(msgspec.Struct, frozen=True):
    name: Name
    address: Address
    certificate: Certificate
    weight: Weight
    ticket: str  # The requester's bearer token for this relay.


class ListRelays(Request[Annotated[list[RelayEntry], msgspec.Meta(max_length=MAX_GROUP_SIZE)]]):
    group: Name
