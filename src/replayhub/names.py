"""The syntax of the identifiers and addresses that appear in paths, URLs, headers and logs."""

import contextlib
import re
from typing import Annotated
from urllib.parse import urlsplit

import msgspec

from replayhub.errors import InvalidRequestError

MAX_NAME_LENGTH = 64
NAME_RULE = f"1 to {MAX_NAME_LENGTH} ASCII letters, digits, '.', '_' or '-', starting with a letter or digit"

NAME_PATTERN = re.compile(rf"\A[A-Za-z0-9][A-Za-z0-9._-]{{0,{MAX_NAME_LENGTH - 1}}}\Z")
_SEGMENT_ID_PATTERN = re.compile(r"\A[0-9a-f]{64}\Z")
_ADDRESS_PATTERN = re.compile(r"[A-Za-z0-9._:\[\]-]+")

Name = Annotated[str, msgspec.Meta(pattern=NAME_PATTERN.pattern)]
SegmentId = Annotated[str, msgspec.Meta(pattern=_SEGMENT_ID_PATTERN.pattern)]

UNKNOWN_NAME = "unknown"  # The site and agent of a file that was found without its metadata.
REPAIR_AGENT = "replayhub-repair"  # Marks a site's upload of a cached copy, which any site may have published.


def is_publisher(site: str, agent: str) -> bool:
    """Return whether `site` and `agent` come from a publication, rather than from an adoption or a repair."""
    return (site, agent) != (UNKNOWN_NAME, UNKNOWN_NAME) and agent != REPAIR_AGENT


def validate_name(name: object, kind: str) -> str:
    """Return `name` if it is a valid name for a `kind`, such as "task", "agent", "site" or "hub"."""
    if not isinstance(name, str) or not NAME_PATTERN.match(name):
        raise InvalidRequestError(f"Invalid {kind} name {name!r:.100}: use {NAME_RULE}.")
    return str.__str__(name)  # A plain string, also for an enum member or a NumPy string.


def is_segment_id(text: str) -> bool:
    return bool(_SEGMENT_ID_PATTERN.match(text))


def validate_segment_id(segment_id: object) -> str:
    """Return `segment_id` if it has the syntax of a segment ID."""
    if not isinstance(segment_id, str) or not is_segment_id(segment_id):
        raise InvalidRequestError(f"Invalid segment ID {segment_id!r:.100}: expected 64 lowercase hexadecimal digits.")
    return str.__str__(segment_id)


def parse_address(address: str) -> tuple[str, int]:
    """Return the host and port of "HOST:PORT" or "[IPV6]:PORT"."""
    with contextlib.suppress(ValueError):
        parts = urlsplit(f"//{address}")
        if parts.hostname and parts.port and parts.netloc == address:
            parts.hostname.encode("idna")  # As in `getaddrinfo`, an empty or oversized label raises UnicodeError.
            return parts.hostname, parts.port
    raise InvalidRequestError(f"Invalid address {address!r:.100}: expected HOST:PORT, as in 0.0.0.0:7400.")


def validate_address(address: str) -> str:
    """Return `address` if it is a HOST:PORT that can also appear in a URL and a certificate."""
    if parse_address(address)[0].endswith("."):
        raise InvalidRequestError(f"Invalid address {address!r:.100}: write the host name without its trailing dot.")
    if not _ADDRESS_PATTERN.fullmatch(address):
        raise InvalidRequestError(f"Invalid address {address!r:.100}: write HOST:PORT with an ASCII host name.")
    return address
