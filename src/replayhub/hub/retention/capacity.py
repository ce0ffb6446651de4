"""How many bytes of segments the network retains under its storage caps, and which changes need consent (R10).

The limit is one recorded number for the whole network. It rises with the caps at once. It falls only if every lower cap
and removal since its record has --allow-shrink, or when `cap_consent` replaces the record.
"""

import math
from collections.abc import Iterable, Mapping

from replayhub.catalog.settings import CapConsent, HubMember, RetentionLimit, Settings, StorageCap
from replayhub.catalog.view import CatalogView, Totals
from replayhub.errors import ConflictError
from replayhub.node.placement import COPY_COUNT, get_cap_bytes
from replayhub.units import format_size

TRANSIT_FRACTION = 0.1
TOLERANCE_FRACTION = TRANSIT_FRACTION / 4
EFFICIENT_PRUNE_SIZE = 256  # A record of this many IDs spans several database pages, so little of them is wasted.

Caps = Mapping[str, int | None]
"""Bytes by hub name. None is no cap, and 0 is a hub that stores nothing: it has left, or has yet to start."""


def get_bound(cap_bytes: int | None) -> float:
    return math.inf if cap_bytes is None else cap_bytes


def compute_storable_bytes(hub_sizes: Iterable[float]) -> float:
    """Return the bytes of segments that fit on hubs of `hub_sizes`, with the two copies of each on different hubs."""
    sizes = sorted(hub_sizes)
    return min(sum(sizes) / COPY_COUNT, sum(sizes[:-1]))


def compute_limit(caps: Caps) -> float:
    """Return what fits without the largest hub, or on the two largest alone if that is more, less transit space."""
    sizes = sorted(filter(None, map(get_bound, caps.values())))[:-1]
    return (1 - TRANSIT_FRACTION) * max(compute_storable_bytes(sizes), sizes[-1]) if sizes else 0


def compute_excess(totals: Totals, limit_bytes: float) -> int:
    """Return the bytes to prune: those above `limit_bytes`, once they exceed its tolerance."""
    # R10: no hub of an earlier release tolerated a larger fraction of its own limit, so an upgrade finds no excess.
    tolerance_bytes = limit_bytes * TOLERANCE_FRACTION
    return math.ceil(totals.live_bytes - limit_bytes) if totals.live_bytes > limit_bytes + tolerance_bytes else 0


def compute_drain_excess(totals: Totals, hub_sizes: Iterable[float]) -> int:
    """Return the bytes that do not fit on `hub_sizes` with transit space. It is 0 within their `compute_limit`."""
    return compute_excess(totals, (1 - TRANSIT_FRACTION) * compute_storable_bytes(hub_sizes))


def compute_shrinkage(totals: Totals, old_caps: Caps, new_caps: Caps) -> int:
    """Return the bytes that `new_caps` would prune at once, or 0 if they retain as much as `old_caps`."""
    new_limit = compute_limit(new_caps)
    return compute_excess(totals, new_limit) if new_limit < compute_limit(old_caps) else 0


def get_current_caps(settings: Settings) -> dict[str, int | None]:
    members = settings.get_all(HubMember).items()
    return {name: get_cap_bytes(settings, name) if member.state == "active" else 0 for name, member in members}


def create_limit_record(name: str, caps: dict[str, int | None], replaced_names: tuple[str, ...] = ()) -> RetentionLimit:
    limit = compute_limit(caps)
    limit_bytes = min(int(limit), 2**63 - 1) if 0 < limit < math.inf else None
    return RetentionLimit(name=name, limit_bytes=limit_bytes, caps=caps, replaced_names=replaced_names)


def list_limit_records(settings: Settings) -> list[RetentionLimit]:
    """Return the records that none replaces. Before the first one, return the limit that earlier releases enforced."""
    records = settings.get_all(RetentionLimit)
    replaced_names = {name for record in records.values() for name in record.replaced_names}
    if names := sorted(records.keys() - replaced_names):
        return [records[name] for name in names]
    consented_caps = {name: consent.cap_bytes for name, consent in settings.get_all(CapConsent).items()}
    return [create_limit_record("initial", get_current_caps(settings) | consented_caps)]


def _get_consent_by_reduced_hub(settings: Settings, record: RetentionLimit) -> dict[str, bool]:
    """Return, for each hub that was removed or got a lower cap since `record`, whether that had --allow-shrink."""
    consents = {}
    for name, cap_bytes in get_current_caps(settings).items():
        if get_bound(cap_bytes) < get_bound(record.caps.get(name, 0)):
            member = settings.get_all(HubMember)[name]
            change = settings.get_all(StorageCap)[name] if member.state == "active" else member
            consents[name] = change.allow_shrink
    return consents


def list_unconsented_hubs(settings: Settings) -> list[str]:
    consents = (_get_consent_by_reduced_hub(settings, record) for record in list_limit_records(settings))
    return sorted({name for by_hub in consents for name, has_consent in by_hub.items() if not has_consent})


def compute_prune_limit(settings: Settings) -> float:
    """Return the limit that prunes enforce. Of concurrent records, the highest applies."""
    limits = [current_limit := compute_limit(get_current_caps(settings))]
    for record in list_limit_records(settings):
        consents = _get_consent_by_reduced_hub(settings, record)
        # R10: --allow-shrink covers one hub's change, so one reduction without it keeps the recorded limit in force.
        if not (current_limit and consents and all(consents.values())):
            limits.append(get_bound(record.limit_bytes))
    return max(limits)


def _is_removed_as_dead(member: HubMember) -> bool:
    """An earlier release does not record `is_dead`. If its removal was a drain, the limit only stays."""
    return member.state == "removed" and member.is_dead is not False


def _merge_replacements(settings: Settings, caps: Caps) -> dict[str, int | None]:
    """Return `caps` with only the larger of each dead hub and its replacement: a hub that started after the removal.

    R10: the result has a cap for each hub of before the removal that is at least that hub's in `caps`.
    """
    merged, members = dict(caps), settings.get_all(HubMember)
    names = sorted(caps, key=lambda name: (-get_bound(caps[name]), name))
    unpaired_names = [name for name in names if members[name].state == "active"]
    for dead in (members[name] for name in names if caps[name] != 0 and _is_removed_as_dead(members[name])):
        peer_names = dead.peer_names or dead.successors  # An earlier release records at most the latter.
        if peer_names and (new_names := [name for name in unpaired_names if name not in peer_names]):
            unpaired_names.remove(new_names[0])
            merged[max(dead.name, new_names[0], key=names.index)] = 0
    return merged


def find_adoptable_caps(settings: Settings) -> dict[str, int | None] | None:
    """Return caps with a lower limit, which needs no consent if the segments fit it.

    A hub that was removed as dead keeps its cap in them, for its replacement. So does a restored hub.
    """
    caps = get_current_caps(settings)
    for name in list_unconsented_hubs(settings):
        member, cap = settings.get_all(HubMember)[name], settings.get(StorageCap, name)
        if _is_removed_as_dead(member) or (member.state == "active" and cap and cap.is_restored):
            caps[name] = max((record.caps.get(name, 0) for record in list_limit_records(settings)), key=get_bound)
    caps = _merge_replacements(settings, caps)
    limit = compute_limit(caps)
    return caps if 0 < limit < math.inf and math.ceil(limit) < compute_prune_limit(settings) else None


def check_no_shrink(catalog: CatalogView, hub_name: str, cap_bytes: int | None) -> None:
    """Raise ConflictError if the listed segments exceed the limit because `hub_name` gets `cap_bytes`.

    This only tells the operator early. What protects the segments is `compute_prune_limit`.
    """
    caps = get_current_caps(catalog.settings)
    if excess_bytes := compute_shrinkage(catalog.get_totals(), caps, caps | {hub_name: cap_bytes}):
        raise ConflictError(
            f"After this change to {hub_name}, the network would prune {format_size(excess_bytes)} of segments "
            "permanently to stay within each storage_cap. Raise the caps or add a hub first, or pass --allow-shrink."
        )
