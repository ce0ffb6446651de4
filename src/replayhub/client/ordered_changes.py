"""Keeps the operator's changes of one key in the order of the commands, even if they reach disjoint hubs."""

import logging
import time
from pathlib import Path

import msgspec

from replayhub.catalog.settings import AnySetting, Setting, Settings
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

    A read-only or full file system must not prevent a withdrawal of access, so a failure to store it only warns.
    """
    version, path = settings.create_change_version(*key, time.time()), _get_version_path(kit_path, key)
    try:
        version = max(version, _read_version(path) + 1)
        path.parent.mkdir(mode=0o700, exist_ok=True)
        sync_path(path.parent.parent)
        write_private_file(path, str(version))
    except OSError as error:
        logger.warning("Cannot update %s, so the order of changes depends on this host's clock: %s", path, error)
    return version


def _get_version_path(kit_path: Path, key: SettingKey) -> Path:
    setting_type, name = key
    return Path(f"{kit_path.resolve()}.versions") / f"{setting_type.__name__}.{name}"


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
    version, path = reserve_version(client.settings, kit_path, key), _get_version_path(kit_path, key)
    is_stored = _read_version(path) >= version
    result = hub.send_change(msgspec.structs.replace(request, version=version))
    if not hub.supports_change_versions and not _is_winning_change(client, hub.name, key):
        raise UnavailableError(
            f"{hub.name} made the change, but runs an earlier release, so an earlier change at another hub may "
            "override it. Run the command again when an upgraded hub is ready, or when all hubs are connected."
        )
    # Two hubs store each confirmed change, so all members but one show it.
    if not is_stored and not _is_winning_change(client, hub.name, key, max_absent_count=1):
        raise UnavailableError(
            f"{hub.name} made the change, but {path} cannot be written, so an earlier change at other hubs may "
            "override it. Run the command again when all hubs but one are connected."
        )
    return result


def fetch_settings_by_hub(client: NetworkClient) -> dict[str, list[AnySetting]]:
    """Return the settings of each member that answers."""
    return run_for_each(client.urls, lambda name: client.probe_hub(name, ListSettings()), PROBE_TIMEOUT_SECONDS)[0]


def _is_winning_change(client: NetworkClient, hub_name: str, key: SettingKey, max_absent_count: int = 0) -> bool:
    """Return whether enough members answer, and none has a record of `key` that overrides that of `hub_name`."""
    results = fetch_settings_by_hub(client)
    if hub_name not in results or len(client.urls) - len(results) > max_absent_count:
        return False
    change = Settings(results[hub_name]).get(*key)
    winner = Settings(setting for settings in results.values() for setting in settings).get(*key)
    return change is not None and winner is not None and (change.version, change.time) == (winner.version, winner.time)
