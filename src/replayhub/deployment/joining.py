"""Join codes: an operator creates one, and a hospital builds its site's directory from it."""

import asyncio
import base64
import contextlib
import os
import tempfile
import zlib
from pathlib import Path

import msgspec

from replayhub.catalog.settings import Credential
from replayhub.client.network import NetworkClient
from replayhub.client.ordered_changes import fetch_settings_survey, send_ordered_change
from replayhub.config_files import load_toml, read_text, write_private_file
from replayhub.deployment.config import NodeDirectory, SiteConfig
from replayhub.deployment.hub_client import HubDialer
from replayhub.deployment.inventory import SiteEntry
from replayhub.deployment.known_hubs import merge_settings
from replayhub.deployment.provision import Network, write_site_directory
from replayhub.errors import ConfigurationError, InvalidRequestError, UnavailableError
from replayhub.names import Name
from replayhub.store.data_directory import initialize_data_directory
from replayhub.store.disk import sync_path
from replayhub.transport.kit import load_kit
from replayhub.transport.messages.access import InviteSite, JoinSite
from replayhub.transport.messages.base import NodeUrl
from replayhub.transport.tokens import create_token, hash_token

CODE_PREFIX = "rhjoin1_"
MAX_CODE_LENGTH = 4096
CA_BUNDLE_NAME = "ca-bundle.pem"


class JoinCode(msgspec.Struct, frozen=True, array_like=True):
    """It carries the network's CA certificate, so even the first connection is verified."""

    network_id: str
    site_name: Name
    hub_url: NodeUrl
    ca_certificate: str
    token: str

    def __repr__(self) -> str:
        return f"JoinCode(site_name={self.site_name!r}, hub_url={self.hub_url!r})"


def encode_join_code(code: JoinCode) -> str:
    return CODE_PREFIX + base64.urlsafe_b64encode(zlib.compress(msgspec.msgpack.encode(code))).decode().rstrip("=")


def decode_join_code(text: str) -> JoinCode:
    text = "".join(text.removeprefix("\N{BYTE ORDER MARK}").split())  # Mail programs wrap long lines.
    if not text.startswith(CODE_PREFIX) or len(text) > MAX_CODE_LENGTH:
        raise InvalidRequestError(
            f"A join code starts with {CODE_PREFIX} and has at most {MAX_CODE_LENGTH} characters. Save it as UTF-8."
        )
    try:
        packed = zlib.decompress(base64.urlsafe_b64decode(text.removeprefix(CODE_PREFIX) + "=="))
        return msgspec.msgpack.decode(packed, type=JoinCode)
    except (ValueError, zlib.error) as error:
        raise InvalidRequestError("The join code is incomplete or altered. Copy all of it again.") from error


def invite_site(
    client: NetworkClient, kit_path: Path, request: InviteSite, hub_name: str | None
) -> tuple[JoinCode, float]:
    """Send `request` with the hash of a new token. Return the join code and its expiry time."""
    hub, token, kit = client.select_ready_hub(hub_name), create_token(), client.kit
    if request.should_keep_cursors:
        _check_credential_is_current(client, hub.name, request.name)
    request = msgspec.structs.replace(request, token_hash=hash_token(token))
    expiry_time = send_ordered_change(client, kit_path, hub, request, (Credential, request.name))
    return JoinCode(kit.network_id, request.name, client.urls[hub.name], kit.ca_certificate, token), expiry_time


def _check_credential_is_current(client: NetworkClient, hub_name: str, site_name: str) -> None:
    """`hub_name` trusts the reports of the token that it knows, which may precede the latest reissue or join."""
    survey = fetch_settings_survey(client)
    if survey.by_hub.keys() <= {hub_name}:  # A recovery reads all hubs but one, so it reads one of any two.
        raise UnavailableError(f"--keep-cursors needs two hubs, but only {hub_name} answers. Nothing was changed.")
    if hub_name in survey.by_hub and not survey.has_winning_record(hub_name, (Credential, site_name)):
        raise UnavailableError(
            f"{hub_name} lacks the latest reissue or join of {site_name}. Nothing was changed. "
            "Run the command again later."
        )
    if not survey.is_complete or hub_name not in survey.by_hub:
        raise UnavailableError(
            f"--keep-cursors needs all hubs but one, including {hub_name}. Unreachable, not ready or not yet "
            f"caught up with every hub: {', '.join(survey.unverified_names)}. Nothing was changed."
        )


def join_network(code: JoinCode, path: Path, site: SiteEntry, proxy_url: str | None, ca_bundle: Path | None) -> None:
    """Build a site's directory in `path`, or replace its token and hubs if it exists. Resumes when repeated."""
    directory, config_path = NodeDirectory(path), path / "site.toml"
    if directory.identity_path.exists():
        identity = directory.load_identity()
        if (identity.network_id, identity.name) != (code.network_id, code.site_name):
            raise ConfigurationError(f"{path} belongs to another node than {code.site_name}. Use a new directory.")
    if is_complete := config_path.exists():
        config = load_toml(config_path, SiteConfig)
        proxy_url = proxy_url or config.proxy_url
        ca_bundle = ca_bundle or (path / config.ca_bundle if config.ca_bundle else None)
    dialer = HubDialer(code.ca_certificate, code.token, proxy_url, ca_bundle)
    # The token is durable before a hub accepts it, so after an interruption the same code works again, but only here.
    pending_path = path / f"token.join-{hash_token(code.token)[:16]}"
    if not pending_path.exists():
        path.mkdir(mode=0o755, parents=True, exist_ok=True)
        write_private_file(pending_path, create_token())
    token = read_text(pending_path)
    members = asyncio.run(dialer.create_channel(code.hub_url).call(JoinSite(hash_token(token))))
    if is_complete:
        merge_settings(directory, members)
    else:
        if ca_bundle:
            write_private_file(path / CA_BUNDLE_NAME, read_text(ca_bundle))
        config_keys = {"proxy_url": proxy_url, "ca_bundle": CA_BUNDLE_NAME if ca_bundle else None}
        _complete_directory(path, Network(code.network_id, code.ca_certificate, members), site, token, config_keys)
    directory.next_token_path.unlink(missing_ok=True)  # It may have leaked with the token that is being replaced.
    owner_id = (directory.token_path if directory.token_path.exists() else path).stat().st_uid
    with contextlib.suppress(OSError):  # The node must be able to read a token that root has created.
        os.chown(pending_path, owner_id, -1, follow_symlinks=False)
    pending_path.replace(directory.token_path)
    sync_path(path)


def list_unapplied_options(
    path: Path, address: str | None, listen: str | None, proxy_url: str | None, ca_bundle: Path | None
) -> list[str]:
    """Return a warning for each option of `site join` that differs from the configuration in `path`."""
    config, kit_path = load_toml(path / "site.toml", SiteConfig), NodeDirectory(path).agent_kit_path
    is_applied = {
        "listen": listen in {None, config.listen},
        "proxy_url": proxy_url in {None, config.proxy_url},
        "ca_bundle": not ca_bundle or (config.ca_bundle and read_text(ca_bundle) == read_text(path / config.ca_bundle)),
    }
    warnings = [f"{path / 'site.toml'} keeps its {key}. Edit it there." for key in is_applied if not is_applied[key]]
    if address and f"https://{address}" not in load_kit(kit_path).urls.values():
        warnings.append(f"{kit_path} keeps its address. Change it with 'replayhub kit reissue --address'.")
    return warnings


def _complete_directory(
    path: Path, network: Network, site: SiteEntry, token: str, config_keys: dict[str, str | None]
) -> None:
    # Q6: this name may have served agents from another disk, so the node asks the hubs before it serves any.
    initialize_data_directory(NodeDirectory(path).data_path, needs_recovery=True)
    with tempfile.TemporaryDirectory(prefix=".", dir=path) as temporary_directory:
        staged_path = Path(temporary_directory, "site")
        write_site_directory(staged_path, network, site, token, config_keys)
        for file_path in sorted(staged_path.iterdir(), key=lambda file_path: file_path.name == "site.toml"):
            file_path.replace(path / file_path.name)  # site.toml is last: it marks the directory as complete.
