"""Replicated configuration: a map in which the highest version of each key wins."""

from collections.abc import Iterable, Mapping
from typing import Literal, TypeVar, cast

import msgspec

from replayhub.segment.header import Column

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

    @property
    def finality(self) -> int:
        return 2**64 if self.state == "removed" else 2 * self.cancellation_count + (self.state == "leaving")


class StorageCap(Setting, frozen=True, kw_only=True):
    """A hub's `storage_cap`, which that hub publishes because placement depends on it."""

    cap_bytes: int | None


class CapConsent(Setting, frozen=True, kw_only=True):
    """The cap of one hub down to which the network may prune (R10). None is no cap, and 0 is the hub's removal."""

    cap_bytes: int | None


class Invitation(msgspec.Struct, frozen=True):
    """The hash of a join code's token, and the one hub that may redeem it."""

    token_hash: str
    hub: str
    expiry_time: float


class Authorization(msgspec.Struct, frozen=True):
    """Identifies one grant of access, and the operator's token that made it. Records derived from it inherit this."""

    token_hash: str
    nonce: int


class Succession(msgspec.Struct, frozen=True):
    """How the operator's token came to replace the earlier ones."""

    replacement_times: tuple[float, ...]  # Oldest first.
    ratified_nonces: tuple[int, ...]  # The grants of earlier tokens that were valid where this one replaced them.


class Credential(Setting, frozen=True, kw_only=True):
    """The tokens of one hub, site or operator. Only their hashes are replicated."""

    role: Role
    token_hashes: tuple[str, ...]  # Empty until an invited site joins.
    expiry_time: float | None = None
    epoch: int = 0  # Each reissue increments it.
    invitation: Invitation | None = None
    authorization: Authorization | None = None
    succession: Succession | None = None  # Of the operator.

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
    """States that a site may have handed segments to agents (R16)."""

    disk_generation: int


class ColumnSchema(msgspec.Struct, frozen=True):
    dtype: str  # As in a segment header, such as "F32".
    shape: tuple[int | None, ...] = ()  # Of one row. None allows any length.

    @classmethod
    def from_column(cls, column: Column) -> "ColumnSchema":
        return cls(column.dtype, column.shape[1:])

    def __str__(self) -> str:
        return f"{self.dtype}[{', '.join('any' if length is None else str(length) for length in self.shape)}]"

    def accepts(self, actual: "ColumnSchema") -> bool:
        return (self.dtype, len(self.shape)) == (actual.dtype, len(actual.shape)) and all(
            expected in {None, length} for expected, length in zip(self.shape, actual.shape, strict=True)
        )

    def create_smallest_column(self, name: str) -> Column:
        return Column(name, self.dtype, (1, *(length or 0 for length in self.shape)))


class TaskSchema(Setting, frozen=True, kw_only=True):
    """The exact columns of a task's new segments. A removed schema has none."""

    columns: dict[str, ColumnSchema]


class SchemaPolicy(Setting, frozen=True, kw_only=True):
    is_required: bool  # Segments of a task without a schema are refused.


AnySetting = (
    RenewedToken
    | SiteAccess
    | TaskSchema
    | SchemaPolicy
    | HubMember
    | StorageCap
    | CapConsent
    | Credential
    | SiteRegistration
)
HUB_BOOTSTRAP_TYPES = (HubMember, Credential, RenewedToken, SiteAccess)  # Needed before a hub's first sync.
S = TypeVar("S", bound=Setting)

_decoder: msgspec.msgpack.Decoder[AnySetting] = msgspec.msgpack.Decoder(AnySetting)


def decode_setting(body: bytes) -> AnySetting | None:
    """Return None for a type from a newer release. Its record is stored and relayed, and applies after the upgrade."""
    try:
        return _decoder.decode(body)
    except msgspec.ValidationError:
        return None


def _get_precedence(setting: Setting) -> tuple[int, list[float], int, bytes]:
    """Where one operator's token was replaced twice, the earlier replacement wins, whatever followed the later one."""
    times = setting.succession.replacement_times if isinstance(setting, Credential) and setting.succession else ()
    return setting.finality - len(times), [-time for time in times], setting.version, msgspec.msgpack.encode(setting)


class Settings:
    """The winning setting of every key. The result does not depend on the order of `apply` calls.

    A hub that has not heard of the replacement of the operator's token still accepts the old one. So a grant is valid
    only if the present token made it, or the replacement ratified it. Readers see any other grant as withdrawn.
    """

    def __init__(self, initial: Iterable[Setting] = ()) -> None:
        self._by_type: dict[type[Setting], dict[str, Setting]] = {}
        self._effective_by_type: dict[type[Setting], dict[str, Setting]] = {}
        self._operator: Credential | None = None
        self.change_count = 0
        for setting in initial:
            self.apply(setting)

    def apply(self, setting: Setting) -> None:
        by_name = self._by_type.setdefault(type(setting), {})
        current = by_name.get(setting.name)
        if current is None or _get_precedence(setting) > _get_precedence(current):
            by_name[setting.name] = setting
            if isinstance(setting, Credential) and setting.role == "operator":
                self._operator = setting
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
            case Credential() if self.is_void(setting):
                return msgspec.structs.replace(setting, token_hashes=(), invitation=None)
            case SiteAccess(state="active") if self.is_void(setting):
                return msgspec.structs.replace(setting, state="suspended")
            case HubMember() if self.is_void(self._by_type.get(Credential, {}).get(setting.name)):
                return msgspec.structs.replace(setting, state="removed")
        return setting

    def is_void(self, setting: Setting | None) -> bool:
        grant = setting.authorization if isinstance(setting, Credential | SiteAccess) else None
        operator = self._operator
        if grant is None or operator is None or operator.succession is None:
            return False
        return grant.token_hash not in operator.token_hashes and grant.nonce not in operator.succession.ratified_nonces

    def list_valid_nonces(self) -> list[int]:
        grants: list[Credential | SiteAccess] = [*self.get_all(Credential).values(), *self.get_all(SiteAccess).values()]
        return sorted(item.authorization.nonce for item in grants if item.authorization and not self.is_void(item))

    def get(self, setting_type: type[S], name: str) -> S | None:
        return self.get_all(setting_type).get(name)

    def list_members(self) -> list[HubMember]:
        """Return the active and leaving hubs, ordered by name."""
        return [member for _, member in sorted(self.get_all(HubMember).items()) if member.state != "removed"]

    def list_removed_hub_names(self) -> list[str]:
        return sorted(name for name, member in self.get_all(HubMember).items() if member.state == "removed")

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
