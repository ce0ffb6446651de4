"""Chooses the peer and the blocks of each new range: first requests, races, probes and commits."""

from replayhub.transfer.blocks import create_mask, select_even_run, select_first_run
from replayhub.transfer.events import (
    Direction,
    Priority,
)
from replayhub.transfer.flow_control import (
    BLOCK_BYTES,
    INITIAL_RANGE_BYTES,
    MAX_ROUTE_BYTES,
    Link,
    Route,
    get_max_window_bytes,
)
from replayhub.transfer.outstanding import OutstandingRanges
from replayhub.transfer.state import SWITCH_FACTOR, Attempt, Transfer

STALL_SECONDS = 5.0  # The age at which a range to the only hub moves to another connection.


class RangeAssigner:
    def __init__(self, ranges: OutstandingRanges) -> None:
        self.relay_fills: dict[Transfer, None] = {}  # The transfers that have blocks of which this node is the relay.
        self._ranges = ranges

    def race_overdue_ranges(self) -> None:
        """Each route has at most one race, so a stall of this node's own link repeats one range for each peer."""
        overdue = []
        for attempt in self._ranges.attempts.values():
            if attempt.deadline <= self._ranges.now:
                overdue.append(attempt)
            elif attempt.deadline < self._ranges.wake_time:
                self._ranges.wake_at(attempt.deadline)
        if not overdue:
            return
        raced_routes = {
            attempt.rival.route
            for attempt in self._ranges.attempts.values()
            if attempt.rival and attempt.rival.id in self._ranges.attempts
        }
        overdue = [attempt for attempt in overdue if not self._extend_first_deadline(attempt)]
        for attempt in overdue:
            was_overdue, attempt.is_overdue = attempt.is_overdue, True
            transfer = attempt.transfer
            if not attempt.blocks:
                if not was_overdue:  # A commit cannot be repeated elsewhere without the ranges before it.
                    self._ranges.set_suspicion(attempt.route, transfer.direction, True)
                    transfer.update_plan()
            elif attempt.route not in raced_routes and (route := transfer.select_rival(attempt, self._ranges.now)):
                raced_routes.add(attempt.route)
                # A download can race with other blocks, so that it repeats nothing if this node's link is at fault.
                blocks = 0 if transfer.is_upload else transfer.unassigned & transfer.leader.missing
                blocks = select_first_run(blocks, attempt.byte_count) if blocks else 0
                if blocks.bit_count() == attempt.blocks.bit_count():
                    self._ranges.start_attempt(transfer, route, blocks, rival=attempt)
                elif attempt.received_version and 0 < attempt.received_blocks < attempt.blocks:
                    # Or it moves the remainder of this range, which then races with another overdue one.
                    self._ranges.interrupt_attempt(attempt)
                    rivals = (other for other in overdue if other.route is attempt.route and other is not attempt)
                    # The received blocks may have shown that the file is shorter than expected.
                    if blocks := (attempt.blocks ^ attempt.received_blocks) & create_mask(transfer.leader.version.size):
                        self._ranges.start_attempt(transfer, route, blocks, rival=next(rivals, None))
                else:
                    self._ranges.start_attempt(transfer, route, attempt.blocks, rival=attempt)
            elif transfer.is_upload:
                self._restart_stalled_range(attempt)

    def _extend_first_deadline(self, attempt: Attempt) -> bool:
        """No rate is known before a link's first sample, so until then only a silent hub is overdue."""
        if attempt.is_overdue or self._ranges.links[attempt.transfer.direction].is_measured:
            return False
        byte_count = sum(
            other.received_bytes for other in self._ranges.attempts.values() if other.route is attempt.route
        )
        if byte_count <= attempt.checked_bytes:
            return False
        attempt.checked_bytes, attempt.deadline = byte_count, 2 * self._ranges.now - attempt.start_time
        self._ranges.wake_at(attempt.deadline)
        return True

    def _restart_stalled_range(self, attempt: Attempt) -> None:
        """Blame the connection if the only hub has answered all other ranges, or one that began after the deadline.

        The request's own timeout would come after the hub has discarded the partial upload.
        """
        transfer, route = attempt.transfer, attempt.route
        if attempt.is_commit or attempt.blocks & transfer.restarted_blocks:
            return
        if any(hub is not route and transfer.is_eligible(hub) for hub in transfer.hubs):
            return
        if len(transfer.attempts) == 1 or route.answered_start_time > attempt.deadline:
            timeout_seconds = max(STALL_SECONDS, self._ranges.links[Direction.UPLOAD].get_timeout_seconds())
            self._ranges.wake_at(restart_time := attempt.start_time + timeout_seconds)
            if self._ranges.now >= restart_time:
                transfer.restarted_blocks |= attempt.blocks
                self._ranges.cancel_attempt(attempt)

    def fill_link(self, direction: Direction) -> None:
        link, queue = self._ranges.links[direction], self._ranges.queues[direction]
        if not queue:
            return
        if 0 < link.large_transfer_count < len(queue):
            self._assign_small_files(link, queue)
        if direction is Direction.DOWNLOAD:
            for transfer in self.relay_fills:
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
        self._ranges.wake_at(link.send_time)
        for route in link.routes.values():
            self._ranges.wake_at(route.retry_time)

    def _assign_small_files(self, link: Link, queue: list[Transfer]) -> None:
        """Let small files overtake large ones, by the bytes of one range after each range of a large file.

        Otherwise they would wait for the whole of a large file. The limit leaves it about half of the link.
        """
        open_routes = self._list_open_routes(link)
        for transfer in queue:
            if not open_routes or link.overtaking_bytes >= link.get_range_bytes() or transfer.priority is Priority.MOVE:
                return
            if not transfer.is_large and transfer.unassigned and not open_routes.isdisjoint(transfer.usable_hubs):
                outstanding_bytes = link.outstanding_bytes
                self._assign_blocks(transfer)
                link.overtaking_bytes += link.outstanding_bytes - outstanding_bytes
                open_routes = self._list_open_routes(link)

    def _list_open_routes(self, link: Link) -> set[Route]:
        if not link.has_room(self._ranges.now):
            return set()
        batch_routes = {route for route, _ in self._ranges.batches}
        return {route for route in link.routes.values() if route in batch_routes or route.has_room(self._ranges.now)}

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
        self._ranges.wake_at(transfer.diversion_time)
        return self._ranges.now + transfer.estimate_wait_seconds() >= transfer.diversion_time

    def _may_explore(self, transfer: Transfer) -> bool:
        """Return whether a download may try hubs that are not known to be faster. That can cost each a cache fill."""
        has_backlog = self._ranges.links[transfer.direction].has_backlog
        return has_backlog or transfer.may_explore or transfer.usable_hubs[0].is_busy

    def _assign_to_hubs(self, transfer: Transfer, blocks: int) -> None:
        if not (blocks and transfer.usable_hubs):
            return
        first, *alternatives = transfer.usable_hubs
        transfer.used_hubs.add(first)
        link = self._ranges.links[transfer.direction]
        if not (blocks := self._assign_to_route(transfer, first, blocks)) or not link.has_room(self._ranges.now):
            return
        max_window_bytes = get_max_window_bytes(transfer.usable_hubs)
        # Room in the smallest window is no spare capacity, so only a clearly faster hub gains from it.
        may_explore = not link.is_at_min_window and self._may_explore(transfer)
        for hub in sorted(alternatives, key=lambda hub: SWITCH_FACTOR * hub.window_bytes < max_window_bytes):
            is_faster = hub.is_measured and hub.window_bytes > SWITCH_FACTOR * first.window_bytes
            # A transfer that has moved to a faster hub does not wait for the slow one with its last ranges.
            is_exempt = first.retry_time > self._ranges.now or (is_faster and hub in transfer.used_hubs)
            is_useful = (is_faster or may_explore) and not hub.is_negligible(max_window_bytes)
            if blocks and (is_exempt or (is_useful and self._may_divert(transfer))):
                transfer.used_hubs.add(hub)
                blocks = self._assign_to_route(transfer, hub, blocks)

    def _assign_to_route(self, transfer: Transfer, route: Route, blocks: int) -> int:
        """Request as many of `blocks` as the windows allow, and return the others."""
        link = self._ranges.links[transfer.direction]
        is_relay_fill = not blocks & ~transfer.own_blocks
        while blocks and link.has_room(self._ranges.now):
            if not route.has_room(self._ranges.now, is_relay_fill=is_relay_fill) and not self._ranges.find_batch(
                transfer, route
            ):
                break
            if not (max_bytes := transfer.get_range_bytes(link, route)):
                break
            run = select_even_run(blocks, max_bytes)
            self._ranges.start_attempt(transfer, route, run)
            blocks ^= run
        return blocks

    def _probe_routes(self, transfer: Transfer) -> None:
        """Measure a suspect peer again, and the alternatives to a slow one. A probe needs no room in the link."""
        if not transfer.usable_hubs or transfer.is_small:
            return
        best = transfer.usable_hubs[0]
        link = self._ranges.links[transfer.direction]
        if transfer.is_upload:  # Its probe repeats bytes.
            is_slow = best.is_slow and not (transfer.has_probed or transfer.is_link_at_fault)
        else:
            is_slow = best.window_bytes < MAX_ROUTE_BYTES / 2 and self._may_explore(transfer)
        is_slow = is_slow and self._ranges.now >= link.exploration_time and self._may_divert(transfer)
        is_preferred, alternatives = True, set(transfer.hubs) - transfer.standby_hubs
        for route in (*transfer.hubs, *transfer.relay_blocks):
            is_preferred &= route is not best
            is_due = self._ranges.now >= route.probe_time and not route.request_count and route is not best
            if is_due and (route.is_suspect or is_preferred or (is_slow and route in alternatives)):
                blocks = transfer.unassigned & transfer.relay_blocks.get(route, -1)
                for attempt in () if transfer.is_upload else transfer.attempts.values():
                    blocks &= ~attempt.blocks  # Another probe may have them.
                if blocks and transfer.is_eligible(route):
                    max_bytes = min(INITIAL_RANGE_BYTES, link.get_range_bytes())
                    # The last blocks are assigned last, so a download rarely requests them again.
                    last_blocks = blocks & ~create_mask(max(0, blocks.bit_length() * BLOCK_BYTES - int(max_bytes)))
                    if not (route.is_suspect or is_preferred):
                        transfer.has_probed = True
                        link.record_exploration(self._ranges.now)
                    route.record_probe(self._ranges.now)
                    # But a relay gets them last too, and a probe that ends with its transfer proves nothing.
                    run = select_first_run((route in transfer.hubs and last_blocks) or blocks, max_bytes)
                    self._ranges.start_attempt(transfer, route, run, is_probe=True)
                    return

    def _commit_upload(self, transfer: Transfer) -> None:
        committing = [attempt.route for attempt in transfer.attempts.values() if attempt.is_commit]
        for route in transfer.usable_hubs:
            if route not in committing and self._ranges.now >= route.retry_time:
                self._ranges.start_attempt(transfer, route, 0)
