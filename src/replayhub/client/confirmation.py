"""Q2: a change takes effect on two hubs, and a command succeeds only once a majority has stored it."""

from replayhub.client.network import HubConnection
from replayhub.errors import UnavailableError
from replayhub.transport.messages.quorum import ConfirmChanges

CONFIRMATION_TIMEOUT_SECONDS = 20.0  # Above the longest wait of the hub, so that its answer names the absent hubs.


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
