"""The state of one transfer: which blocks each version of its file lacks, and which peers can supply or take them."""

import math
from collections import Counter
from dataclasses import dataclass, field

from blake3 import blake3

from replayhub.transfer.blocks import create_mask, get_first_index
from replayhub.transfer.events import AddTransfer, Direction, Priority, Version
from replayhub.transfer.flow_control import (
    BLOCK_BYTES,
    INITIAL_RANGE_BYTES,
    LONG_RANGE_BYTES,
    MIN_TIMEOUT_SECONDS,
    RANGE_BYTES,
    TARGET_DELAY_SECONDS,
    TIMEOUT_FACTOR,
    Link,
    Route,
    get_max_window_bytes,
)
from replayhub.transfer.rendezvous import Rendezvous

SMALL_FILE_BYTES = 512 * 1024  # Up to this size, a file is one range, which may be batched and uses no relay.
MEDIUM_FILE_BYTES = 5 * 1024 * 1024  # A larger upload has ranges that are long enough to measure one connection.
DIVERSION_SECONDS = 0.5  # A younger transfer waits for its preferred peers, which keeps traffic within the region.
MAX_FAILURE_COUNT = 3  # Successive failures of a hub while the transfer makes no progress.
# More ranges would all end together, and a hub forwards only bytes in order. Fewer need larger congestion windows.
UPLOAD_REQUEST_COUNT = 8
MIN_COMMIT_SECONDS = 2.5  # For a hub that answers, and whose disk keeps up.
MAX_COMMIT_COUNT = 3  # If this many hubs are slow to commit, the cause is between the hubs.
MAX_STALL_SECONDS = 10.0  # Also the timeout of a race on an unmeasured uplink: the first ranges take 7 s at 2 Mbit/s.
COLLAPSE_FACTOR = 6  # An estimate undershoots, so a rate that falls to a third can look like a fifth.
SWITCH_FACTOR = 2  # Another version must promise to finish this many times sooner, because estimates are noisy.
RETURN_FACTOR = 1.25  # An upload returns to a recovered hub if its present one lacks this many times more bytes.
UPLOAD_SWITCH_FACTOR = 4  # An upload's estimate of another hub rests on one probe, which a burst can triple.


@dataclass(eq=False, slots=True)
class Request:
    """One HTTP request, which occupies a connection until all of its ranges have ended."""

    range_count: int = 0
    byte_count: int = 0


@dataclass(eq=False, slots=True)
class Attempt:
    """One outstanding range."""

    id: int
    transfer: "Transfer"
    route: Route
    request: Request
    blocks: int
    stop: int
    byte_count: int
    start_time: float
    deadline: float
    is_probe: bool  # It only measures the route: no block waits for it.
    is_commit: bool
    rival: "Attempt | None"  # The overdue attempt that this one races against.
    route_bytes: int = 0  # The outstanding bytes just after its start.
    link_bytes: int = 0
    request_count: int = 0  # Of its route, at the same time.
    is_overdue: bool = False
    received_bytes: int = 0  # Of a download that is still outstanding.
    received_version: Version | None = None
    checked_bytes: int = 0  # What its route's ranges had received when its deadline was last extended.

    @property
    def received_blocks(self) -> int:
        return self.blocks & (1 << get_first_index(self.blocks) + self.received_bytes // BLOCK_BYTES) - 1

    def estimate_passed_bytes(self) -> tuple[int, int]:
        """Return bounds on what its route has carried between its start and its completion, which is now.

        A link that serves requests in order has carried the bytes before it. One that shares its rate among them has
        carried about as many of each other request, also of a later one, as of its own.
        """
        min_bytes = min(self.route_bytes, self.request.byte_count * self.request_count)
        return min_bytes, max(self.route_bytes, self.route.outstanding_bytes + self.byte_count)

    def list_rivals(self) -> list["Attempt"]:
        """Return the attempt that this one races against, the one that it races against, and so on."""
        rivals = [self]
        while rival := rivals[-1].rival:
            rivals.append(rival)
        return rivals[1:]


@dataclass(eq=False, slots=True)
class Assembly:
    """One version of the file, as far as it has arrived. Ranges of different versions are never combined."""

    version: Version
    missing: int
    sent_blocks: dict[Route, int] = field(default_factory=dict)  # The blocks that each peer has supplied.
    suspects: list[Route] = field(default_factory=list)  # Senders whose blocks were discarded after a hash mismatch.
    replaced_sender: Route | None = None  # The only sender whose blocks were replaced since the last mismatch.


class Transfer:
    def __init__(self, event: AddTransfer, now: float, sequence: int, routes: dict[str, Route], node_name: str) -> None:
        self.key = event.key
        self.direction = event.direction
        self.priority = event.priority
        self.sequence = sequence
        self.start_time = now
        self.diversion_time = now + DIVERSION_SECONDS
        self.is_upload = event.direction is Direction.UPLOAD
        self.hubs = [routes[hub.name] for hub in event.hubs]
        self.standby_hubs = {hub for hub in self.hubs if hub.peer in event.standby_names}
        self.decoding_seconds = event.decoding_seconds
        self.is_large = event.size > SMALL_FILE_BYTES  # Whether it counts in `Link.large_transfer_count`.
        self.is_paused = False
        self.may_explore = False  # It began behind a backlog, or a peer has refused it.
        self.has_probed = False  # Whether it has measured an alternative to a slow hub.
        self.is_link_at_fault = False  # Another hub has failed to overtake an overdue range of this upload.
        self.peak_rate = 0.0  # Of an upload, in bytes per second.
        self.restarted_blocks = 0  # Those of stalled ranges that got a second connection to the only hub.
        self.attempts: dict[int, Attempt] = {}
        self.assemblies: dict[Version, Assembly] = {}
        self.versions: dict[Route, Version] = {}
        self.excluded: set[Route] = set()
        self.used_hubs: set[Route] = set()
        self.refusing: set[Route] = set()  # Their latest answer was a refusal, so they may still lack the bytes.
        self.failure_counts: Counter[Route] = Counter()
        self.failure_ids: dict[Route, int] = {}  # Attempts with a higher ID began after the last failure.
        self.verifying: Assembly | None = None
        self.relay_blocks: dict[Route, int] = {}  # A relay is asked only once for each of its blocks.
        self.own_blocks = 0  # Those for which this node is the relay.
        self.readable = 0 if event.is_growing else -1  # The blocks that an upload can send.
        self.unassigned = 0  # Blocks that `leader` lacks, and that no attempt will supply.
        self.usable_hubs: list[Route] = []  # Those that get the leader's blocks, in order of preference.
        self.leader = Assembly(Version("", event.size), create_mask(event.size))  # The version to complete.
        if self.is_upload:
            for hub in reversed(self.hubs):
                self.leader = self.record_version(hub, Version(hub.peer, event.size))
        elif event.relays and event.size > SMALL_FILE_BYTES:
            self._assign_relays(event, routes, node_name)

    def _assign_relays(self, event: AddTransfer, routes: dict[str, Route], node_name: str) -> None:
        rendezvous = Rendezvous({relay.name: relay.weight for relay in event.relays})
        for index in range(-(-event.size // LONG_RANGE_BYTES)):
            name = rendezvous.rank_peers(blake3(f"{event.segment_id}/{index}".encode()).hexdigest())[0]
            blocks = create_mask(LONG_RANGE_BYTES) << index * LONG_RANGE_BYTES // BLOCK_BYTES
            if name == node_name:
                self.own_blocks |= blocks
            else:
                self.relay_blocks[routes[name]] = self.relay_blocks.get(routes[name], 0) | blocks

    @property
    def is_small(self) -> bool:
        return self.leader.version.size <= SMALL_FILE_BYTES

    @property
    def is_medium_upload(self) -> bool:
        """A compressed file is none: its hubs decode the first ranges while the others arrive."""
        size = self.leader.version.size
        return self.is_upload and not self.decoding_seconds and SMALL_FILE_BYTES < size <= MEDIUM_FILE_BYTES

    def record_file_rate(self, attempt: Attempt, end_time: float) -> None:
        """Sample the rate of a medium upload, from its start until `attempt` had reached its hub at `end_time`."""
        byte_count = self.leader.sent_blocks.get(attempt.route, 0).bit_count() * BLOCK_BYTES + attempt.byte_count
        # Fewer bytes may fit into a shaper's burst.
        if self.is_medium_upload and byte_count > SMALL_FILE_BYTES and end_time > self.start_time:
            # More bytes than RANGE_BYTES would hide a round trip above FAST_RANGE_SECONDS.
            attempt.route.record_file_rate(min(byte_count, RANGE_BYTES) / (end_time - self.start_time))

    def get_order(self) -> tuple[int, int]:
        """A late prefetch has more weight at a hub, but here it must not overtake one that began earlier."""
        return Priority.PREFETCH if self.priority is Priority.LATE_PREFETCH else self.priority, self.sequence

    def record_version(self, route: Route, version: Version) -> Assembly:
        if self.versions.setdefault(route, version) != version:
            self.versions[route] = version
            self.excluded.add(route)  # Otherwise a peer could start new versions forever.
        if version not in self.assemblies:
            self.assemblies[version] = Assembly(version, create_mask(version.size))
            if not self.leader.version.tag:
                self.leader = self.assemblies[version]
        return self.assemblies[version]

    def add_receiver(self, hub: Route) -> None:
        if hub not in self.hubs:
            self.hubs.append(hub)
        self.excluded.discard(hub)
        self.failure_counts.pop(hub, None)
        assembly = self.record_version(hub, Version(hub.peer, self.leader.version.size))
        assembly.missing, assembly.sent_blocks = create_mask(assembly.version.size), {}

    def retry_suspect(self, now: float) -> None:
        """A small file has no range to spare for a probe, so it is itself the probe of a preferred hub."""
        for hub in self.hubs:
            if hub.is_suspect and now >= hub.probe_time and not hub.request_count:
                hub.record_probe(now)
                hub.is_suspect = False
            if not hub.is_suspect:
                return

    def get_range_bytes(self, link: Link, route: Route) -> float:
        """Return the size of the next range, or 0 if it must wait."""
        if self.is_small:
            return RANGE_BYTES
        max_bytes = link.get_range_bytes(route)
        if not self.is_upload and 3 * max_bytes > 2 * RANGE_BYTES:  # Two halves would double a hub's requests.
            is_fast = 3 * link.get_range_bytes(route, LONG_RANGE_BYTES) > 2 * LONG_RANGE_BYTES
            max_bytes = LONG_RANGE_BYTES if is_fast else RANGE_BYTES
        if not self.is_upload and route not in self.refusing:
            return max_bytes
        request_count = sum(attempt.route is route for attempt in self.attempts.values())
        if not self.is_upload:
            return 0 if request_count else max_bytes
        if request_count >= UPLOAD_REQUEST_COUNT:
            return 0
        if route.allows_full_ranges(is_medium_upload=self.is_medium_upload):
            # Files of a few MB do not open the link's window to MIN_REQUEST_COUNT ranges.
            return min(RANGE_BYTES, link.window_bytes, link.rate_limit * TARGET_DELAY_SECONDS)
        # Alignment splits some ranges, and a file of a few MB should still need only one round trip.
        share_bytes = self.leader.version.size / (UPLOAD_REQUEST_COUNT - 2) + BLOCK_BYTES
        return min(max_bytes, max(INITIAL_RANGE_BYTES, share_bytes))

    def get_timeout_seconds(
        self, link: Link, route: Route, byte_count: int, rival: Attempt | None, now: float
    ) -> float:
        """Each further race of an upload doubles it, so that a slow uplink does not repeat a range for every hub."""
        if self.is_upload and byte_count == self.leader.version.size:
            return self._get_file_timeout_seconds(link)
        if not (self.is_upload and byte_count):
            return link.get_timeout_seconds()
        if rival and not link.is_measured:
            return MAX_STALL_SECONDS
        if rival:
            return link.get_upload_timeout_seconds() * 2.0 ** len(rival.list_rivals())
        if route.is_measured:  # If the link is at fault, no hub is expected to be faster than this one.
            self.peak_rate = max(0.0 if self.is_link_at_fault else self.peak_rate, route.bytes_per_second)
        # Another hub needs the accepted bytes again, so a stall may last a third of the time that they took.
        accepted_bytes = self.leader.sent_blocks.get(route, 0).bit_count() * BLOCK_BYTES
        restart_seconds = min(now - self.start_time, accepted_bytes / (self.peak_rate or math.inf))
        return max(self._get_range_timeout_seconds(link, route), min(restart_seconds / 3, MAX_STALL_SECONDS))

    def _get_range_timeout_seconds(self, link: Link, route: Route) -> float:
        """After a slowdown, the usual timeout would follow the slow hub. A short one first compares it with another."""
        rate = route.bytes_per_second
        is_far_from_end = self.unassigned.bit_count() * BLOCK_BYTES > rate * MIN_TIMEOUT_SECONDS
        has_slowed_down = is_far_from_end and SWITCH_FACTOR * rate < self.peak_rate
        if has_slowed_down and not (self.is_link_at_fault or link.expects_foreign_delay):
            if route.is_slow and COLLAPSE_FACTOR * rate < self.peak_rate:
                return link.target_seconds / 2
            if link.delay_seconds > 1.5 * link.target_seconds and not link.is_at_min_window:
                return 2 * link.target_seconds
        return link.get_upload_timeout_seconds()

    def _get_file_timeout_seconds(self, link: Link) -> float:
        """For an upload in one request, whose size was not chosen for this link. Each hedge doubles it."""
        seconds = max(link.get_commit_timeout_seconds(), TIMEOUT_FACTOR * link.estimate_drain_seconds())
        return (seconds + self.decoding_seconds) * 2.0 ** len(self.attempts)

    def get_disk_timeout_seconds(self, link: Link, hub: Route) -> float:
        """Each other suspect doubles it, because the disks may all be slow."""
        return link.get_commit_timeout_seconds() * 2.0 ** sum(
            other.is_suspect for other in self.hubs if other is not hub
        )

    def extend_commit(self, attempt: Attempt, link: Link, now: float, disk_seconds: float) -> bool:
        """Move the deadline of a commit whose hub has answered, and return whether it was overdue and is no longer.

        A hub replaces a faulty second hub itself, and a hedge would repeat the whole file, so the wait is long.
        """
        commits = [other for other in self.attempts.values() if other.is_commit and other.id < attempt.id]
        seconds = max(MIN_COMMIT_SECONDS, link.get_commit_timeout_seconds()) + self.decoding_seconds
        end_time = attempt.start_time + seconds * 2 ** len(commits) if len(commits) + 1 < MAX_COMMIT_COUNT else math.inf
        if now >= end_time or disk_seconds > self.get_disk_timeout_seconds(link, attempt.route):
            attempt.deadline = now
            return False
        attempt.deadline = now + attempt.route.round_trip_seconds + link.get_timeout_seconds()
        was_overdue, attempt.is_overdue = attempt.is_overdue, False
        return was_overdue

    def is_eligible(self, route: Route) -> bool:
        return route not in self.excluded and self.failure_counts.get(route, 0) < MAX_FAILURE_COUNT

    def can_serve(self, route: Route, assembly: Assembly) -> bool:
        """A peer that has not answered yet is assumed to have every version."""
        has_version = self.versions.get(route, assembly.version) == assembly.version
        return has_version and route not in assembly.suspects and self.is_eligible(route)

    def update_plan(self) -> None:
        """Recompute `leader`, `usable_hubs` and `unassigned`."""
        for assembly in self.assemblies.values():
            if assembly.suspects and not self.verifying and not any(self.can_serve(hub, assembly) for hub in self.hubs):
                self._restart_from_one_hub(assembly)
        if len(self.assemblies) > 1:
            self.leader = min(self.assemblies.values(), key=self._estimate_cost)
        hubs = [hub for hub in self.hubs if self.can_serve(hub, self.leader)]
        healthy_hubs = self._select_healthy(hubs)
        self.usable_hubs = [hub for hub in healthy_hubs if hub not in self.standby_hubs] or healthy_hubs or hubs
        self.unassigned = 0 if self.verifying or self.is_paused else self.leader.missing & self.readable
        for attempt in self.attempts.values():
            if not attempt.is_probe and self.versions.get(attempt.route, self.leader.version) == self.leader.version:
                self.unassigned &= ~attempt.blocks

    def _select_healthy(self, hubs: list[Route]) -> list[Route]:
        """An overdue commit counts although the ranges of other uploads have cleared the suspicion of its hub."""
        overdue = [attempt.route for attempt in self.attempts.values() if attempt.is_overdue and not attempt.blocks]
        return [hub for hub in hubs if not hub.is_suspect and hub not in overdue]

    def _restart_from_one_hub(self, assembly: Assembly) -> None:
        """No hub is left to replace the suspects' blocks. With a single sender, the next mismatch is conclusive."""
        assembly.suspects, assembly.sent_blocks, assembly.replaced_sender = [], {}, None
        assembly.missing = create_mask(assembly.version.size)
        assembly.suspects = [hub for hub in self.hubs if self.can_serve(hub, assembly)][1:]
        self.relay_blocks.clear()

    def _estimate_cost(self, assembly: Assembly) -> tuple[int, float, int]:
        """Compare versions by their hubs' health, then by the remaining time, then by the order of preference."""
        hubs = [hub for hub in self.hubs if self.can_serve(hub, assembly)]
        healthy_hubs = self._select_healthy(hubs)
        if not hubs:
            return 2, 0.0, 0
        is_leader = assembly is self.leader
        rates = [hub.bytes_per_second for hub in healthy_hubs or hubs if is_leader or hub.is_measured]
        missing_bytes = assembly.missing.bit_count() * BLOCK_BYTES
        seconds = missing_bytes / max(rates) if rates else math.inf
        if is_leader and self.is_upload and not hubs[0].is_saturated:  # Its window is only a lower bound.
            seconds = 0.0
        if not is_leader:
            factor = UPLOAD_SWITCH_FACTOR if self.is_upload else SWITCH_FACTOR
            seconds = max(factor * seconds, MIN_TIMEOUT_SECONDS)
        if self.is_upload and not is_leader and rates and self.usable_hubs:
            # At about the leader's rate, this node's link is the limit, and only the missing bytes differ.
            leader_rate = self.usable_hubs[0].bytes_per_second
            if SWITCH_FACTOR * max(rates) > leader_rate:
                seconds = min(seconds, max(MIN_TIMEOUT_SECONDS, RETURN_FACTOR * missing_bytes / leader_rate))
        return int(not healthy_hubs), seconds, self.hubs.index(hubs[0])

    def select_rival(self, attempt: Attempt, now: float) -> Route | None:
        """Return the hub that races against an overdue `attempt`, if one can start now."""
        if attempt.is_probe:
            return None
        racing = {other.route for other in self.attempts.values() if other.blocks & attempt.blocks}
        rival = attempt.rival
        while rival and rival.id in self.attempts:
            racing.add(rival.route)
            rival = rival.rival
        hubs = [hub for hub in self.hubs if hub not in racing and self.is_eligible(hub)]
        hubs = [hub for hub in hubs if hub not in self.leader.suspects]
        max_bytes = get_max_window_bytes(hubs)
        route = min(
            hubs, key=lambda hub: (hub.is_suspect, hub.is_negligible(max_bytes), not hub.has_room(now)), default=None
        )
        return route if route and now >= route.retry_time else None

    def estimate_wait_seconds(self) -> float:
        """Return how long the preferred hub needs for the unassigned blocks. It is zero if relays share them."""
        if self.relay_blocks or self.own_blocks or not self.usable_hubs or not self.usable_hubs[0].was_saturated:
            return 0.0
        return self.unassigned.bit_count() * BLOCK_BYTES / self.usable_hubs[0].bytes_per_second

    def handle_verification(self, is_correct: bool) -> Route | None:
        """Return the sender that is now known to be at fault, if there is one.

        After a mismatch, the blocks of one sender at a time are replaced, relays first. If the file is then correct,
        the sender that was replaced last is at fault. So is the only sender of a file that is not correct.
        """
        assembly, self.verifying = self.verifying, None
        assert assembly is not None
        if is_correct:
            return assembly.replaced_sender
        sender = min(
            assembly.sent_blocks,
            key=lambda route: (route in self.hubs, not route.is_suspect, assembly.sent_blocks[route].bit_count()),
        )
        assembly.missing |= assembly.sent_blocks.pop(sender)
        if assembly.sent_blocks:
            assembly.suspects.append(sender)
            assembly.replaced_sender = sender
            return None
        assembly.suspects.clear()
        assembly.replaced_sender = None
        self.excluded.add(sender)
        return sender
