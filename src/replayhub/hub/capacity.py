"""How many bytes of segments the network retains under its storage caps, and which changes need consent (R10).

The limit is one figure for the whole network. It depends only on settings, so no outage lowers it, and it never falls
when a cap rises or a hub joins.
"""

import math
from collections.abc import Iterable, Mapping

from replayhub.catalog.settings import CapConsent, HubMember, Setting, Settings, StorageCap
from replayhub.catalog.view import CatalogView, Totals
from replayhub.errors import ConflictError
from replayhub.node.placement import COPY_COUNT, get_cap_bytes
from replayhub.units import format_size

TRANSIT_FRACTION = 0.1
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
    return (1 - TRANSIT_FRACTION) * max(compute_storable_bytes(sizes), sizes[-1]) if sizes else math.inf


def compute_excess(totals: Totals, limit_bytes: float) -> int:
    """Return the bytes to prune: those above `limit_bytes`, once they are worth a prune record."""
    average_bytes = totals.live_bytes / max(1, totals.live_count)
    tolerance_bytes = min(EFFICIENT_PRUNE_SIZE * average_bytes, limit_bytes * TRANSIT_FRACTION / 4)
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


def get_consented_caps(settings: Settings) -> dict[str, int | None]:
    return get_current_caps(settings) | {name: item.cap_bytes for name, item in settings.get_all(CapConsent).items()}


def compute_prune_limit(settings: Settings) -> float:
    """Return the limit that prunes enforce. A lower cap or a removal affects it only once it has consent."""
    return max(compute_limit(get_current_caps(settings)), compute_limit(get_consented_caps(settings)))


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


def plan_member_change(catalog: CatalogView, member: HubMember, *, allow_shrink: bool) -> list[Setting]:
    """Return the settings to publish together with `member`. Raise ConflictError if its drain needs `allow_shrink`."""
    if not catalog.settings.get_all(StorageCap):
        return []
    if member.state == "active":
        return [StorageCap(name=member.name, cap_bytes=0)]  # Whichever cap the new hub starts with is then a raise.
    if allow_shrink:
        return [CapConsent(name=member.name, cap_bytes=0)]
    if member.state == "leaving":
        check_no_shrink(catalog, member.name, 0)
    # The limit stays as it is. It has headroom for one lost hub, so saving continues until the replacement starts.
    return [CapConsent(name=member.name, cap_bytes=get_consented_caps(catalog.settings)[member.name])]
