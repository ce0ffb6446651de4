"""Validates a proxy's URL. Given an invalid one, pyreqwest connects directly, and urllib3 prints its password."""

import contextlib
import os
import re
import urllib.parse

from replayhub.errors import ConfigurationError

# pyreqwest ignores a proxy variable that has any other character, such as a space or a trailing newline.
_URL_PATTERN = re.compile(r"https?://([\w.~%!$&'()*+,;=:@-]*@)?([\w.-]+|\[[0-9A-Fa-f:.]+\])(:[0-9]+)?/*", re.ASCII)


def check_proxy_variables() -> None:
    """Raise ConfigurationError if a variable that selects the proxy for HTTPS is malformed."""
    for names in (("HTTPS_PROXY", "https_proxy"), ("ALL_PROXY", "all_proxy")):
        values = {name: value for name in names if (value := os.environ.get(name))}
        for name, value in values.items():
            if not _URL_PATTERN.fullmatch(normalize_proxy_url(value, name)):
                raise _create_url_error(name)
        if values:
            return


def normalize_proxy_url(text: str, setting_name: str) -> str:
    """Return `text` with a scheme, which defaults to http as in curl."""
    url = text if "://" in text else f"http://{text}"
    with contextlib.suppress(ValueError):
        parts = urllib.parse.urlsplit(url)
        has_suffix = parts.path.strip("/") or parts.query or parts.fragment
        if parts.scheme in {"http", "https"} and parts.hostname and parts.port != 0 and not has_suffix:
            return url
    raise _create_url_error(setting_name)


def _create_url_error(setting_name: str) -> ConfigurationError:
    return ConfigurationError(
        f"{setting_name} must be a URL such as http://USER:PASSWORD@HOST:PORT, with the password percent-encoded."
    )
