"""Q2: a change takes effect on two hubs, and a command succeeds only once a majority has stored it."""

import time
from pathlib import Path

from replayhub.client.connection import Deadline, NodeConnection
from replayhub.client.network import HubConnection
from replayhub.errors import AuthenticationError, ReplayHubError, UnavailableError
from replayhub.transport.messages.quorum import ConfirmChanges
from replayhub.transport.messages.safety import ConfirmReport

CONFIRMATION_TIMEOUT_SECONDS = 20.0  # Above the longest wait of the hub, so that its answer names the absent hubs.
TOKEN_LOAD_TIMEOUT_SECONDS = 10.0  # A running site looks for a new agent token every 2 s.
TOKEN_POLL_SECONDS = 0.1
UNCONFIRMED_REPORT_NOTE = (
    "The change is in effect, not confirmed. Until the site has reached a majority of the hubs, a restore of its disk "
    "can undo it."
)


def confirm_agent_token(kit_path: Path) -> bool:
    """Return whether the site has loaded the new token in `kit_path`, and a majority stores the old one as replaced."""
    connection = NodeConnection.from_agent_kit(kit_path, CONFIRMATION_TIMEOUT_SECONDS)
    deadline = Deadline(TOKEN_LOAD_TIMEOUT_SECONDS)
    while deadline.remaining_seconds:
        try:
            return connection.channel.call(ConfirmReport(), CONFIRMATION_TIMEOUT_SECONDS).is_confirmed
        except AuthenticationError:
            time.sleep(TOKEN_POLL_SECONDS)
        except ReplayHubError:  # The site is stopped, or does not listen at the kit's address yet.
            break
    return False


def attempt_confirmation(hub: HubConnection) -> str | None:
    """Return None once a majority stores every prune and setting in effect at `hub`, or else a message."""
    try:
        if not (names := hub.connection.channel.call(ConfirmChanges(), CONFIRMATION_TIMEOUT_SECONDS)):
            return None
        cause = f"These hubs are down, starting or cut off from {hub.name}: {', '.join(names)}."
    except UnavailableError as error:
        cause = str(error)
    return (
        f"The change is in effect, not confirmed. {cause} It spreads when they return. Until a majority of the hubs "
        "stores it, a hub that loses its disk can forget it."
    )


def confirm_changes(hub: HubConnection) -> None:
    if message := attempt_confirmation(hub):
        raise UnavailableError(message)
