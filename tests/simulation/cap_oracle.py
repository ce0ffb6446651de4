"""Decides whether a cap prune is justified (R10), from observed messages and hub options, with its own arithmetic."""

import math
from collections import defaultdict

USABLE_FRACTION = 0.9
PRUNE_THRESHOLD_FACTOR = 1.025  # Segments within this multiple of a limit fit it.


def compute_limit(caps):
    """Return the bytes that `caps` retain: two copies fit without the largest hub, or on the two largest alone."""
    _, second, *others = sorted([*caps.values(), 0, 0], reverse=True)
    return USABLE_FRACTION * max(second, min((second + sum(others)) / 2, sum(others)))


class CapOracle:
    def __init__(self, payloads):
        self._payloads = payloads
        # A hub that is cut off may act on any earlier configuration, so these hold each hub's lowest cap.
        self._configured_caps = defaultdict(lambda: math.inf)
        self._consented_caps = defaultdict(lambda: math.inf)
        self._adoptable_caps = defaultdict(lambda: math.inf)  # Without the dead removals that lack consent.
        self._lowest_live_bytes = math.inf  # Since the first reduction without consent.
        self._victim_ids = set()  # Of every cap prune so far, whichever hubs have heard of it.

    @property
    def has_unconsented_change(self):
        return self._configured_caps != self._consented_caps

    def observe_cap(self, hub_name, cap_bytes, *, has_consent, is_dead=False):
        """Record a hub's `cap_bytes`: None for no cap, and 0 for a hub that is removed or has yet to start."""
        cap_bytes = math.inf if cap_bytes is None else cap_bytes
        if has_consent or hub_name not in self._configured_caps:
            self._consented_caps[hub_name] = min(self._consented_caps[hub_name], cap_bytes)
        if has_consent or not is_dead:
            self._adoptable_caps[hub_name] = min(self._adoptable_caps[hub_name], cap_bytes)
        self._configured_caps[hub_name] = min(self._configured_caps[hub_name], cap_bytes)

    def observe_live_ids(self, common_ids, all_ids):
        """Record the live segments that every hub lists, and that any lists. A limit that they fit needs no consent."""
        self._lowest_live_bytes = min(self._lowest_live_bytes, self._count_bytes(common_ids))
        if self._count_bytes(all_ids) <= compute_limit(self._configured_caps):
            self._consented_caps = self._configured_caps.copy()

    def find_violation(self, victim_ids, live_ids, published_caps):
        """Return why a hub that has applied `live_ids` and `published_caps` may not prune `victim_ids`, or None."""
        largest_bytes = max(len(self._payloads[segment_id]) for segment_id in victim_ids)
        retainable_bytes = self._count_bytes(live_ids - set(victim_ids)) + largest_bytes
        if retainable_bytes <= (limit_bytes := max(map(compute_limit, [self._configured_caps, published_caps]))):
            return f"although {retainable_bytes} bytes fit the limit of {limit_bytes:.0f}"
        consented_bytes = min(compute_limit(self._consented_caps), self._lowest_live_bytes / PRUNE_THRESHOLD_FACTOR)
        consented_bytes = max(consented_bytes, compute_limit(self._adoptable_caps))
        if retainable_bytes <= consented_bytes:
            return f"to less than {consented_bytes:.0f} bytes without consent"
        return None

    def find_double_prune(self, victim_ids, unpruned_ids, published_caps):
        """Record a prune, and return why its victims and those of concurrent prunes together are too many, or None.

        `unpruned_ids` are the segments that any hub has listed, except those that the pruning hub knows to be pruned.
        """
        new_ids, remaining_ids = set(victim_ids) - self._victim_ids, unpruned_ids - self._victim_ids
        self._victim_ids |= new_ids
        return self.find_violation(new_ids, remaining_ids, published_caps) if new_ids else None

    def _count_bytes(self, segment_ids):
        return sum(len(self._payloads[segment_id]) for segment_id in segment_ids)
