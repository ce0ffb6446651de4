"""Replaces the token in an operator's or an agent's kit."""

import contextlib
from pathlib import Path

import msgspec

from replayhub.client.network import HubConnection, NetworkClient
from replayhub.config_files import read_text, write_private_file
from replayhub.deployment.certificates import renew_server_certificate
from replayhub.deployment.config import NodeDirectory
from replayhub.deployment.provision import list_certificate_hosts, write_kit
from replayhub.errors import AuthenticationError, UnavailableError
from replayhub.transport.kit import load_kit
from replayhub.transport.messages.access import ReplaceOperatorToken
from replayhub.transport.tokens import create_token, hash_token


def reissue_operator_kit(kit_path: Path, reason: str, timeout_seconds: float) -> HubConnection:
    """Return the hub that made the change. Resumes when it is repeated.

    The new kit is durable before the old one is void, so one of them always works.
    """
    kit_path = kit_path.resolve()
    next_path = kit_path.with_name(f"{kit_path.name}.next")
    if not (next_path.exists() and _is_accepted(next_path, timeout_seconds)):
        client = NetworkClient.from_admin_kit(kit_path, timeout_seconds)
        token = load_kit(next_path).token if next_path.exists() else create_token()
        write_kit(next_path, msgspec.structs.replace(client.kit, token=token, urls=client.urls))
        client.select_ready_hub().send_change(ReplaceOperatorToken(hash_token(token), reason, is_provisional=True))
    next_path.replace(kit_path)
    return _confirm_replacement(kit_path, reason, timeout_seconds)


def _confirm_replacement(kit_path: Path, reason: str, timeout_seconds: float) -> HubConnection:
    """Only a token that is in `kit_path` is confirmed, so the token of an abandoned attempt never prevails over it."""
    try:
        client = NetworkClient.from_admin_kit(kit_path, timeout_seconds)
        hub = client.select_ready_hub()
        hub.send_change(ReplaceOperatorToken(hash_token(client.kit.token), reason))
    except UnavailableError as error:
        raise UnavailableError(
            f"{kit_path} has a new token, which is not confirmed. Run the command again with this file. {error}"
        ) from error
    return hub


def _is_accepted(kit_path: Path, timeout_seconds: float) -> bool:
    with contextlib.suppress(AuthenticationError):
        NetworkClient.from_admin_kit(kit_path, timeout_seconds)
        return True
    return False


def reissue_agent_kit(directory: NodeDirectory, address: str | None = None) -> None:
    """A running site loads the new hash and certificate by itself. After an interruption, repeat the call."""
    kit = msgspec.structs.replace(load_kit(directory.agent_kit_path), token=create_token())
    if address:
        chain_pem, issuer_key_pem = read_text(directory.certificate_path), read_text(directory.issuer_key_path)
        chain_pem = renew_server_certificate(chain_pem, issuer_key_pem, list_certificate_hosts(address))
        write_private_file(directory.certificate_path, chain_pem)
        kit = msgspec.structs.replace(kit, urls=dict.fromkeys(kit.urls, f"https://{address}"))
    write_private_file(directory.agent_token_hash_path, hash_token(kit.token))
    write_kit(directory.agent_kit_path, kit)
