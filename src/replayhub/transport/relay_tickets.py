"""Tickets: short-lived bearer tokens that a hub creates for one site, with the key of one relay process.

No hub and no other relay accepts a ticket. Its lifetime starts at an announcement of the relay and runs on the relay's
monotonic clock, so a relay that reaches no hub refuses every site once TICKET_LIFETIME_SECONDS have passed.
"""

import hmac
import re

from blake3 import blake3

from replayhub.errors import AuthenticationError

TICKET_LIFETIME_SECONDS = 45.0

_TICKET_PATTERN = re.compile(r"rhr1_([!-~]+)/([0-9]{1,18})/[0-9a-f]{64}")


def create_ticket(key: bytes, site_name: str, uptime_seconds: int) -> str:
    claim = f"rhr1_{site_name}/{uptime_seconds}"
    return f"{claim}/{blake3(claim.encode(), key=key).hexdigest()}"


def verify_ticket(key: bytes, ticket: str, uptime_seconds: float) -> str:
    """Return the name of the ticket's site."""
    match = _TICKET_PATTERN.fullmatch(ticket)
    if not (match and hmac.compare_digest(ticket, create_ticket(key, match[1], int(match[2])))):
        raise AuthenticationError("The token is no ticket for this relay process. Request one from a hub.")
    if uptime_seconds >= int(match[2]) + TICKET_LIFETIME_SECONDS:
        raise AuthenticationError(f"The ticket of {match[1]} has expired. Request a new one from a hub.")
    return match[1]
