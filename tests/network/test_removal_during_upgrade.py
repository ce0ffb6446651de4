"""Commands do not rely on a hub of an earlier release for the checks that it lacks."""

import pytest

from replayhub.client.network import NetworkClient
from replayhub.client.verification import count_unreadable_without
from replayhub.deployment import membership
from replayhub.errors import ConflictError, UnavailableError
from replayhub.transport.messages.admin import RemoveHub
from tests.harness import wait_until
from tests.network.test_removal_safety import wait_for_links
from tests.security.test_command_order import mock_earlier_release


@pytest.fixture
def network(start_network, monkeypatch):
    network = start_network(4, 1)
    mock_earlier_release(monkeypatch, lambda _name: True)
    return network


@pytest.fixture
def client(network):
    return NetworkClient.from_admin_kit(network.admin_kit, 30)


def test_dead_removal_needs_an_upgraded_hub_or_the_flag(network, client):
    dead, *others = network.hubs
    dead.kill()
    wait_for_links(others, 2)

    with pytest.raises(ConflictError, match="earlier release"):
        membership.remove_hub(client, RemoveHub(dead.name, is_dead=True), 30, print)

    client.discover_members()
    assert not membership.is_removed(client, dead.name)
    membership.remove_hub(client, RemoveHub(dead.name, is_dead=True, abandon_last_copies=True), 30, print)
    assert membership.is_removed(client, dead.name)


def test_cancellation_of_a_drain_is_not_reported_as_certain(network, client):
    with pytest.raises(UnavailableError, match="earlier release"):
        membership.cancel_drain(client, network.hubs[0].name, "test")


def test_check_stop_is_refused_while_another_hub_is_recovering(network, client):
    stopping, _, recovering, offline = network.hubs
    assert count_unreadable_without(client, stopping.name, print).fault_count == 0
    offline.kill()
    recovering.kill()
    recovering.damage_database()
    network.hubs[1].kill()
    recovering.start()
    wait_until(lambda: recovering.get_status().state == "recovering")

    with pytest.raises(UnavailableError, match="earlier release"):
        count_unreadable_without(client, stopping.name, print)
