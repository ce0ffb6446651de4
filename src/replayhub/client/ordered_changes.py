"""Keeps the operator's changes of one key in the order of the commands, even if they reach disjoint hubs.

Suspensions, resumptions, invitations, schemas and additions of hubs apply in the order of the operator's commands, even
at hubs that missed an earlier one or have a wrong clock. Commands record that order in `admin.toml.versions/` beside
the kit, so the operator's clock may be wrong too. If two commands do not share that directory, and no hub has seen both
changes, their hosts' clocks order them. A command that cannot write it makes its change, but exits with 1 unless all
hubs answer, or all but one are ready and complete (R11). A hub refuses a request that a later one has overtaken.
"""

import logging
import time
from dataclasses import dataclass
from pathlib import Path

import msgspec

from replayhub.catalog.settings import AnySetting, Setting, Settings
from replayhub.client.fan_out import probe_each
from replayhub.client.network import PROBE_TIMEOUT_SECONDS, HubConnection, NetworkClient, is_serving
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
    if is_stored:
        return result
    survey = fetch_settings_survey(client)
    is_winning, has_every_member = survey.has_winning_record(hub.name, key), len(survey.by_hub) == len(client.urls)
    if not (is_winning and (has_every_member or survey.is_complete)):
        raise UnavailableError(
            f"{hub.name} made the change, but {path} cannot be written, so an earlier change at other hubs may "
            "override it. Run the command again when all hubs are connected."
        )
    return result


@dataclass(frozen=True)
class SettingsSurvey:
    by_hub: dict[str, list[AnySetting]]  # Of each member that answered.
    unverified_names: list[str]  # Members that did not answer, or that may have lost records which they acknowledged.

    @property
    def is_complete(self) -> bool:
        """Two hubs store each confirmed change, so all members but one show it, if their disks are verified."""
        return len(self.unverified_names) <= 1

    def has_winning_record(self, hub_name: str, key: SettingKey) -> bool:
        """Return whether `hub_name` answered, and no member has a record of `key` that overrides that hub's."""
        if hub_name not in self.by_hub:
            return False
        record = Settings(self.by_hub[hub_name]).get(*key)
        winner = Settings(setting for settings in self.by_hub.values() for setting in settings).get(*key)
        return (record and (record.version, record.time)) == (winner and (winner.version, winner.time))


def fetch_settings_survey(client: NetworkClient) -> SettingsSurvey:
    """Read the statuses first, so that settings from before the end of a recovery never count as verified."""
    verified_names = {
        name
        for name, status in client.fetch_statuses().results.items()
        if is_serving(status) and not status.unanswered_hubs
    }
    by_hub = probe_each(client.urls, lambda name: client.probe_hub(name, ListSettings()), PROBE_TIMEOUT_SECONDS)[0]
    return SettingsSurvey(by_hub, sorted(client.urls.keys() - (verified_names & by_hub.keys())))
