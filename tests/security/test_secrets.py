"""Where secrets are stored, and what certificates prove."""

import contextlib
import re
import ssl
import stat

import pytest

from replayhub.deployment import certificates
from tests.harness import publish_saved, run_cli
from tests.harness.access import invite_site, start_joined_site

SECRET_PATTERN = re.compile(rb"rh1_[\w-]{43}|rhjoin1_[\w-]+|BEGIN PRIVATE KEY-----[^-]+")
LOCAL_HOSTS = ["localhost", "127.0.0.1"]


def test_each_secret_is_in_one_private_file_and_in_no_log_or_catalog(start_network):
    network = start_network(2, 1)
    start_joined_site(network, invite_site(network, "st-marys"), "st-marys")
    publish_saved(network.open_agent("learner", "st-marys"))
    outputs = [network.run_admin_cli(name, "--json", expected_exit_code=None).stdout for name in ("status", "audit")]
    for node in network.nodes.values():
        node.stop()

    paths = [path for path in network.directory.rglob("*") if path.is_file()]
    found = [(secret, path) for path in paths for secret in SECRET_PATTERN.findall(path.read_bytes())]

    expected_names = ["admin.toml", "ca.key", "site-1/agent.toml", "st-marys/agent.toml"]
    expected_names += [f"{node}/{name}" for node in network.nodes for name in ("token", "tls.key", "issuer.key")]
    assert sorted(str(path.relative_to(network.directory)) for _, path in found) == sorted(expected_names)
    assert len(dict(found)) == len(found), "Two files hold the same secret."
    assert {stat.S_IMODE(path.stat().st_mode) for _, path in found} == {0o600}
    assert not SECRET_PATTERN.search("".join(outputs).encode())


@pytest.mark.parametrize("value", ['"http://user:hunter2@[invalid"', "http://user:hunter2@127.0.0.1", '["hunter2"]'])
def test_error_for_an_invalid_proxy_url_omits_its_password(create_network, value):
    config_path = create_network(2, 1).sites[0].config_path
    config_path.write_text(f"{config_path.read_text()}proxy_url = {value}\n")

    error = run_cli("site", "serve", config_path, expected_exit_code=1).stderr

    assert "site.toml" in error
    assert "hunter2" not in error


def complete_strict_handshake(tmp_path, authority, server, host):
    """Verify `server` in memory, with the flags that are the default from Python 3.13."""
    (tmp_path / "server.pem").write_text(server.chain_pem + server.key_pem)
    server_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    server_context.load_cert_chain(tmp_path / "server.pem")
    client_context = ssl.create_default_context(cadata=authority.certificate_pem)
    client_context.verify_flags |= ssl.VERIFY_X509_STRICT | ssl.VERIFY_X509_PARTIAL_CHAIN
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server, server_hostname=host)
    for side in (client, server_context.wrap_bio(to_server, to_client, server_side=True)) * 2:
        with contextlib.suppress(ssl.SSLWantReadError):
            side.do_handshake()
    return client.getpeercert()


@pytest.mark.parametrize("role", ["hub", "site"])
@pytest.mark.parametrize("host", ["north.example.org", "192.0.2.1", "2001:db8::1"])
def test_new_and_renewed_certificates_pass_strict_verification(tmp_path, role, host):
    authority, hosts = certificates.create_authority("network"), [host, *LOCAL_HOSTS]
    issuer = certificates.create_constrained_issuer(authority, hosts) if role == "hub" else authority
    server = certificates.issue_server_certificate(issuer, "north", hosts)
    renewed = server._replace(chain_pem=certificates.renew_server_certificate(server.chain_pem, server.issuer_key_pem))

    assert all(complete_strict_handshake(tmp_path, authority, item, host) for item in (server, renewed))


@pytest.mark.parametrize("other_host", ["south.example.org", "192.0.2.2", "2001:db8::2"])
def test_issuer_of_a_hub_cannot_certify_another_host(tmp_path, other_host):
    authority = certificates.create_authority("network")
    issuer = certificates.create_constrained_issuer(authority, ["north.example.org", *LOCAL_HOSTS])
    server = certificates.issue_server_certificate(issuer, "south", [other_host])

    with pytest.raises(ssl.SSLCertVerificationError, match="permitted subtree"):
        complete_strict_handshake(tmp_path, authority, server, other_host)
