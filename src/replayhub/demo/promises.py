"""Checks a history against the promises of docs/guarantees.md."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator

import msgspec

from replayhub.demo.plan import DemoPlan
from replayhub.demo.records import (
    AgentFailure,
    CopyCount,
    Delivery,
    Exchange,
    Fault,
    History,
    Listing,
    Prune,
    Publication,
)

CONVERGENCE_LIMIT_SECONDS = 60.0
MAX_REPORTED_VIOLATION_COUNT = 5


class CheckResult(msgspec.Struct):
    name: str
    claim: str
    passed: bool
    violation_count: int
    violations: list[str]  # The first MAX_REPORTED_VIOLATION_COUNT.


def _create_result(name: str, claim: str, violations: Iterable[str]) -> CheckResult:
    violations = list(violations)
    return CheckResult(name, claim, not violations, len(violations), violations[:MAX_REPORTED_VIOLATION_COUNT])


class PromiseChecker:
    def __init__(self, plan: DemoPlan, history: History) -> None:
        self._plan = plan
        self._history = history
        prunes = sorted(history.get_records(Prune), key=lambda prune: -prune.time)
        self._prune_times = {prune.segment_id: prune.time for prune in prunes}  # The earliest of each segment.
        self._live_publications = [
            record for record in history.get_records(Publication) if record.segment_id not in self._prune_times
        ]
        self._deliveries = history.get_records(Delivery)
        self._listings = history.get_records(Listing)
        # For each observer, the IDs of its latest listing, with the time since which it has listed each one.
        self._listing_times: dict[str, dict[str, float]] = defaultdict(dict)
        for listing in self._listings:
            times = self._listing_times[listing.observer]
            times.update(dict.fromkeys(listing.added_ids, listing.time))
            for segment_id in listing.removed_ids:
                del times[segment_id]

    def check_promises(self) -> list[CheckResult]:
        fault_kinds = self._plan.faults.values()
        results = [
            _create_result(
                "P1 Saved",
                f"{len(self._live_publications):,} live segments were saved, and have two copies at the end",
                self._find_missing_copies(2, len(self._live_publications)),
            ),
            _create_result(
                "P2 No loss",
                "none was lost, and each reached every other agent intact",
                [*(self._find_missing_copies(1, 0) if "kill" in fault_kinds else []), *self._find_missing_deliveries()],
            ),
            _create_result(
                "P3 Once",
                f"none of {len(self._deliveries):,} deliveries repeated, and available sets only grew between prunes",
                [*self._find_repeated_deliveries(), *self._find_unexplained_removals()],
            ),
            _create_result(
                "P4 Convergence",
                f"all {self._plan.hub_count} hubs listed every segment within {CONVERGENCE_LIMIT_SECONDS:g} s",
                self._find_late_listings(),
            ),
            _create_result("P5 Pruned", "every pruned segment is gone everywhere", self._find_pruned_segments()),
            _create_result("Rounds", "every agent finished every round", self._find_unfinished_rounds()),
        ]
        return [result for result in results if result.name != "P5 Pruned" or "prune" in fault_kinds]

    def _find_missing_copies(self, required_count: int, min_checked_count: int) -> Iterator[str]:
        counts = [count for count in self._history.get_records(CopyCount) if count.required_count == required_count]
        if required_count == 1:  # Every outage counts. Two copies are required only at the end.
            counts.sort(key=lambda count: count.fault_count)
        if not counts or counts[-1].checked_count < min_checked_count:
            yield "The copies of some segments were not counted."
        elif counts[-1].fault_count:
            yield f"{counts[-1].fault_count} segments had a copy count below {required_count}."

    def _find_missing_deliveries(self) -> Iterator[str]:
        for delivery in self._deliveries:
            if delivery.content_hash != delivery.segment_id:
                yield f"{delivery.agent} received corrupt bytes for {delivery.segment_id}."
        delivered = {(delivery.agent, delivery.segment_id) for delivery in self._deliveries}
        for agent in self._plan.agents:
            for publication in self._live_publications:
                if publication.agent != agent.name and (agent.name, publication.segment_id) not in delivered:
                    yield f"{agent.name} never received {publication.segment_id}."

    def _find_repeated_deliveries(self) -> Iterator[str]:
        """Demo agents commit every pull and load no checkpoint, so even a flagged redelivery is a violation."""
        seen = {(record.agent, record.segment_id) for record in self._history.get_records(Publication)}
        for delivery in self._deliveries:
            if (delivery.agent, delivery.segment_id) in seen:
                yield f"{delivery.agent} received {delivery.segment_id}, which it had already seen."
            seen.add((delivery.agent, delivery.segment_id))

    def _find_unexplained_removals(self) -> Iterator[str]:
        for listing in self._listings:
            for segment_id in listing.removed_ids:
                if listing.time < self._prune_times.get(segment_id, math.inf):
                    yield f"{listing.observer} stopped listing {segment_id}, which was not pruned."

    def _find_late_listings(self) -> Iterator[str]:
        recovery_time = max((fault.time for fault in self._history.get_records(Fault) if fault.ends_outage), default=0)
        for hub in (f"hub-{index + 1}" for index in range(self._plan.hub_count)):
            for publication in self._live_publications:
                deadline = max(publication.time, recovery_time) + CONVERGENCE_LIMIT_SECONDS
                if self._listing_times[hub].get(publication.segment_id, math.inf) > deadline:
                    yield f"{hub} did not list {publication.segment_id} by {deadline:.0f} s."

    def _find_pruned_segments(self) -> Iterator[str]:
        if not self._prune_times:
            yield "No segment was pruned, so the promise was not tested."
        for segment_id in self._prune_times:
            removal_times: dict[str, float] = {}
            for listing in self._listings:
                if segment_id in listing.removed_ids:
                    removal_times.setdefault(listing.observer, listing.time)
                elif segment_id in listing.added_ids and listing.observer in removal_times:
                    yield f"{listing.observer} listed {segment_id} again after its prune."
            for delivery in self._deliveries:
                if delivery.segment_id == segment_id and delivery.time > removal_times.get(delivery.agent, math.inf):
                    yield f"{delivery.agent} received {segment_id} after its prune."
            for observer, times in self._listing_times.items():
                if segment_id in times:
                    yield f"{observer} still lists {segment_id}."

    def _find_unfinished_rounds(self) -> Iterator[str]:
        for failure in self._history.get_records(AgentFailure):
            yield f"{failure.agent} failed: {failure.message}"
        finished = {(exchange.agent, exchange.round_index) for exchange in self._history.get_records(Exchange)}
        for agent in self._plan.agents:
            for round_index in range(len(agent.round_end_times)):
                if (agent.name, round_index) not in finished:
                    yield f"{agent.name} did not finish round {round_index + 1}."
