"""Another server at the address of a dead hub is not that hub."""

import pytest

from replayhub.client.network import NetworkClient
from replayhub.deployment.membership import check_removal
from replayhub.errors import ConflictError
from replayhub.transport.messages.admin import RemoveHub


@pytest.mark.parametrize("is_foreign", [False, True])
def test_other_server_does_not_count_as_the_running_hub(shared_network, start_network, is_foreign):
    client = NetworkClient.from_admin_kit(shared_network.admin_kit, 60)
    client.urls["hub-2"] = (start_network(2, 1) if is_foreign else shared_network).hubs[0].channel.url

    check_removal(client, RemoveHub("hub-2", is_dead=True))
    with pytest.raises(ConflictError, match="unreachable"):
        check_removal(client, RemoveHub("hub-2"))
