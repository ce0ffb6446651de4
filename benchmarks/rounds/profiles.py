"""The workloads. A profile fixes the distributions, from which `schedule` draws one run."""

from typing import Any

import msgspec
from msgspec.structs import replace

MEGABYTE = 1_000_000
PAYLOAD_NAMES = ("random", "crop_int16", "crop_float32_normalized")


class Workload(msgspec.Struct, frozen=True, kw_only=True):
    """The defaults are those of the profile `steady`. Sizes and rates are at full size, before `scale` is applied."""

    profile: str = "steady"
    payload: str = "random"
    system: str = "benchmarks.rounds.replayhub_system:ReplayHubSystem"
    seed: int = 1
    topology_seed: int | None = None  # Draws the regions and links. None selects `seed`.
    scale: float = 1.0  # Multiplies segment sizes and link rates, which preserves every transfer's duration.

    hub_count: int = 6
    region_count: int = 6
    site_count: int = 40
    agent_count: int = 150
    relay_count: int = 0  # Of the sites.
    region_skew: float = 1.0  # The expected site count of the largest region over that of the smallest.
    site_megabits: tuple[float, ...] = (1000,)  # Link rates, in the proportions in which sites have them.
    hub_egress_megabits: float = 3400
    hub_ingress_megabits: float = 3400
    local_round_trip_seconds: float = 0.01
    remote_round_trip_seconds: float = 0.06
    loss_percents: tuple[float, float] = (0, 0)  # The range of the sites' packet loss.
    mtu: int | None = None  # None allows any.
    congestion_control: str = "bbr"
    has_tuned_buffers: bool = True  # Hosts use deploy/sysctl/.

    segments_per_hour: float = 3000
    segment_sizes: tuple[int, ...] = (40 * MEGABYTE,)
    task_count: int = 24
    fast_site_fraction: float = 0.25
    has_bursts: bool = False  # Two bursts at about three times the rate. The busiest hub is killed in the second.
    down_hub_count: int = 0  # Killed when the load starts.
    has_hub_loss: bool = False  # Without bursts, the busiest remaining hub is killed halfway through the timed load.
    hub_loss_rate_factor: float = 1.0  # Multiplies the rate in the phase of `has_hub_loss`.
    returning_site_fraction: float = 0.0  # These sites are down from the start of the load.
    return_fraction: float = 0.8  # Of the timed load, after which they return.
    synchronized_fraction: float | None = None  # Of the timed load, after which all agents end a round at once.
    first_region_share: float | None = None  # Of the segments. The first region is the largest.
    large_segment_fractions: tuple[float, ...] = ()  # Of the timed load, after which a large segment is published.
    large_segment_bytes: int = 2000 * MEGABYTE
    history_segment_count: int = 0  # Saved before the load, in a task that no site prefetches and no agent pulls.
    warmup_seconds: float = 10
    duration_seconds: float = 60
    timeout_seconds: float = 60

    observed_site_count: int = 2
    hub_cache_bytes: int | None = None
    site_cache_bytes: int | None = None
    repair_delay_seconds: float | None = None

    def get_load_time(self, fraction: float) -> float:
        """Return the time at which `fraction` of the timed load has elapsed."""
        return self.warmup_seconds + fraction * self.duration_seconds


UNEVEN = Workload(region_skew=11 / 3, site_megabits=(500,) * 6 + (1000,) * 27 + (2500,) * 7)
PEAK_MEGABYTES = (6,) * 2 + (32,) * 4 + (40,) * 9 + (48,) * 4 + (100,)
SMALL_SIZES = tuple(round(4000 * 100 ** (step / 8)) for step in range(9))
PROFILES = {
    "steady": Workload(),
    "peak": replace(
        UNEVEN,
        segment_sizes=tuple(size * MEGABYTE for size in PEAK_MEGABYTES),
        task_count=12,
        fast_site_fraction=13 / 40,
        has_bursts=True,
        warmup_seconds=0,
        duration_seconds=150,
        timeout_seconds=120,
    ),
    "hospital": Workload(
        site_count=8,
        agent_count=30,
        site_megabits=(100, 300, 500, 500, 1000, 1000, 1000, 1000),
        loss_percents=(0.01, 0.1),
        mtu=1500,
        congestion_control="cubic",
        has_tuned_buffers=False,
        duration_seconds=120,
    ),
    "small": Workload(
        segments_per_hour=72_000,
        segment_sizes=SMALL_SIZES,
        returning_site_fraction=0.1,
        duration_seconds=140,
        timeout_seconds=120,
        observed_site_count=0,
    ),
    "growth": replace(
        UNEVEN,
        hub_count=24,
        region_count=8,
        site_count=200,
        agent_count=750,
        segments_per_hour=15_000,
        down_hub_count=2,
        has_hub_loss=True,
        timeout_seconds=120,
    ),
    "uneven": replace(UNEVEN, timeout_seconds=120),
    "synchronized": replace(UNEVEN, synchronized_fraction=0.1, timeout_seconds=240),
    "one_region": replace(UNEVEN, first_region_share=0.8, segments_per_hour=4500, timeout_seconds=120),
    "mixed_sizes": replace(
        UNEVEN,
        segments_per_hour=18_000,
        segment_sizes=SMALL_SIZES,
        large_segment_fractions=(0.1, 0.2),
        timeout_seconds=180,
    ),
    "returning": replace(
        UNEVEN,
        segments_per_hour=3600,
        returning_site_fraction=0.07,
        return_fraction=0.25,
        warmup_seconds=60,
        timeout_seconds=180,
    ),
    "repair": replace(
        UNEVEN,
        has_hub_loss=True,
        hub_loss_rate_factor=3,
        history_segment_count=150,
        repair_delay_seconds=5,
        timeout_seconds=120,
        observed_site_count=0,
    ),
}


def count_copies_per_hub(workload: Workload) -> float:
    """Return how many times the mean hub sends each segment, to sites and to other hubs."""
    return (workload.site_count + workload.hub_count - 1) / workload.hub_count


def create_workload(profile: str, **overrides: Any) -> Workload:
    """Apply the overrides that are not None.

    With other node counts, each site keeps its share of agents, and each hub the utilization of its egress link.
    """
    base = replace(PROFILES[profile], profile=profile)
    overrides = {name: value for name, value in overrides.items() if value is not None}
    workload = replace(base, **overrides)
    derived = {
        "region_count": min(base.region_count, workload.hub_count, workload.site_count),
        "agent_count": round(base.agent_count * workload.site_count / base.site_count),
        "hub_egress_megabits": base.hub_egress_megabits * count_copies_per_hub(workload) / count_copies_per_hub(base),
    }
    return replace(workload, **derived | overrides)
