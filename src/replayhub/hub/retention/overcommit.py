"""When a hub may exceed its storage cap to store an upload (R10).

A prune follows only saved segments, and saving needs space. If the segments are within the limit and no two hubs have
space for an upload, waiting therefore frees nothing. So the upload is saved above the cap, and the prune follows.
"""

import math

from replayhub.catalog.view import Totals
from replayhub.concurrency import get_time
from replayhub.hub.retention import capacity
from replayhub.node.base import Node

SMALL_SEGMENT_FRACTION = capacity.TRANSIT_FRACTION / 4
DELETION_TIMEOUT_SECONDS = 20.0
MAX_CAP_MULTIPLE = 2


def is_overrun_allowed(node: Node, cap_bytes: int, stored_bytes: int, size: int, last_deletion_time: float) -> bool:
    """Return whether `node` may store a segment of `size` bytes above `cap_bytes` now."""
    if size <= SMALL_SEGMENT_FRACTION * cap_bytes and get_time() - last_deletion_time < DELETION_TIMEOUT_SECONDS:
        return False  # Prunes or evictions are freeing space, in which a small segment will fit.
    settings, totals = node.catalog.settings, node.catalog.get_totals()
    limit_bytes, caps = capacity.compute_prune_limit(settings), capacity.get_current_caps(settings)
    if limit_bytes == math.inf or stored_bytes + size > MAX_CAP_MULTIPLE * cap_bytes:
        return False  # No prune would follow, or the peers lack the space that their caps suggest.
    peer_sizes = [capacity.get_bound(caps[link.name]) for link in node.links.list_reachable()]
    if not node.is_ready or not peer_sizes or capacity.compute_excess(totals, limit_bytes):
        return False  # An excess is pruned first, which bounds the overrun. Without a majority, full hubs refuse.
    if size > min(cap_bytes, max(peer_sizes), limit_bytes):
        return False  # It has no second holder, or would prune all other segments and itself.
    # The overrun must be able to end: the reachable hubs have space for what remains after any prune.
    retained = Totals(totals.live_count + 1, int(min(totals.live_bytes + size, limit_bytes)))
    return not capacity.compute_drain_excess(retained, [cap_bytes, *peer_sizes])
