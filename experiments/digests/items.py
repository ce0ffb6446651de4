"""The fixed-size form of a record that the rival digests reconcile: a 64-bit hash of it, and its position."""

import numpy as np
from blake3 import blake3


def create_items(rows):
    """Return an array with one (hash, position) for each (position, body) of `rows`."""
    packed = bytearray()
    for position, body in rows:
        position_bytes = position.to_bytes(8, "little")
        packed += blake3(position_bytes + body).digest(8) + position_bytes
    return decode_items(packed)


def decode_items(packed):
    return np.frombuffer(packed, "<u8").reshape(-1, 2)


def scan_items(catalog):
    return create_items(catalog.database.query("SELECT position, body FROM records"))
