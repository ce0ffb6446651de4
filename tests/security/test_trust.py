"""A node sends its token only to a server that the network's CA or `ca_bundle` certifies."""

import pytest

from replayhub.deployment.certificates import create_authority, issue_server_certificate
from tests.harness import wait_until


@pytest.mark.parametrize("hub_count", [2, 3])
def test_site_ignores_the_root_certificates_of_its_host(create_network, tmp_path, hub_count):
    network, authority = create_network(hub_count, 1), create_authority("Public CA")
    hub, site = network.hubs[0], network.sites[0]
    server = issue_server_certificate(authority, hub.name, ["127.0.0.1"])
    (hub.directory / "tls.pem").write_text(server.chain_pem)
    (hub.directory / "tls.key").write_text(server.key_pem)
    root_path = tmp_path / "roots" / "public.pem"
    root_path.parent.mkdir()
    root_path.write_text(authority.certificate_pem)
    site.environment = {"SSL_CERT_FILE": str(root_path), "SSL_CERT_DIR": str(root_path.parent)}
    for node in network.nodes.values():
        node.start()

    wait_until(lambda: "neither the network's CA nor ca_bundle" in (site.get_status().links[0].error or ""))
    assert "UnknownIssuer" not in site.log_path.read_text()

    site.update_config(ca_bundle=str(root_path))
    site.restart()
    wait_until(lambda: site.get_status().links[0].is_up)
