"""Adds hubs to a running network and removes them. Each operation resumes when it is repeated."""

import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from replayhub.catalog.settings import HUB_BOOTSTRAP_TYPES, Credential, HubMember, Settings
from replayhub.client.confirmation import confirm_changes
from replayhub.client.connection import Deadline
from replayhub.client.health import describe_unanswered_hubs
from replayhub.client.network import NetworkClient
from replayhub.client.ordered_changes import reserve_version
from replayhub.config_files import read_text
from replayhub.deployment.certificates import KeyPair
from replayhub.deployment.config import NodeDirectory
from replayhub.deployment.inventory import HubEntry
from replayhub.deployment.known_hubs import merge_settings
from replayhub.deployment.provision import AUTHORITY_KEY_NAME, Network, write_hub_directory, write_kit
from replayhub.errors import ConfigurationError, ConflictError, OverloadedError, UnavailableError, WaitTimeoutError
from replayhub.names import parse_address
from replayhub.store.data_directory import initialize_data_directory
from replayhub.store.disk import sync_path
from replayhub.transport.kit import load_kit
from replayhub.transport.messages.admin import AddHub, CancelDrain, ListSettings, RemoveHub
from replayhub.transport.messages.status import HubStatus
from replayhub.transport.tokens import create_token, hash_token
from replayhub.units import format_count, format_size

DRAIN_POLL_SECONDS = 0.25


def select_local_address(client: NetworkClient, network_directory: Path, name: str) -> str:
    """Return the address that `name` already has, or else the port after all others of a loopback network."""
    if member := client.settings.get(HubMember, name):
        return member.url.removeprefix("https://")
    urls = [member.url for member in client.settings.get_all(HubMember).values()]
    urls += [url for path in network_directory.glob("*/agent.toml") for url in load_kit(path).urls.values()]
    addresses = [parse_address(url.removeprefix("https://")) for url in urls]
    if any(host != "127.0.0.1" for host, _ in addresses):
        raise ConfigurationError(f"Pass --address HOST:PORT, at which sites and other hubs will reach {name}.")
    return f"127.0.0.1:{max(port for _, port in addresses) + 1}"


def add_hub(client: NetworkClient, kit_path: Path, hub: HubEntry, reason: str, *, allow_shrink: bool) -> bool:
    """Write the directory of `hub` beside the kit, and make it a member. Return False if it already was one."""
    member = client.settings.get(HubMember, hub.name)
    is_new = not (member and member.state == "active" and member.url == hub.url)
    if is_new:
        if member and member.state == "active":
            raise ConflictError(
                f"The name {hub.name} is in use at {member.url}, and a hub's address cannot change. "
                f"Add a hub with another name, and run 'replayhub hub remove {hub.name}'."
            )
        if client.settings.get(Credential, hub.name):
            raise ConflictError(f"The name {hub.name} is or was in use. Choose another one.")
        if hub.url in client.urls.values():
            raise ConflictError(f"Another hub already has the address {hub.address}.")
        # The token is durable before the network accepts it, so an interruption leaves no member that cannot start.
        directory = NodeDirectory(kit_path.parent / hub.name)
        if not directory.path.exists():
            _create_hub_directory(client, directory.path, hub)
        token_hash = hash_token(_load_token(client, directory, hub))
        request = AddHub(hub.name, hub.url, token_hash, hub.capacity and int(hub.capacity), reason, allow_shrink)
        request.version = reserve_version(client.settings, kit_path, (HubMember, hub.name))
        _send_change(client, request)
        client.urls[hub.name] = hub.url
    update_admin_kit(client, kit_path)
    return is_new


def _create_hub_directory(client: NetworkClient, path: Path, hub: HubEntry) -> None:
    """Create `path` atomically."""
    kit, token = client.kit, create_token()
    authority = KeyPair(kit.ca_certificate, read_text(path.parent / AUTHORITY_KEY_NAME))
    member, credential = hub.create_member(), Credential(name=hub.name, role="hub", token_hashes=(hash_token(token),))
    network = Network(kit.network_id, kit.ca_certificate, [*client.settings.list_settings(), member, credential])
    with tempfile.TemporaryDirectory(prefix=".", dir=path.parent) as temporary_directory:
        staged = NodeDirectory(Path(temporary_directory, hub.name))
        write_hub_directory(staged.path, network, hub, token, authority)
        initialize_data_directory(staged.data_path, needs_recovery=True)  # R12: it catches up before it answers.
        sync_path(staged.path)
        staged.path.rename(path)
    sync_path(path.parent)


def _load_token(client: NetworkClient, directory: NodeDirectory, hub: HubEntry) -> str:
    identity = directory.load_identity()
    member = Settings(identity.settings).get(HubMember, hub.name)
    if (identity.network_id, identity.name, member and member.url) != (client.kit.network_id, hub.name, hub.url):
        raise ConfigurationError(
            f"{directory.path} is not the directory of {hub.name} at {hub.address} in this network, and credentials "
            "are never overwritten. Move it elsewhere."
        )
    return directory.load_token()


def refresh_hub_directory(client: NetworkClient, directory: NodeDirectory) -> str:
    """Prepare an old copy of a member's directory for its start, and return the member's name.

    Without this, a copy that lists none of the present members neither finds them nor accepts their tokens.
    """
    identity = directory.load_identity()
    if identity.network_id != client.kit.network_id:
        raise ConfigurationError(f"{directory.path} belongs to another network than the kit.")
    if is_removed(client, identity.name):
        raise ConflictError(f"{identity.name} was removed, and cannot rejoin. Run 'replayhub hub add' with a new name.")
    if _find_status(client, identity.name):
        raise ConflictError(f"{identity.name} still answers. Stop it first: two processes must not share its name.")
    initialize_data_directory(directory.data_path, needs_recovery=True)  # R12: it catches up before it answers.
    settings = client.settings.list_settings()
    merge_settings(directory, (setting for setting in settings if isinstance(setting, HUB_BOOTSTRAP_TYPES)))
    return identity.name


def is_removed(client: NetworkClient, name: str) -> bool:
    member = client.settings.get(HubMember, name)
    return member is not None and member.state == "removed"


def check_removal(client: NetworkClient, request: RemoveHub) -> None:
    """Refuse to declare a running hub dead, even if its peers cannot reach it, or to drain one that is down."""
    is_running = _find_status(client, request.name) is not None
    if request.is_dead and is_running:
        raise ConflictError(f"{request.name} still answers. Stop it, or remove it without --dead so that it drains.")
    if not request.is_dead and not is_running:
        raise ConflictError(f"{request.name} is unreachable and cannot drain. Start it, or pass --dead if it is lost.")


def remove_hub(
    client: NetworkClient, request: RemoveHub, timeout_seconds: float, show_progress: Callable[[str], None]
) -> None:
    """Return once the hub is no member. Raise WaitTimeoutError if it drains nothing for `timeout_seconds`."""
    cancellation_count = client.settings.get_all(HubMember)[request.name].cancellation_count
    _send_change(client, request, show_progress)
    name, deadline, previous_bytes = request.name, Deadline(timeout_seconds), None
    cause = ""
    # R13: unless the hub is declared dead, a peer removes it only once it has no replica and two members hold its
    # records. So the removal, and not a count of zero replicas, is the evidence that it may be stopped.
    while not is_removed(client, name):
        member = client.settings.get_all(HubMember)[name]
        if member.state == "active" and member.cancellation_count > cancellation_count:
            raise ConflictError(f"{name} stays a member, because {member.actor} cancelled its drain: {member.reason}.")
        if not deadline.remaining_seconds:
            raise WaitTimeoutError(
                f"{name} made no progress for {timeout_seconds:g} s, and is still leaving.{cause} Keep it running, "
                "check 'replayhub status' for hubs that are full or down, and run this command again, "
                f"or 'replayhub hub cancel-drain {name}'."
            )
        if not request.is_dead and (status := _find_status(client, name)):
            remainder = f"{format_count(status.replica_count, 'replica')} ({format_size(status.replica_bytes)})"
            cause = f" {describe_unanswered_hubs(status)}" if status.unanswered_hubs else ""
            show_progress(f"Draining {name}: {remainder} left{'.' if cause else ''}{cause}")
            if status.replica_bytes != previous_bytes:
                deadline, previous_bytes = Deadline(timeout_seconds), status.replica_bytes
        time.sleep(DRAIN_POLL_SECONDS)
        client.discover_members()


def cancel_drain(client: NetworkClient, name: str, reason: str) -> None:
    if is_removed(client, name):
        raise ConflictError(f"{name} is already removed. Run 'replayhub hub add' with a new name.")
    if _find_status(client, name) is None:
        raise ConflictError(f"{name} is unreachable, and only a hub itself can cancel its drain. Start it.")
    client.connect_to_hub(name).send_change(CancelDrain(reason))


def confirm_member(client: NetworkClient, name: str) -> None:
    """Q2: raise UnavailableError unless a majority stores the present state of the member `name`."""
    client.discover_members()
    member = client.settings.get(HubMember, name)
    for hub in client.rank_hubs(excluded_name=name):
        if Settings(client.probe_hub(hub.name, ListSettings())).get(HubMember, name) == member:
            return confirm_changes(client.connect_to_hub(hub.name))
    raise UnavailableError(f"The change is in effect, not confirmed. No other hub that stores it for {name} answers.")


def update_admin_kit(client: NetworkClient, kit_path: Path) -> None:
    """Store the present members in the kit, so that it still works once all of the original hubs are replaced."""
    if client.urls != client.kit.urls:
        write_kit(kit_path.resolve(), msgspec.structs.replace(client.kit, urls=client.urls))


def _send_change(
    client: NetworkClient, request: AddHub | RemoveHub, show_progress: Callable[[str], None] = lambda _message: None
) -> None:
    """R12: the hub need not be ready, because a recovering hub may be waiting for this very change."""
    hub = client.rank_hubs(excluded_name=request.name)[0]
    if not any(link.is_up for link in hub.links) and len(client.fetch_statuses().results) == 1:
        raise UnavailableError(
            f"Only {hub.name} answers, and a change needs two hubs. Nothing was changed. Start another member. "
            "If its host is lost, prepare a copy of its directory with 'replayhub hub refresh'."
        )
    while True:
        try:
            client.connect_to_hub(hub.name).send_change(request)
        except OverloadedError as error:  # Nothing is changed yet, and the next request continues the hub's checks.
            show_progress(str(error))
            time.sleep(DRAIN_POLL_SECONDS)
        else:
            return


def _find_status(client: NetworkClient, name: str) -> HubStatus | None:
    try:
        status = client.fetch_status(name)
    except (UnavailableError, ConfigurationError):  # The latter is a server without this network's certificate.
        return None
    return status if status.name == name else None
