"""Decides whether a cap prune is justified (R10), with its own arithmetic.

Each change of a cap or member that lacks --allow-shrink protects the bytes that the network retained before it. A hub's
settings show only which changes it has applied. Consent comes from the hubs' options and the operator's requests.
"""

import dataclasses
import math
from collections import defaultdict

from replayhub.catalog.settings import HubMember, StorageCap

USABLE_FRACTION = 0.9
PRUNE_THRESHOLD_FACTOR = 1.025  # Segments within this multiple of a limit fit it.


def compute_limit(caps):
    """Return the bytes that `caps` retain: two copies fit without the largest hub, or on the two largest alone."""
    _, second, *others = sorted([*caps.values(), 0, 0], reverse=True)
    return USABLE_FRACTION * max(second, min((second + sum(others)) / 2, sum(others)))


def get_cap_bytes(record):
    return math.inf if record is None or record.cap_bytes is None else record.cap_bytes


def get_active_caps(settings):
    names = [name for name, member in settings.get_all(HubMember).items() if member.state == "active"]
    return {name: get_cap_bytes(settings.get(StorageCap, name)) for name in names}


@dataclasses.dataclass(eq=False)
class Change:
    hub_name: str
    has_consent: bool
    is_dead_removal: bool  # And the hub still has its share.
    protected_bytes: float
    is_harmless: bool  # It is no reduction, or it was found to prune nothing. Another change's consent may override it.
    base_cap_bytes: float  # The cap before the hub's first reduction that is not harmless.
    previous_changes: set  # Those that its author had applied.
    previous_caps: dict  # Of the hubs that had started.
    saved_ids: set  # Before it.
    informed_names: set = dataclasses.field(default_factory=set)


class CapOracle:
    def __init__(self, payloads):
        self.stored_sizes = defaultdict(set)  # By ID, of its adds. A hub counts the largest that it has applied.
        self._payloads = payloads
        self._changes = {}  # By record.
        self._victim_ids = set()  # Of every cap prune so far, whichever hubs have heard of it.

    def observe_change(self, record, settings, saved_ids, *, has_consent):
        """Record a new StorageCap, or a HubMember that is not active, of an author that has applied `settings`."""
        caps, changes = get_active_caps(settings), self._list_changes(settings)
        old_cap_bytes = get_cap_bytes(settings.get(StorageCap, record.name))
        previous = next((change for change in changes if change.hub_name == record.name), None)
        base_cap_bytes = previous.base_cap_bytes if previous and not previous.is_harmless else old_cap_bytes
        is_removal = isinstance(record, HubMember)
        self._changes[record] = Change(
            record.name,
            has_consent,
            is_dead_removal=is_removal and record.state == "removed",
            protected_bytes=0 if has_consent else self._compute_retained_bytes(settings),
            is_harmless=has_consent or base_cap_bytes <= (0 if is_removal else get_cap_bytes(record)),
            base_cap_bytes=base_cap_bytes,
            previous_changes=set(changes),
            previous_caps={name: size for name, size in caps.items() if size} | {record.name: old_cap_bytes},
            saved_ids=set(saved_ids),
        )
        # A dead hub's share ends if this author's limit holds without it, also for reductions that are concurrent with
        # the removal: they count as later. As after a drain, the segments must still fit any lower limit.
        for change in changes:
            change.is_dead_removal &= change.protected_bytes > compute_limit(caps)

    def observe_drain_end(self, record, settings):
        self._changes[record] = self._changes.get(settings.get(HubMember, record.name))

    def observe_settings(self, hub_name, settings, pruned_ids):
        """Lower the protection of the changes that a hub has applied, as far as R10 allows."""
        caps, changes = get_active_caps(settings), self._list_changes(settings)
        limit_bytes = compute_limit(caps)
        dead_caps = {item.hub_name: item.previous_caps[item.hub_name] for item in changes if item.is_dead_removal}
        for change in changes:
            change.informed_names.add(hub_name)
            change.is_harmless |= change.protected_bytes <= limit_bytes
        protecting = [change for change in changes if change.protected_bytes > limit_bytes]
        # Without consent, all hubs must know the changes: concurrent ones can each fit, and together prune.
        for change in protecting:
            max_uninformed_count = int(change.protected_bytes == math.inf)
            if all(len(caps.keys() - item.informed_names) <= max_uninformed_count for item in changes):
                self._adopt_change(change, caps, dead_caps, pruned_ids)
        if all(change.is_harmless for change in changes):
            consented = {change for change in changes if change.has_consent}
            for change in protecting:
                if consented - change.previous_changes:
                    change.protected_bytes = limit_bytes

    def _adopt_change(self, change, caps, dead_caps, pruned_ids):
        """A lower limit needs no consent if the segments that were saved before `change` fit it."""
        needed_bytes = self._count_bytes(change.saved_ids - pruned_ids, min) / PRUNE_THRESHOLD_FACTOR
        limit_bytes = compute_limit(caps)
        if change.is_dead_removal:  # The hub keeps its share.
            retained_caps = {name: (dead_caps | caps).get(name, 0) for name in change.previous_caps}
            limit_bytes = max(limit_bytes, compute_limit(retained_caps))
        else:
            change.is_harmless |= needed_bytes <= compute_limit(dead_caps | caps)
        change.protected_bytes = min(change.protected_bytes, max(limit_bytes, needed_bytes))

    def _list_changes(self, settings):
        """Return the latest change of each hub in `settings`."""
        members = settings.get_all(HubMember).values()
        records = [settings.get(StorageCap, item.name) if item.state == "active" else item for item in members]
        return list(filter(None, map(self._changes.get, records)))

    def _compute_retained_bytes(self, settings):
        protected_sizes = [change.protected_bytes for change in self._list_changes(settings)]
        return max([compute_limit(get_active_caps(settings)), *protected_sizes])

    def find_violation(self, victim_ids, live_ids, settings):
        """Return why a hub that has applied `live_ids` and `settings` may not prune `victim_ids`, or None."""
        largest_bytes = max(self._count_bytes([segment_id]) for segment_id in victim_ids)
        retainable_bytes = self._count_bytes(live_ids - set(victim_ids)) + largest_bytes
        if retainable_bytes <= (limit_bytes := compute_limit(get_active_caps(settings))):
            return f"although {retainable_bytes} bytes fit the limit of {limit_bytes:.0f}"
        if retainable_bytes < (retained_bytes := self._compute_retained_bytes(settings)):
            return f"to less than {retained_bytes:.0f} bytes without consent"
        return None

    def find_double_prune(self, victim_ids, unpruned_ids, settings):
        """Record a prune, and return why its victims and those of concurrent prunes together are too many, or None.

        `unpruned_ids` are the segments that any hub has listed, except those that the pruning hub knows to be pruned.
        """
        new_ids, remaining_ids = set(victim_ids) - self._victim_ids, unpruned_ids - self._victim_ids
        self._victim_ids |= new_ids
        return self.find_violation(new_ids, remaining_ids, settings) if new_ids else None

    def _count_bytes(self, segment_ids, select_size=max):
        return sum(select_size(self.stored_sizes[item] or [len(self._payloads[item])]) for item in segment_ids)
