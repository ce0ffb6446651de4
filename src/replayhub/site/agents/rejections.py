"""Converts an agent's rejections to catalog positions and back, for reports and checkpoints."""

import itertools

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.view import CatalogView
from replayhub.transport.messages.status import MAX_REJECTION_COUNT

LOST_REASON = "reason lost with the site's disk"
MAX_MERGED_COUNT = 3 * MAX_REJECTION_COUNT  # A backup, a report and a checkpoint can each be at the limit.


def find_rejected_positions(catalog: CatalogView, rejections: dict[str, str]) -> BitMap64:
    return BitMap64(map(min, catalog.look_up(rejections, skip_damaged_adds=True).adds.values()))


def drop_pruned_rejections(catalog: CatalogView, rejections: dict[str, str]) -> dict[str, str]:
    pruned_ids = catalog.look_up(rejections, skip_damaged_adds=True).prunes
    return {segment_id: reason for segment_id, reason in rejections.items() if segment_id not in pruned_ids}


def merge_rejections(catalog: CatalogView, rejections: dict[str, str], positions: BitMap64) -> dict[str, str]:
    """Return the reasons by segment ID of `rejections` and of the segments at `positions`, except pruned ones."""
    adds = catalog.read_adds(list(itertools.islice(positions & catalog.add_positions, MAX_MERGED_COUNT))).values()
    return merge_rejected_ids(catalog, rejections, [add.id for add in adds])


def merge_rejected_ids(catalog: CatalogView, rejections: dict[str, str], segment_ids: list[str]) -> dict[str, str]:
    added = {segment_id: LOST_REASON for segment_id in segment_ids if segment_id not in rejections}
    return dict(list(drop_pruned_rejections(catalog, added | rejections).items())[-MAX_MERGED_COUNT:])
