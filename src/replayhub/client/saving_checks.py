"""Finds what keeps published segments from being saved, for both `status` and `doctor`."""

from collections.abc import Iterator
from typing import NamedTuple

from replayhub.transport.messages.safety import LOSS_REMEDY
from replayhub.transport.messages.status import SiteStatus
from replayhub.units import format_count


class Problem(NamedTuple):
    subject: str
    detail: str
    remedy: str

    def __str__(self) -> str:
        return f"{self.detail} {self.remedy}"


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
