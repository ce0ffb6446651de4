"""The space that a hub keeps for uploads while it cannot reach other hubs.

Those hubs have probably kept their replicas. Copies that stand in for them can be evicted only after their return (R6),
and make no prune due, so they must not take all the space.
"""

import math
from collections.abc import Iterable

from replayhub.catalog.view import CatalogView
from replayhub.hub.replicas.store import ReplicaStore
from replayhub.hub.retention.capacity import TOLERANCE_FRACTION, TRANSIT_FRACTION, compute_prune_limit
from replayhub.node.links import HubLink
from replayhub.node.placement import COPY_COUNT, Placement


def compute_upload_reserve(
    catalog: CatalogView, replicas: ReplicaStore, links: Iterable[HubLink], *, is_partition_partial: bool
) -> int:
    """Return the bytes that no copy for another home may use. `is_partition_partial`: a peer reaches a silent hub.

    P2: the limit leaves TRANSIT_FRACTION of the caps free without one hub, so the repair of a single loss still fits.
    """
    if not (unreachable_count := sum(not link.is_up for link in links)):
        return 0
    fraction = TRANSIT_FRACTION if unreachable_count > 1 else TRANSIT_FRACTION / 2
    if is_partition_partial and (limit_bytes := compute_prune_limit(catalog.settings)) < math.inf:
        # Such hubs can still agree on prunes, so with space for the growth until the next one, they never stop saving.
        growth_bytes = max(0, (1 + TOLERANCE_FRACTION) * limit_bytes - catalog.get_totals().live_bytes)
        fraction += COPY_COUNT * growth_bytes / max(1, sum(Placement.from_settings(catalog.settings).weights.values()))
    return int(fraction * (replicas.index.get_stored_bytes() + replicas.get_spare_bytes()))
