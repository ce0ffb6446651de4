"""Assigns the ranges of all of a node's transfers to peers.

One rule provides failover, resumption and hedging in both directions: a refused, failed or overdue range goes to
another peer. A timeout alone condemns nobody, because this node's own link may be at fault. It starts a race for one
range, and only a peer that loses this race, despite its head start, loses its other ranges too.
"""

import bisect
import itertools
import math
from collections.abc import Hashable, Iterable

from replayhub.transfer.blocks import create_mask, get_offsets, select_first_run, split_runs
from replayhub.transfer.events import (
    AddHub,
    AddTransfer,
    CancelRange,
    CancelTransfer,
    CommitPending,
    Direction,
    EndTransfer,
    Event,
    Failure,
    FileVerified,
    Instruction,
    Range,
    RangeCompleted,
    RangeFailed,
    RangeReadable,
    ReportCorruption,
    SendRequest,
    SetPaused,
    SetPriority,
    VerifyFile,
    Version,
    WriteRange,
)
from replayhub.transfer.flow_control import (
    BLOCK_BYTES,
    INITIAL_RANGE_BYTES,
    MAX_ROUTE_BYTES,
    RETRY_SECONDS,
    Link,
    Route,
)
from replayhub.transfer.state import SWITCH_FACTOR, Attempt, Request, Transfer

MAX_BATCH_LENGTH = 256  # Bounds the work that one request asks of a hub.
MAX_BUSY_SECONDS = 10.0  # Until then a refusal is no failure: a transfer that ends loses its bytes and its turn.
CORRUPTION_PENALTY_SECONDS = 600.0  # A lying relay then spoils at most one download in this time.
MIN_DELAY_SECONDS = 0.001  # The round trip that is subtracted from a duration is only an estimate.


def _get_order(transfer: Transfer) -> tuple[int, int]:
    return transfer.priority, transfer.sequence


class Planner:
    """Call `handle_events` with new events, and also without any at `wake_time`."""

    def __init__(self, node_name: str) -> None:
        self.links = {direction: Link() for direction in Direction}
        self.wake_time = math.inf
        self.transfers: dict[Hashable, Transfer] = {}
        self.attempts: dict[int, Attempt] = {}
        self.queues: dict[Direction, list[Transfer]] = {direction: [] for direction in Direction}
        self._node_name = node_name
        self._ids = itertools.count()
        self._now = -math.inf
        self._instructions: list[Instruction] = []
        self._batches: dict[tuple[Route, int], tuple[Request, SendRequest]] = {}  # By route and priority.
        self._relay_fills: dict[Transfer, None] = {}  # The transfers that have blocks of which this node is the relay.
        self._changed: dict[Transfer, None] = {}

    def handle_events(self, now: float, events: Iterable[Event] = ()) -> list[Instruction]:
        """Events about a range or transfer that has ended are ignored."""
        self._now, self.wake_time = now, math.inf
        for event in events:
            self._apply_event(event)
        self._advance_changed_transfers()
        self._race_overdue_ranges()
        self._advance_changed_transfers()
        for direction in Direction:
            self._fill_link(direction)
        instructions, self._instructions = self._instructions, []
        self._batches.clear()
        return instructions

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
                self._remove_attempt(attempt)
                if isinstance(event, RangeCompleted):
                    self._complete_range(attempt, event)
                else:
                    self._accept_received_blocks(attempt)
                    self._fail_range(attempt, event.failure)
        elif isinstance(event, CommitPending):
            if attempt := self.attempts.get(event.range_id):
                link = self.links[Direction.UPLOAD]
                if attempt.transfer.extend_commit(attempt, link, self._now, event.disk_seconds):
                    self._set_suspicion(attempt.route, Direction.UPLOAD, False)
                    self._changed[attempt.transfer] = None
        elif isinstance(event, AddTransfer):
            self._add_transfer(event)
        elif transfer := self.transfers.get(event.key):
            match event:
                case RangeReadable():
                    transfer.readable |= create_mask(event.stop) ^ create_mask(event.start)
                    self._changed[transfer] = None
                case AddHub():
                    route = self.links[transfer.direction].get_route(event.hub.name, event.hub.round_trip_seconds)
                    for attempt in [attempt for attempt in transfer.attempts.values() if attempt.route is route]:
                        self._cancel_attempt(attempt)
                    transfer.add_receiver(route)
                    self._changed[transfer] = None
                case SetPriority():
                    self._dequeue_transfer(transfer)
                    transfer.priority = event.priority
                    bisect.insort(self.queues[transfer.direction], transfer, key=_get_order)
                case SetPaused():
                    transfer.is_paused = event.is_paused
                    for attempt in list(transfer.attempts.values()):
                        if event.is_paused and attempt.received_version:
                            self._interrupt_attempt(attempt)
                    self._changed[transfer] = None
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
        transfer = self.transfers[event.key] = Transfer(event, self._now, next(self._ids), routes, self._node_name)
        bisect.insort(self.queues[event.direction], transfer, key=_get_order)
        self._changed[transfer] = None
        if transfer.is_small:
            transfer.retry_suspect(self._now)
        if transfer.own_blocks:
            self._relay_fills[transfer] = None

    def _dequeue_transfer(self, transfer: Transfer) -> None:
        queue = self.queues[transfer.direction]
        del queue[bisect.bisect_left(queue, _get_order(transfer), key=_get_order)]

    def _remove_transfer(self, transfer: Transfer) -> None:
        for attempt in list(transfer.attempts.values()):
            self._cancel_attempt(attempt)
        self._dequeue_transfer(transfer)
        self._relay_fills.pop(transfer, None)
        del self.transfers[transfer.key]

    def _end_transfer(self, transfer: Transfer, version: Version | None) -> None:
        self._remove_transfer(transfer)
        self._instructions.append(EndTransfer(transfer.key, version))

    def _remove_attempt(self, attempt: Attempt) -> None:
        del self.attempts[attempt.id], attempt.transfer.attempts[attempt.id]
        self.links[attempt.transfer.direction].outstanding_bytes -= attempt.byte_count
        attempt.route.outstanding_bytes -= attempt.byte_count
        attempt.request.range_count -= 1
        attempt.route.request_count -= not attempt.request.range_count
        self._changed[attempt.transfer] = None

    def _cancel_attempt(self, attempt: Attempt) -> None:
        self._remove_attempt(attempt)
        self._instructions.append(CancelRange(attempt.id))

    def _interrupt_attempt(self, attempt: Attempt) -> None:
        self._accept_received_blocks(attempt)
        self._cancel_attempt(attempt)

    def _accept_received_blocks(self, attempt: Attempt) -> None:
        if attempt.received_version:
            self._accept_blocks(attempt, attempt.received_version, attempt.received_blocks)

    def _set_suspicion(self, route: Route, direction: Direction, is_suspect: bool) -> None:
        if route.is_suspect != is_suspect:
            if is_suspect:
                route.mark_suspect(self._now)
            else:
                route.clear_suspicion()
            self._changed.update(dict.fromkeys(self.queues[direction]))

    def _complete_range(self, attempt: Attempt, event: RangeCompleted) -> None:
        transfer, route = attempt.transfer, attempt.route
        transfer.refusing.discard(route)
        if event.disk_seconds > transfer.get_disk_timeout_seconds(self.links[transfer.direction], route):
            self._set_suspicion(route, transfer.direction, True)
        elif not attempt.is_overdue and self._now >= route.penalty_end_time:
            self._set_suspicion(route, transfer.direction, False)
            route.clear_suspicion()  # Also ends the back-off of a hub that a small upload has tried again.
        if attempt.byte_count:
            seconds = self._now - attempt.start_time - route.round_trip_seconds - event.wait_seconds
            delay_seconds = max(MIN_DELAY_SECONDS, seconds)
            link = self.links[transfer.direction]
            is_shared = False
            if not transfer.is_upload:  # An upload has one route, whose wait is that of its commit.
                is_shared = link.is_cause_of_delay(attempt.route_bytes, attempt.link_bytes, delay_seconds)
                route.record_wait(event.wait_seconds)
                link.record_peak(attempt.byte_count / attempt.link_bytes, delay_seconds)
            route.record_sample(self._now, attempt.route_bytes, delay_seconds, is_shared=is_shared)
            link.record_sample(attempt.byte_count, attempt.link_bytes, delay_seconds)
        if is_committed := attempt.is_commit or event.is_committed:
            seconds = event.wait_seconds if attempt.byte_count else self._now - attempt.start_time
            self.links[transfer.direction].record_commit(max(0.0, seconds - transfer.decoding_seconds))
        rival = attempt.rival
        while rival:
            if rival.id in self.attempts:
                self._abandon_route(rival.route, transfer.direction)
            rival = rival.rival
        version = transfer.versions[route] if transfer.is_upload else event.version
        assert version is not None
        if is_committed:
            self._end_transfer(transfer, version)
            return
        # A range that was requested for a shorter version ends inside a block of this one.
        is_whole = attempt.stop % BLOCK_BYTES == 0 or attempt.stop >= version.size
        if self._accept_blocks(attempt, version, attempt.blocks if is_whole else attempt.blocks & attempt.blocks >> 1):
            for other in list(transfer.attempts.values()):
                if other.rival is attempt and other.blocks == attempt.blocks:
                    self._cancel_attempt(other)

    def _accept_blocks(self, attempt: Attempt, version: Version, blocks: int) -> bool:
        """Return whether any of `blocks` was needed."""
        transfer, route = attempt.transfer, attempt.route
        assembly = transfer.record_version(route, version)
        blocks &= assembly.missing
        if not blocks or not transfer.can_serve(route, assembly):
            return False
        assembly.missing ^= blocks
        assembly.sent_blocks[route] = assembly.sent_blocks.get(route, 0) | blocks
        transfer.failure_counts.clear()
        if not transfer.is_upload:
            for run in split_runs(blocks):
                self._instructions.append(
                    WriteRange(attempt.id, transfer.key, version, *get_offsets(run, version.size))
                )
        return True

    def _abandon_route(self, route: Route, direction: Direction) -> None:
        self._set_suspicion(route, direction, True)
        for attempt in list(self.attempts.values()):
            if attempt.route is route and (attempt.is_overdue or self._now > route.progress_time + RETRY_SECONDS):
                if attempt.received_bytes:  # The peer is slow, not frozen, so its former window is obsolete.
                    route.window_bytes = INITIAL_RANGE_BYTES
                self._interrupt_attempt(attempt)

    def _fail_range(self, attempt: Attempt, failure: Failure) -> None:
        transfer, route = attempt.transfer, attempt.route
        if failure is Failure.PERMANENT:
            transfer.excluded.add(route)
            return
        is_tolerated = (
            failure is Failure.BUSY and self._now < max(route.progress_time, transfer.start_time) + MAX_BUSY_SECONDS
        )
        if attempt.id > transfer.failure_ids.get(route, -1) and not is_tolerated:  # Concurrent ones count once.
            transfer.failure_counts[route] += 1
            transfer.failure_ids[route] = next(self._ids)
        if attempt.is_overdue and route.progress_time < attempt.start_time and failure is Failure.INTERRUPTED:
            self.links[transfer.direction].reset_window()  # Else ranges that outlast each connection never shrink.
        if failure is Failure.BUSY:
            route.record_refusal(self._now)
            transfer.refusing.add(route)
            transfer.diversion_time = self._now
        elif transfer.failure_counts[route] > 1:  # A proxy may have closed the connections to a healthy peer.
            route.retry_time = self._now + RETRY_SECONDS
            self._set_suspicion(route, transfer.direction, True)

    def _finish_verification(self, transfer: Transfer, is_correct: bool) -> None:
        assert transfer.verifying is not None
        version = transfer.verifying.version
        if sender := transfer.handle_verification(is_correct):
            self._instructions.append(ReportCorruption(transfer.key, sender.peer))
            if sender not in transfer.hubs:  # A hub verifies and repairs the one file that was reported.
                self._set_suspicion(sender, transfer.direction, True)
                sender.probe_time = sender.penalty_end_time = self._now + CORRUPTION_PENALTY_SECONDS
        self._changed[transfer] = None
        if is_correct:
            self._end_transfer(transfer, version)

    def _advance_changed_transfers(self) -> None:
        for transfer in list(self._changed):
            self._advance_transfer(transfer)
        self._changed.clear()

    def _advance_transfer(self, transfer: Transfer) -> None:
        if self.transfers.get(transfer.key) is not transfer:
            return
        if not transfer.is_upload and not transfer.verifying:
            transfer.verifying = next((each for each in transfer.assemblies.values() if not each.missing), None)
            if transfer.verifying:
                self._instructions.append(VerifyFile(transfer.key, transfer.verifying.version))
                for attempt in list(transfer.attempts.values()):
                    self._cancel_attempt(attempt)
        transfer.update_plan()
        if not (transfer.usable_hubs or transfer.attempts or transfer.verifying):
            self._end_transfer(transfer, None)

    def _wake_at(self, time: float) -> None:
        if self._now < time < self.wake_time:
            self.wake_time = time

    def _race_overdue_ranges(self) -> None:
        """Each route has at most one race, so a stall of this node's own link repeats one range for each peer."""
        overdue = []
        for attempt in self.attempts.values():
            if attempt.deadline <= self._now:
                overdue.append(attempt)
            elif attempt.deadline < self.wake_time:
                self.wake_time = attempt.deadline
        if not overdue:
            return
        raced_routes = {
            attempt.rival.route
            for attempt in self.attempts.values()
            if attempt.rival and attempt.rival.id in self.attempts
        }
        for attempt in overdue:
            was_overdue, attempt.is_overdue = attempt.is_overdue, True
            transfer = attempt.transfer
            if not attempt.blocks:
                if not was_overdue:  # A commit cannot be repeated elsewhere without the ranges before it.
                    self._set_suspicion(attempt.route, transfer.direction, True)
                    transfer.update_plan()
            elif attempt.route not in raced_routes and (route := transfer.select_rival(attempt, self._now)):
                raced_routes.add(attempt.route)
                # A download can race with other blocks, so that it repeats nothing if this node's link is at fault.
                blocks = 0 if transfer.is_upload else transfer.unassigned
                blocks = select_first_run(blocks, attempt.byte_count) if blocks else 0
                if blocks.bit_count() == attempt.blocks.bit_count():
                    self._start_attempt(transfer, route, blocks, rival=attempt)
                elif attempt.received_version and 0 < attempt.received_blocks < attempt.blocks:
                    # Or it moves the remainder of this range, which then races with another overdue one.
                    self._interrupt_attempt(attempt)
                    rivals = (other for other in overdue if other.route is attempt.route and other is not attempt)
                    blocks = attempt.blocks ^ attempt.received_blocks
                    self._start_attempt(transfer, route, blocks, rival=next(rivals, None))
                else:
                    self._start_attempt(transfer, route, attempt.blocks, rival=attempt)

    def _fill_link(self, direction: Direction) -> None:
        link, queue = self.links[direction], self.queues[direction]
        if not queue:
            return
        if direction is Direction.DOWNLOAD:
            for transfer in self._relay_fills:
                if blocks := transfer.unassigned & transfer.own_blocks:
                    self._assign_to_hubs(transfer, blocks)
        if first := next((transfer for transfer in queue if transfer.unassigned), None):
            self._probe_routes(first)
        open_routes = self._list_open_routes(link)
        for transfer in queue:
            if transfer.is_upload and not transfer.leader.missing:
                self._commit_upload(transfer)
            elif not open_routes and not transfer.is_upload:
                break
            elif transfer.unassigned and not (
                open_routes.isdisjoint(transfer.usable_hubs) and open_routes.isdisjoint(transfer.relay_blocks)
            ):
                unassigned = transfer.unassigned
                self._assign_blocks(transfer)
                if transfer.unassigned != unassigned:
                    open_routes = self._list_open_routes(link)
        self._wake_at(link.send_time)
        for route in link.routes.values():
            self._wake_at(route.retry_time)

    def _list_open_routes(self, link: Link) -> set[Route]:
        if not link.has_room(self._now):
            return set()
        batch_routes = {route for route, _ in self._batches}
        return {route for route in link.routes.values() if route in batch_routes or route.has_room(self._now)}

    def _assign_blocks(self, transfer: Transfer) -> None:
        reserved = 0
        for relay, relay_blocks in transfer.relay_blocks.items():
            blocks = relay_blocks & transfer.unassigned
            if blocks and not relay.is_suspect and transfer.can_serve(relay, transfer.leader):
                remaining = self._assign_to_route(transfer, relay, blocks)
                transfer.relay_blocks[relay] ^= blocks ^ remaining
                reserved |= remaining
        self._assign_to_hubs(transfer, transfer.unassigned & ~reserved)
        if reserved and self._may_divert(transfer):
            self._assign_to_hubs(transfer, reserved)

    def _may_divert(self, transfer: Transfer) -> bool:
        self._wake_at(transfer.diversion_time)
        return self._now + transfer.estimate_wait_seconds() >= transfer.diversion_time

    def _assign_to_hubs(self, transfer: Transfer, blocks: int) -> None:
        # Room in the smallest window is no spare capacity, so only a clearly faster hub gains from it.
        is_slow_link = self.links[transfer.direction].is_at_min_window
        for hub in transfer.usable_hubs:
            first = transfer.usable_hubs[0]
            is_faster = hub.is_measured and hub.window_bytes > SWITCH_FACTOR * first.window_bytes
            # A transfer that has moved to a faster hub does not wait for the slow one with its last ranges.
            is_exempt = hub is first or first.retry_time > self._now or (is_faster and hub in transfer.used_hubs)
            if blocks and (is_exempt or ((is_faster or not is_slow_link) and self._may_divert(transfer))):
                transfer.used_hubs.add(hub)
                blocks = self._assign_to_route(transfer, hub, blocks)

    def _assign_to_route(self, transfer: Transfer, route: Route, blocks: int) -> int:
        """Request as many of `blocks` as the windows allow, and return the others."""
        link = self.links[transfer.direction]
        is_relay_fill = not blocks & ~transfer.own_blocks
        while blocks and link.has_room(self._now):
            if not route.has_room(self._now, is_relay_fill=is_relay_fill) and not self._find_batch(transfer, route):
                break
            if not (max_bytes := transfer.get_range_bytes(link, route)):
                break
            run = select_first_run(blocks, max_bytes)
            self._start_attempt(transfer, route, run)
            blocks ^= run
        return blocks

    def _probe_routes(self, transfer: Transfer) -> None:
        """Measure a suspect peer again, and the alternatives to a slow one. A probe needs no room in the link."""
        if not transfer.usable_hubs or transfer.is_small:
            return
        best = transfer.usable_hubs[0]
        is_slow = best.window_bytes < MAX_ROUTE_BYTES / 2 and self._may_divert(transfer)
        is_preferred, alternatives = True, set(transfer.hubs) - transfer.standby_hubs
        for route in (*transfer.hubs, *transfer.relay_blocks):
            is_preferred &= route is not best
            is_due = self._now >= route.probe_time and not route.request_count and route is not best
            if is_due and (route.is_suspect or is_preferred or (is_slow and route in alternatives)):
                blocks = transfer.unassigned & transfer.relay_blocks.get(route, -1)
                for attempt in () if transfer.is_upload else transfer.attempts.values():
                    blocks &= ~attempt.blocks  # Another probe may have them.
                if blocks and transfer.is_eligible(route):
                    max_bytes = min(INITIAL_RANGE_BYTES, self.links[transfer.direction].get_range_bytes())
                    # The last blocks are assigned last, so a download rarely requests them again.
                    last_blocks = blocks & ~create_mask(max(0, blocks.bit_length() * BLOCK_BYTES - int(max_bytes)))
                    route.record_probe(self._now)
                    # But a relay gets them last too, and a probe that ends with its transfer proves nothing.
                    run = select_first_run((route in transfer.hubs and last_blocks) or blocks, max_bytes)
                    self._start_attempt(transfer, route, run, is_probe=True)
                    return

    def _commit_upload(self, transfer: Transfer) -> None:
        committing = [attempt.route for attempt in transfer.attempts.values() if attempt.is_commit]
        for route in transfer.usable_hubs:
            if route not in committing and self._now >= route.retry_time:
                self._start_attempt(transfer, route, 0)

    def _find_batch(self, transfer: Transfer, route: Route) -> tuple[Request, SendRequest] | None:
        batch = self._batches.get((route, transfer.priority)) if transfer.is_small else None
        if batch and batch[0].range_count < MAX_BATCH_LENGTH and route.outstanding_bytes < route.window_bytes:
            return batch if batch[0].byte_count < self.links[transfer.direction].get_range_bytes() else None
        return None

    def _start_attempt(
        self, transfer: Transfer, route: Route, blocks: int, *, is_probe: bool = False, rival: Attempt | None = None
    ) -> None:
        link, now, size = self.links[transfer.direction], self._now, transfer.leader.version.size
        start, stop = get_offsets(blocks, size) if blocks else (size, size)
        if rival and rival.transfer is transfer and rival.blocks == blocks:
            start, stop = rival.stop - rival.byte_count, rival.stop
        if not (batch := self._find_batch(transfer, route)):
            is_relay_fill = bool(blocks & transfer.own_blocks)
            batch = Request(), SendRequest(route.peer, transfer.direction, transfer.priority, [], is_relay_fill)
            route.request_count += 1
            self._instructions.append(batch[1])
            if transfer.is_small:
                self._batches[route, transfer.priority] = batch
        request, instruction = batch
        request.range_count += 1
        request.byte_count += stop - start
        route.outstanding_bytes += stop - start
        link.record_request(now, stop - start)
        is_commit = transfer.is_upload and stop - start in (0, size)
        timeout_seconds = (
            transfer.get_file_timeout_seconds(link) if is_commit and blocks else link.get_timeout_seconds()
        ) + route.wait_seconds
        attempt = Attempt(
            id=next(self._ids),
            transfer=transfer,
            route=route,
            request=request,
            blocks=blocks,
            stop=stop,
            byte_count=stop - start,
            start_time=now,
            deadline=now + route.round_trip_seconds + timeout_seconds,
            is_probe=is_probe,
            is_commit=is_commit,
            rival=rival,
            route_bytes=route.outstanding_bytes,
            link_bytes=link.outstanding_bytes,
        )
        self.attempts[attempt.id] = transfer.attempts[attempt.id] = attempt
        instruction.ranges.append(Range(attempt.id, transfer.key, start, stop))
        self._wake_at(attempt.deadline)
        if not is_probe:
            transfer.unassigned &= ~blocks
