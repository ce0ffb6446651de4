"""Finds the operator's changes of access and schemas that only a removed hub stored."""

from collections.abc import Iterator

from replayhub.catalog.settings import Credential, SchemaPolicy, Settings, TaskSchema

_ACCESS_COMMANDS = {"active": "resume", "suspended": "suspend", "revoked": "revoke"}


def find_abandoned_commands(network: Settings, disk: Settings) -> Iterator[str]:
    """Yield a command for each setting of `disk` that would override a different value in `network`."""
    merged = Settings([*network.list_settings(), *disk.list_settings()])
    for name, credential in merged.get_all(Credential).items():
        is_unknown_site = credential.role == "site" and not network.get(Credential, name)
        if is_unknown_site and merged.get_access_state(name) != "revoked":
            yield f"site add {name}"
    for name, credential in network.get_all(Credential).items():
        state, epoch = merged.get_access_state(name), merged.get_all(Credential)[name].epoch
        if epoch > credential.epoch and credential.role == "site" and state != "revoked":
            yield f"site reissue {name}"
        if state != network.get_access_state(name):
            yield f"site {_ACCESS_COMMANDS[state]} {name}"
    for name, schema in merged.get_all(TaskSchema).items():
        if schema.columns != (current.columns if (current := network.get(TaskSchema, name)) else {}):
            yield f"schema {'set' if schema.columns else 'remove'} {name}"
    for name, policy in merged.get_all(SchemaPolicy).items():
        if (
            current_policy := network.get(SchemaPolicy, name)
        ) is None or policy.is_required != current_policy.is_required:
            yield f"schema policy {'required' if policy.is_required else 'optional'}"
