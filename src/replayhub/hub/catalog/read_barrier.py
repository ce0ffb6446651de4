"""Evidence that this hub holds every record that is in effect on any hub."""

from collections.abc import Callable

from replayhub.catalog.vectors import covers
from replayhub.hub.catalog.catch_up import CatchUp
from replayhub.hub.catalog.removal_syncs import list_synced_removals
from replayhub.node.base import Node
from replayhub.node.links import HubLink

SYNC_TIMEOUT_SECONDS = 5.0


def list_incomplete_hubs(node: Node, catch_up: CatchUp, absent_name: str) -> list[str]:
    """Return the hubs that may have lost records in a rollback, whose other copy only `absent_name` has (Q3)."""
    names = [link.name for link in node.links if link.name != absent_name and link.state and link.state.is_unconfirmed]
    return names if catch_up.is_complete else sorted([node.name, *names])


async def catch_up_with_members(node: Node, may_skip: Callable[[str], bool]) -> list[str]:
    """Return no names once `node` holds every record that was in effect at the call, or else the hubs that it lacks.

    R2: such a record is on two hubs, so one hub that `may_skip` accepts can be skipped if all others have sent their
    records. A hub that is not ready may have lost its copy, so it counts as absent. That includes `node`.
    """
    exchange_counts: dict[HubLink, int] = {}
    pending_heads = dict(node.catalog.pending_heads)  # These records may be in effect at a peer already.

    def list_missing_names() -> list[str]:
        nonlocal exchange_counts
        if list(exchange_counts) != list(node.links):  # A hub that left may have passed records to one already read.
            exchange_counts = {link: link.exchange_count for link in node.links}
        names = [link.name for link, count in exchange_counts.items() if not link.has_ready_sync_after(count)]
        if not node.is_ready:
            return sorted([node.name, *names])
        if not covers(node.catalog.vector.heads, pending_heads):
            return names or [node.name]
        return [] if len(names) == 1 and may_skip(names[0]) and not _may_hold_only_copies(node, names[0]) else names

    await node.links.changed.wait_until(lambda: not list_missing_names(), SYNC_TIMEOUT_SECONDS)
    return list_missing_names()


def _may_hold_only_copies(node: Node, hub_name: str) -> bool:
    """Return whether `hub_name` may hold records whose other copy was on a hub that was removed without a check."""
    abandoned_names = set(node.catalog.settings.list_abandoned_hub_names())
    return not abandoned_names.issubset(list_synced_removals(node.catalog, hub_name))
