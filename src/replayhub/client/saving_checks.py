"""Finds what keeps published segments from being saved, for both `status` and `doctor`."""

from collections.abc import Collection, Iterator
from typing import NamedTuple

from replayhub.transport.messages.safety import LOSS_REMEDY
from replayhub.transport.messages.status import HubStatus, SiteStatus
from replayhub.units import format_count


class Problem(NamedTuple):
    subject: str
    detail: str
    remedy: str

    def __str__(self) -> str:
        return f"{self.detail} {self.remedy}"


def find_saving_problems(hubs: Collection[HubStatus]) -> Iterator[Problem]:
    """Report that no ready hub among the answering `hubs` can store a segment and also reach a second one that can."""
    if not hubs:  # A site that is cut off cannot tell. Its own outbox shows when its saving has stopped.
        return
    accepting = {hub.name: hub for hub in hubs if hub.is_accepting}
    first_hubs = [hub for hub in accepting.values() if hub.state == "ready"]
    if not any(link.is_up and link.name in accepting for hub in first_hubs for link in hub.links):
        states = [
            f"{hub.name} is {'full' if hub.state == 'ready' else hub.state}." for hub in hubs if hub not in first_hubs
        ]
        detail = " ".join(["Saving has stopped: it needs two connected hubs that accept segments.", *states])
        yield Problem("hubs", detail, "Start or connect hubs, free space, or run 'replayhub hub cancel-drain'.")


def find_outbox_problems(site: SiteStatus) -> Iterator[Problem]:
    name, faults = site.name, site.outbox_faults
    if faults.lost_count:
        detail = (
            f"{name} lost {format_count(faults.lost_count, 'unsaved segment')}, which 'replayhub outbox list' names."
        )
        yield Problem(name, detail, LOSS_REMEDY)
    if faults.unreadable_count:
        detail = f"{name} cannot read {format_count(faults.unreadable_count, 'unsaved segment')}."
        yield Problem(name, detail, "See 'replayhub outbox list', and check the site's disk and file permissions.")
    if faults.stall_reason:
        detail = f"Saving has stopped for a segment of {name}. {faults.stall_reason}"
        yield Problem(name, detail, "The site keeps retrying. See 'replayhub outbox list'.")
