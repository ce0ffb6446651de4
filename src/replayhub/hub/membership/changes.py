"""Adding hubs, and removing them by draining (R13)."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Set

import msgspec

from replayhub.catalog.records import Kind, get_kind
from replayhub.catalog.settings import (
    AnySetting,
    CapConsent,
    Credential,
    HubMember,
    PruneSelectors,
    RetentionLimit,
    Setting,
)
from replayhub.catalog.vectors import covers
from replayhub.catalog.view import Totals
from replayhub.concurrency import get_time
from replayhub.errors import ConflictError, NotFoundError
from replayhub.hub.catalog.anti_entropy import AntiEntropy
from replayhub.hub.catalog.catch_up import CatchUp
from replayhub.hub.catalog.record_writer import RecordWriter
from replayhub.hub.membership.removal_checks import LastCopyCheck, get_replica_capacity
from replayhub.hub.quorum.site_transfer import SiteTransfer
from replayhub.hub.replicas.store import ReplicaStore
from replayhub.hub.replication.replica_query import Surveyor
from replayhub.hub.retention.capacity import (
    compute_drain_excess,
    compute_limit,
    compute_prune_limit,
    compute_storable_bytes,
    get_current_caps,
)
from replayhub.hub.retention.limit_changes import plan_member_change
from replayhub.node.base import Node
from replayhub.node.links import call_each
from replayhub.node.placement import COPY_COUNT
from replayhub.transport.messages.admin import AddHub, CancelDrain, ListSettings, RemoveHub
from replayhub.transport.messages.base import Empty
from replayhub.transport.messages.status import GetStatus, HubStatus
from replayhub.transport.service import Principal
from replayhub.transport.tokens import TOKEN_LIFETIME_SECONDS
from replayhub.units import format_size

logger = logging.getLogger(__name__)

HUB_EPOCH = 2**62  # Above that of every site, so that a concurrent `site add` of the name cannot lock the hub out.
DRAIN_CHECK_INTERVAL_SECONDS = 0.5
STATUS_TIMEOUT_SECONDS = 3.0
CANCELLATION_DELAY_SECONDS = 3.0  # Lets the loser of a race cancel first, after which the winner may continue.


class Membership:
    def __init__(
        self,
        node: Node,
        author: RecordWriter,
        replicas: ReplicaStore,
        sync: AntiEntropy,
        surveyor: Surveyor,
        catch_up: CatchUp,
        get_own_status: Callable[[Principal, GetStatus], Awaitable[HubStatus]],
    ) -> None:
        self._node = node
        self._settings = node.catalog.settings
        self._seal = node.drain_seal
        self._get_own_status = get_own_status
        self._author = author
        self._replicas = replicas
        self._sync = sync
        self._catch_up = catch_up
        self._last_copies = LastCopyCheck(node, surveyor, catch_up)
        self._removal_lock = asyncio.Lock()
        self._seal_lock = asyncio.Lock()  # Serializes this hub's seal with the cancellation of its drain.
        self._drain: HubMember | None = None  # The record of the drain that the next two attributes describe.
        self._exchange_counts: dict[str, int] = {}  # When this hub learned of it.
        self._last_feasible_time = 0.0

    async def handle_list_settings(self, _principal: Principal, _request: ListSettings) -> list[AnySetting]:
        # No command reads these, and `hub add` would write them into the new hub's node.json.
        omitted_types = CapConsent, RetentionLimit, PruneSelectors
        return [item for item in self._settings.list_settings() if not isinstance(item, omitted_types)]

    async def handle_add_hub(self, principal: Principal, request: AddHub) -> Empty:
        if existing := self._settings.get(Credential, request.name):
            if request.token_hash in existing.token_hashes:
                return Empty()  # A retry.
            raise ConflictError(f"The name {request.name} is or was in use. Choose another one.")
        if any(member.url == request.url for member in self._settings.list_members()):
            raise ConflictError(f"Another member already has the URL {request.url}.")
        version = self._author.resolve_version(HubMember, request.name, request.version)
        member = HubMember(name=request.name, url=request.url, capacity_bytes=request.capacity_bytes, version=version)
        expiry_time = self._node.clock.get_time() + TOKEN_LIFETIME_SECONDS
        credential = Credential(
            name=request.name,
            role="hub",
            token_hashes=(request.token_hash,),
            expiry_time=expiry_time,
            epoch=HUB_EPOCH,
            version=version,
        )
        await self._publish_change(principal, request, member, credential)
        return Empty()

    async def handle_remove_hub(self, principal: Principal, request: RemoveHub) -> Empty:
        async with self._removal_lock:
            if (changed := self._plan_removal(request)) is None:
                if request.allow_shrink:  # The removal may have been made without it.
                    await self._publish_change(principal, request, self._settings.get_all(HubMember)[request.name])
                return Empty()
            if not request.is_dead:
                await self._check_space(changed, may_prune=request.allow_shrink)
            elif not request.abandon_last_copies:
                await self._last_copies.check_dead_hub(request.name, assume_no_rollback=request.assume_no_rollback)
            if self._plan_removal(request) != changed:
                raise ConflictError(f"The members changed during the checks for {request.name}. Run the command again.")
            await self._publish_change(principal, request, changed)
        return Empty()

    def _plan_removal(self, request: RemoveHub) -> HubMember | None:
        """Return the hub's new record, or None if the request is already in effect."""
        member = self._settings.get(HubMember, request.name)
        if member is None:
            raise NotFoundError(f"There is no hub named {request.name}.")
        successors = tuple(sorted(self._list_active_names() - {member.name}))
        state = "removed" if request.is_dead else "leaving"
        is_checked = not (request.is_dead and request.abandon_last_copies)
        caps = get_current_caps(self._settings)
        peer_names = tuple(name for name in successors if request.is_dead and caps[name] != 0)
        changed = msgspec.structs.replace(
            member, state=state, successors=successors if is_checked else (), peer_names=peer_names
        )
        if member.finality >= changed.finality:
            return None
        if len(successors) < COPY_COUNT:
            raise ConflictError(
                f"Removing {member.name} would leave fewer than {COPY_COUNT} hubs. Add one first, or cancel a drain."
            )
        running_names = {self._node.name, *(link.name for link in self._node.links.list_reachable())}
        if request.is_dead and member.name in running_names:
            raise ConflictError(f"Hub {member.name} is running. Remove it without --dead, so that it drains first.")
        return changed

    async def _check_space(self, leaving: HubMember, *, may_prune: bool) -> None:
        hubs = await self._fetch_statuses(set(leaving.successors))
        capacities = [get_replica_capacity(hub, may_prune=may_prune) for hub in hubs]
        totals = self._node.catalog.get_totals()
        live_bytes = max([totals.live_bytes, *(hub.stored_bytes for hub in hubs)])
        if len(hubs) < COPY_COUNT:
            raise ConflictError(f"{leaving.name} cannot drain: fewer than {COPY_COUNT} other hubs answer. Start them.")
        if excess_bytes := compute_drain_excess(Totals(totals.live_count, live_bytes), capacities):
            remedy = "raise the caps or pass --allow-shrink" if any(hub.storage_cap for hub in hubs) else "or prune"
            raise ConflictError(
                f"The segments do not fit without {leaving.name}: {', '.join(hub.name for hub in hubs)} lack "
                f"space for {format_size(excess_bytes)}. Nothing was changed. "
                f"Add or start a hub, add disk space, {remedy}."
            )

    async def _fetch_statuses(self, names: Set[str]) -> list[HubStatus]:
        """Return the statuses of those of the hubs `names` that answer."""
        node = self._node
        links = [link for link in node.links if link.name in names]
        statuses = list((await call_each(links, GetStatus(), STATUS_TIMEOUT_SECONDS)).values())
        if node.name in names:
            statuses.append(await self._get_own_status(Principal(name=node.name, role="hub"), GetStatus()))
        return [status for status in statuses if isinstance(status, HubStatus)]

    async def handle_cancel_drain(self, principal: Principal, request: CancelDrain) -> Empty:
        await self._cancel_drain(principal.name, request.reason)
        return Empty()

    async def _cancel_drain(self, actor: str, reason: str) -> None:
        """R13: only a leaving hub itself cancels, and only before its seal, so no peer removes it as drained later."""
        async with self._seal_lock:
            member = self._settings.get_all(HubMember)[self._node.name]
            if self._seal.is_sealed or member.state == "removed":
                raise ConflictError(f"{member.name} has finished draining, so its removal cannot be cancelled.")
            # An active hub writes the record too, because its drain may not have reached it. Only this hub raises
            # `cancellation_count`, so the record overrides every drain that was requested before it.
            count = member.cancellation_count + 1
            active = msgspec.structs.replace(member, state="active", successors=(), cancellation_count=count)
            await self._author.publish_settings([active], actor, reason)
            logger.warning("The drain of this hub is cancelled: %s", reason)

    async def _publish_change(
        self, principal: Principal, request: AddHub | RemoveHub, member: HubMember, *others: Setting
    ) -> None:
        is_dead = isinstance(request, RemoveHub) and request.is_dead
        member = msgspec.structs.replace(member, allow_shrink=request.allow_shrink, is_dead=is_dead)
        cap_changes = plan_member_change(self._node, member)
        # R10: `cap_changes` come first, so that no hub ever sees `member` without them.
        await self._author.publish_settings([*cap_changes, member, *others], principal.name, request.reason)

    def is_drained(self) -> bool:
        """R13: a sealed hub holds no replica and takes no record, so it may go once two members hold its records."""
        if not self._seal.is_sealed or not self._seal.is_durable():
            return False
        active_names, stored_heads = self._list_active_names(), self._sync.get_stored_heads()
        holders = [link for link in self._node.links if link.heads and covers(link.heads, stored_heads)]
        ready_names = {link.name for link in holders if link.state and link.state.is_ready}
        # Q3: the check of `remove --dead` asks only members, so it would miss the rollback of a hub that has left.
        return self._catch_up.is_complete and len(ready_names & active_names) >= COPY_COUNT

    async def advance_departures(self, site_transfer: SiteTransfer) -> None:
        """Advance this hub's own drain, and remove the peers that report that they are drained."""
        node = self._node
        if not node.disk.is_recovering and not self._replicas.is_active and not self._seal.is_durable():
            await self._advance_drain(site_transfer)
        for link in list(node.links):
            member = self._settings.get(HubMember, link.name)
            if (
                member
                and member.state == "leaving"
                and link.state
                and link.state.is_drained
                and self._replicas.is_active
            ):
                removed = msgspec.structs.replace(member, state="removed")
                await self._author.publish_settings([removed], member.actor, member.reason)

    async def _advance_drain(self, site_transfer: SiteTransfer) -> None:
        node = self._node
        if (member := self._settings.get(HubMember, node.name)) is None:
            return
        if member != self._drain:
            self._drain, self._last_feasible_time = member, get_time()
            self._exchange_counts = {link.name: link.exchange_count for link in node.links}
        if member.state == "leaving" and node.is_ready and (reason := await self._find_cancellation_reason(member)):
            await self._cancel_drain(node.name, reason)
        # R13: two members must also hold the sites' reports and epochs, which are no records.
        if (
            not self._may_seal()
            or len(self._list_active_names() & (await site_transfer.transfer_states()).keys()) < COPY_COUNT
        ):
            return
        async with self._seal_lock:
            if self._settings.get(HubMember, node.name) == member and self._may_seal():
                await self._seal.seal_catalog()

    async def _find_cancellation_reason(self, member: HubMember) -> str | None:
        for other in self._settings.list_members():
            # Each removal was checked on the assumption that the other hub stays. The first name in order continues.
            if other.name < member.name and other.name in member.successors and member.name in other.successors:
                return f"{other.name} began to drain at the same time"
        active_names = self._list_active_names()
        hubs = await self._fetch_statuses(active_names)
        # R10: prunes make the segments fit the remaining caps only if the limit of those caps has consent.
        may_prune = compute_prune_limit(self._settings) <= compute_limit(get_current_caps(self._settings))
        capacities = [get_replica_capacity(hub, may_prune=may_prune) for hub in hubs]
        excess_bytes = self._node.catalog.get_totals().live_bytes - compute_storable_bytes(capacities)
        if len(active_names) < COPY_COUNT:
            reason = f"fewer than {COPY_COUNT} other hubs remain"
        elif excess_bytes > 0 and len(capacities) == len(active_names):
            reason = f"the other hubs lack space for {format_size(excess_bytes)}"
        else:
            self._last_feasible_time = get_time()
            return None
        return reason if get_time() - self._last_feasible_time >= CANCELLATION_DELAY_SECONDS else None

    def _may_seal(self) -> bool:
        """R13: two peers were still active after this hub began to leave, so the last two hubs to leave never seal."""
        node = self._node
        counts = self._exchange_counts  # A peer that is not ready may have lost the record of its own drain.
        synced = {link.name for link in node.links if link.has_ready_sync_after(counts.get(link.name, 0))}
        may_be_cancelled = any(get_kind(stream) == Kind.SETTING for stream in node.catalog.pending_heads)
        has_successors = len(synced & self._list_active_names()) >= COPY_COUNT
        return self._replicas.is_empty and has_successors and not may_be_cancelled and self._catch_up.is_complete

    def _list_active_names(self) -> set[str]:
        return {member.name for member in self._settings.list_members() if member.state == "active"}
