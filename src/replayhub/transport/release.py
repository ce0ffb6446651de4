"""Nodes and operators' commands of different releases refuse each other, with an error that the caller retries.

A caller puts its release before the path, as in `/release-0.3/v1/sync`. It is not a header because 0.2 checks none, and
would execute the request. It has no such route, so it answers 404 before it reads the body.
"""

import re
from collections.abc import Callable

from replayhub.errors import NotFoundError, ReplayHubError, UnavailableError
from replayhub.transport.messages.base import API_PREFIX, MSGPACK_TYPE
from replayhub.transport.service import Principal

RELEASE = "0.3"  # The package's major and minor version. A patch release changes no message.
RELEASE_PREFIX = f"/release-{RELEASE}"
UNPREFIXED_RELEASES = "0.2 or earlier"
MISMATCH_REMEDY = "Upgrade the older one. Until then they exchange nothing, and sites queue their publications."

_PREFIXED_PATH = re.compile(rf"/release-([0-9]{{1,4}}\.[0-9]{{1,4}})({API_PREFIX}.*)", re.DOTALL)


def _create_error(server_name: str, server_release: str, caller_name: str, caller_release: str) -> UnavailableError:
    """Every release knows this error type, and retries it."""
    return UnavailableError(
        f"{server_name} runs replayhub {server_release}, but {caller_name} runs {caller_release}. {MISMATCH_REMEDY}"
    )


def split_release(path: str) -> tuple[str | None, str]:
    """Return the release in the prefix of `path`, if it has one, and the path without it."""
    match = _PREFIXED_PATH.fullmatch(path)
    return (match[1], match[2]) if match else (None, path)


def check_caller_release(principal: Principal, release: str | None, get_header: Callable[[str], str | None]) -> None:
    """Refuse a caller of another release. Agents and operators may use the documented API, which has no prefix."""
    is_earlier_command = get_header("accept") == MSGPACK_TYPE and "urllib3" in (get_header("user-agent") or "")
    is_documented_api = principal.role == "agent" or (principal.role == "operator" and not is_earlier_command)
    if release != RELEASE and (release is not None or not is_documented_api):
        caller_name = {"agent": "the agent", "operator": "the command"}.get(principal.role, principal.name)
        raise _create_error("The called node", RELEASE, caller_name, release or UNPREFIXED_RELEASES)


def translate_unknown_prefix(url: str, error: ReplayHubError) -> ReplayHubError:
    """A node that checks releases removes the prefix, so only an earlier one names it as part of an unknown route."""
    if isinstance(error, NotFoundError) and re.match(rf"There is no route \w+ '{RELEASE_PREFIX}/", str(error)):
        return _create_error(url, UNPREFIXED_RELEASES, "the caller", RELEASE)
    return error
