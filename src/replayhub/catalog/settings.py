"""Replicated configuration: a map in which the highest version of each key wins."""

import sys
from collections.abc import Collection, Iterable, Mapping
from typing import Annotated, Literal, TypeVar, cast

import msgspec

from replayhub.segment.header import Column

FIRST_VOTER_SET_NAME = "first"

Role = Literal["agent", "invitee", "site", "hub", "operator"]
AccessState = Literal["active", "suspended", "revoked"]
ValueLimit = (
    Annotated[int, msgspec.Meta(ge=-(2**63), le=2**63 - 1)]
    | Annotated[float, msgspec.Meta(ge=-sys.float_info.max, le=sys.float_info.max)]
)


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


class ColumnSchema(msgspec.Struct, frozen=True):
    dtype: str  # As in a segment header, such as "F32".
    shape: tuple[int | None, ...] = ()  # Of one row. None allows any length.
    finite: bool = False
    minimum: ValueLimit | None = None
    maximum: ValueLimit | None = None

    def __post_init__(self) -> None:
        if self.minimum is not None and self.maximum is not None and self.minimum > self.maximum:
            raise ValueError(f"Its minimum of {self.minimum} exceeds its maximum of {self.maximum}.")

    @property
    def has_limits(self) -> bool:
        return self.finite or self.minimum is not None or self.maximum is not None

    @classmethod
    def from_column(cls, column: Column) -> "ColumnSchema":
        return cls(column.dtype, column.shape[1:])

    def __str__(self) -> str:
        text = f"{self.dtype}[{', '.join('any' if length is None else str(length) for length in self.shape)}]"
        limits = [
            f" {sign} {limit}" for sign, limit in ((">=", self.minimum), ("<=", self.maximum)) if limit is not None
        ]
        return "".join([text, " finite" if self.finite else "", *limits])

    def accepts(self, actual: "ColumnSchema") -> bool:
        return (self.dtype, len(self.shape)) == (actual.dtype, len(actual.shape)) and all(
            expected in {None, length} for expected, length in zip(self.shape, actual.shape, strict=True)
        )

    def create_smallest_column(self, name: str) -> Column:
        return Column(name, self.dtype, (1, *(length or 0 for length in self.shape)))


TaskColumns = dict[str, dict[str, ColumnSchema]]  # By task and column name.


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
S = TypeVar("S", bound=Setting)

_decoder: msgspec.msgpack.Decoder[AnySetting] = msgspec.msgpack.Decoder(AnySetting)


def decode_setting(body: bytes) -> AnySetting | None:
    """Return None for a type from a newer release. Its record is stored and relayed, and applies after the upgrade."""
    try:
        return _decoder.decode(body)
    except msgspec.ValidationError:
        return None


def _get_precedence(setting: Setting) -> tuple[int, int, bytes, int, bytes]:
    """Of two copies of one record the longer wins, because an older release drops fields when it writes a copy."""
    provenance = msgspec.msgpack.encode((setting.actor, setting.reason, setting.time))
    body = msgspec.msgpack.encode(setting)
    return setting.finality, setting.version, provenance, len(body), body


def _get_succession(credential: Credential) -> Succession:
    return credential.succession or Succession((), ())


def _is_replaced(credential: Credential, successor: Credential) -> bool:
    """Return whether `successor` descends from `credential`. Records without `replaced_hashes` show it by times."""
    times, succession = _get_succession(credential).replacement_times, _get_succession(successor)
    return successor.epoch > credential.epoch and (
        any(token_hash in succession.replaced_hashes for token_hash in credential.token_hashes)
        or (bool(times) and succession.replacement_times[: len(times)] == times)
    )


def _get_fork_precedence(credential: Credential) -> tuple[object, ...]:
    """Of two replacements of one token, the earlier confirmed one wins, whatever followed the later one.

    If neither is confirmed, the later one is the operator's retry.
    """
    succession = _get_succession(credential)
    times = succession.replacement_times
    if succession.is_provisional:
        return False, times[-1:], _get_precedence(credential)
    return True, credential.epoch - len(times), [-time for time in times], _get_precedence(credential)


def _select_operator_credential(records: Collection[Credential]) -> Credential:
    """Follow the replacements of the best record's token to a token that no record replaces.

    Tokens are replaced, not records: a failed command and its retry are two records of one token.
    """
    candidates = records
    while candidates:  # The epoch rises with each iteration.
        winner = max(candidates, key=_get_fork_precedence)
        attempts = [record for record in records if record.token_hashes == winner.token_hashes]
        candidates = [
            record
            for record in records
            if record.epoch > winner.epoch and any(_is_replaced(attempt, record) for attempt in attempts)
        ]
    if winner.succession is None:
        return winner
    nonces = {nonce for attempt in attempts for nonce in _get_succession(attempt).ratified_nonces}
    succession = msgspec.structs.replace(winner.succession, ratified_nonces=tuple(sorted(nonces)))
    return msgspec.structs.replace(winner, succession=succession)


class Settings:
    """The winning setting of every key. The result does not depend on the order of `apply` calls.

    A hub that has not heard of the replacement of the operator's token still accepts the old one. So a grant is valid
    only if the present token made it, or the replacement ratified it. Readers see any other grant as withdrawn.
    A provisional replacement voids no grant of the token that it replaces.
    """

    def __init__(self, initial: Iterable[Setting] = ()) -> None:
        self._by_type: dict[type[Setting], dict[str, Setting]] = {}
        self._effective_by_type: dict[type[Setting], dict[str, Setting]] = {}
        self._operator: Credential | None = None
        self._operator_records: dict[tuple[object, ...], Credential] = {}
        self.change_count = 0
        for setting in initial:
            self.apply(setting)

    def apply(self, setting: Setting) -> None:
        by_name = self._by_type.setdefault(type(setting), {})
        current = by_name.get(setting.name)
        winner: Setting
        if isinstance(setting, Credential) and setting.role == "operator":
            records, key = self._operator_records, (setting.name, setting.token_hashes, setting.version, setting.time)
            records[key] = max(records.get(key, setting), setting, key=_get_precedence)
            named_records = [record for record in records.values() if record.name == setting.name]
            winner = self._operator = _select_operator_credential(named_records)
        else:
            winner = max(current, setting, key=_get_precedence) if current else setting
        if winner != current:
            by_name[setting.name] = winner
            self._effective_by_type.clear()
            self.change_count += 1

    def apply_encoded(self, body: bytes) -> None:
        if setting := decode_setting(body):
            self.apply(setting)

    def get_all(self, setting_type: type[S]) -> Mapping[str, S]:
        by_name = self._by_type.get(setting_type, {})
        if setting_type in {Credential, SiteAccess, HubMember}:
            if setting_type not in self._effective_by_type:
                self._effective_by_type[setting_type] = {
                    name: self._resolve_grant(item) for name, item in by_name.items()
                }
            by_name = self._effective_by_type[setting_type]
        return cast("Mapping[str, S]", by_name)

    def _resolve_grant(self, setting: Setting) -> Setting:
        """A void grant does not restore the setting that it replaced, so it cannot undo a withdrawal either."""
        match setting:
            case Credential(has_started=False) if self.is_void(setting):
                return msgspec.structs.replace(setting, token_hashes=(), invitation=None)
            case SiteAccess(state="active") if self.is_void(setting):
                return msgspec.structs.replace(setting, state="suspended")
            case HubMember():
                return self._resolve_member(setting)
        return setting

    def _resolve_member(self, member: HubMember) -> HubMember:
        """A void hub that has started may hold last copies, so it leaves by a drain, which it can cancel (R13).

        A token alone cannot set `has_started`: hubs take settings only from a peer with a certificate from `ca.key`.
        """
        credential = self._by_type.get(Credential, {}).get(member.name)
        if not isinstance(credential, Credential) or not self.is_void(credential):
            return member
        if not credential.has_started:
            return msgspec.structs.replace(member, state="removed")
        if member.state == "active" and not member.cancellation_count:
            return msgspec.structs.replace(member, state="leaving")
        return member

    @property
    def requires_schemas(self) -> bool:
        """Whether a task without a schema is refused. By default it is once any task has one, so no typo evades it."""
        if policies := self.get_all(SchemaPolicy):
            return any(policy.is_required for policy in policies.values())
        return any(schema.columns for schema in self.get_all(TaskSchema).values())

    def is_void(self, setting: Setting | None) -> bool:
        grant = setting.authorization if isinstance(setting, Credential | SiteAccess) else None
        operator = self._operator
        if grant is None or operator is None or operator.succession is None:
            return False
        if operator.succession.is_provisional and grant.token_hash in operator.succession.replaced_hashes[-1:]:
            return False  # The replacement may have failed, so that the operator still used this token.
        return grant.token_hash not in operator.token_hashes and grant.nonce not in operator.succession.ratified_nonces

    def list_valid_nonces(self) -> list[int]:
        grants: list[Credential | SiteAccess] = [*self.get_all(Credential).values(), *self.get_all(SiteAccess).values()]
        return sorted(item.authorization.nonce for item in grants if item.authorization and not self.is_void(item))

    def get(self, setting_type: type[S], name: str) -> S | None:
        return self.get_all(setting_type).get(name)

    def get_change_version(self, setting_type: type[Setting], name: str) -> int:
        """Return the version of the operator's latest change of a key, or 0."""
        setting = self.get(setting_type, name)
        return setting.epoch if isinstance(setting, Credential) else setting.version if setting else 0

    def create_change_version(self, setting_type: type[Setting], name: str, wall_time: float) -> int:
        """Return a hybrid logical timestamp: above every known change of the key, and above unknown earlier ones."""
        return max(self.get_change_version(setting_type, name) + 1, int(wall_time * 1e6))

    def list_members(self) -> list[HubMember]:
        """Return the active and leaving hubs, ordered by name."""
        return [member for _, member in sorted(self.get_all(HubMember).items()) if member.state != "removed"]

    def list_removed_hub_names(self) -> list[str]:
        return sorted(name for name, member in self.get_all(HubMember).items() if member.state == "removed")

    def list_abandoned_hub_names(self) -> list[str]:
        """R13: only a removal with `successors` proved that the members have all records of the removed hub."""
        return [name for name in self.list_removed_hub_names() if not self.get_all(HubMember)[name].successors]

    def get_access_state(self, site_name: str) -> AccessState:
        access = self.get(SiteAccess, site_name)
        return access.state if access else "active"

    def list_site_names(self) -> list[str]:
        """Return the sites that have, or once had, a token and are not revoked, ordered by name."""
        return sorted(
            name
            for name, credential in self.get_all(Credential).items()
            if credential.role == "site"
            and (credential.token_hashes or self.get(SiteRegistration, name))
            and self.get_access_state(name) != "revoked"
        )

    def list_settings(self) -> list[AnySetting]:
        """Return the winning records as they were written, for another `Settings` to apply."""
        return [cast("AnySetting", setting) for by_name in self._by_type.values() for setting in by_name.values()]

    def with_overrides(self, overrides: Iterable[Setting]) -> "Settings":
        """Return a copy in which `overrides` have won, whatever their versions."""
        result = Settings(self.list_settings())
        for setting in overrides:
            result._by_type.setdefault(type(setting), {})[setting.name] = setting
        return result
