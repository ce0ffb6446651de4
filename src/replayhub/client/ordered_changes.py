"""Keeps the operator's changes of one key in the order of the commands, even if they reach disjoint hubs."""

import logging
import time
from pathlib import Path

import msgspec

from replayhub.catalog.settings import Setting, Settings
from replayhub.client.fan_out import run_for_each
from replayhub.client.network import PROBE_TIMEOUT_SECONDS, HubConnection, NetworkClient
from replayhub.config_files import write_private_file
from replayhub.errors import UnavailableError
from replayhub.store.disk import sync_path
from replayhub.transport.messages.admin import ListSettings
from replayhub.transport.messages.base import Count, R, Request

logger = logging.getLogger(__name__)

SettingKey = tuple[type[Setting], str]


def reserve_version(settings: Settings, kit_path: Path, key: SettingKey) -> int:
    """Return a version above those of `key` in `settings` and in earlier commands with `kit_path`, whatever the clock.

    A read-only or full file system must not prevent a withdrawal of access, so it leaves the order to the clock.
    """
    setting_type, name = key
    version = settings.create_change_version(setting_type, name, time.time())
    directory = Path(f"{kit_path.resolve()}.versions")
    path = directory / f"{setting_type.__name__}.{name}"
    try:
        version = max(version, _read_version(path) + 1)
        directory.mkdir(mode=0o700, exist_ok=True)
        sync_path(directory.parent)
        write_private_file(path, str(version))
    except OSError as error:
        logger.warning("Cannot update %s, so the order of changes depends on this host's clock: %s", path, error)
    return version


def _read_version(path: Path) -> int:
    try:
        return msgspec.json.decode(path.read_bytes(), type=Count)
    except (FileNotFoundError, NotADirectoryError):
        return 0
    except (OSError, msgspec.DecodeError) as error:
        logger.warning("Cannot read %s, so the order of this change depends on this host's clock: %s", path, error)
        return 0


def send_ordered_change(
    client: NetworkClient, kit_path: Path, hub: HubConnection, request: Request[R], key: SettingKey
) -> R:
    """Send `request` with a new version of `key`. Raise UnavailableError if an earlier change may override it."""
    result = hub.send_change(msgspec.structs.replace(request, version=reserve_version(client.settings, kit_path, key)))
    if not hub.supports_change_versions and not _is_winning_change(client, hub.name, key):
        raise UnavailableError(
            f"{hub.name} made the change, but runs an earlier release, so an earlier change at another hub may "
            "override it. Run the command again when an upgraded hub is ready, or when all hubs are connected."
        )
    return result


def _is_winning_change(client: NetworkClient, hub_name: str, key: SettingKey) -> bool:
    """Return whether every member answers, and none has a record of `key` that overrides that of `hub_name`."""
    results, errors = run_for_each(
        client.urls, lambda name: client.probe_hub(name, ListSettings()), PROBE_TIMEOUT_SECONDS
    )
    if errors:
        return False
    change = Settings(results[hub_name]).get(*key)
    winner = Settings(setting for settings in results.values() for setting in settings).get(*key)
    return change is not None and winner is not None and (change.version, change.time) == (winner.version, winner.time)
