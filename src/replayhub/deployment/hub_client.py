"""How a node's process reaches hubs: whom it trusts, through which proxy, and with which token."""

import ssl
from dataclasses import dataclass, field
from pathlib import Path

from pyreqwest.client import Client

from replayhub.config_files import read_text
from replayhub.errors import ConfigurationError
from replayhub.transport.client import HttpsChannel, create_client
from replayhub.transport.proxy_url import check_proxy_variables


def create_hub_client(ca_certificate: str, proxy_url: str | None = None, ca_bundle: Path | None = None) -> Client:
    bundle_pem = read_text(ca_bundle) if ca_bundle else ""
    if ca_bundle and ssl.PEM_HEADER not in bundle_pem:
        raise ConfigurationError(f"The ca_bundle {ca_bundle} has no certificate. Export it in PEM (Base-64) format.")
    if not proxy_url:
        check_proxy_variables()
    try:
        return create_client(ca_certificate + bundle_pem, proxy_url)
    except ValueError:
        # The cause is dropped because it can quote the proxy's password.
        raise ConfigurationError(
            "proxy_url must be a URL such as http://USER:PASSWORD@HOST:PORT, and ca_bundle a PEM file."
        ) from None


@dataclass
class HubDialer:
    client: Client
    token: str = field(repr=False)  # Open channels use a new value from their next request.

    def create_channel(self, url: str) -> HttpsChannel:
        return HttpsChannel(self.client, url, lambda: self.token)
