"""An operator's likely mistakes get a cause and a remedy, and the remedy works."""

import json

import pytest

from replayhub.client.diagnosis import explain_failure
from replayhub.deployment.config import NodeDirectory
from tests.harness import publish_saved, run_cli, wait_until
from tests.harness.access import run_join


def test_serve_names_a_wrong_role_key_or_file(create_network):
    network = create_network(2, 1)
    hub, site = network.hubs[0], network.sites[0]

    def get_error(role, node):
        return run_cli(role, "serve", node.config_path, expected_exit_code=1).stderr

    assert "site-1 is a site" in get_error("hub", site)
    assert "hub-1 is a hub" in get_error("site", hub)
    hub.update_config(listen="https://north:443")
    assert "hub.toml, key 'listen'" in get_error("hub", hub)
    hub.config_path.write_text("")
    assert "lacks the required key 'listen'" in get_error("hub", hub)
    (site.directory / "token").unlink()
    assert "token is missing. Copy the node's whole directory" in get_error("site", site)


@pytest.mark.parametrize("arguments", [["list"], ["prune", "--dry-run"]])
def test_misspelled_site_is_refused(shared_network, arguments):
    shared_network.run_admin_cli(*arguments, "--site", "site-1")
    result = shared_network.run_admin_cli(*arguments, "--site", "site1", expected_exit_code=1)
    assert "no site named site1" in result.stderr


def test_refresh_refuses_a_running_hub_a_site_and_another_network(shared_network, create_network):
    for node, expected_message in [
        (shared_network.hubs[0], "still answers"),
        (shared_network.sites[0], "no hub named"),
        (create_network(2, 0).hubs[0], "another network"),
    ]:
        result = shared_network.run_admin_cli("hub", "refresh", node.directory, expected_exit_code=1)
        assert expected_message in result.stderr


def test_last_running_hub_records_no_change_of_membership(start_network):
    network = start_network(2, 0)
    survivor, lost_hub = network.hubs
    lost_hub.wipe_data()
    wait_until(lambda: not survivor.get_status().links[0].is_up)

    assert "hub refresh" in network.run_admin_cli("hub", "add", "east", expected_exit_code=1).stderr
    assert survivor.get_status().pending_record_count == 0
    assert "hub-2 is unreachable" in network.run_admin_cli("hub", "wait", "--timeout", 0.1, expected_exit_code=1).stdout

    network.run_admin_cli("hub", "refresh", lost_hub.directory)
    lost_hub.restart()


def test_site_gets_a_new_address_and_the_present_hubs(start_network):
    network = start_network(2, 1)
    site, address = network.sites[0], network.allocate_address().replace("127.0.0.1", "127.0.0.2")
    site.wipe_data()
    identity_path = NodeDirectory(site.directory).identity_path
    identity_path.write_text(json.dumps(json.loads(identity_path.read_text()) | {"settings": []}))

    code = network.run_admin_cli("site", "reissue", site.name, "--yes").stdout
    assert "kit reissue --address" in run_join(network, code, site.name, "--address", address).stderr
    run_cli("kit", "reissue", "--kit", network.get_agent_kit(), "--address", address, "--yes")
    site.restart("--rebuild", "--listen", address)

    network.wait_until_listed(publish_saved(network.open_agent("writer")), network.hubs)


def test_suspended_site_is_shown_as_such(start_network):
    network = start_network(2, 1)
    network.run_admin_cli("site", "suspend", "site-1")
    wait_until(lambda: "site-1  suspended" in network.run_admin_cli("status").stdout)
    assert "site resume" in network.run_admin_cli("doctor").stdout


def test_recovering_hub_is_not_diagnosed_as_a_firewall():
    assert explain_failure("error", "site-1 to hub-1", "hub-1 is recovering, and has yet to catch up.").check == "state"
