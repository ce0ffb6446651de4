"""Finds the member hubs and calls them: directly with an operator's kit, and through the site with an agent's."""

import os
from collections.abc import Iterable
from dataclasses import dataclass

import msgspec

from replayhub.catalog.settings import Credential, Settings
from replayhub.client.connection import NodeConnection
from replayhub.client.fan_out import Outcomes, probe_each
from replayhub.errors import ConfigurationError, NotFoundError, UnavailableError, UnreachableError
from replayhub.transport.blocking import BlockingChannel
from replayhub.transport.kit import Kit, load_kit
from replayhub.transport.messages.admin import ListSettings
from replayhub.transport.messages.base import R, Request
from replayhub.transport.messages.status import GetStatus, HubStatus, SiteStatus
from replayhub.transport.responses import check_response_type

PROBE_TIMEOUT_SECONDS = 5.0


def load_admin_kit(kit_path: str | os.PathLike[str]) -> Kit:
    kit = load_kit(kit_path)
    if kit.role != "operator":
        raise ConfigurationError(f"{kit_path} is an agent's kit. This command needs the operator's admin.toml.")
    return kit


def is_serving(status: HubStatus) -> bool:
    return status.state == "ready" or (status.state == "leaving" and not status.waiting_for)


def describe_state(status: HubStatus | SiteStatus) -> str:
    suffix = f", and waits for {', '.join(status.waiting_for)}" if status.waiting_for else ""
    if status.catalog_backlog_count:
        suffix += f". It has {status.catalog_backlog_count:,} catalog records left to copy"
    if isinstance(status, HubStatus) and status.recovery_fault:
        return f"{status.name} is {status.state}{suffix}. {status.recovery_fault}"
    return f"{status.name} is {status.state}{suffix}."


def _list_limitations(status: HubStatus) -> tuple[bool, ...]:
    """Return whether a hub is not ready, reaches no peer, and cannot list: worst first."""
    has_peer = any(link.is_up for link in status.links)
    return status.state != "ready", not has_peer, bool(status.unanswered_hubs)


@dataclass(frozen=True)
class HubConnection:
    name: str
    connection: NodeConnection

    def call(self, request: Request[R]) -> R:
        """Send a query, and retry it until the timeout while the hub is unavailable."""
        if self.connection.channel.kit.role == "agent":
            request = msgspec.structs.replace(request, hub=self.name)
        return self.connection.call(request)

    def send_change(self, request: Request[R]) -> R:
        """Send an operator's change once. The error of a retry could hide that the first attempt is pending."""
        try:
            return self.connection.channel.call(request, self.connection.timeout_seconds)
        except UnreachableError as error:
            raise UnreachableError(f"{self.name} may or may not have made the change. {error}") from error


class NetworkClient:
    """`timeout_seconds` bounds each request. Probes, which only read a node's state, have a shorter bound."""

    def __init__(self, kit: Kit, timeout_seconds: float, probe_timeout_seconds: float = PROBE_TIMEOUT_SECONDS) -> None:
        self.kit = kit
        self.settings = Settings()  # Empty with an agent's kit.
        self.site_status: SiteStatus | None = None  # None with an operator's kit.
        self.urls = dict(kit.urls)  # By member name, the URL that takes the requests for that hub.
        self._timeout_seconds = timeout_seconds
        self._probe_timeout_seconds = min(timeout_seconds, probe_timeout_seconds)
        self.discover_members()

    @classmethod
    def from_admin_kit(cls, kit_path: str | os.PathLike[str], timeout_seconds: float) -> "NetworkClient":
        return cls(load_admin_kit(kit_path), timeout_seconds)

    def discover_members(self) -> None:
        if self.kit.role == "agent":
            site_url = self.kit.get_site_url()
            status = BlockingChannel(self.kit, site_url).call(GetStatus(), self._probe_timeout_seconds)
            status = check_response_type(site_url, status, SiteStatus)
            self.site_status, self.urls = status, {link.name: site_url for link in status.links}
            return
        results, errors = probe_each(
            self.urls, lambda name: self.probe_hub(name, ListSettings()), self._probe_timeout_seconds, bool
        )
        if not results:
            name = min(errors, key=lambda name: isinstance(errors[name], UnavailableError))
            raise type(errors[name])(f"No hub in the kit can be used. {name}: {errors[name]}")
        for settings in results.values():  # Merged, because any one hub may lag behind a change of membership.
            for setting in settings:
                self.settings.apply(setting)
        self.urls = {member.name: member.url for member in self.settings.list_members()}

    def check_site_names(self, names: Iterable[str]) -> None:
        """Refuse a misspelled site, which would silently select nothing. An agent's kit knows no other sites."""
        known_names = {name for name, item in self.settings.get_all(Credential).items() if item.role == "site"}
        if self.kit.role == "operator" and (unknown_names := set(names) - known_names):
            raise NotFoundError(f"There is no site named {min(unknown_names)}. See 'replayhub site list'.")

    def probe_hub(self, name: str, request: Request[R]) -> R:
        if name not in self.urls:
            raise NotFoundError(f"There is no hub named {name}. The members are {', '.join(self.urls)}.")
        return BlockingChannel(self.kit, self.urls[name]).call(request, self._probe_timeout_seconds)

    def fetch_status(self, name: str) -> HubStatus:
        status = self.probe_hub(name, GetStatus(hub=name))
        return check_response_type(self.urls[name], status, HubStatus)

    def fetch_statuses(self) -> Outcomes[HubStatus]:
        return probe_each(self.urls, self.fetch_status, self._probe_timeout_seconds)

    def connect_to_hub(self, name: str) -> HubConnection:
        return HubConnection(name, NodeConnection(BlockingChannel(self.kit, self.urls[name]), self._timeout_seconds))

    def rank_hubs(self, excluded_name: str | None = None) -> list[HubStatus]:
        """Return at least one of the hubs that answer promptly: by their limitations, then by reachable peers."""
        statuses, errors = probe_each(
            self.urls.keys() - {excluded_name},
            self.fetch_status,
            self._probe_timeout_seconds,
            lambda status: not any(_list_limitations(status)),
        )
        if not statuses:
            raise UnavailableError(" ".join(f"{name} is unreachable. {error}" for name, error in errors.items()))
        return sorted(
            statuses.values(), key=lambda hub: (_list_limitations(hub), -sum(link.is_up for link in hub.links))
        )

    def select_ready_hub(self, name: str | None = None, *, may_be_recovering: bool = False) -> HubConnection:
        """Connect to the hub `name`, by default the best one. Raise UnavailableError if it is not ready."""
        status = self.fetch_status(name) if name else self.rank_hubs()[0]
        if not (is_serving(status) or (may_be_recovering and status.may_list)):
            raise UnavailableError(f"{'The hub is not' if name else 'No hub is'} ready: {describe_state(status)}")
        return self.connect_to_hub(status.name)
