"""Invitations, suspensions and token renewals. docs/security.md states how concurrent changes resolve."""

import asyncio

import msgspec

from replayhub.catalog.records import Kind, get_kind
from replayhub.catalog.settings import Credential, HubMember, Invitation, RenewedToken, SiteAccess, Succession
from replayhub.concurrency import KeyedLock
from replayhub.errors import ConflictError, LimitExceededError, NotFoundError, StorageFullError
from replayhub.hub.catalog.record_writer import RecordWriter
from replayhub.hub.sites.reports import get_trusted_report_time, list_trusted_root_hashes
from replayhub.node.base import Node
from replayhub.transport.messages.access import InviteSite, JoinSite, RenewToken, ReplaceOperatorToken, SetSiteAccess
from replayhub.transport.messages.base import Empty
from replayhub.transport.service import Principal
from replayhub.transport.tokens import TOKEN_LIFETIME_SECONDS, TokenIndex

MAX_UNEXPIRED_TOKEN_COUNT = 100  # For each node. Scheduled renewal needs 10.
EXCESS_RENEWAL_INTERVAL_SECONDS = 30 * 86_400.0  # Beyond that count. So no burst of renewals prevents a scheduled one.


class CredentialRequests:
    def __init__(self, node: Node, author: RecordWriter) -> None:
        self._hub_name = node.name
        self._catalog = node.catalog
        self._links = node.links
        self._settings = node.catalog.settings
        self._get_wall_time = node.environment.get_wall_time
        self._clock = node.clock
        self._author = author
        self._tokens = TokenIndex(self._settings)
        self._renewal_lock = asyncio.Lock()
        self._join_locks = KeyedLock()
        self._claimed_hashes: dict[Invitation, str] = {}

    async def handle_invite(self, principal: Principal, request: InviteSite) -> float:
        existing = self._settings.get(Credential, request.name)
        if request.is_reissue:
            self._check_site(request.name)
        elif existing and (existing.role != "site" or existing.token_hashes):
            raise ConflictError(
                f"The name {request.name} is or was in use. Choose another one, or run 'replayhub site reissue'."
            )
        elif existing and existing.invitation and existing.invitation.trusted_root_hashes:
            raise ConflictError(
                f"{request.name} has an unused join code that keeps its agents' cursors. For another code, run "
                f"'replayhub site reissue {request.name} --keep-cursors'."
            )
        self._check_not_revoked(request.name)
        self._check_unused(request.token_hash)
        # Only this hub redeems the invitation, so its own clock sets the expiry time.
        expiry_time = self._get_wall_time() + request.lifetime_seconds
        trusted = existing if request.should_keep_cursors else None
        invitation = Invitation(
            request.token_hash,
            self._hub_name,
            expiry_time,
            is_addition=not request.is_reissue,
            trusted_root_hashes=list_trusted_root_hashes(trusted) if trusted else (),
            trusted_report_time=get_trusted_report_time(trusted) if trusted else None,
        )
        epoch = self._author.resolve_version(Credential, request.name, request.version)
        relay_address = request.relay_address or (existing.relay_address if existing else None)
        credential = Credential(
            name=request.name,
            role="site",
            token_hashes=(),
            epoch=epoch,
            invitation=invitation,
            relay_address=None if request.should_remove_relay else relay_address,
        )
        await self._author.publish_settings([credential], principal.name, request.reason)
        return invitation.expiry_time

    async def handle_join(self, principal: Principal, request: JoinSite) -> list[HubMember]:
        async with self._join_locks.hold(principal.name):
            return await self._redeem_invitation(principal, request)

    async def _redeem_invitation(self, principal: Principal, request: JoinSite) -> list[HubMember]:
        credential = self._tokens.get_credential(principal.token_hash)
        invitation = credential.invitation
        assert invitation is not None
        if invitation.hub != self._hub_name:
            raise ConflictError(f"Only {invitation.hub} accepts this join code.")
        if not credential.token_hashes:
            self._check_unused(request.token_hash)
            self._author.check_writable()  # A refusal that stores no record must not claim the invitation.
            # Single use: no other hub redeems this invitation, and this one claims it before its first await. The claim
            # outlasts a failed publication, whose record may still take effect.
            is_first_claim = invitation not in self._claimed_hashes
            if self._claimed_hashes.setdefault(invitation, request.token_hash) == request.token_hash:
                credential = msgspec.structs.replace(
                    credential, token_hashes=(request.token_hash,), expiry_time=self._get_new_expiry_time()
                )
                try:
                    await self._author.publish_settings([credential], principal.name, "used its join code")
                except StorageFullError:
                    if is_first_claim:  # The write was rolled back, and no other request has stored a record.
                        del self._claimed_hashes[invitation]
                    raise
        if request.token_hash not in credential.token_hashes:
            raise ConflictError(
                f"This join code was already used. Ask the operator to run 'replayhub site reissue {principal.name}'."
            )
        return self._settings.list_members()

    async def handle_set_access(self, principal: Principal, request: SetSiteAccess) -> Empty:
        self._check_site(request.name)
        if request.state != "revoked":
            self._check_not_revoked(request.name)
        version = self._author.resolve_version(SiteAccess, request.name, request.version)
        access = SiteAccess(name=request.name, state=request.state, version=version)
        await self._author.publish_settings([access], principal.name, request.reason)
        return Empty()

    async def handle_renew(self, principal: Principal, request: RenewToken) -> Empty:
        async with self._renewal_lock:
            root_hash = self._tokens.get_credential(principal.token_hash).token_hashes[0]
            renewals = [item for item in self._settings.get_all(RenewedToken).values() if item.root_hash == root_hash]
            if any(renewal.token_hash == request.token_hash for renewal in renewals):
                return Empty()  # A retry.
            self._check_unused(request.token_hash)
            self._check_renewal_limit(principal.name, renewals)
            renewal = RenewedToken(
                name=f"{principal.name}/{request.token_hash}",
                root_hash=root_hash,
                expiry_time=self._get_new_expiry_time(),
            )
            await self._author.publish_settings([renewal], principal.name, "scheduled")
        return Empty()

    async def handle_replace_operator_token(self, principal: Principal, request: ReplaceOperatorToken) -> Empty:
        credential = self._tokens.get_credential(principal.token_hash)
        succession = credential.succession or Succession((), ())
        if request.token_hash == principal.token_hash:
            if not succession.is_provisional:
                return Empty()
            succession = msgspec.structs.replace(succession, is_provisional=False)
        else:
            self._check_unused(request.token_hash)
            if request.token_hash in succession.replaced_hashes:
                raise ConflictError("token_hash belongs to a replaced token. Delete the kit's .next file, and retry.")
            succession = Succession(
                (*succession.replacement_times, self._clock.get_time()),
                succession.ratified_nonces,
                (*succession.replaced_hashes, *credential.token_hashes),
                request.is_provisional,
            )
            epoch = credential.epoch + 1
            credential = msgspec.structs.replace(credential, token_hashes=(request.token_hash,), epoch=epoch)
        nonces = {*succession.ratified_nonces, *self._settings.list_valid_nonces()}
        succession = msgspec.structs.replace(succession, ratified_nonces=tuple(sorted(nonces)))
        credential = msgspec.structs.replace(credential, succession=succession)
        await self._author.publish_settings([credential], principal.name, request.reason)
        return Empty()

    async def announce_start(self) -> None:
        """Set `has_started` for added hubs as soon as they can take replicas."""
        await self._links.changed.wait_until(self._list_unannounced_hubs)
        credentials = [msgspec.structs.replace(item, has_started=True) for item in self._list_unannounced_hubs()]
        await self._author.publish_settings(credentials, self._hub_name, "first start")

    def _list_unannounced_hubs(self) -> list[Credential]:
        """Consider this hub, and the peers that it has dialled, which takes their certificate from `ca.key`."""
        peer_names = [link.name for link in self._links.list_reachable() if link.completed_sync]
        if not peer_names or any(get_kind(stream) == Kind.SETTING for stream in self._catalog.pending_heads):
            return []
        credentials = filter(None, (self._settings.get(Credential, name) for name in (self._hub_name, *peer_names)))
        return [item for item in credentials if item.authorization and item.token_hashes and not item.has_started]

    def _check_renewal_limit(self, node_name: str, renewals: list[RenewedToken]) -> None:
        now, new_expiry_time = self._clock.get_time(), self._get_new_expiry_time()
        if sum(renewal.expiry_time > now for renewal in renewals) >= MAX_UNEXPIRED_TOKEN_COUNT and any(
            abs(new_expiry_time - renewal.expiry_time) < EXCESS_RENEWAL_INTERVAL_SECONDS for renewal in renewals
        ):
            raise LimitExceededError(
                f"{node_name} has {MAX_UNEXPIRED_TOKEN_COUNT} unexpired tokens, and may add only one in 30 days. "
                "If it did not request them, reissue its credential."
            )

    def _get_new_expiry_time(self) -> float:
        return self._clock.get_time() + TOKEN_LIFETIME_SECONDS

    def _check_site(self, name: str) -> None:
        credential = self._settings.get(Credential, name)
        if credential is None or credential.role != "site":
            raise NotFoundError(f"There is no site named {name}. 'replayhub site list' shows the names.")

    def _check_not_revoked(self, name: str) -> None:
        if self._settings.get_access_state(name) == "revoked":
            raise ConflictError(f"Site {name} was revoked, which is final. Add the hospital under a new name.")

    def _check_unused(self, token_hash: str) -> None:
        if self._tokens.find_grant(token_hash):
            raise ConflictError("token_hash belongs to an existing token. Create a new random token.")
