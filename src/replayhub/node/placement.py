"""Weighted rendezvous hashing: every hub computes the same order of hubs for a segment."""

import math
from collections.abc import Mapping

from blake3 import blake3

from replayhub.catalog.settings import Settings, StorageCap

COPY_COUNT = 2

_MASK = 2**64 - 1


def get_cap_bytes(settings: Settings, hub_name: str) -> int | None:
    cap = settings.get(StorageCap, hub_name)
    return cap.cap_bytes if cap else None


class Placement:
    def __init__(self, weights: Mapping[str, int]) -> None:
        self.weights = dict(weights)
        self._hubs = [
            (name, weight, int.from_bytes(blake3(name.encode()).digest(16)) | 1) for name, weight in weights.items()
        ]

    @classmethod
    def from_settings(cls, settings: Settings) -> "Placement":
        """Weigh each active hub by its storage cap, else by its declared capacity, else like the largest hub."""
        sizes = {
            member.name: get_cap_bytes(settings, member.name) or member.capacity_bytes
            for member in settings.list_members()
            if member.state == "active"
        }
        default_size = max(filter(None, sizes.values()), default=1)
        return cls({name: size or default_size for name, size in sizes.items()})

    def rank_hubs(self, segment_id: str) -> list[str]:
        key = int(segment_id[:32], 16)  # Already uniform, so one multiplication for each hub is a sufficient hash.
        costs = [
            (-math.log(((key * salt >> 64 & _MASK) + 1) / 2**64) / weight, name) for name, weight, salt in self._hubs
        ]
        return [name for _, name in sorted(costs)]

    def select_homes(self, segment_id: str) -> list[str]:
        return self.rank_hubs(segment_id)[:COPY_COUNT]
