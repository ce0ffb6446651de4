"""Pure checks of a history against docs/guarantees.md. Each yields one message for each violation."""

import math
from collections import defaultdict

from tests.faults.delivery_checks import check_exactly_once, check_fencing, check_unseen_once
from tests.faults.history import CONVERGENCE_SECONDS

MIN_CAP_UTILIZATION = 0.7  # Of the documented share. Hashing gives some hubs more than an equal part of the segments.


def check_two_copies(history):
    """P1, P2: a saved segment has two intact replica files, or one between a data loss and the next `verify`."""
    request_times = history.get_first_times("prune_request")
    for scan in history.select_events("replica_scan"):
        losses = history.list_unrepaired_losses(scan)
        for segment_id in scan.ids - history.cap_pruned_ids:
            is_live = request_times.get(segment_id, math.inf) > scan.end_time
            if is_live and scan.count < 2 - any(segment_id in loss.ids for loss in losses):
                yield f"{segment_id} had {scan.count} replicas at {scan.end_time}."


def check_isolated_hubs(history):
    """P1, R2: a hub that reaches no peer acknowledges no new prune, and lists no new segment."""
    request_times = {"pruned": history.get_first_times("prune_request"), "listing": history.get_first_times("publish")}
    for isolation in history.select_events("isolation"):
        for event in history.select_events("pruned", "listing"):
            if event.node == isolation.node and isolation.start_time < event.end_time < isolation.end_time:
                for segment_id in event.ids - history.cap_pruned_ids:
                    if request_times[event.kind].get(segment_id, 0) > isolation.start_time:
                        yield f"Isolated {event.node} reported {segment_id} ({event.kind}) at {event.end_time}."


def check_outbox(history):
    """P1: a site keeps a segment until it is saved, unless it loses its disk."""
    for event in history.select_events("outbox_loss"):
        if not history.has_data_loss_during(event):
            yield f"{event.node} lost {sorted(event.ids)} from its outbox at {event.end_time}."


def check_no_loss(history):
    """P2: after the last fault, every saved segment is pruned or can be downloaded."""
    final_time = min((event.start_time for event in history.select_events("final_listing")), default=math.inf)
    reads = [event.ids for event in history.select_events("read") if event.start_time >= final_time]
    for segment_id in history.get_first_times("saved").keys() - history.prunable_ids.union(*reads):
        yield f"{segment_id} was saved, and was not downloaded after the last fault."


def check_listings_grow(history):
    """P3, R12: a node's listing loses a segment only by a prune, even across a wipe or a restore, apart from Q3."""
    request_times, cap_pruned_ids = history.get_first_times("prune_request"), history.cap_pruned_ids
    listed_times = defaultdict(dict)
    for listing in history.select_events("listing", "final_listing"):
        times = listed_times[listing.node]
        for segment_id in times.keys() - listing.ids - cap_pruned_ids:
            is_due = (
                times[segment_id] < listing.start_time and request_times.get(segment_id, math.inf) > listing.end_time
            )
            if is_due and not _is_only_on_absent_hubs(history, listing, segment_id, listed_times):
                yield f"{listing.node} no longer listed {segment_id} at {listing.end_time}."
        times.update(dict.fromkeys(listing.ids - times.keys(), listing.end_time))


def _is_only_on_absent_hubs(history, listing, segment_id, listed_times):
    """Q3: after its loss of data, a node omits what no hub with which it has caught up had listed before that loss."""
    losses = [event for event in history.select_events("data_loss") if event.start_time < listing.end_time]
    loss_time = max((event.start_time for event in losses if event.node == listing.node), default=-math.inf)
    if not listing.absent_hubs or loss_time < listed_times[listing.node][segment_id]:
        return False
    for other in history.select_events("listing"):  # A segment that the node has listed since is no longer exempt.
        is_between = loss_time < other.start_time and other.end_time < listing.start_time
        if other.node == listing.node and is_between and segment_id in other.ids:
            return False
    read_names = {name for name in listed_times if name.startswith("hub")} - listing.absent_hubs - {listing.node}
    return all(listed_times[name].get(segment_id, math.inf) > loss_time for name in read_names)


def check_convergence(history):
    """P4: after the last fault, all nodes list the same segments: all that are saved, and none that is pruned."""
    listings = history.select_events("final_listing")
    expected_ids = history.get_first_times("saved").keys() - history.prunable_ids
    if len({listing.ids for listing in listings}) != 1:
        counts = {listing.node: len(listing.ids) for listing in listings}
        yield f"The final listings differ or are absent. Their sizes: {counts}."
    for listing in listings:
        if wrong_ids := (expected_ids - listing.ids) | (listing.ids & history.get_first_times("pruned").keys()):
            yield f"The final listing of {listing.node} is wrong about {sorted(wrong_ids)[:5]}."


def check_catch_up(history):
    """P4, R1: 60 s after a fault has ended, a listing has every segment that was saved before."""
    for period in history.select_events("connected"):
        for listing in history.select_events("listing"):
            is_due = period.start_time + CONVERGENCE_SECONDS < listing.start_time < period.end_time
            if is_due and (missing_ids := period.ids - listing.ids - history.prunable_ids):
                yield f"{listing.node} still did not list {sorted(missing_ids)[:5]} at {listing.end_time}."


def check_integrity(history):
    """P4: only published segments are listed or delivered, intact, and within the filter and limit of the pull."""
    published_ids = frozenset(history.get_first_times("publish"))
    for event in history.select_events("delivery", "listing", "final_listing"):
        if not (event.is_valid and event.ids <= published_ids):
            yield f"The {event.kind} by {event.node} at {event.end_time} is invalid."


def check_pruned(history):
    """P5: a node that has applied a prune never lists, delivers, serves or saves the segment again."""
    applied_times, listings = defaultdict(dict), {}
    for event in history.events:
        times = applied_times[event.node]
        if event.kind in {"listing", "final_listing", "delivery", "read", "saved"}:
            for segment_id in event.ids & times.keys():
                if times[segment_id] < event.start_time:
                    yield f"{segment_id} reappeared ({event.kind}) at {event.node} at {event.end_time}."
        removed_ids = event.ids if event.kind == "pruned" else frozenset()
        if event.kind == "listing":
            if (previous := listings.get(event.node)) and previous.end_time < event.start_time:
                removed_ids = previous.ids - event.ids
            listings[event.node] = event
        times.update(dict.fromkeys(removed_ids - times.keys(), event.end_time))


def check_prune_order(history):
    """R9: no node lists a pruned segment together with one that was added after every sender held the prune."""
    publish_times, saved_times = history.get_first_times("publish"), history.get_first_times("saved")
    for barrier in history.select_events("prune_barrier"):
        later_ids = {
            segment_id
            for segment_id, saved_time in saved_times.items()
            if barrier.start_time < publish_times[segment_id] and saved_time < barrier.end_time
        }
        for listing in history.select_events("listing"):
            if listing.ids & barrier.ids and listing.ids & later_ids:
                yield f"{listing.node} applied a later add before the prune of {sorted(listing.ids & barrier.ids)}."


def check_deliberate_prunes(history):
    """P2, R10: only the operator prunes, or a storage cap, and a cap leaves the share that the docs state."""
    for segment_id in history.get_first_times("pruned", "refused").keys() - history.prunable_ids:
        yield f"{segment_id} was pruned without a request or a storage cap."
    if history.cap_pruned_ids:
        (cap,) = history.select_events("storage_cap")
        expected_bytes = 0.9 * cap.size * (cap.count - 1) / 2
        sizes = {segment_id: event.size for event in history.select_events("publish") for segment_id in event.ids}
        for listing in history.select_events("final_listing")[:1]:
            retained_ids = listing.ids | history.get_first_times("prune_request").keys()
            retained_bytes = sum(sizes.get(segment_id, 0) for segment_id in retained_ids)
            if retained_bytes < MIN_CAP_UTILIZATION * expected_bytes:
                yield f"The storage cap left {retained_bytes} bytes; expected about {expected_bytes:.0f}."


def check_failures(history):
    """Clients get only documented errors, no node exits by itself, and everything recovers once a fault ends."""
    for event in history.select_events("failure"):
        yield f"At {event.end_time}: {event.detail}"


CHECKS = (
    check_two_copies,
    check_isolated_hubs,
    check_outbox,
    check_no_loss,
    check_listings_grow,
    check_unseen_once,
    check_exactly_once,
    check_fencing,
    check_convergence,
    check_catch_up,
    check_integrity,
    check_pruned,
    check_prune_order,
    check_deliberate_prunes,
    check_failures,
)


def find_violations(history):
    """Return the messages of each check that fails, by its name."""
    return {check.__name__: messages for check in CHECKS if (messages := list(check(history)))}
