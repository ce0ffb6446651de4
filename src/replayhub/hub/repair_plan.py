"""Decides what the holder of one replica should do next. It only plans: deletion needs fresh vouches (R6)."""

from collections.abc import Sequence, Set
from typing import NamedTuple

from replayhub.node.placement import COPY_COUNT


class HubAvailability(NamedTuple):
    accepting: Set[str]  # Answered, and have free space.
    awaited: Set[str]  # Did not answer, but have been away for less than `repair_delay`.


class RepairPlan(NamedTuple):
    acquirers: Sequence[str] = ()  # Hubs to ask to obtain a copy.
    is_move: bool = False  # Two copies are reachable, so the acquirers only improve the placement.
    vouchers: Sequence[str] = ()  # If not empty, this copy is surplus, and these hubs should vouch for theirs.
    is_settled: bool = False  # Nothing more to do until a hub or its disk changes.


def plan_repair(
    own_name: str, ranking: Sequence[str], holders: Set[str], last_partner: str, hubs: HubAvailability
) -> RepairPlan:
    """Plan for a segment whose present, active hubs rank as `ranking`, and that `holders` were just seen to hold."""
    homes = ranking[:COPY_COUNT]
    eligible = holders | hubs.accepting | hubs.awaited
    targets = [name for name in ranking if name in eligible][:COPY_COUNT]  # The homes, with substitutes for full ones.
    if len(targets) == COPY_COUNT and holders >= set(targets):
        return RepairPlan(is_settled=targets == homes) if own_name in targets else RepairPlan(vouchers=targets)
    candidates = [name for name in ranking if name in hubs.accepting and name not in holders]
    # A partner that is briefly away still has its copy. An awaited home that never had one does not count.
    shortfall = COPY_COUNT - len(holders) - (last_partner in hubs.awaited)
    target_count = sum(name in targets for name in candidates)
    return RepairPlan(acquirers=candidates[: max(shortfall, target_count)], is_move=len(holders) >= COPY_COUNT)
