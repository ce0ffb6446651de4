"""The checks of `replayhub doctor`. Each finding that needs attention names its remedy.

The checks:

- `reachability`, `proxy`, `trust`. Error: The kit cannot reach a node, or a node reaches no hub. Warning: A node misses
  some hubs, or a site has not reported for 5 minutes.
- `credential`. Error: It is refused or has expired. Warning: It expires within 14 days, or the site is suspended.
- `disk`. Error: Less than 500 MB is free for the segments or the catalog. Warning: A hub fills within 14 days, or a
  site lacks the space for its `outbox_size`.
- `copies`. Error: A segment has fewer than two reachable copies, or is lost. A hub is still counting its copies, or
  cannot check or repair them. A site lists a segment that only removed hubs listed. Either kit checks this.
- `bandwidth`. Error: A site downloads more slowly than the network publishes.
- `lag`. Warning: A site is silent, or its downloads or outbox are over 30 s behind.
- `relay`. Warning: A site cannot reach a relay, or has `relay_listen` without the operator's grant.
- `saving`. Error: No two connected hubs accept segments.
- `clock`. Error: A clock is wrong by over a minute.
- `state`, `outbox`. Error: An unsaved segment is lost or unreadable, or keeps failing. A site cannot mirror its
  cursors. Warning: A node is starting or recovering, or a schema holds segments back.

The rate that a site needs is the last day's mean output of the other sites, in its `prefetch_tasks`. Once it is 30 s
behind, the rate at which its backlog arrived counts instead, if that is higher. Its own rate is measured over its last
5 minutes of downloading, and is at most its `download_rate_limit`. No test traffic is sent, so a new site has no rate
until it has downloaded 8 MB, or for 2 s.
"""

import time
from collections.abc import Iterator
from typing import Literal

import msgspec

from replayhub.client.fan_out import probe_each
from replayhub.client.health import (
    ABANDONMENT_REMEDY,
    LOSS_REMEDY,
    collect_status,
    describe_abandonment,
    describe_incomplete_count,
    describe_losses,
    describe_single_copies,
    describe_storage_faults,
    find_disk_problems,
)
from replayhub.client.lag import describe_download_lag, describe_link, suggest_link_remedy
from replayhub.client.network import NetworkClient, describe_state
from replayhub.client.saving_checks import find_outbox_problems, find_saving_problems
from replayhub.errors import ReplayHubError
from replayhub.store.cache import MIN_FREE_BYTES
from replayhub.transport.blocking import BlockingChannel
from replayhub.transport.kit import Kit
from replayhub.transport.messages.status import MAX_REPORT_AGE_SECONDS, HubStatus, SiteStatus
from replayhub.transport.messages.sync import Ping
from replayhub.transport.release import MISMATCH_REMEDY
from replayhub.units import format_age, format_count, format_duration, format_size

DAY_SECONDS = 86_400
EXPIRY_WARNING_SECONDS = 14 * DAY_SECONDS
DISK_WARNING_SECONDS = 14 * DAY_SECONDS
LAG_WARNING_SECONDS = 30.0
RECOVERY_REMEDY = (
    "Start the hubs that it waits for, or remove a lost one with 'replayhub hub remove --dead --abandon-last-copies'."
)
SINGLE_COPY_REMEDY = "Stop no hub. Start any that is down, and check that two hubs have free space."
SUSPENSION_REMEDY = "The operator ends the suspension with 'replayhub site resume'."

Level = Literal["ok", "warning", "error"]

# A node reports why a link is down as text. The first entry with a keyword in that text gives the check and remedy.
_CAUSES = [
    ((MISMATCH_REMEDY.lower(),), "release", "Upgrade all hubs, then the sites, then the agents and commands."),
    (
        ("certificate", "issuer"),
        "trust",
        "Check the clock, and that the files are of this network. Behind a TLS-inspecting proxy, set ca_bundle.",
    ),
    (
        ("proxy", "tunnel"),
        "proxy",
        "Check the address and password in proxy_url or HTTPS_PROXY, and that the proxy allows CONNECT to this port.",
    ),
    (("is suspended",), "credential", SUSPENSION_REMEDY),
    (("revoked",), "credential", "To rejoin, the site needs a new name from 'replayhub site add'."),
    (("expired",), "credential", "Check the clocks. The operator can set accept_expired_tokens on the hubs."),
    (
        ("token",),
        "credential",
        "Use the newest kit. The operator runs 'replayhub site reissue' for a refused site, "
        "and 'replayhub hub refresh' for a restored hub that refuses its peers.",
    ),
    (("is recovering", "is starting"), "state", RECOVERY_REMEDY),
    (("",), "reachability", "Check that the node runs, its name resolves, and any firewall or proxy allows its port."),
]


class Finding(msgspec.Struct):
    level: Level
    check: str
    subject: str
    detail: str
    remedy: str | None = None

    def __post_init__(self) -> None:
        if self.level == "ok":
            self.remedy = None


def diagnose_network(kit: Kit, timeout_seconds: float) -> Iterator[Finding]:
    try:
        status = collect_status(NetworkClient(kit, timeout_seconds, timeout_seconds))
    except ReplayHubError as first_error:
        _, errors = probe_each(
            kit.urls, lambda name: BlockingChannel(kit, kit.urls[name]).call(Ping(), timeout_seconds), timeout_seconds
        )
        for name, error in (errors or {"kit": first_error}).items():
            yield explain_failure("error", name, str(error))
        return
    if kit.role == "operator":  # An agent reaches hubs through its site, whose links are checked below.
        yield from (explain_failure("error", name, error) for name, error in status.unreachable_hubs.items())
        for hub in status.hubs:
            yield from _check_node(hub)
    for hub in status.hubs:
        yield from _check_copies(hub)
    yield from (Finding("error", "saving", *problem) for problem in find_saving_problems(status.hubs))
    yield from (Finding("error", "clock", *problem) for problem in status.clock_problems)
    sites = {site.name: site for site in status.sites}
    for name, report_time in status.site_report_times.items():
        if name in status.suspended_sites:
            yield Finding("warning", "credential", name, "It is suspended, and receives no prunes.", SUSPENSION_REMEDY)
        elif report_time is None or status.time - report_time > MAX_REPORT_AGE_SECONDS:
            detail = f"Its last report: {format_age(report_time, status.time)}."
            yield Finding("warning", "reachability", name, detail, "Have the site run 'replayhub doctor'.")
        else:
            yield from _check_node(sites[name])
            yield from _check_site(sites[name])
            yield from _check_lag(sites[name], status.silent_sites.get(name, 0.0))


def explain_failure(level: Level, subject: str, error: str) -> Finding:
    check, remedy = next(cause[1:] for cause in _CAUSES if any(keyword in error.lower() for keyword in cause[0]))
    return Finding(level, check, subject, error, remedy)


def _check_node(node: HubStatus | SiteStatus) -> Iterator[Finding]:
    level: Level = "warning" if node.is_catching_up else "ok"
    yield Finding(level, "state", node.name, describe_state(node), RECOVERY_REMEDY)
    if reached_names := [link.name for link in node.links if link.is_up]:
        yield Finding("ok", "reachability", node.name, f"It reaches and trusts {', '.join(reached_names)}.")
    for link in node.links:
        if not link.is_up:
            level = "warning" if reached_names else "error"
            yield explain_failure(level, f"{node.name} to {link.name}", link.error or "No response yet.")
    if node.credential_expiry_time is not None:
        yield _check_expiry(node.name, node.credential_expiry_time - time.time())
    yield _check_disk(node)


def _check_copies(hub: HubStatus) -> Iterator[Finding]:
    if hub.under_replicated_count:
        yield Finding("error", "copies", hub.name, describe_single_copies(hub), SINGLE_COPY_REMEDY)
    if hub.lost_count:
        yield Finding("error", "copies", hub.name, describe_losses(hub), LOSS_REMEDY)
    if hub.storage_faults:
        remedy = "Stop no other hub. Check this hub's log, its disk, and the permissions in its data directory."
        yield Finding("error", "copies", hub.name, describe_storage_faults(hub), remedy)
    if hub.is_counting_copies:
        remedy = "Stop no hub until 'replayhub hub wait' succeeds."
        yield Finding("error", "copies", hub.name, describe_incomplete_count(hub), remedy)


def _check_expiry(name: str, remaining_seconds: float) -> Finding:
    remedy = "Renewal is overdue: check the node's clock and log."
    if remaining_seconds <= 0:
        return Finding("error", "credential", name, f"It expired {format_duration(-remaining_seconds)} ago.", remedy)
    level: Level = "warning" if remaining_seconds < EXPIRY_WARNING_SECONDS else "ok"
    return Finding(level, "credential", name, f"It expires in {format_duration(remaining_seconds)}.", remedy)


def _check_disk(node: HubStatus | SiteStatus) -> Finding:
    detail = f"{format_size(node.free_bytes)} free."
    if isinstance(node, HubStatus):
        seconds, remedy = node.estimate_seconds_until_full(), "Add disk space or a hub, set storage_cap, or prune."
        is_low = seconds is not None and seconds < DISK_WARNING_SECONDS
        detail += "" if seconds is None else f" Full in {format_duration(seconds)} at the present output."
    else:
        is_low = (node.outbox_capacity_bytes or 0) > node.free_bytes + node.cache_bytes + node.outbox_bytes
        detail += " The disk would fill before the outbox does." if is_low else ""
        remedy = "Add disk space, or lower outbox_size."
        if node.outbox_bytes < MIN_FREE_BYTES - node.free_bytes:  # An empty outbox would not end the shortage.
            remedy = "Add disk space, or delete other files from that file system."
    if problem := next(find_disk_problems(node), None):
        return Finding("error", "disk", node.name, problem, remedy)
    return Finding("warning" if is_low else "ok", "disk", node.name, detail, remedy)


def _check_relays(site: SiteStatus) -> Iterator[Finding]:
    """Hubs replace any relay, so none of these findings is an error."""
    if site.relay.address:
        yield Finding("ok", "relay", site.name, f"It is a relay at {site.relay.address}.")
    elif site.relay.is_enabled:
        remedy = "The operator runs 'replayhub site reissue --relay-address'. Or remove relay_listen from site.toml."
        yield Finding("warning", "relay", site.name, "It has relay_listen, but no hub has granted an address.", remedy)
    if reached_names := [link.name for link in site.relay.links if link.is_up]:
        yield Finding("ok", "relay", site.name, f"It reaches the relays {', '.join(reached_names)}.")
    for link in site.relay.links:
        if not link.is_up:
            remedy = f"Allow {link.url} in both sites' firewalls, and in any proxy without TLS inspection."
            yield Finding("warning", "relay", f"{site.name} to {link.name}", link.error or "No response yet.", remedy)


def _check_lag(site: SiteStatus, silent_seconds: float) -> Iterator[Finding]:
    level: Level = "warning" if silent_seconds or site.download_lag_seconds > LAG_WARNING_SECONDS else "ok"
    remedy = "Have the site run 'replayhub doctor'." if silent_seconds else suggest_link_remedy(site)
    yield Finding(level, "lag", site.name, describe_download_lag(site, silent_seconds), remedy)
    if site.outbox_lag_seconds > LAG_WARNING_SECONDS:
        detail = f"Its oldest unsaved segment has waited {format_duration(site.outbox_lag_seconds)}."
        yield Finding("warning", "lag", site.name, detail, "At the site, 'replayhub outbox list' shows why.")


def _check_site(site: SiteStatus) -> Iterator[Finding]:
    level: Level = "error" if site.is_link_too_slow else "ok"
    yield Finding(level, "bandwidth", site.name, describe_link(site), suggest_link_remedy(site))
    yield from _check_relays(site)
    yield from (Finding("error", "outbox", *problem) for problem in find_outbox_problems(site))
    if site.abandoned_count:
        yield Finding("error", "copies", site.name, describe_abandonment(site), ABANDONMENT_REMEDY)
    for fault in site.storage_faults:
        yield Finding("error", "disk", site.name, fault, "Check its disk, and the permissions in its data directory.")
    if site.mirror_error:
        remedy = (
            "Check the named hub's log, or remove unused agents. "
            "If another process has used its token, run 'replayhub site reissue'."
        )
        yield Finding("error", "state", site.name, f"It cannot mirror its cursors. {site.mirror_error}", remedy)
    if site.held_count:
        detail = f"A schema holds back {format_count(site.held_count, 'segment')}."
        yield Finding(
            "warning", "outbox", site.name, detail, "Change the schema, or run 'replayhub outbox discard --held'."
        )
