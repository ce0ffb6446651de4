"""Validates a proxy's URL. Given an invalid one, pyreqwest connects directly, and urllib3 prints its password."""

import contextlib
import urllib.parse

from replayhub.errors import ConfigurationError


def normalize_proxy_url(text: str, setting_name: str) -> str:
    """Return `text` with a scheme, which defaults to http as in curl."""
    url = text if "://" in text else f"http://{text}"
    with contextlib.suppress(ValueError):
        parts = urllib.parse.urlsplit(url)
        has_suffix = parts.path.strip("/") or parts.query or parts.fragment
        if parts.scheme in {"http", "https"} and parts.hostname and parts.port != 0 and not has_suffix:
            return url
    raise ConfigurationError(
        f"{setting_name} must be a URL such as http://USER:PASSWORD@HOST:PORT, with the password percent-encoded."
    )
