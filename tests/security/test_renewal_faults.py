"""Neither a wrong clock nor a wrong key makes a renewal do lasting damage."""

import pytest

from replayhub.catalog.settings import RenewedToken
from replayhub.deployment.certificates import create_authority
from replayhub.deployment.config import NodeDirectory
from replayhub.errors import LimitExceededError
from replayhub.hub.sites.credential_requests import MAX_UNEXPIRED_TOKEN_COUNT
from replayhub.transport.messages.access import RenewToken
from replayhub.transport.messages.admin import ListSettings
from replayhub.transport.tokens import hash_token
from tests.harness import publish_saved, run_cli, wait_until
from tests.harness.access import read_token
from tests.security.test_renewal import start_after_days, wait_until_renewed


def test_site_whose_clock_jumps_ahead_backs_off_and_keeps_saving(start_network):
    network = start_network(2, 1)
    site, old_token = network.sites[0], read_token(network.sites[0])
    start_after_days([site], 1000)
    wait_until(lambda: "Check the nodes' clocks" in site.log_path.read_text())

    def list_renewal_times():
        return sorted(
            item.time for item in network.hubs[0].channel.call(ListSettings()) if isinstance(item, RenewedToken)
        )

    wait_until(lambda: len(list_renewal_times()) >= 3)
    times = list_renewal_times()
    assert times[2] - times[0] >= 10
    assert read_token(site) == old_token
    publish_saved(network.open_agent("writer"))


def test_site_that_has_used_up_its_tokens_renews_on_schedule(start_network):
    network = start_network(2, 1)
    channel = network.create_site_channel(network.sites[0], network.hubs[0])
    for index in range(MAX_UNEXPIRED_TOKEN_COUNT):
        channel.call(RenewToken(hash_token(str(index))))
    with pytest.raises(LimitExceededError):
        channel.call(RenewToken(hash_token("excess")))

    start_after_days(network.nodes.values(), 100)
    wait_until_renewed(network.sites, 100)


def test_wrong_issuer_key_overwrites_nothing(create_network):
    network = create_network(2, 1)
    site, directory = network.sites[0], NodeDirectory(network.sites[0].directory)
    paths = directory.certificate_path, directory.agent_kit_path, directory.agent_token_hash_path
    expected_texts, issuer_key = [path.read_text() for path in paths], directory.issuer_key_path.read_text()
    directory.issuer_key_path.write_text(create_authority("other").key_pem)

    start_after_days([site], 100)
    wait_until(lambda: "issuer.key is not" in site.log_path.read_text())
    options = "--kit", directory.agent_kit_path, "--address", network.allocate_address(), "--yes"
    assert "issuer.key is not" in run_cli("kit", "reissue", *options, expected_exit_code=None).stderr
    assert [path.read_text() for path in paths] == expected_texts

    directory.issuer_key_path.write_text(issuer_key)
    wait_until(lambda: "Loaded a renewed TLS certificate" in site.log_path.read_text())
