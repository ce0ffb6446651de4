"""Requests that grant, renew and withdraw access, and the audit log of operators' changes."""

from typing import Annotated

import msgspec

from replayhub.catalog.settings import AccessState, HubMember
from replayhub.catalog.vectors import Heads
from replayhub.names import Name
from replayhub.transport.messages.base import DEFAULT_REASON, Address, Count, Empty, Reason, Request

MAX_INVITATION_SECONDS = 30 * 86_400.0

TokenHash = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")]


class InviteSite(Request[float]):
    """Lets one `JoinSite` at this hub set the site's token. Returns the Unix time at which the invitation expires."""

    name: Name
    token_hash: TokenHash
    lifetime_seconds: Annotated[float, msgspec.Meta(gt=0, le=MAX_INVITATION_SECONDS)]
    is_reissue: bool = False  # The site has joined before, and all its tokens are to be refused from now on.
    reason: Reason = DEFAULT_REASON
    version: Count | None = None  # From `Settings.create_change_version`. By default, the hub creates it.
    should_keep_cursors: bool = False  # No replaced token has leaked, so the site's stored report stays valid.
    relay_address: Address | None = None  # None keeps the one of the site's present credential.
    should_remove_relay: bool = False


class JoinSite(Request[list[HubMember]]):
    """Redeems the invitation that authenticates this request. Repeating it with the same `token_hash` succeeds."""

    token_hash: TokenHash


class SetSiteAccess(Request[Empty]):
    name: Name
    state: AccessState
    reason: Reason = DEFAULT_REASON
    version: Count | None = None  # From `Settings.create_change_version`. By default, the hub creates it.


class RenewToken(Request[Empty]):
    """Adds a token for the calling node. Its earlier tokens stay valid until they expire."""

    token_hash: TokenHash


class ReplaceOperatorToken(Request[Empty]):
    """With the hash of the token that authenticates it, confirms a provisional replacement."""

    token_hash: TokenHash
    reason: Reason = DEFAULT_REASON
    is_provisional: bool = False  # Until it is confirmed, a retry with another token prevails over it.


class AuditEvent(msgspec.Struct):
    time: float
    actor: str
    action: str
    subject: str
    reason: str
    segment_ids: list[str] = []
    tasks: tuple[str, ...] = ()  # The distinct names among the pruned segments.
    agents: tuple[str, ...] = ()


class AuditPage(msgspec.Struct):
    events: list[AuditEvent]
    next_heads: Heads | None


class ListAuditEvents(Request[AuditPage]):
    """Asks for the prunes and setting changes after `heads`, which is the `next_heads` of the previous page."""

    heads: Heads = {}
