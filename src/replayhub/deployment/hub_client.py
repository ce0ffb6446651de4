"""How a node's process reaches hubs and relays: whom it trusts, through which proxy, and with which token."""

import ssl
from collections.abc import Callable
from pathlib import Path

from pyreqwest.exceptions import PyreqwestError

from replayhub.config_files import read_text
from replayhub.errors import ConfigurationError, InvalidRequestError
from replayhub.transport.client import HttpsChannel, create_client
from replayhub.transport.proxy_url import get_proxy_url, resolve_proxy_url


class HubDialer:
    def __init__(
        self, ca_certificate: str, token: str, proxy_url: str | None = None, ca_bundle: Path | None = None
    ) -> None:
        self.token = token  # Open channels use a new value from their next request.
        self._proxy_url = proxy_url
        bundle_pem = read_text(ca_bundle) if ca_bundle else ""
        if ca_bundle and ssl.PEM_HEADER not in bundle_pem:
            raise ConfigurationError(
                f"The ca_bundle {ca_bundle} has no certificate. Export it in PEM (Base-64) format."
            )
        try:
            self._clients = {  # By the URL of the proxy: one for uploads, and one for all else.
                url: [create_client(ca_certificate + bundle_pem, url) for _ in range(2)]
                for url in {None, get_proxy_url(proxy_url)}
            }
        except ValueError as error:
            raise ConfigurationError(
                "proxy_url must be a URL such as http://USER:PASSWORD@HOST:PORT, and ca_bundle a PEM file."
            ) from error

    def create_channel(self, url: str, token: str | None = None) -> HttpsChannel:
        """Without `token`, the channel uses the node's current one."""
        upload_client, client = self._clients[resolve_proxy_url(url, self._proxy_url)]
        return HttpsChannel(client, url, lambda: token or self.token, upload_client)

    def create_relay_channel(self, url: str, certificate: str, get_ticket: Callable[[], str]) -> HttpsChannel:
        """The channel has a client of its own, so it never sees the node's token, and no hub's channel trusts it."""
        try:
            return HttpsChannel(create_client(certificate, resolve_proxy_url(url, self._proxy_url)), url, get_ticket)
        except (ValueError, PyreqwestError) as error:
            raise InvalidRequestError(f"The certificate or the address of {url} is invalid: {error}.") from error
