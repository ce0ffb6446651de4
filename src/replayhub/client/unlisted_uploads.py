"""Finds the uploads that hubs store without an add. No selector matches them, and a hub can list them later (R5)."""

import math
import time
from collections.abc import Container, Sequence
from dataclasses import dataclass

from replayhub.client.connection import FIRST_RETRY_SECONDS, Deadline
from replayhub.client.fan_out import run_for_each
from replayhub.client.network import HubConnection, NetworkClient
from replayhub.client.pruning import SegmentIdSet
from replayhub.errors import ConflictError, UnavailableError
from replayhub.transport.messages.admin import ListRefusedReplicas, ListUnlistedReplicas, LookUpSegments
from replayhub.transport.messages.base import MAX_BATCH_ID_COUNT
from replayhub.transport.messages.status import SegmentFilter

UPLOAD_COMPLETION_TIMEOUT_SECONDS = 3.0


@dataclass
class UnlistedUploads:
    segment_ids: set[str]
    unanswered_hubs: list[str]
    is_truncated: bool

    def check_selected(self, selected_ids: Container[str]) -> None:
        """Raise unless every member has answered, and stores no such upload outside `selected_ids`."""
        if self.unanswered_hubs:  # An interrupted upload can have a single copy, so no hub can be skipped.
            raise UnavailableError(
                "These hubs are down or not ready, and may keep unlisted uploads of the selected sites: "
                f"{', '.join(self.unanswered_hubs)}. Run the command again when they answer."
            )
        if omitted_ids := sorted(item for item in self.segment_ids if item not in selected_ids):
            raise ConflictError(
                "Hubs also keep unlisted uploads that may match, which were not selected and which can be "
                f"listed later. To recall them, prune these IDs, and run the command again: {' '.join(omitted_ids)}"
            )
        if self.is_truncated:
            raise UnavailableError("Hubs are still listing uploads of the selected sites. Run the command again.")


def find_unlisted_uploads(
    client: NetworkClient,
    hub: HubConnection,
    site_names: Sequence[str],
    tasks: Sequence[str] = (),
    agents: Sequence[str] = (),
    until: float | None = None,
) -> UnlistedUploads:
    """Call this before selecting at `hub`. In the other order, both would miss an upload that is listed in between."""
    request = ListUnlistedReplicas(list(site_names), list(tasks) or None, list(agents) or None, until)
    results, errors = run_for_each(client.urls, lambda name: client.probe_hub(name, request), math.inf)
    segment_ids = {segment_id for result in results.values() for segment_id in result}
    deadline = Deadline(UPLOAD_COMPLETION_TIMEOUT_SECONDS)
    while segment_ids and deadline.remaining_seconds:  # A running upload is unlisted too.
        time.sleep(FIRST_RETRY_SECONDS)
        for batch in SegmentIdSet(segment_ids).iterate_batches():
            lookup = hub.call(LookUpSegments(batch))
            segment_ids.difference_update(lookup.pruned_ids, (entry.id for entry in lookup.live))
    is_truncated = any(len(result) >= MAX_BATCH_ID_COUNT for result in results.values())
    return UnlistedUploads(segment_ids, list(errors), is_truncated)


def find_refused_uploads(client: NetworkClient, segment_filter: SegmentFilter) -> UnlistedUploads:
    """Unlike a site's recall, this needs no answer from every hub: repair keeps two copies of a refused upload."""
    request = ListRefusedReplicas(segment_filter)
    results, _ = run_for_each(client.urls, lambda name: client.probe_hub(name, request), math.inf)
    segment_ids = {segment_id for result in results.values() for segment_id in result}
    return UnlistedUploads(segment_ids, [], len(segment_ids) >= MAX_BATCH_ID_COUNT)
