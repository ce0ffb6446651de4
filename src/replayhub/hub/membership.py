"""Adding hubs, and removing them by draining (R13)."""

import msgspec

from replayhub.catalog.settings import AnySetting, Credential, HubMember, Setting
from replayhub.catalog.vectors import covers
from replayhub.errors import ConflictError, NotFoundError
from replayhub.hub.author import RecordAuthor
from replayhub.hub.capacity import check_no_shrink
from replayhub.hub.replicas import ReplicaStore
from replayhub.hub.sync import HubSync
from replayhub.node.base import Node
from replayhub.node.placement import COPY_COUNT
from replayhub.transport.messages.admin import AddHub, ListSettings, RemoveHub
from replayhub.transport.messages.base import Empty
from replayhub.transport.service import Principal
from replayhub.transport.tokens import TOKEN_LIFETIME_SECONDS

DRAIN_CHECK_INTERVAL_SECONDS = 0.5


class Membership:
    def __init__(self, node: Node, author: RecordAuthor, replicas: ReplicaStore, sync: HubSync) -> None:
        self._node = node
        self._settings = node.catalog.settings
        self._author = author
        self._replicas = replicas
        self._sync = sync
        node.follower.is_sealed = self._is_seal_durable()

    async def handle_list_settings(self, _principal: Principal, _request: ListSettings) -> list[AnySetting]:
        return self._settings.list_settings()

    async def handle_add_hub(self, principal: Principal, request: AddHub) -> Empty:
        if existing := self._settings.get(Credential, request.name):
            if request.token_hash in existing.token_hashes:
                return Empty()  # A retry.
            raise ConflictError(f"The name {request.name} is or was in use. Choose another one.")
        if any(member.url == request.url for member in self._settings.list_members()):
            raise ConflictError(f"Another member already has the URL {request.url}.")
        member = HubMember(name=request.name, url=request.url, capacity_bytes=request.capacity_bytes)
        expiry_time = self._node.environment.get_wall_time() + TOKEN_LIFETIME_SECONDS
        credential = Credential(
            name=request.name, role="hub", token_hashes=(request.token_hash,), expiry_time=expiry_time
        )
        await self._publish_change(principal, request, [member, credential])
        return Empty()

    async def handle_remove_hub(self, principal: Principal, request: RemoveHub) -> Empty:
        member = self._settings.get(HubMember, request.name)
        if member is None:
            raise NotFoundError(f"There is no hub named {request.name}.")
        changed = msgspec.structs.replace(member, state="removed" if request.is_dead else "leaving")
        if member.finality >= changed.finality:
            return Empty()
        if len(self._list_active_names() - {member.name}) < COPY_COUNT:
            raise ConflictError(f"Removing {member.name} would leave fewer than {COPY_COUNT} hubs. Add one first.")
        running_names = {self._node.name, *(link.name for link in self._node.links.list_reachable())}
        if request.is_dead and member.name in running_names:
            raise ConflictError(f"Hub {member.name} is running. Remove it without --dead, so that it drains first.")
        await self._publish_change(principal, request, [changed])
        return Empty()

    async def _publish_change(self, principal: Principal, request: AddHub | RemoveHub, changes: list[Setting]) -> None:
        if not request.allow_shrink:
            await check_no_shrink(self._node.catalog, changes)
        await self._author.publish_settings(changes, principal.name, request.reason)

    def is_drained(self) -> bool:
        """R13: a sealed hub holds no replica and takes no record, so it may go once two members hold its records."""
        if not self._node.follower.is_sealed or not self._is_seal_durable():
            return False
        active_names, stored_heads = self._list_active_names(), self._sync.get_stored_heads()
        holders = [link for link in self._node.links if link.heads and covers(link.heads, stored_heads)]
        return sum(link.name in active_names for link in holders) >= COPY_COUNT

    async def advance_departures(self) -> None:
        """Seal this hub if it is leaving and empty, and remove the peers that report that they are drained."""
        node = self._node
        if node.disk.is_recovering:
            node.follower.is_sealed = False
        elif not self._replicas.is_active and self._replicas.is_empty and not self._is_seal_durable():
            node.follower.is_sealed = True  # First, so that no merge commits after the seal.
            await node.database.set_value("sealed_generation", node.disk.generation)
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

    def _list_active_names(self) -> set[str]:
        return {member.name for member in self._settings.list_members() if member.state == "active"}

    def _is_seal_durable(self) -> bool:
        return self._node.database.get_value("sealed_generation", int) == self._node.disk.generation
