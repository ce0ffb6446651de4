"""Publishes this hub's storage cap and the network's limit, and lowers that limit where this prunes nothing (R10)."""

import math

import msgspec

from replayhub.catalog.settings import CapConsent, HubMember, RetentionLimit, Setting, StorageCap
from replayhub.catalog.vectors import covers
from replayhub.concurrency import get_time
from replayhub.errors import ConflictError, UnavailableError
from replayhub.hub.catalog.catch_up import CatchUp
from replayhub.hub.catalog.record_writer import RecordWriter
from replayhub.hub.quorum.forwarding import (
    CONFIRMATION_TIMEOUT_SECONDS,
    RELAY_PROBE_INTERVAL_SECONDS,
    collect_answers,
    relay_request,
)
from replayhub.hub.retention import capacity
from replayhub.hub.retention.usage_index import UsageIndex
from replayhub.node.base import Node
from replayhub.node.links import call_each
from replayhub.transport.messages.retention import CapsConfirmation, ConfirmCurrentCaps
from replayhub.transport.messages.status import GetStatus, HubStatus
from replayhub.transport.service import Principal

_MET_HUBS_KEY = "upgraded_hubs"  # The peers that this disk has heard from, under the key of release 0.2.0.


def plan_member_change(node: Node, member: HubMember) -> list[Setting]:
    """Return the settings to publish before `member`. Raise ConflictError if it needs `allow_shrink`."""
    if not node.catalog.settings.get_all(StorageCap):
        return []
    if member.state == "leaving" and not member.allow_shrink:
        capacity.check_no_shrink(node.catalog, member.name, 0)
    if member.state == "active":
        return [StorageCap(name=member.name, cap_bytes=0)]  # Whichever cap the new hub starts with is then a raise.
    return _plan_limit_protection(node, member.name)


def _plan_limit_protection(node: Node, hub_name: str) -> list[Setting]:
    """R10: these records precede a change to `hub_name` in one stream, so no hub sees the change without them."""
    return [*_plan_limit_update(node), CapConsent(name=hub_name, cap_bytes=None)]


def _plan_limit_update(node: Node) -> list[Setting]:
    """Return a record of the limit in force, unless it is recorded already."""
    settings = node.catalog.settings
    caps, records = capacity.get_current_caps(settings), capacity.list_limit_records(settings)
    if capacity.compute_limit(caps) < capacity.compute_prune_limit(settings):
        # R10: the limit stays, but a cap that has risen since is recorded, so that its reduction needs consent too.
        return [
            msgspec.structs.replace(record, name=_create_record_name(node), caps=highest, replaced_names=(record.name,))
            for record in records
            if (highest := _merge_highest_caps(record, caps)) != record.caps or not settings.get_all(RetentionLimit)
        ]
    is_recorded = settings.get_all(RetentionLimit) and all(record.caps == caps for record in records)
    return [] if is_recorded else [_create_limit_record(node, caps)]


def _merge_highest_caps(record: RetentionLimit, caps: capacity.Caps) -> dict[str, int | None]:
    bounds = {name: capacity.get_bound(cap) for name, cap in record.caps.items()}
    return record.caps | {name: cap for name, cap in caps.items() if capacity.get_bound(cap) > bounds.get(name, 0)}


def _create_record_name(node: Node) -> str:
    return f"{node.environment.create_nonce():016x}"


def _create_limit_record(node: Node, caps: dict[str, int | None]) -> RetentionLimit:
    replaced_names = tuple(record.name for record in capacity.list_limit_records(node.catalog.settings))
    return capacity.create_limit_record(_create_record_name(node), caps, replaced_names)


class CapPublisher:
    def __init__(self, node: Node, author: RecordWriter, index: UsageIndex, cap: StorageCap, catch_up: CatchUp) -> None:
        self._node = node
        self._catalog = node.catalog
        self._settings = node.catalog.settings
        self._author = author
        self._index = index
        self._cap = cap
        self._catch_up = catch_up
        self._intact_generation = None if node.disk.is_recovering else node.disk.generation
        self._met_names = node.database.get_value(_MET_HUBS_KEY, set[str]) or set()
        self._next_relay_time = 0.0

    def is_published(self) -> bool:
        published = self._settings.get(StorageCap, self._cap.name) or StorageCap(name=self._cap.name, cap_bytes=None)
        lacks_consent = self._cap.allow_shrink and not published.allow_shrink and self._cap.cap_bytes is not None
        return published.cap_bytes == self._cap.cap_bytes and not lacks_consent

    async def check_configured_cap(self) -> None:
        """Raise ConflictError if the configured cap would prune at once, and the operator has not allowed that."""
        # A recovering catalog has outdated caps and segments. R10: `compute_prune_limit` still requires consent.
        if not self._cap.allow_shrink and not self._node.disk.is_recovering:
            try:
                capacity.check_no_shrink(self._catalog, self._cap.name, self._cap.cap_bytes)
            except ConflictError:
                if not await self._keeps_limit_of_any_peer():
                    raise

    async def _keeps_limit_of_any_peer(self) -> bool:
        """A snapshot's catalog is outdated too, but only the peers can reveal that."""
        answers = await call_each(self._node.links, GetStatus(), CONFIRMATION_TIMEOUT_SECONDS)
        hubs = [status for status in answers.values() if isinstance(status, HubStatus)]
        caps = capacity.get_current_caps(self._settings) | {self._cap.name: self._cap.cap_bytes}
        limit_bytes = capacity.compute_limit(caps | {hub.name: hub.storage_cap for hub in hubs})
        return any(capacity.get_bound(hub.retention.limit_bytes) <= limit_bytes for hub in hubs)

    async def publish_own_cap(self) -> None:
        if not self.is_published():
            cap = msgspec.structs.replace(self._cap, is_restored=self._may_be_outdated())
            changes = [*_plan_limit_protection(self._node, cap.name), cap]
            await self._author.publish_settings(changes, self._cap.name, "storage_cap in hub.toml")

    async def record_met_peers(self) -> None:
        if new_names := {link.name for link in self._node.links if link.state} - self._met_names:
            await self._node.database.set_value(_MET_HUBS_KEY, sorted(self._met_names | new_names))
            self._met_names |= new_names

    def _may_be_outdated(self) -> bool:
        """Return whether the configured cap may predate the published one. A hub's first cap reverts no other."""
        has_recovered = self._node.disk.generation != self._intact_generation
        return has_recovered and self._settings.get(StorageCap, self._cap.name) is not None

    async def update_limit(self) -> None:
        """Record a limit that has risen or has consent, or adopt a harmless one. Only the first ready hub does so."""
        node = self._node
        is_first = not any(
            item.name < node.name and item.is_up and item.state and item.state.is_ready for item in node.links
        )
        if not is_first or not self._settings.get_all(StorageCap):
            return
        if changes := _plan_limit_update(node):
            await self._author.publish_settings(changes, node.name, "the caps or members changed")
        elif (caps := capacity.find_adoptable_caps(self._settings)) and await self._confirm_harmless(caps):
            record = _create_limit_record(node, caps)
            await self._author.publish_settings([record], node.name, "the change prunes nothing")

    async def _confirm_harmless(self, caps: capacity.Caps) -> bool:
        links, request = (
            self._node.links.list_reachable(),
            ConfirmCurrentCaps(capacity.get_current_caps(self._settings)),
        )
        required_count = self._count_required_confirmations()
        if self._awaits_known_peer() or not await self._fits_limit(caps):
            return False
        relay_names = []
        if len(links) < required_count:
            if get_time() < self._next_relay_time:
                return False
            self._next_relay_time = get_time() + RELAY_PROBE_INTERVAL_SECONDS
            relay_names = [link.name for link in self._node.links]
        answers = (await collect_answers(links, request, relay_names)).values()

        def has_merged_all() -> bool:
            return all(covers(self._catalog.vector.heads, answer.stored_heads) for answer in answers)

        # R10: each of these members was ready and knew of the change when it answered, and this hub has merged all
        # that they stored then. So the total includes every segment that was saved before the change.
        return (
            len(answers) >= required_count
            and await self._catalog.changed.wait_until(has_merged_all, CONFIRMATION_TIMEOUT_SECONDS)
            and await self._fits_limit(caps)
            and self._node.is_ready
            and caps == capacity.find_adoptable_caps(self._settings)
        )

    def _count_required_confirmations(self) -> int:
        """A network without a limit would fill up while it awaits one peer, and could then adopt none.

        R2: two members store each add unless one was removed, so all members but one store every add.
        """
        has_limit = capacity.compute_prune_limit(self._settings) < math.inf
        needs_all = has_limit or bool(self._settings.list_removed_hub_names())
        peer_count = len(list(self._node.links))
        return peer_count if needs_all else max(1, peer_count - 1)

    def _awaits_known_peer(self) -> bool:
        """Q3: a peer that this hub has ever met may be the only one with adds that a rollback took from this hub."""
        return not self._met_names.isdisjoint(self._catch_up.list_awaited_hubs())

    async def _fits_limit(self, caps: capacity.Caps) -> bool:
        async with self._index.hold_current() as totals:
            return self.is_published() and not capacity.compute_excess(totals, capacity.compute_limit(caps))

    async def handle_confirm_caps(self, _principal: Principal, request: ConfirmCurrentCaps) -> CapsConfirmation:
        self._node.check_ready()
        if self._awaits_known_peer():
            raise UnavailableError(f"Hub {self._node.name} cannot confirm caps before it has caught up with its peers.")
        if not self.is_published() or request.caps != capacity.get_current_caps(self._settings):
            raise ConflictError(f"Hub {self._node.name} knows other storage caps than the request's.")
        confirmation = CapsConfirmation(self._catalog.vector.heads | self._catalog.pending_heads)
        return await relay_request(self._node.links, request, confirmation)
