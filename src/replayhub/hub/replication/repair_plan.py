"""Decides what the holder of one replica should do next. It only plans: deletion needs fresh vouches (R6)."""

from collections.abc import Callable, Sequence, Set
from typing import NamedTuple

from replayhub.node.placement import COPY_COUNT


class HubAvailability(NamedTuple):
    """What a survey found out about the hubs, for one segment."""

    holders: Set[str]
    retiring: Set[str]  # Have a replica that does not count, because they are leaving or evicting it.
    accepting: Set[str]  # Have space for the segment, and have not failed to obtain it.
    awaited: Set[str]  # Did not answer, but have been away for less than `repair_delay`.
    are_connected: Callable[[str, str], bool]  # Whether each of two hubs that answered can dial the other.
    congested: Set[str] = frozenset()  # Are near their caps, so they take a missing copy but no move.
    offloading: Set[str] = frozenset()  # Holders that need the space of their copy.


class RepairPlan(NamedTuple):
    acquirers: Sequence[str] = ()  # Hubs to ask to obtain a copy.
    is_move: bool = False  # Two copies are reachable, so the acquirers only improve the placement.
    vouchers: Sequence[str] = ()  # If not empty, this copy is surplus, and these hubs should vouch for theirs.
    is_settled: bool = False  # Nothing more to do until a hub or its disk changes.


def is_surplus(own_name: str, ranking: Sequence[str], hubs: HubAvailability) -> bool:
    """Return whether `own_name` would evict a copy as soon as it had obtained one."""
    return bool(plan_repair(own_name, ranking, "", hubs._replace(holders={*hubs.holders, own_name})).vouchers)


def plan_repair(own_name: str, ranking: Sequence[str], last_partner: str, hubs: HubAvailability) -> RepairPlan:
    """Plan for a segment whose present, active hubs rank as `ranking`."""
    holders, homes = hubs.holders, ranking[:COPY_COUNT]
    # An acquirer must be able to dial this hub: to download the segment, and to see later that its copy is needed.
    accepting = {name for name in hubs.accepting if hubs.are_connected(own_name, name)}
    if len(holders) >= COPY_COUNT:  # A move that a holder cannot see would leave a surplus copy that none evicts.
        accepting = {name for name in accepting if all(hubs.are_connected(holder, name) for holder in holders)}
    ranking = sorted(ranking, key=lambda name: name in hubs.offloading)
    eligible = holders | (accepting - hubs.congested) | (set() if hubs.offloading else hubs.awaited)
    targets = [name for name in ranking if name in eligible][:COPY_COUNT]  # The homes, with substitutes for full ones.
    if len(targets) == COPY_COUNT and holders >= set(targets):
        if own_name in targets:
            return RepairPlan(is_settled=targets == homes)
        # A holder that is cut off from a target would request this copy again. A leaving hub gets no such request.
        is_needed = own_name in holders and not all(
            hubs.are_connected(name, target) for name in {*holders, *hubs.retiring} - {own_name} for target in targets
        )
        return RepairPlan() if is_needed else RepairPlan(vouchers=targets)
    candidates = [name for name in ranking if name in accepting and name not in holders]
    candidates += sorted(accepting - holders - set(ranking))  # A hub with frequent outages is better than no copy.
    # A partner that is briefly away still has its copy. An awaited home that never had one does not count.
    shortfall = COPY_COUNT - len(holders) - (last_partner in hubs.awaited)
    target_count = sum(name in targets for name in candidates)
    return RepairPlan(acquirers=candidates[: max(shortfall, target_count)], is_move=len(holders) >= COPY_COUNT)
