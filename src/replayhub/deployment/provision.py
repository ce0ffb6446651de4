"""Writes the credentials and configuration of a network, one self-contained directory for each node."""

import secrets
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
import tomli_w

from replayhub.catalog.settings import AnySetting, Credential, HubMember, Role, VoterSet
from replayhub.config_files import write_private_file
from replayhub.deployment.certificates import (
    KeyPair,
    ServerCredentials,
    create_authority,
    create_constrained_issuer,
    issue_server_certificate,
)
from replayhub.deployment.config import NodeDirectory, NodeIdentity
from replayhub.deployment.inventory import HubEntry, Inventory, SiteEntry, derive_listen_address
from replayhub.errors import ConfigurationError
from replayhub.names import parse_address
from replayhub.store.data_directory import initialize_data_directory
from replayhub.transport.kit import Kit
from replayhub.transport.tokens import TOKEN_LIFETIME_SECONDS, create_token, hash_token

OPERATOR_NAME = "admin"
ADMIN_KIT_NAME = "admin.toml"
AUTHORITY_KEY_NAME = "ca.key"


@dataclass(frozen=True)
class Network:
    """What a new node is told of its network."""

    id: str
    ca_certificate: str
    settings: Sequence[AnySetting]


def provision_network(directory: Path, inventory: Inventory) -> None:
    inventory.validate_nodes()
    roles: dict[str, Role] = {hub.name: "hub" for hub in inventory.hubs}
    roles.update((site.name, "site") for site in inventory.sites)
    if reserved_names := roles.keys() & {OPERATOR_NAME, ADMIN_KIT_NAME, AUTHORITY_KEY_NAME}:
        raise ConfigurationError(f"The node name {min(reserved_names)!r} is reserved. Choose another one.")
    for name in (ADMIN_KIT_NAME, AUTHORITY_KEY_NAME, *roles):
        if (path := directory / name).exists():
            raise ConfigurationError(f"{path} exists, and credentials are never overwritten. Use a new directory.")
    roles[OPERATOR_NAME] = "operator"
    tokens = {name: create_token() for name in roles}
    members = [hub.create_member() for hub in inventory.hubs]
    expiry_time = time.time() + TOKEN_LIFETIME_SECONDS
    relay_addresses = {site.name: site.relay_address for site in inventory.sites}
    credentials = [
        Credential(
            name=name,
            role=role,
            token_hashes=(hash_token(tokens[name]),),
            expiry_time=None if role == "operator" else expiry_time,
            relay_address=relay_addresses.get(name),
        )
        for name, role in roles.items()
    ]
    network_id = secrets.token_hex(8)
    authority = create_authority(f"replayhub network {network_id}")
    network = Network(network_id, authority.certificate_pem, [*members, VoterSet.create_first(members), *credentials])

    directory.mkdir(mode=0o755, parents=True, exist_ok=True)
    write_private_file(directory / AUTHORITY_KEY_NAME, authority.key_pem)
    kit = Kit(
        version=1,
        role="operator",
        network_id=network_id,
        token=tokens[OPERATOR_NAME],
        ca_certificate=authority.certificate_pem,
        urls={member.name: member.url for member in members},
    )
    write_kit(directory / ADMIN_KIT_NAME, kit)
    for hub in inventory.hubs:
        write_hub_directory(directory / hub.name, network, hub, tokens[hub.name], authority)
    for index, site in enumerate(inventory.sites):
        entry = msgspec.structs.replace(site, preferred_hub=site.preferred_hub or members[index % len(members)].name)
        write_site_directory(directory / site.name, network, entry, tokens[site.name])
    for node in (*inventory.hubs, *inventory.sites):
        initialize_data_directory(NodeDirectory(directory / node.name).data_path)


def write_kit(path: Path, kit: Kit) -> None:
    """Omit the default `memory_map`, so that a user can add that key without duplicating it."""
    fields = {key: value for key, value in msgspec.structs.asdict(kit).items() if (key, value) != ("memory_map", True)}
    write_private_file(path, "# This file holds a secret token.\n" + tomli_w.dumps(fields, multiline_strings=True))


def write_hub_directory(path: Path, network: Network, hub: HubEntry, token: str, authority: KeyPair) -> None:
    identity = _create_identity(network.id, hub.name, network.settings)
    hosts = list_certificate_hosts(hub.address)
    server = issue_server_certificate(create_constrained_issuer(authority, hosts), hub.name, hosts)
    _write_credentials(path, identity, token, network.ca_certificate, server)
    write_private_file(path / "hub.toml", tomli_w.dumps({"listen": hub.get_listen_address()}))


def write_site_directory(
    path: Path, network: Network, site: SiteEntry, token: str, config_keys: Mapping[str, str | None] | None = None
) -> None:
    # Only this site's agents trust this authority, so the site's certificate cannot be used to pose as a hub.
    authority = create_authority(f"replayhub site {secrets.token_hex(8)}")
    kit = Kit(
        version=1,
        role="agent",
        network_id=network.id,
        token=create_token(),
        ca_certificate=authority.certificate_pem,
        urls={site.name: site.url},
    )
    members = [setting for setting in network.settings if isinstance(setting, HubMember)]
    identity = _create_identity(network.id, site.name, members)
    server = issue_server_certificate(authority, site.name, list_certificate_hosts(site.address))
    _write_credentials(path, identity, token, network.ca_certificate, server)
    write_private_file(NodeDirectory(path).agent_token_hash_path, hash_token(kit.token))
    write_kit(NodeDirectory(path).agent_kit_path, kit)
    config = {
        "listen": site.get_listen_address(),
        "preferred_hub": site.preferred_hub,
        "relay_listen": site.relay_address and derive_listen_address(site.relay_address),
        **(config_keys or {}),
    }
    write_private_file(path / "site.toml", tomli_w.dumps({key: value for key, value in config.items() if value}))


def _create_identity(network_id: str, name: str, settings: Sequence[AnySetting]) -> NodeIdentity:
    expiry_time = time.time() + TOKEN_LIFETIME_SECONDS
    return NodeIdentity(network_id=network_id, name=name, settings=list(settings), first_token_expiry_time=expiry_time)


def list_certificate_hosts(address: str) -> list[str]:
    return [parse_address(address)[0], "localhost", "127.0.0.1"]


def _write_credentials(
    path: Path, identity: NodeIdentity, token: str, ca_certificate: str, server: ServerCredentials
) -> None:
    directory = NodeDirectory(path)
    path.mkdir(mode=0o755, parents=True)  # Under any umask, the agents' group cannot replace the credentials.
    directory.write_identity(identity)
    write_private_file(directory.token_path, token)
    write_private_file(directory.ca_path, ca_certificate)
    write_private_file(directory.certificate_path, server.chain_pem)
    write_private_file(directory.issuer_key_path, server.issuer_key_pem)
    write_private_file(directory.key_path, server.key_pem)
