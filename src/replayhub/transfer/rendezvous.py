"""Weighted rendezvous hashing: every node computes the same order of peers for a key."""

import math
from collections.abc import Mapping

from blake3 import blake3

_MASK = 2**64 - 1


class Rendezvous:
    def __init__(self, weights: Mapping[str, float]) -> None:
        self._peers = [
            (name, weight, int.from_bytes(blake3(name.encode()).digest(16)) | 1) for name, weight in weights.items()
        ]

    def rank_peers(self, digest: str) -> list[str]:
        """Return all names, best first. `digest` is a hexadecimal hash of at least 128 bits."""
        key = int(digest[:32], 16)  # Already uniform, so one multiplication for each peer is a sufficient hash.
        costs = [
            (-math.log(((key * salt >> 64 & _MASK) + 1) / 2**64) / weight, name) for name, weight, salt in self._peers
        ]
        return [name for _, name in sorted(costs)]
