"""A node never bypasses the proxy that its environment names."""

import pytest

from replayhub.errors import ConfigurationError
from replayhub.transport.proxy_url import check_proxy_variables
from tests.harness import wait_until

VARIABLE_NAMES = ["HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy"]
MALFORMED_URLS = ["http://", "ftp://127.0.0.1", " http://127.0.0.1", "http://127.0.0.1\n", "http://a:b c@127.0.0.1"]


@pytest.mark.parametrize("name", VARIABLE_NAMES)
def test_only_a_well_formed_variable_is_accepted(monkeypatch, name):
    for other_name in VARIABLE_NAMES:
        monkeypatch.delenv(other_name, raising=False)
    for url in ("127.0.0.1:3128", "http://user:p%40ss@proxy.test:3128/", "https://[::1]:3128"):
        monkeypatch.setenv(name, url)
        check_proxy_variables()
    for url in MALFORMED_URLS:
        monkeypatch.setenv(name, url)
        with pytest.raises(ConfigurationError, match=name):
            check_proxy_variables()


def test_node_with_a_malformed_variable_does_not_start(create_network):
    network = create_network(2, 1)
    for node in (network.hubs[0], network.sites[0]):
        node.start(environment={"HTTPS_PROXY": f"http://user:secret word@{network.allocate_address()}"})
        wait_until(lambda node=node: not node.is_running)
        assert "HTTPS_PROXY must be a URL" in node.log_path.read_text()
        assert "secret" not in node.log_path.read_text()
