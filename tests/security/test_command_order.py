"""The commands order their changes themselves, whatever the hubs have missed and whatever their clocks read."""

from replayhub.catalog.settings import Credential, SchemaPolicy, Settings
from replayhub.transport.kit import load_kit
from replayhub.transport.messages.admin import ListSettings
from tests.harness import wait_until
from tests.harness.access import create_channel, is_token_accepted, read_token, run_join


def test_later_commands_win_at_hubs_that_missed_the_earlier_ones(create_network):
    network = create_network(4, 2)
    first_hubs, second_hubs = network.hubs[:2], network.hubs[2:]

    def start_hubs(hubs):
        for hub in hubs:
            hub.start()
        wait_until(lambda: all(hub.get_status().state == "ready" for hub in hubs))

    for hub in first_hubs:
        hub.set_clock_offset(86_400)
    start_hubs(first_hubs)
    run_join(network, network.run_admin_cli("site", "reissue", "site-1", "--yes").stdout, "site-1")
    network.run_admin_cli("site", "resume", "site-2", "--reason", "the longer reason")
    network.run_admin_cli("schema", "policy", "optional", "--reason", "the longer reason")
    network.run_admin_cli("site", "add", "first-marker")
    for hub in first_hubs:
        hub.kill()
    start_hubs(second_hubs)
    network.run_admin_cli("site", "reissue", "site-1", "--yes")
    network.run_admin_cli("site", "suspend", "site-2")
    network.run_admin_cli("schema", "policy", "required")
    network.run_admin_cli("site", "add", "second-marker")
    start_hubs(first_hubs)

    for hub in network.hubs:
        wait_until(lambda hub=hub: sum("marker" in item.name for item in hub.channel.call(ListSettings())) == 2)
        settings = Settings(hub.channel.call(ListSettings()))
        assert settings.get(SchemaPolicy, "network").is_required
        assert settings.get_access_state("site-2") == "suspended"
        assert not is_token_accepted(hub, read_token(network.sites[0]))


def test_kit_reissue_confirms_its_token(start_network):
    network = start_network(2, 0)
    network.run_admin_cli("kit", "reissue", "--yes")
    settings = Settings(create_channel(network.hubs[0], load_kit(network.admin_kit).token).call(ListSettings()))
    assert not settings.get(Credential, "admin").succession.is_provisional
    assert "operator reissue request" in network.run_admin_cli("audit").stdout
