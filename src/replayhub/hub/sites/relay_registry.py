"""Knows the running relays, and gives sites tickets for them. Relays repeat what they announce, so none is stored."""

from collections import defaultdict
from typing import NamedTuple

import msgspec
from blake3 import blake3

from replayhub.catalog.settings import Settings
from replayhub.concurrency import get_time
from replayhub.transfer.rendezvous import Rendezvous
from replayhub.transport.messages.relay import MAX_GROUP_SIZE, AnnounceRelay, ListRelays, RelayEntry, RelayListener
from replayhub.transport.relay_tickets import create_ticket
from replayhub.transport.service import Principal
from replayhub.transport.tokens import TokenIndex

ANNOUNCEMENT_LIFETIME_SECONDS = 15.0


class _Announcement(NamedTuple):
    group: str
    listener: RelayListener
    uptime_seconds: int
    token_hash: str
    expiry_time: float


class RelayRegistry:
    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._tokens = TokenIndex(settings)
        self._announcements: dict[str, _Announcement] = {}  # By the relay's name.
        self._version = 0
        self._settings_change_count = settings.change_count
        self._next_expiry_time = 0.0

    async def handle_announce(self, principal: Principal, request: AnnounceRelay) -> str | None:
        previous = self._announcements.pop(principal.name, None)
        if listener := request.listener:
            expiry_time = get_time() + ANNOUNCEMENT_LIFETIME_SECONDS
            self._announcements[principal.name] = _Announcement(
                request.group, listener, request.uptime_seconds, principal.token_hash, expiry_time
            )
        if not previous or (previous.group, previous.listener) != (request.group, listener):
            self._update_version()
        return self._tokens.get_credential(principal.token_hash).relay_address

    async def handle_list(self, principal: Principal, request: ListRelays) -> list[RelayEntry]:
        """A site whose group has no relay gets another group, all of it, so that it agrees on each range's relay."""
        self.get_version()
        groups: dict[str, list[RelayEntry]] = defaultdict(list)
        for name, (group, listener, *_) in sorted(self._announcements.items()):
            groups[group].append(RelayEntry(name, listener.address, listener.certificate, listener.weight, ""))
        group = request.group
        if groups and group not in groups:
            weights = {name: sum(entry.weight for entry in entries) for name, entries in groups.items()}
            group = Rendezvous(weights).rank_peers(blake3(principal.name.encode()).hexdigest())[0]
        return [self._add_ticket(entry, principal.name) for entry in groups[group][:MAX_GROUP_SIZE]]

    def _add_ticket(self, entry: RelayEntry, site_name: str) -> RelayEntry:
        announcement = self._announcements[entry.name]
        ticket = create_ticket(announcement.listener.ticket_key, site_name, announcement.uptime_seconds)
        return msgspec.structs.replace(entry, ticket=ticket)

    def get_version(self) -> int:
        """Return a hash of the relays, which is equal at hubs that know the same ones, or 0 if there is none."""
        if self._announcements and (
            get_time() >= self._next_expiry_time or self._settings_change_count != self._settings.change_count
        ):
            self._update_version()
        return self._version

    def _update_version(self) -> None:
        valid = self._announcements = dict(filter(self._is_valid, sorted(self._announcements.items())))
        encoded = msgspec.msgpack.encode([(name, item.group, item.listener) for name, item in valid.items()])
        self._version = int.from_bytes(blake3(encoded).digest(7)) + 1 if valid else 0
        self._settings_change_count = self._settings.change_count
        self._next_expiry_time = min((item.expiry_time for item in valid.values()), default=0.0)

    def _is_valid(self, item: tuple[str, _Announcement]) -> bool:
        name, announcement = item
        grant = self._tokens.find_grant(announcement.token_hash)
        return (
            grant is not None
            and grant.credential.relay_address == announcement.listener.address
            and self._settings.get_access_state(name) == "active"
            and get_time() < announcement.expiry_time
        )
