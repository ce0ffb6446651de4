"""Selects the segments of a prune, and prunes exactly those.

Any selector other than bare IDs needs a complete catalog, so the hub first syncs with all members but one. Hubs that
are starting or recovering do not count, and none is skipped that has not synced since a removal with
`--abandon-last-copies`, or has not answered since the start of another hub. Otherwise the command prunes what it found,
names the hubs that it lacks and exits with 1, in a dry run too. `--site` needs an answer from every member, because an
interrupted upload can have a single copy. With `--older-than`, it does not look for such uploads.

The command has further reasons to fail:

- `prune --site` also exits with 1 and prints IDs if hubs keep interrupted uploads of the site, of the selected tasks
  and agents. `--until` applies to their latest arrival at a hub, by its clock. `--older-than` matches none.
- With any selectors, it does so for matching segments that only removed hubs and sites list, and, without
  `--older-than`, for matching uploads that a schema refuses.
- After a removal with `--abandon-last-copies`, or any removal by 0.1.0, it also exits with 1 until every site has
  reported or is revoked. With `--older-than`, it leaves such a site's segments to a later run.
"""

import contextlib
import itertools
import math
import threading
import time
from collections.abc import Callable, Generator, Iterable, Iterator
from typing import cast

import apsw
import msgspec

from replayhub.client.connection import FIRST_RETRY_SECONDS, Deadline
from replayhub.client.fan_out import run_for_each
from replayhub.client.listing import iterate_pages
from replayhub.client.network import HubConnection, NetworkClient
from replayhub.client.selectors import UsedNames
from replayhub.errors import ConflictError, UnavailableError
from replayhub.transport.messages.admin import (
    CatchUpCatalog,
    GetPrunePropagation,
    ListAbandonedSegments,
    ListPruneSelectors,
    LookUpSegments,
    Propagation,
    PruneSegments,
)
from replayhub.transport.messages.base import MAX_BATCH_ID_COUNT, R, Request
from replayhub.transport.messages.status import ListSegments, SegmentEntry, SegmentFilter

PROPAGATION_TIMEOUT_SECONDS = 2.0
CONCURRENT_BATCH_COUNT = 3  # One batch alone leaves a hub waiting for its distant peer two thirds of the time.


class PrunePreview(msgspec.Struct):
    count: int = 0  # All selected IDs, including the unlisted and already pruned ones.
    bytes: int = 0
    tasks: dict[str, int] = {}  # Segment counts by name, as in `sites`.
    sites: dict[str, int] = {}
    unlisted_count: int = 0
    already_pruned_count: int = 0

    def add_segment(self, entry: SegmentEntry) -> None:
        self.count += 1
        self.bytes += entry.size
        self.tasks[entry.task] = self.tasks.get(entry.task, 0) + 1
        self.sites[entry.site] = self.sites.get(entry.site, 0) + 1


class SegmentIdSet:
    """A set in a temporary database, which SQLite moves to disk once it outgrows the page cache.

    It iterates in the order of the IDs, or with `keeps_order` in that of their insertion.
    """

    def __init__(self, segment_ids: Iterable[str] = (), *, keeps_order: bool = False) -> None:
        self._order_column = "rowid" if keeps_order else "id"
        self._database = apsw.Connection("")
        self._database.execute("CREATE TABLE ids (id TEXT PRIMARY KEY); BEGIN")
        for segment_id in segment_ids:
            self.add_id(segment_id)

    def __contains__(self, segment_id: str) -> bool:
        return bool(self._database.execute("SELECT 1 FROM ids WHERE id = ?", (segment_id,)).fetchall())

    def add_id(self, segment_id: str) -> bool:
        """Return whether `segment_id` is new."""
        self._database.execute("INSERT OR IGNORE INTO ids VALUES (?)", (segment_id,))
        return bool(self._database.changes())

    def iterate_batches(self) -> Generator[list[str], None, None]:
        rows = self._database.execute(f"SELECT id FROM ids ORDER BY {self._order_column}")
        segment_ids = (cast("str", row[0]) for row in rows)
        while batch := list(itertools.islice(segment_ids, MAX_BATCH_ID_COUNT)):
            yield batch


class PrunePlan:
    """The IDs are fixed when they are selected, so a segment that is saved after the preview is never pruned."""

    def __init__(self, hub: HubConnection, show_progress: Callable[[str], None]) -> None:
        self.preview = PrunePreview()
        self._hub = hub
        self._show_progress = show_progress
        self._segment_ids = SegmentIdSet(keeps_order=True)  # A listing follows the pages of the records.

    def __contains__(self, segment_id: object) -> bool:
        return isinstance(segment_id, str) and segment_id in self._segment_ids

    def select_ids(self, segment_ids: SegmentIdSet) -> None:
        """Select `segment_ids`, whether or not the hub lists them."""
        self._segment_ids = segment_ids
        for batch in segment_ids.iterate_batches():
            lookup = self._hub.call(LookUpSegments(batch))
            for entry in lookup.live:
                self.preview.add_segment(entry)
            self.preview.count += len(batch) - len(lookup.live)
            self.preview.already_pruned_count += len(lookup.pruned_ids)
            self.preview.unlisted_count += len(batch) - len(lookup.live) - len(lookup.pruned_ids)
            self._show_progress(f"Looked up {self.preview.count:,} IDs")

    def select_matches(self, segment_filter: SegmentFilter, candidate_ids: SegmentIdSet | None) -> None:
        """Select the listed segments that match `segment_filter` and, unless it is None, are in `candidate_ids`."""
        for page in iterate_pages(self._hub.call, ListSegments(segment_filter, may_omit_uncertain=True)):
            for entry in page.segments:
                if (candidate_ids is None or entry.id in candidate_ids) and self._segment_ids.add_id(entry.id):
                    self.preview.add_segment(entry)
            self._show_progress(f"Searching the catalog: {self.preview.count:,} matches")

    def list_uncertain_ids(self, segment_filter: SegmentFilter, candidate_ids: SegmentIdSet | None) -> list[str]:
        """Return the IDs that `select_matches` omitted only because the clocks disagreed when they were saved."""
        request = ListSegments(msgspec.structs.replace(segment_filter, is_time_uncertain=True))
        return [
            entry.id
            for page in iterate_pages(self._hub.call, request)
            for entry in page.segments
            if (candidate_ids is None or entry.id in candidate_ids) and entry.id not in self._segment_ids
        ]

    def prune_segments(self, reason: str) -> None:
        """R2: the hub answers each request only once its records are on two hubs, so on return all are in effect."""
        batches, lock = self._segment_ids.iterate_batches(), threading.Lock()
        confirmed_counts: list[int] = []

        def describe_progress() -> str:
            return f"{sum(confirmed_counts):,} of {self.preview.count:,} segments are confirmed as pruned."

        def take_batch() -> list[str] | None:
            with lock:
                self._show_progress(describe_progress())
                return next(batches, None)

        def send_batches(_sender_name: str) -> None:
            try:
                while batch := take_batch():
                    self._hub.send_change(PruneSegments(batch, reason))
                    confirmed_counts.append(len(batch))
            finally:
                with lock:
                    batches.close()  # After a failure, the other senders start no further request.

        for error in run_for_each(
            list(map(str, range(CONCURRENT_BATCH_COUNT))), send_batches, math.inf
        ).errors.values():
            if not isinstance(error, UnavailableError):
                raise error
            message = f"{describe_progress()} The next batch failed: {error} Run the command again."
            raise UnavailableError(message) from error


def catch_up_catalog(hub: HubConnection) -> str | None:
    """Return None once `hub` lists every segment that was saved before this call, or else why it may not."""
    if names := hub.call(CatchUpCatalog()):
        return f"these hubs are down, not ready or cut off from {hub.name}: {', '.join(names)}. Reconnect them"
    return None


def _query_after_abandonment(client: NetworkClient, request: Request[R]) -> dict[str, R]:
    """Return the responses by hub name. No hub is asked unless a removal has abandoned a hub's records."""
    if not client.settings.list_abandoned_hub_names():
        return {}
    return run_for_each(client.urls, lambda name: client.probe_hub(name, request), math.inf).results


def list_abandoned_ids(client: NetworkClient, segment_filter: SegmentFilter) -> list[str]:
    results = _query_after_abandonment(client, ListAbandonedSegments(segment_filter))
    return sorted({segment_id for result in results.values() for segment_id in result.ids})


def has_abandoned_match(client: NetworkClient, segment_filter: SegmentFilter) -> bool:
    return bool(list_abandoned_ids(client, segment_filter))


def iterate_abandoned_names(client: NetworkClient, tasks: Iterable[str], agents: Iterable[str]) -> Iterator[UsedNames]:
    """Yield those `tasks` and `agents` that abandoned segments have, and then the names in stored prune selectors."""
    yield UsedNames([task for task in tasks if has_abandoned_match(client, SegmentFilter(tasks=[task]))], ())
    yield UsedNames((), [agent for agent in agents if has_abandoned_match(client, SegmentFilter(agents=[agent]))])
    for selectors in _query_after_abandonment(client, ListPruneSelectors()).values():
        yield from (UsedNames(item.tasks or (), item.agents or ()) for item in selectors)


def check_abandoned_segments(client: NetworkClient, segment_filter: SegmentFilter, *, is_periodic: bool) -> None:
    """Raise ConflictError if a site may deliver a match of `segment_filter` whose add only removed hubs stored.

    With `is_periodic`, a site that has yet to report is no error, because a later run names its matches.
    """
    results = _query_after_abandonment(client, ListAbandonedSegments(segment_filter))
    if segment_ids := sorted({segment_id for result in results.values() for segment_id in result.ids}):
        raise ConflictError(
            "Sites still deliver matching segments that only removed hubs listed. To recall them, prune these IDs, "
            f"and run the command again: {' '.join(segment_ids)}"
        )
    if site_names := sorted({name for result in results.values() for name in result.truncated_sites}):
        raise ConflictError(
            f"Further segments that only removed hubs listed may match at {', '.join(site_names)}. Run 'replayhub hub "
            "import' for those hubs, or run 'replayhub list' at these sites and prune the matches by ID."
        )
    unreported = [set(result.unreported_sites) for result in results.values()]
    if unreported and not is_periodic and (site_names := sorted(set.intersection(*unreported))):
        raise ConflictError(
            "These sites may deliver matching segments that only removed hubs listed, and have not reported since the "
            f"removal: {', '.join(site_names)}. Start, resume or revoke them, and run the command again."
        )


def wait_for_propagation(client: NetworkClient, hub_name: str) -> Propagation:
    """Return the nodes that are not known to have applied the prunes of `hub_name` after a short wait."""

    def fetch_propagation(name: str) -> Propagation:
        return client.probe_hub(name, GetPrunePropagation())

    deadline = Deadline(PROPAGATION_TIMEOUT_SECONDS)
    lagging_hubs, lagging_sites = sorted(client.urls.keys() - {hub_name}), set(client.settings.list_site_names())
    with contextlib.suppress(UnavailableError):  # The prune stays in effect if the hub stops now.
        while (lagging_hubs or lagging_sites) and deadline.remaining_seconds:
            time.sleep(FIRST_RETRY_SECONDS)
            lagging_hubs = fetch_propagation(hub_name).lagging_hubs
            # A site shows its vector promptly to its best hub only. Any hub that holds the prunes can answer for it.
            current_hubs = client.urls.keys() - lagging_hubs
            reports, _ = run_for_each(current_hubs, fetch_propagation, deadline.remaining_seconds, lambda _report: True)
            lagging_sites.intersection_update(*(report.lagging_sites for report in reports.values()))
    return Propagation(lagging_hubs, sorted(lagging_sites))
