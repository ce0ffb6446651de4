"""The event loop's lag while hubs index a long history, and prune 0.2% of it to meet their storage caps."""

import http.client
import ssl
import statistics
import time
from urllib.parse import urlsplit

from prometheus_client.parser import text_string_to_metric_families

from benchmarks.scale import history
from benchmarks.scale.network import (
    Scale,
    create_network,
    create_site_channel,
    get_status,
    read_peak_megabytes,
    report_duration,
    report_figure,
    require,
    start_nodes,
    wait_until,
)
from benchmarks.scale.paused_checks import pause_replica_checks
from benchmarks.scale.upload_probe import time_small_saves
from replayhub.deployment.local_network import LocalNode
from replayhub.hub.retention.capacity import EFFICIENT_PRUNE_SIZE, TOLERANCE_FRACTION, compute_limit

RETAINED_FRACTION = 0.998
START_PHASE_COUNT = 6


def read_lag_histogram(hub: LocalNode) -> dict[float, float]:
    """Return the cumulative sample counts by upper bound in seconds."""
    channel = hub.create_channel()
    context = ssl.create_default_context(cadata=channel.kit.ca_certificate)
    connection = http.client.HTTPSConnection(urlsplit(channel.url).netloc, context=context)
    connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {channel.kit.token}"})
    text = connection.getresponse().read().decode()
    connection.close()
    return {
        float(sample.labels["le"]): sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
        if sample.name == "replayhub_event_loop_lag_seconds_bucket"
    }


def run_scenario(scale: Scale, _duration_seconds: float) -> None:
    live_bytes = sum(len(history.get_content(number)) for number in range(scale.segment_count))
    threshold_bytes = RETAINED_FRACTION * live_bytes
    limit_bytes = threshold_bytes / (1 + TOLERANCE_FRACTION)
    tolerance_bytes = (EFFICIENT_PRUNE_SIZE + 1) * live_bytes / scale.segment_count
    with create_network(scale) as network:
        hubs = network.list_nodes("hub")
        cap_bytes = round(limit_bytes / compute_limit({hub.name: 1 for hub in hubs}))
        for hub in hubs:
            hub.config_path.write_text(f'storage_cap = "{cap_bytes} B"\n{hub.config_path.read_text()}')
            hub.start("--allow-shrink")
        for hub in hubs:
            hub.wait_until_ready()
        with report_duration("first prune"):
            wait_until(lambda: get_status(hubs[0]).segment_bytes < live_bytes, "a prune", 0.5)
        with report_duration("remaining prunes"):
            wait_until(lambda: get_status(hubs[0]).segment_bytes <= threshold_bytes + tolerance_bytes, "the limit", 0.5)
        for hub in hubs:
            require(get_status(hub).segment_bytes >= threshold_bytes - tolerance_bytes, "no prune below the limit")
            counts = read_lag_histogram(hub)
            sample_count = max(counts.values())
            bound_seconds = min(bound for bound, count in counts.items() if count == sample_count)
            report_figure(f"{hub.name}: maximal lag, at most", 1000 * bound_seconds, "ms")
            report_figure(f"{hub.name}: lags over 50 ms, of {sample_count:,.0f}", sample_count - counts[0.05])
            report_figure(f"{hub.name}: peak memory", read_peak_megabytes(hub), "MB")


@pause_replica_checks()
def run_restart_scenario(scale: Scale, duration_seconds: float) -> None:
    """Time the first cap prune of hubs that build their usage index, and then of hubs that load it."""
    live_bytes = sum(len(history.get_content(number)) for number in range(scale.segment_count))
    with create_network(scale) as network:
        hubs = network.list_nodes("hub")
        cap_bytes = round(live_bytes / 2 / compute_limit({hub.name: 1 for hub in hubs}))
        for hub in hubs:
            hub.config_path.write_text(f'storage_cap = "{cap_bytes} B"\n{hub.config_path.read_text()}')
        for name in "first start", "restart":
            with report_duration(f"{name} until 1,000 segments are pruned"):
                for hub in hubs:
                    hub.start("--allow-shrink")
                for hub in hubs:
                    hub.wait_until_ready()
                limit = get_status(hubs[0]).segment_count - 1000
                wait_until(lambda limit=limit: get_status(hubs[0]).segment_count <= limit, "cap prunes", 0.5)
            time.sleep(duration_seconds)
            report_figure("hubs' peak resident memory", max(map(read_peak_megabytes, hubs)), "MB")
            for hub in hubs:
                hub.stop()


@pause_replica_checks()
def run_start_scenario(scale: Scale, duration_seconds: float) -> None:
    """Time saves in consecutive phases, from the start of hubs that must build their usage index."""
    with create_network(scale) as network:
        hubs, (site,) = network.list_nodes("hub"), network.list_nodes("site")
        for hub in hubs:
            hub.config_path.write_text(f'storage_cap = "100 GB"\n{hub.config_path.read_text()}')
        start_nodes(hubs)
        channel, start_time = create_site_channel(site, hubs[0]), time.monotonic()
        for number in range(1, START_PHASE_COUNT + 1):
            end_time = start_time + number * duration_seconds
            durations = time_small_saves(channel, lambda end_time=end_time: time.monotonic() > end_time)
            report_figure(f"save p50 until {end_time - start_time:.0f} s", statistics.median(durations) * 1e3, "ms")
            report_figure("a hub's peak memory", read_peak_megabytes(hubs[0]), "MB")
