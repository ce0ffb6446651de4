"""Compares the clocks of hubs, sites and this host with the network's time."""

import statistics
import time
from collections import defaultdict
from collections.abc import Collection, Iterator

from replayhub.client.network import NetworkClient
from replayhub.client.saving_checks import Problem
from replayhub.errors import ConflictError
from replayhub.node.clock import MAX_SKEW_SECONDS, compute_time_bounds
from replayhub.transport.messages.status import HubStatus
from replayhub.units import format_duration

CLOCK_REMEDY = "Synchronize the clocks, for example with NTP."
OWN_HOST = "this host"


def find_clock_problems(hubs: Collection[HubStatus], start_time: float, end_time: float) -> Iterator[Problem]:
    """`hubs` answered between `start_time` and `end_time` of this host's clock."""
    offsets: defaultdict[str, list[float]] = defaultdict(list)
    for hub in hubs:
        offsets[OWN_HOST].append(min(max(hub.network_time, start_time), end_time) - hub.network_time)
        for name, offset_seconds in hub.clock_offsets.items():
            offsets[name].append(offset_seconds)
    for name, samples in sorted(offsets.items()):
        if abs(offset_seconds := statistics.median(samples)) > MAX_SKEW_SECONDS:
            yield Problem(name, _describe_skew(name, offset_seconds), CLOCK_REMEDY)


def convert_report_times(hub: HubStatus, start_time: float, end_time: float) -> None:
    """Convert the times at which `hub` received its sites' reports from its clock to this host's."""
    hub_time = hub.network_time + hub.clock_offsets[hub.name]
    for report in hub.sites:
        report.time = min(max(hub_time, start_time), end_time) - abs(hub_time - report.time)


def compute_prune_cutoff(client: NetworkClient, until: float | None, min_age_seconds: float | None) -> float | None:
    """Return the time before which a segment must have been saved, or None if both bounds are None."""
    if until is None and min_age_seconds is None:
        return None
    hubs = client.rank_hubs()
    network_time, own_time = min(hub.network_time for hub in hubs), time.time()
    # A hub's time errs late, which is safe for a new segment. A prune needs a present that errs early.
    readings = {name: hub.network_time + offset for hub in hubs for name, offset in hub.clock_offsets.items()}
    hub_times = [readings.pop(hub.name) for hub in hubs]
    network_time = min(network_time, compute_time_bounds(hub_times, readings.values(), client.settings)[0])
    if (
        until is not None and own_time - network_time > MAX_SKEW_SECONDS
    ):  # A script may have derived it from this clock.
        raise ConflictError(f"{_describe_skew(OWN_HOST, own_time - network_time)} {CLOCK_REMEDY} Nothing was pruned.")
    age_cutoff = None if min_age_seconds is None else min(own_time, network_time) - min_age_seconds
    return min(bound for bound in (until, age_cutoff) if bound is not None)


def _describe_skew(name: str, offset_seconds: float) -> str:
    direction = "ahead of" if offset_seconds > 0 else "behind"
    return f"The clock of {name} is {format_duration(abs(offset_seconds))} {direction} the network's time."
