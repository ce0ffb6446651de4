"""The types of setting records."""

from collections.abc import Iterable
from typing import Literal

import msgspec

from replayhub.catalog.settings.columns import ColumnSchema

FIRST_VOTER_SET_NAME = "first"

Role = Literal["agent", "invitee", "site", "hub", "operator"]
AccessState = Literal["active", "suspended", "revoked"]


class Setting(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    """The value of the key (type, `name`), with who set it, when and why."""

    name: str
    version: int = 0
    actor: str = ""
    reason: str = ""
    time: float = 0.0

    @property
    def finality(self) -> int:
        """A higher finality beats any version, so that a concurrent update cannot undo a removal."""
        return 0


class HubMember(Setting, frozen=True, kw_only=True):
    url: str
    state: Literal["active", "leaving", "removed"] = "active"
    capacity_bytes: int | None = None
    successors: tuple[str, ...] = ()  # The hubs that were to remain when its removal was checked.
    cancellation_count: int = 0  # Of its drains.
    allow_shrink: bool = False  # Its removal may lower the `RetentionLimit`.
    is_dead: bool | None = None  # It was removed without a drain. A removal by an earlier release has None.
    peer_names: tuple[str, ...] = ()  # The other active hubs that had started when it was removed as dead.

    @property
    def finality(self) -> int:
        return 2**64 if self.state == "removed" else 2 * self.cancellation_count + (self.state == "leaving")


class VoterSet(Setting, frozen=True, kw_only=True):
    """The hubs of which a quorum is a majority (Q8). Its `name` is random, so concurrent proposals coexist."""

    epoch: int
    hub_names: tuple[str, ...]
    is_installed: bool = False  # A majority of them has every confirmed record, so no earlier set is needed.

    @classmethod
    def create_first(cls, members: Iterable[HubMember]) -> "VoterSet":
        """Return the voters of a new network, which has no records to transfer."""
        return cls(
            name=FIRST_VOTER_SET_NAME,
            epoch=0,
            hub_names=tuple(sorted(item.name for item in members)),
            is_installed=True,
        )

    @property
    def order(self) -> tuple[int, str]:
        return self.epoch, self.name

    @property
    def finality(self) -> int:
        return int(self.is_installed)


class StorageCap(Setting, frozen=True, kw_only=True):
    """A hub's `storage_cap`, which that hub publishes because placement depends on it."""

    cap_bytes: int | None
    allow_shrink: bool = False  # This cap may lower the `RetentionLimit`.
    is_restored: bool = False  # It was published after a recovery, so it may come from an outdated hub.toml.


class CapConsent(Setting, frozen=True, kw_only=True):
    """The cap of one hub down to which a release without `RetentionLimit` prunes. None is no cap, and 0 a removal."""

    cap_bytes: int | None


class RetentionLimit(Setting, frozen=True, kw_only=True):
    """The bytes of segments that the caps do not prune (R10). Its `name` is random, so concurrent records coexist."""

    limit_bytes: int | None  # None is no limit.
    caps: dict[str, int | None]  # Those that gave `limit_bytes`, by hub name.
    replaced_names: tuple[str, ...] = ()


class Invitation(msgspec.Struct, frozen=True):
    """The hash of a join code's token, and the one hub that may redeem it."""

    token_hash: str
    hub: str
    expiry_time: float
    is_addition: bool = False  # `site add` made it, not `site reissue`.
    trusted_root_hashes: tuple[str, ...] = ()  # Of earlier credentials that did not leak. Their reports stay valid.
    trusted_report_time: float | None = None  # So do later reports that name no credential, as those of 0.1.0.


class Authorization(msgspec.Struct, frozen=True):
    """Identifies one grant of access, and the operator's token that made it. Records derived from it inherit this."""

    token_hash: str
    nonce: int


class Succession(msgspec.Struct, frozen=True):
    """How the operator's token came to replace the earlier ones."""

    replacement_times: tuple[float, ...]  # Oldest first.
    ratified_nonces: tuple[int, ...]  # The grants of earlier tokens that were valid where this one replaced them.
    replaced_hashes: tuple[str, ...] = ()
    is_provisional: bool = False  # The operator has not yet confirmed that the kit holds this token.


class Credential(Setting, frozen=True, kw_only=True):
    """The tokens of one hub, site or operator. Only their hashes are replicated."""

    role: Role
    token_hashes: tuple[str, ...]  # Empty until an invited site joins.
    expiry_time: float | None = None
    epoch: int = 0  # Orders reissues. A record that completes one, such as a join, keeps its epoch.
    invitation: Invitation | None = None
    authorization: Authorization | None = None
    succession: Succession | None = None  # Of the operator.
    has_started: bool = False  # Set by an added hub or a peer, because that hub may hold replicas from then on.
    relay_address: str | None = None  # The operator allows this site to be a relay, which other sites reach there.

    @property
    def finality(self) -> int:
        return self.epoch


class RenewedToken(Setting, frozen=True, kw_only=True):
    """A further token of a node, named "NODE/TOKEN_HASH". It is void once the node's credential lacks `root_hash`."""

    root_hash: str
    expiry_time: float

    @property
    def node_name(self) -> str:
        return self.name.rpartition("/")[0]

    @property
    def token_hash(self) -> str:
        return self.name.rpartition("/")[2]


class SiteAccess(Setting, frozen=True, kw_only=True):
    """Whether hubs accept a site's tokens. Only operators write it, so a renewal cannot undo it."""

    state: AccessState
    authorization: Authorization | None = None

    @property
    def finality(self) -> int:
        return int(self.state == "revoked")


class SiteRegistration(Setting, frozen=True, kw_only=True):
    """States that a site has started, so its reports are due."""

    disk_generation: int


class TaskSchema(Setting, frozen=True, kw_only=True):
    """The exact columns of a task's new segments. A removed schema has none."""

    columns: dict[str, ColumnSchema]


class SchemaPolicy(Setting, frozen=True, kw_only=True):
    is_required: bool  # Overrides the default of `Settings.requires_schemas`.


class PruneSelectors(Setting, frozen=True, kw_only=True):
    """The selectors of a prune that may have missed segments of removed hubs. `name` is their hash."""

    tasks: list[str] | None
    sites: list[str] | None
    agents: list[str] | None
    since: float | None
    until: float | None


AnySetting = (
    RenewedToken
    | PruneSelectors
    | SiteAccess
    | TaskSchema
    | SchemaPolicy
    | HubMember
    | VoterSet
    | StorageCap
    | CapConsent
    | RetentionLimit
    | Credential
    | SiteRegistration
)
HUB_BOOTSTRAP_TYPES = (HubMember, VoterSet, Credential, RenewedToken, SiteAccess)  # Needed before a hub's first sync.

_decoder: msgspec.msgpack.Decoder[AnySetting] = msgspec.msgpack.Decoder(AnySetting)


def decode_setting(body: bytes) -> AnySetting | None:
    """Return None for a type from a newer release. Its record is stored and relayed, and applies after the upgrade."""
    try:
        return _decoder.decode(body)
    except msgspec.ValidationError:
        return None
