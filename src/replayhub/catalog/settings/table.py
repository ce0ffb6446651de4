"""The settings in effect."""

from collections.abc import Iterable, Mapping
from typing import TypeVar, cast

import msgspec

from replayhub.catalog.settings.precedence import get_precedence, select_operator_credential
from replayhub.catalog.settings.records import (
    AccessState,
    AnySetting,
    Credential,
    HubMember,
    SchemaPolicy,
    Setting,
    SiteAccess,
    SiteRegistration,
    TaskSchema,
    decode_setting,
)

S = TypeVar("S", bound=Setting)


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
            records[key] = max(records.get(key, setting), setting, key=get_precedence)
            named_records = [record for record in records.values() if record.name == setting.name]
            winner = self._operator = select_operator_credential(named_records)
        else:
            winner = max(current, setting, key=get_precedence) if current else setting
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
