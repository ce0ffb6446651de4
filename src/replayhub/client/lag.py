"""Says how far a site's downloads are behind, whether its link can carry the feed, and what would help."""

from replayhub.transport.messages.status import SiteStatus
from replayhub.units import format_duration, format_rate, format_size


def describe_download_lag(site: SiteStatus, silent_seconds: float) -> str:
    lag = format_duration(site.download_lag_seconds)
    if silent_seconds:
        return f"{site.name} has been silent for {format_duration(silent_seconds)}, so it may be {lag} behind."
    return f"{site.name} is {lag} behind, with {format_size(site.download_backlog_bytes)} to download."


def describe_link(site: SiteStatus) -> str:
    rate = site.download_bytes_per_second
    measured = "has downloaded too little to measure its rate" if rate is None else f"downloads at {format_rate(rate)}"
    return f"It needs {format_rate(site.feed_bytes_per_second)} for the network's output, and {measured}."


def suggest_link_remedy(site: SiteStatus) -> str:
    rate, needed_rate = site.download_bytes_per_second, site.feed_bytes_per_second
    if rate is None or rate < 0:
        return "Check that it reaches a hub, and that its link or download_rate_limit allows downloads."
    if site.is_link_too_slow:
        return (
            f"Raise its bandwidth or download_rate_limit above {format_rate(needed_rate)}, or narrow prefetch_tasks in "
            f"site.toml to under {rate / needed_rate:.0%} of the output. pull(max_seconds=...) keeps rounds short."
        )
    drain_seconds = site.download_backlog_bytes / max(1.0, rate)
    return f"Its link needs {format_duration(drain_seconds)} for the backlog. If the lag does not fall, check its log."
