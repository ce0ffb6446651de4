"""The files of a node's directory."""

import re
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec

from replayhub.catalog.settings import AnySetting
from replayhub.config_files import Duration, Rate, Size, read_text, write_private_file
from replayhub.errors import ConfigurationError
from replayhub.names import Name

PARENT_PIPE_VARIABLE = "REPLAYHUB_STOP_ON_STDIN_CLOSE"
"""Set by a supervisor that holds the node's standard input, so that the node does not outlive it."""


class HubConfig(msgspec.Struct, kw_only=True):
    """`hub.toml`. None selects the default in `HubOptions`."""

    listen: str
    storage_cap: Size | None = None
    repair_delay: Duration | None = None
    cache_size: Size | None = None
    scrub_rate: Rate | None = None
    scrub_interval: Duration | None = None
    accept_expired_tokens: bool | None = None


class SiteConfig(msgspec.Struct, kw_only=True):
    """`site.toml`. None selects the default in `SiteOptions`."""

    listen: str
    preferred_hub: Name | None = None
    cache_size: Size | None = None
    memory_cache_size: Size | None = None
    outbox_size: Size | None = None
    download_rate_limit: Rate | None = None
    upload_rate_limit: Rate | None = None
    prefetch_tasks: list[Name] | None = None
    proxy_url: str | None = None
    ca_bundle: str | None = None
    export_schemas: str | None = None
    relay_listen: str | None = None
    relay_rate_limit: Rate | None = None


class NodeIdentity(msgspec.Struct, kw_only=True):
    """`node.json`, which provisioning writes and nobody edits."""

    version: Literal[1] = 1
    network_id: str
    name: Name
    settings: list[AnySetting]  # What the node knows of the network before its first sync.
    first_token_expiry_time: float  # The catalog has the expiry of every later token.


@dataclass(frozen=True)
class NodeDirectory:
    path: Path

    @property
    def identity_path(self) -> Path:
        return self.path / "node.json"

    @property
    def token_path(self) -> Path:
        return self.path / "token"

    @property
    def metrics_token_path(self) -> Path:
        return self.path / "metrics.token"

    @property
    def ca_path(self) -> Path:
        return self.path / "ca.pem"

    @property
    def certificate_path(self) -> Path:
        return self.path / "tls.pem"

    @property
    def key_path(self) -> Path:
        return self.path / "tls.key"

    @property
    def relay_certificate_path(self) -> Path:
        return self.path / "relay-tls.pem"

    @property
    def relay_key_path(self) -> Path:
        return self.path / "relay-tls.key"

    @property
    def issuer_key_path(self) -> Path:
        return self.path / "issuer.key"

    @property
    def next_token_path(self) -> Path:
        return self.path / "token.next"

    @property
    def agent_kit_path(self) -> Path:
        return self.path / "agent.toml"

    @property
    def agent_token_hash_path(self) -> Path:
        return self.path / "agent-token.hash"

    @property
    def egress_log_path(self) -> Path:
        return self.path / "egress.jsonl"

    @property
    def traffic_path(self) -> Path:
        return self.path / "traffic.db"

    @property
    def data_path(self) -> Path:
        return self.path / "data"

    def check_files(self) -> None:
        for path in (self.identity_path, self.token_path, self.ca_path, self.certificate_path, self.key_path):
            if not path.exists():
                raise ConfigurationError(
                    f"{path} is missing. Copy the node's whole directory, or restore this file from a backup."
                )

    def load_token(self) -> str:
        return read_text(self.token_path).strip()

    def load_agent_token_hash(self) -> str:
        token_hash = read_text(self.agent_token_hash_path).strip()
        if not re.fullmatch("[0-9a-f]{64}", token_hash):
            raise ConfigurationError(f"{self.agent_token_hash_path} is damaged. Run 'replayhub kit reissue'.")
        return token_hash

    def load_identity(self) -> NodeIdentity:
        try:
            return msgspec.json.decode(read_text(self.identity_path), type=NodeIdentity)
        except msgspec.DecodeError as error:
            raise ConfigurationError(f"{self.identity_path} is damaged: {error}. Restore it from a copy.") from error

    def write_identity(self, identity: NodeIdentity) -> None:
        write_private_file(self.identity_path, msgspec.json.format(msgspec.json.encode(identity).decode()))
