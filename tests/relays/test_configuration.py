"""A site relays only if both the operator and the hospital agree."""

import json
import re
import socket

import pytest

from replayhub.deployment.inventory import create_local_inventory
from replayhub.errors import ConfigurationError
from replayhub.names import parse_address
from tests.deployment.test_proxies import is_listening
from tests.harness import run_cli, wait_until
from tests.harness.access import invite_site, run_join, start_joined_site
from tests.relays.helpers import exchange_until_relayed, list_relays


def list_relay_findings(kit_path):
    findings = json.loads(run_cli("doctor", "--kit", kit_path, "--json", expected_exit_code=None).stdout)["findings"]
    return [(item["level"], item["detail"]) for item in findings if item["check"] == "relay"]


def reissue_site(network, site, *options):
    code = network.run_admin_cli("site", "reissue", site.name, "--yes", *options).stdout.strip()
    run_join(network, code, site.name)


def test_relay_needs_the_grant_of_the_operator_and_the_key_of_the_hospital(start_network):
    network = start_network(2, 2)
    address, user = network.allocate_address(), network.sites[1]
    relay = start_joined_site(network, invite_site(network, "depot", "--relay-address", address), "depot")
    assert not is_listening(address) and not list_relays(network, user)
    assert (
        json.loads(network.run_admin_cli("site", "list", "--json").stdout.splitlines()[0])["relay_address"] == address
    )

    relay.update_config(relay_listen=address, relay_rate_limit="500 Mbit/s")
    relay.restart()
    exchange_until_relayed(network.open_agent("publisher"), network.open_agent("learner", "site-2"), user)
    assert [(entry.address, entry.weight) for entry in wait_until(lambda: list_relays(network, user))] == [
        (address, 0.5)
    ]
    wait_until(lambda: list_relay_findings(network.get_agent_kit("site-2")) == [("ok", "It reaches the relays depot.")])

    wait_until(lambda: re.search(rf"^depot +{address} ", network.run_admin_cli("status").stdout, re.MULTILINE))

    reissue_site(network, relay)
    wait_until(lambda: list_relays(network, user))

    reissue_site(network, relay, "--no-relay")
    wait_until(lambda: not (is_listening(address) or list_relays(network, user) or user.get_status().relay.links))
    wait_until(lambda: relay.get_status().relay.address is None)
    [(level, detail)] = list_relay_findings(network.get_agent_kit("depot"))
    assert level == "warning" and "relay_listen" in detail


@pytest.mark.parametrize("is_in_use", [False, True])
def test_unusable_relay_listen_prevents_the_start(create_network, is_in_use):
    network = create_network(2, 1)
    address, [site] = network.allocate_address(), network.sites
    site.update_config(relay_listen=address if is_in_use else "7500")
    with socket.create_server(parse_address(address)):
        assert "'relay_listen'" in run_cli("site", "serve", site.config_path, expected_exit_code=1).stderr


def test_site_runs_while_it_cannot_write_the_certificate_of_its_relay(create_network):
    network = create_network(2, 1, relay_count=1)
    [site] = network.sites
    (obstacle := site.directory / "relay-tls.key").mkdir()
    network.start_nodes()
    wait_until(lambda: "A disk operation failed" in site.log_path.read_text())
    obstacle.rmdir()
    wait_until(lambda: site.get_status().relay.address)


def test_inventory_refuses_a_relay_at_the_address_of_a_hub():
    inventory = create_local_inventory(2, 1)
    inventory.sites[0].relay_address = inventory.hubs[0].address
    with pytest.raises(ConfigurationError, match="Make it unique"):
        inventory.validate_nodes()
