"""When a hub may exceed its storage cap to store an upload (R10).

A prune follows only saved segments, and saving needs space. If the segments are within the limit and no two hubs have
space for an upload, waiting therefore frees nothing. So the upload is saved above the cap, and the prune follows.
While two peers have space, the sender must use those.
"""

import math

from replayhub.catalog.view import Totals
from replayhub.concurrency import get_time
from replayhub.hub.retention import capacity
from replayhub.node.base import Node
from replayhub.node.links import HubLinks, call_each
from replayhub.node.placement import COPY_COUNT
from replayhub.transport.messages.base import Upload
from replayhub.transport.messages.replication import SurveyReplicas

SMALL_SEGMENT_FRACTION = capacity.TRANSIT_FRACTION / 4
DELETION_TIMEOUT_SECONDS = 20.0
MAX_CAP_MULTIPLE = 2
MIN_RETRY_INTERVAL_SECONDS = 2.0  # One attempt can reach a hub twice: from the site, and as a second copy.
MAX_REDIRECTED_ATTEMPT_COUNT = 5
MAX_REFUSAL_COUNT = 1024
SPACE_QUERY_TIMEOUT_SECONDS = 1.0


class RefusedUploads:
    """Counts the attempts that a hub has refused for its cap. Only a sender that has no alternative may exceed it."""

    def __init__(self, links: HubLinks) -> None:
        self._links = links
        self._attempts: dict[str, tuple[int, float]] = {}  # By ID, oldest first: their count and the latest start.

    def _count_earlier_attempts(self, segment_id: str) -> int:
        count, start_time = self._attempts.get(segment_id, (0, -math.inf))
        return count - (get_time() - start_time < MIN_RETRY_INTERVAL_SECONDS)

    def record_refusal(self, segment_id: str) -> None:
        count, _ = self._attempts.get(segment_id, (0, 0.0))
        if self._count_earlier_attempts(segment_id) == count:
            self._attempts[segment_id] = count + 1, get_time()
        if len(self._attempts) > MAX_REFUSAL_COUNT:
            del self._attempts[next(iter(self._attempts))]

    async def lacks_alternative(self, upload: Upload) -> bool:
        """A retry may follow any fault, so ask whether two peers have space. A sender may be unable to use those."""
        attempt_count = self._count_earlier_attempts(upload.id)
        if not 0 < attempt_count < MAX_REDIRECTED_ATTEMPT_COUNT:
            return attempt_count > 0
        answers = await call_each(
            self._links.list_reachable(), SurveyReplicas([upload.id]), SPACE_QUERY_TIMEOUT_SECONDS
        )
        usable = [answer for answer in answers.values() if answer.hub.is_accepting and not answer.failed_ids]
        return sum(bool(answer.held_ids) or answer.spare_bytes >= upload.size for answer in usable) < COPY_COUNT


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
