"""What a node's process tells its supervisor, its load balancer and its log."""

import json
import signal
import ssl
import urllib.request

from replayhub.cli.output import format_json
from replayhub.deployment import certificates
from tests.harness import wait_until
from tests.harness.access import is_token_accepted


def test_node_answers_head_requests_after_sighup(shared_network):
    for node in (shared_network.hubs[0], shared_network.sites[0]):
        node.process.send_signal(signal.SIGHUP)
        context = ssl.create_default_context(cadata=node.channel.kit.ca_certificate)
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        for path in ("/healthz", "/readyz"):
            with opener.open(urllib.request.Request(node.channel.url + path, method="HEAD")) as response:
                assert response.status == 200


def test_refused_tokens_are_logged_at_a_bounded_rate(shared_network):
    hub = shared_network.hubs[1]
    assert not any(is_token_accepted(hub, "mistyped") for _ in range(100))
    assert wait_until(lambda: hub.log_path.read_text().count("Refused a request from 127.0.0.1")) < 10
    assert "mistyped" not in hub.log_path.read_text()


def test_json_output_escapes_control_characters():
    text = "é\x1b\x7f\x9b\u202e\U000e0001"
    assert format_json(text).isprintable()
    assert json.loads(format_json(text)) == text


def test_chain_expires_with_its_issuer(monkeypatch):
    monkeypatch.setattr(certificates, "AUTHORITY_LIFETIME", certificates.SERVER_LIFETIME / 2)
    issuer = certificates.create_authority("issuer")
    chain_pem = certificates.issue_server_certificate(issuer, "site", ["localhost"]).chain_pem
    assert certificates.get_chain_expiry_time(chain_pem) == certificates.get_expiry_time(issuer.certificate_pem)
