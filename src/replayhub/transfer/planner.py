"""Applies the events of all of a node's transfers, and has their ranges assigned to peers.

One rule provides failover, resumption and hedging in both directions: a refused, failed or overdue range goes to
another peer. A timeout alone condemns nobody, because this node's own link may be at fault. It starts a race for one
range, and only a peer that loses this race, despite its head start, loses its other ranges too.
"""

import bisect
from collections.abc import Hashable, Iterable

from replayhub.transfer.assignment import RangeAssigner
from replayhub.transfer.blocks import create_mask
from replayhub.transfer.events import (
    AddHub,
    AddTransfer,
    CancelTransfer,
    CommitPending,
    Direction,
    EndTransfer,
    Event,
    Failure,
    FileVerified,
    Instruction,
    RangeCompleted,
    RangeFailed,
    RangeReadable,
    ReportCorruption,
    SetPaused,
    SetPriority,
    VerifyFile,
    Version,
)
from replayhub.transfer.flow_control import (
    BLOCK_BYTES,
    INITIAL_RANGE_BYTES,
    RETRY_SECONDS,
    Link,
    Route,
)
from replayhub.transfer.outstanding import OutstandingRanges
from replayhub.transfer.state import Attempt, Transfer

MAX_BUSY_SECONDS = 10.0  # Until then a refusal is no failure: a transfer that ends loses its bytes and its turn.
MAX_SILENT_SECONDS = 300.0  # A range that fails after this long without a byte is not requested there again.
CORRUPTION_PENALTY_SECONDS = 600.0  # A lying relay then spoils at most one download in this time.
SLOW_DISK_PENALTY_SECONDS = 30.0  # A probe is not written, so an idle slow disk would pass it.
MIN_RACE_SECONDS = 0.08  # A race that ends sooner says nothing about the other hub, which needs a round trip.
MIN_DELAY_SECONDS = 0.001  # The round trip that is subtracted from a duration is only an estimate.


class Planner:
    """Call `handle_events` with new events, and also without any at `wake_time`."""

    def __init__(self, node_name: str) -> None:
        self.links = {direction: Link() for direction in Direction}
        self.transfers: dict[Hashable, Transfer] = {}
        self.queues: dict[Direction, list[Transfer]] = {direction: [] for direction in Direction}
        self._node_name = node_name
        self._ranges = OutstandingRanges(self.links, self.queues)
        self._assigner = RangeAssigner(self._ranges)
        self.attempts = self._ranges.attempts

    @property
    def wake_time(self) -> float:
        return self._ranges.wake_time

    def handle_events(self, now: float, events: Iterable[Event] = ()) -> list[Instruction]:
        """Events about a range or transfer that has ended are ignored."""
        self._ranges.begin_step(now)
        for event in events:
            self._apply_event(event)
        self._advance_changed_transfers()
        self._assigner.race_overdue_ranges()
        self._advance_changed_transfers()
        for direction in Direction:
            self._assigner.fill_link(direction)
        return self._ranges.end_step()

    def list_suspects(self, direction: Direction) -> list[str]:
        """An upload names them to its hub, so that the second copy does not wait for the same timeout again."""
        overdue = {attempt.route for attempt in self.attempts.values() if attempt.is_overdue}
        return [route.peer for route in self.links[direction].routes.values() if route.is_suspect or route in overdue]

    def record_progress(self, range_id: int, version: Version, received_bytes: int) -> None:
        """If this download fails or is cancelled, the whole blocks among its `received_bytes` are still written."""
        if attempt := self.attempts.get(range_id):
            attempt.received_version, attempt.received_bytes = version, received_bytes

    def _apply_event(self, event: Event) -> None:
        if isinstance(event, RangeCompleted | RangeFailed):
            if attempt := self.attempts.get(event.range_id):
                self._ranges.remove_attempt(attempt)
                if isinstance(event, RangeCompleted):
                    self._complete_range(attempt, event)
                else:
                    self._ranges.accept_received_blocks(attempt)
                    self._fail_range(attempt, event.failure)
        elif isinstance(event, CommitPending):
            if attempt := self.attempts.get(event.range_id):
                link = self.links[Direction.UPLOAD]
                if attempt.transfer.extend_commit(attempt, link, self._ranges.now, event.disk_seconds):
                    self._ranges.set_suspicion(attempt.route, Direction.UPLOAD, False)
                    self._ranges.changed[attempt.transfer] = None
                elif event.disk_seconds > attempt.transfer.get_disk_timeout_seconds(link, attempt.route):
                    self._suspect_disk(attempt.route)
        elif isinstance(event, AddTransfer):
            self._add_transfer(event)
        elif transfer := self.transfers.get(event.key):
            match event:
                case RangeReadable():
                    transfer.readable |= create_mask(event.stop) ^ create_mask(event.start)
                    self._ranges.changed[transfer] = None
                case AddHub():
                    route = self.links[transfer.direction].get_route(event.hub.name, event.hub.round_trip_seconds)
                    for attempt in [attempt for attempt in transfer.attempts.values() if attempt.route is route]:
                        self._ranges.cancel_attempt(attempt)
                    transfer.add_receiver(route)
                    self._ranges.changed[transfer] = None
                case SetPriority():
                    self._dequeue_transfer(transfer)
                    transfer.priority = event.priority
                    bisect.insort(self.queues[transfer.direction], transfer, key=Transfer.get_order)
                case SetPaused():
                    transfer.is_paused = event.is_paused
                    for attempt in list(transfer.attempts.values()):
                        if event.is_paused and attempt.received_version:
                            self._ranges.interrupt_attempt(attempt)
                    self._ranges.changed[transfer] = None
                case CancelTransfer():
                    self._remove_transfer(transfer)
                case FileVerified():
                    self._finish_verification(transfer, event.is_correct)

    def _add_transfer(self, event: AddTransfer) -> None:
        if event.key in self.transfers or event.size <= 0:
            raise ValueError(f"Transfer {event.key!r} needs an unused key and a positive size; got size {event.size}.")
        routes = self.links[event.direction].routes
        for peer in (*event.hubs, *event.relays):
            self.links[event.direction].get_route(peer.name, peer.round_trip_seconds)
        transfer = self.transfers[event.key] = Transfer(
            event, self._ranges.now, next(self._ranges.ids), routes, self._node_name
        )
        bisect.insort(self.queues[event.direction], transfer, key=Transfer.get_order)
        self._ranges.changed[transfer] = None
        if transfer.is_small:
            transfer.retry_suspect(self._ranges.now)
        self.links[event.direction].large_transfer_count += transfer.is_large
        transfer.may_explore = self.links[event.direction].has_backlog
        if transfer.own_blocks:
            self._assigner.relay_fills[transfer] = None

    def _dequeue_transfer(self, transfer: Transfer) -> None:
        queue = self.queues[transfer.direction]
        del queue[bisect.bisect_left(queue, transfer.get_order(), key=Transfer.get_order)]

    def _remove_transfer(self, transfer: Transfer) -> None:
        for attempt in list(transfer.attempts.values()):
            self._ranges.cancel_attempt(attempt)
        self._dequeue_transfer(transfer)
        self._assigner.relay_fills.pop(transfer, None)
        self.links[transfer.direction].large_transfer_count -= transfer.is_large
        del self.transfers[transfer.key]

    def _end_transfer(self, transfer: Transfer, version: Version | None) -> None:
        self._remove_transfer(transfer)
        self._ranges.instructions.append(EndTransfer(transfer.key, version))

    def _complete_range(self, attempt: Attempt, event: RangeCompleted) -> None:
        transfer, route = attempt.transfer, attempt.route
        transfer.refusing.discard(route)
        route.answered_start_time = max(route.answered_start_time, attempt.start_time)
        if event.disk_seconds > transfer.get_disk_timeout_seconds(self.links[transfer.direction], route):
            self._suspect_disk(route)
        elif not self._is_late(attempt) and self._ranges.now >= route.penalty_end_time:
            self._ranges.set_suspicion(route, transfer.direction, False)
            route.clear_suspicion()  # Also ends the back-off of a hub that a small upload has tried again.
        if attempt.byte_count:
            self._record_sample(attempt, event.wait_seconds)
        if is_committed := attempt.is_commit or event.is_committed:
            seconds = event.wait_seconds if attempt.byte_count else self._ranges.now - attempt.start_time
            self.links[transfer.direction].record_commit(max(0.0, seconds - transfer.decoding_seconds))
        for rival in attempt.list_rivals():
            if rival.id in self.attempts:
                self._abandon_route(rival.route, transfer.direction)
        version = transfer.versions[route] if transfer.is_upload else event.version
        assert version is not None
        if is_committed:
            self._end_transfer(transfer, version)
            return
        # A range that was requested for a shorter version ends inside a block of this one.
        is_whole = attempt.stop % BLOCK_BYTES == 0 or attempt.stop >= version.size
        if self._ranges.accept_blocks(
            attempt, version, attempt.blocks if is_whole else attempt.blocks & attempt.blocks >> 1
        ):
            self._end_races(attempt)

    def _record_sample(self, attempt: Attempt, wait_seconds: float) -> None:
        transfer, route, now = attempt.transfer, attempt.route, self._ranges.now
        link = self.links[transfer.direction]
        delay_seconds = max(MIN_DELAY_SECONDS, now - attempt.start_time - route.round_trip_seconds - wait_seconds)
        link_bytes = max(attempt.link_bytes, link.outstanding_bytes + attempt.byte_count)
        own_seconds = link.foreign_delay.record_sample(now, link_bytes, delay_seconds, link.target_seconds)
        if (
            transfer.is_upload and attempt.byte_count > INITIAL_RANGE_BYTES
        ):  # A shorter range fits into a shaper's burst.
            route.record_connection_rate(attempt.byte_count / (delay_seconds + route.round_trip_seconds))
        transfer.record_file_rate(attempt, now - wait_seconds)
        # An upload's last ranges are faster only because no new ones share the link with them.
        is_draining = transfer.is_upload and not any(other.unassigned for other in self.queues[Direction.UPLOAD])
        if is_draining and route.is_saturated and link.target_seconds / 2 < own_seconds < link.target_seconds:
            route.progress_time = now
            return
        min_bytes, max_bytes = attempt.estimate_passed_bytes()
        is_shared = False
        if not transfer.is_upload:  # An upload has one route, whose wait is that of its commit.
            is_shared = link.is_cause_of_delay(max_bytes, link_bytes, delay_seconds)
            route.record_wait(wait_seconds)
            link.record_peak(attempt.byte_count / link_bytes, delay_seconds)
        route.record_sample(now, min_bytes, max_bytes, own_seconds, is_shared=is_shared)
        if is_shared and own_seconds > link.target_seconds / 2:  # Else the rate of a probe in a burst would stay.
            route.window_bytes = min(route.window_bytes, link.window_bytes)
        link.record_delay(attempt.byte_count / link_bytes, delay_seconds)
        if not is_draining or own_seconds > link.target_seconds:
            link.adjust_window(attempt.byte_count, link_bytes, own_seconds)

    def _is_late(self, attempt: Attempt) -> bool:
        """An overdue probe is not late if the other ranges have become as slow since its start."""
        timeout_seconds = self.links[attempt.transfer.direction].get_timeout_seconds()
        return attempt.is_overdue and not (attempt.is_probe and self._ranges.now < attempt.start_time + timeout_seconds)

    def _end_races(self, winner: Attempt) -> None:
        """If another hub was not faster although it had the time, this node's link delays the other ranges too."""
        now, transfer = self._ranges.now, winner.transfer
        losers = [other for other in transfer.attempts.values() if other.rival and winner in other.list_rivals()]
        for loser in losers:
            if loser.blocks == winner.blocks:
                self._ranges.cancel_attempt(loser)
        if transfer.is_upload and any(now - loser.start_time > MIN_RACE_SECONDS for loser in losers):
            transfer.is_link_at_fault = True
            for other in self.attempts.values():
                if other.route is winner.route and other.blocks:
                    other.deadline = max(other.deadline, 2 * now - winner.start_time)

    def _suspect_disk(self, route: Route) -> None:
        self._ranges.set_suspicion(route, Direction.UPLOAD, True)
        route.probe_time = self._ranges.now + SLOW_DISK_PENALTY_SECONDS

    def _abandon_route(self, route: Route, direction: Direction) -> None:
        self._ranges.set_suspicion(route, direction, True)
        for attempt in list(self.attempts.values()):
            if attempt.route is route and (
                attempt.is_overdue or self._ranges.now > route.progress_time + RETRY_SECONDS
            ):
                if attempt.received_bytes:  # The peer is slow, not frozen, so its former window is obsolete.
                    route.window_bytes = INITIAL_RANGE_BYTES
                self._ranges.interrupt_attempt(attempt)

    def _fail_range(self, attempt: Attempt, failure: Failure) -> None:
        transfer, route = attempt.transfer, attempt.route
        is_silent = not attempt.received_bytes and self._ranges.now - attempt.start_time > MAX_SILENT_SECONDS
        if failure is Failure.PERMANENT or is_silent:
            transfer.excluded.add(route)
            return
        is_tolerated = (
            failure is Failure.BUSY
            and self._ranges.now < max(route.progress_time, transfer.start_time) + MAX_BUSY_SECONDS
        )
        if attempt.id > transfer.failure_ids.get(route, -1) and not is_tolerated:  # Concurrent ones count once.
            transfer.failure_counts[route] += 1
            transfer.failure_ids[route] = next(self._ranges.ids)
        if attempt.is_overdue and route.progress_time < attempt.start_time and failure is Failure.INTERRUPTED:
            self.links[transfer.direction].reset_window()  # Else ranges that outlast each connection never shrink.
        if failure is Failure.BUSY:
            route.record_refusal(self._ranges.now)
            transfer.refusing.add(route)
            transfer.diversion_time, transfer.may_explore = self._ranges.now, True
        elif transfer.failure_counts[route] > 1:  # A proxy may have closed the connections to a healthy peer.
            route.retry_time = self._ranges.now + RETRY_SECONDS
            self._ranges.set_suspicion(route, transfer.direction, True)

    def _finish_verification(self, transfer: Transfer, is_correct: bool) -> None:
        assert transfer.verifying is not None
        version = transfer.verifying.version
        if sender := transfer.handle_verification(is_correct):
            self._ranges.instructions.append(ReportCorruption(transfer.key, sender.peer))
            if sender not in transfer.hubs:  # A hub verifies and repairs the one file that was reported.
                self._ranges.set_suspicion(sender, transfer.direction, True)
                sender.probe_time = sender.penalty_end_time = self._ranges.now + CORRUPTION_PENALTY_SECONDS
        self._ranges.changed[transfer] = None
        if is_correct:
            self._end_transfer(transfer, version)

    def _advance_changed_transfers(self) -> None:
        for transfer in list(self._ranges.changed):
            self._advance_transfer(transfer)
        self._ranges.changed.clear()

    def _advance_transfer(self, transfer: Transfer) -> None:
        if self.transfers.get(transfer.key) is not transfer:
            return
        if not transfer.is_upload and not transfer.verifying:
            transfer.verifying = next((each for each in transfer.assemblies.values() if not each.missing), None)
            if transfer.verifying:
                self._ranges.instructions.append(VerifyFile(transfer.key, transfer.verifying.version))
                for attempt in list(transfer.attempts.values()):
                    self._ranges.cancel_attempt(attempt)
        transfer.update_plan()
        if not (transfer.usable_hubs or transfer.attempts or transfer.verifying):
            self._end_transfer(transfer, None)
