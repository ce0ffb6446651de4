"""How much of a storage cap a hub's home segments may use, and which changes would therefore prune (R10)."""

from collections import Counter
from collections.abc import Sequence

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.settings import Setting, Settings
from replayhub.errors import ConflictError
from replayhub.node.placement import COPY_COUNT, Placement, get_cap_bytes
from replayhub.units import format_size

TRANSIT_FRACTION = 0.1


def compute_home_limits(settings: Settings) -> dict[str, int]:
    """Return each capped hub's cap minus headroom: for uploads in transit, and for its share of one lost hub."""
    weights = Placement.from_settings(settings).weights
    limits = {}
    for name in weights:
        if cap_bytes := get_cap_bytes(settings, name):
            lost_fraction = 0.0
            if len(weights) > COPY_COUNT:  # With two hubs, each already holds everything.
                largest_other = max(weight for other, weight in weights.items() if other != name)
                lost_fraction = largest_other / sum(weights.values())
            limits[name] = int(cap_bytes * (1 - TRANSIT_FRACTION) * (1 - lost_fraction))
    return limits


async def check_no_shrink(catalog: Catalog, changes: Sequence[Setting]) -> None:
    """Raise ConflictError if `changes` would make a hub prune more than it has to prune now."""
    current, proposed = catalog.settings.with_overrides([]), catalog.settings.with_overrides(changes)
    proposed_limits = compute_home_limits(proposed)
    if all(limit >= catalog.get_totals().live_bytes for limit in proposed_limits.values()):
        return
    current_usage: Counter[str] = Counter()
    proposed_usage: Counter[str] = Counter()
    usages = (Placement.from_settings(current), current_usage), (Placement.from_settings(proposed), proposed_usage)
    async for adds in catalog.iterate_pages():
        for placement, usage in usages:
            for add in adds:
                for name in placement.select_homes(add.id):
                    usage[name] += add.size
    current_excess = {name: current_usage[name] - limit for name, limit in compute_home_limits(current).items()}
    for name, limit in proposed_limits.items():
        excess_bytes = proposed_usage[name] - limit
        if excess_bytes > max(0, current_excess.get(name, 0)):
            raise ConflictError(
                f"After this change, hub {name} would prune {format_size(excess_bytes)} of segments permanently to "
                "stay within its storage_cap. Raise the caps first, or pass --allow-shrink."
            )
