"""A kit: the one file with which an agent or an operator connects."""

import os
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from replayhub.config_files import load_toml
from replayhub.names import Name
from replayhub.transport.messages.base import NodeUrl


class Kit(msgspec.Struct, frozen=True, kw_only=True):
    version: Literal[1]
    role: Literal["agent", "operator"]
    network_id: str
    token: Annotated[str, msgspec.Meta(pattern=r"\A[!-~]+\Z")]
    ca_certificate: Annotated[str, msgspec.Meta(min_length=1)]  # If empty, `ssl` would trust the host's roots.
    memory_map: bool = True  # An agent maps the site's files if it can open them. Otherwise it uses HTTPS.
    urls: Annotated[dict[Name, NodeUrl], msgspec.Meta(min_length=1)]  # By name: the agent's site, or the hubs.

    def __repr__(self) -> str:
        return f"Kit(role={self.role!r}, urls={self.urls!r})"

    def get_site_url(self) -> str:
        """Return the one URL in an agent's kit."""
        return next(iter(self.urls.values()))


def load_kit(path: str | os.PathLike[str]) -> Kit:
    return load_toml(Path(path).expanduser(), Kit)
