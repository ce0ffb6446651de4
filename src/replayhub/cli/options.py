"""Parameter types and options that several commands share."""

import datetime
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import click

from replayhub.errors import InvalidRequestError
from replayhub.names import validate_address, validate_name
from replayhub.transport.messages.base import DEFAULT_REASON, MAX_TEXT_LENGTH, normalize_reason
from replayhub.units import parse_duration

F = TypeVar("F", bound=Callable[..., Any])

REQUEST_TIMEOUT_SECONDS = 30.0  # For the requests that --timeout does not govern.


class ParsedType(click.ParamType):  # type: ignore[type-arg]  # Not subscriptable in Click 8.2.
    """Converts a parameter with `parse`, whose InvalidRequestError becomes a usage error."""

    def __init__(self, name: str, parse: Callable[[str], object]) -> None:
        self.name = name
        self._parse = parse

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> object:
        try:
            return self._parse(value) if isinstance(value, str) else value
        except InvalidRequestError as error:
            self.fail(str(error), param, ctx)


def create_name_type(kind: str) -> ParsedType:
    return ParsedType("name", lambda text: validate_name(text, kind))


def _parse_timeout(text: str) -> float:
    seconds = parse_duration(f"{text}s" if re.fullmatch(r"[0-9.]+", text) else text)
    if not 0 < seconds <= parse_duration("365d"):
        raise InvalidRequestError(f"Expected more than 0s and at most 365d, got {text!r}.")
    return seconds


def parse_timestamp(text: str) -> float:
    """Return the Unix time of an ISO 8601 date or time. Without an offset it is UTC, as in `replayhub list`."""
    try:
        timestamp = datetime.datetime.fromisoformat(text)
    except ValueError:
        raise InvalidRequestError(f"Invalid time {text!r:.100}: write 2026-03-01 or 2026-03-01T14:30+01:00.") from None
    return timestamp.replace(tzinfo=timestamp.tzinfo or datetime.UTC).timestamp()


def _parse_reason(text: str) -> str:
    if not text.strip() or len(text) > MAX_TEXT_LENGTH:
        raise InvalidRequestError(f"Expected 1 to {MAX_TEXT_LENGTH} characters of text.")
    return normalize_reason(text)


FILE = click.Path(dir_okay=False, path_type=Path)
DIRECTORY = click.Path(file_okay=False, path_type=Path)
ADDRESS = ParsedType("host:port", validate_address)
TIME = ParsedType("time", parse_timestamp)
DURATION = ParsedType("duration", parse_duration)
TIMEOUT = ParsedType("duration", _parse_timeout)
REASON = ParsedType("text", _parse_reason)


def _create_kit_option(file_names: str) -> Callable[[F], F]:
    description = f"The {file_names} with which to connect."
    return click.option(
        "--kit", "kit_path", type=FILE, required=True, envvar="REPLAYHUB_KIT", show_envvar=True, help=description
    )


kit_option = _create_kit_option("admin.toml or agent.toml")
admin_kit_option = _create_kit_option("admin.toml")
agent_kit_option = _create_kit_option("agent.toml")
agent_option = click.option(
    "--agent", "agent_name", type=create_name_type("agent"), required=True, help="The agent's name at its site."
)
hub_option = click.option(
    "--hub", "hub_name", type=create_name_type("hub"), help="The hub to ask. The default is any ready hub."
)
tasks_option = click.option(
    "--task", "tasks", type=create_name_type("task"), multiple=True, help="Select only this task. Repeatable."
)
sites_option = click.option(
    "--site", "sites", type=create_name_type("site"), multiple=True, help="Select only this site. Repeatable."
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON, one object per line.")
reason_option = click.option("--reason", type=REASON, default=DEFAULT_REASON, help="Recorded with the change.")
yes_option = click.option("--yes", "-y", "is_confirmed", is_flag=True, help="Do not ask for confirmation.")
allow_shrink_option = click.option(
    "--allow-shrink", is_flag=True, help="Proceed even if a storage cap will prune segments as a result."
)


def create_timeout_option(default: str, subject: str) -> Callable[[F], F]:
    description = f"How long to wait for {subject}."
    return click.option(
        "--timeout", "timeout_seconds", type=TIMEOUT, default=default, show_default=True, help=description
    )


def check_time_range(since: float | None, until: float | None) -> None:
    if since is not None and until is not None and since >= until:
        raise click.UsageError("--since must be earlier than --until.")
