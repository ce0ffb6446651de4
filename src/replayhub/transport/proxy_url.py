"""Selects the proxy for nodes and commands. The HTTP libraries, which disagree on every detail, read no variable."""

import base64
import contextlib
import ipaddress
import os
import re
import urllib.parse
from typing import NamedTuple

from replayhub.errors import ConfigurationError

PROXY_VARIABLES = ("HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy")  # The first that is not empty applies.
NO_PROXY_VARIABLES = ("NO_PROXY", "no_proxy")
PROXY_LOOPBACK = "<-loopback>"  # As in Chromium, this entry of NO_PROXY ends the exemption of _LOOPBACK_HOSTS.

_LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")
_URL_PATTERN = re.compile(
    r"(?:(?P<scheme>https?)://)?(?:(?P<credentials>[^\s/?#]*)@)?"
    r"(?P<host>(?a:[\w.-]+)|\[[0-9a-f:.]+\])(?::(?P<port>[0-9]{1,5}))?/*",
    re.IGNORECASE,
)


class Proxy(NamedTuple):
    url: str  # Without credentials, which a library could misread or print.
    authorization: str | None  # The value of the Proxy-Authorization header.


def resolve_proxy_url(node_url: str, configured_url: str | None = None) -> str | None:
    """Return the URL of the proxy through which to reach `node_url`, or None for a direct connection."""
    return None if not configured_url and _is_exempt(node_url) else get_proxy_url(configured_url)


def get_proxy_url(configured_url: str | None = None) -> str | None:
    """Return `configured_url`, or else the value of a proxy variable. Raise ConfigurationError if it is malformed."""
    for name, url in [("proxy_url", configured_url), *((name, os.environ.get(name)) for name in PROXY_VARIABLES)]:
        if url:
            parse_proxy_url(url, name)
            return url
    return None


def parse_proxy_url(url: str, setting_name: str = "proxy_url") -> Proxy:
    """As in curl, the scheme defaults to http. The credentials end at the last `@`, and may be percent-encoded."""
    match = _URL_PATTERN.fullmatch(url)
    if not match or not 0 < int(match["port"] or 1) < 2**16:
        raise ConfigurationError(
            f"{setting_name} must be a URL such as http://USER:PASSWORD@HOST:PORT, with the password percent-encoded."
        )
    authorization = None
    if match["credentials"]:
        user, _, password = urllib.parse.unquote_to_bytes(os.fsencode(match["credentials"])).partition(b":")
        authorization = "Basic " + base64.b64encode(user + b":" + password).decode()
    address = ":".join(filter(None, match.group("host", "port")))
    return Proxy(f"{match['scheme'] or 'http'}://{address}".lower(), authorization)


def _is_exempt(node_url: str) -> bool:
    """An entry of NO_PROXY is `*`, a domain with its subdomains, `HOST:PORT`, an IP address or a CIDR range."""
    parts = urllib.parse.urlsplit(node_url)
    host = parts.hostname or ""
    no_proxy = next(filter(None, map(os.environ.get, NO_PROXY_VARIABLES)), "")
    entries = no_proxy.lower().replace(",", " ").split()
    if "*" in entries or parts.netloc.lower() in entries or (host in _LOOPBACK_HOSTS and PROXY_LOOPBACK not in entries):
        return True
    try:
        address = ipaddress.ip_address(host)
    except ValueError:
        return any(f".{host}".endswith("." + entry.lstrip("*.")) for entry in entries)
    for entry in entries:
        with contextlib.suppress(ValueError):
            if address in ipaddress.ip_network(entry.strip("[]"), strict=False):
                return True
    return False
