"""Every hub computes the same order of hubs for a segment."""

from collections.abc import Mapping

from replayhub.catalog.settings import Settings, StorageCap
from replayhub.transfer.rendezvous import Rendezvous

COPY_COUNT = 2


def get_cap_bytes(settings: Settings, hub_name: str) -> int | None:
    cap = settings.get(StorageCap, hub_name)
    return cap.cap_bytes if cap else None


class Placement:
    def __init__(self, weights: Mapping[str, int]) -> None:
        self.weights = dict(weights)
        self._rendezvous = Rendezvous(weights)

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
        return self._rendezvous.rank_peers(segment_id)

    def select_homes(self, segment_id: str) -> list[str]:
        return self.rank_hubs(segment_id)[:COPY_COUNT]
