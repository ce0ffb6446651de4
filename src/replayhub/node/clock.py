"""The network's time, which no minority of wrong clocks can set back."""

import statistics
from collections.abc import Callable, Collection

from replayhub.catalog.settings import Settings
from replayhub.concurrency import get_time
from replayhub.node.links import HubLinks

MAX_READING_AGE_SECONDS = 600.0
MAX_SKEW_SECONDS = 60.0


def compute_time_bounds(
    hub_times: Collection[float], site_times: Collection[float], settings: Settings
) -> tuple[float, float]:
    """Return the earliest and the latest possible time, if one of `hub_times` and most of all clocks are right."""
    times = sorted([*hub_times, *site_times])
    clock_count = max(len(times), len(settings.list_members()) + len(settings.list_site_names()))
    max_wrong_count = min((clock_count - 1) // 2, len(times) - 1)
    return max(times[-1 - max_wrong_count], min(hub_times)), min(times[max_wrong_count], max(hub_times))


class NetworkClock:
    """Each sync carries its sender's wall time. A reading ages by the monotonic clock, so a local jump spoils none."""

    def __init__(self, own_name: str, get_wall_time: Callable[[], float], links: HubLinks) -> None:
        self._own_name = own_name
        self._get_wall_time = get_wall_time
        self._links = links
        self._site_readings: dict[str, tuple[float, float]] = {}  # The wall time, and the monotonic time of receipt.

    def record_site_time(self, site_name: str, wall_time: float | None) -> None:
        if wall_time is not None:
            self._site_readings[site_name] = wall_time, get_time()

    def get_time(self) -> float:
        """Return the median of all clocks, or that of the hubs' if it is later. Too late a time ages no segment."""
        hub_times = self._list_hub_times()
        all_times = [*hub_times, *self.get_site_times().values()]
        return max(statistics.median_high(all_times), statistics.median_low(hub_times))

    def get_save_time(self, settings: Settings) -> float:
        """Return the time for an add. In a partition, a minority of slow clocks can be most of those that are heard."""
        _, latest_time = compute_time_bounds(self._list_hub_times(), self.get_site_times().values(), settings)
        return max(self.get_time(), latest_time)

    def get_earliest_save_time(self, settings: Settings) -> float | None:
        """Return how early the present may be, or None if that is within MAX_SKEW_SECONDS of `get_save_time`."""
        hub_times, site_times = self._list_hub_times(), self.get_site_times().values()
        median_time = statistics.median_low([*hub_times, *site_times])
        earliest_time = min(median_time, *compute_time_bounds(hub_times, site_times, settings))
        return earliest_time if self.get_save_time(settings) - earliest_time > MAX_SKEW_SECONDS else None

    def get_site_times(self) -> dict[str, float]:
        now, readings = get_time(), self._site_readings.items()
        return {name: time + now - received for name, (time, received) in readings if _is_recent(received)}

    def get_silent_seconds(self, site_name: str) -> float | None:
        """Return the time since the site's latest sync, or None if this process has received none."""
        return get_time() - reading[1] if (reading := self._site_readings.get(site_name)) else None

    def _list_hub_times(self) -> list[float]:
        times = [self._get_wall_time()]
        for link in self._links:
            if link.state and link.state.time and link.last_contact_time and _is_recent(link.last_contact_time):
                times.append(link.state.time + get_time() - link.last_contact_time)
        return times


def _is_recent(monotonic_time: float) -> bool:
    return get_time() - monotonic_time < MAX_READING_AGE_SECONDS
