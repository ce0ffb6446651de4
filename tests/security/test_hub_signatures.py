"""Only the issuer key that the network's CA has certified for a hub's host signs for that hub."""

import pytest
from msgspec.structs import replace

from replayhub.deployment.certificates import create_authority, create_constrained_issuer, issue_server_certificate
from replayhub.deployment.config import NodeDirectory
from replayhub.deployment.hub_signer import IssuerSigner


def create_directory(path, host):
    authority, directory = create_authority("network"), NodeDirectory(path)
    issuer = create_constrained_issuer(authority, [host])
    path.mkdir()
    directory.ca_path.write_text(authority.certificate_pem)
    directory.certificate_path.write_text(issue_server_certificate(issuer, "hub", [host]).chain_pem)
    directory.issuer_key_path.write_text(issuer.key_pem)  # Without its certificate, as release 0.1.0 wrote it.
    return directory


@pytest.mark.parametrize("host", ["hub.example", "192.0.2.1", "[2001:db8::1]"])
def test_signature_is_valid_for_one_message_host_and_network(tmp_path, host):
    signer, foreign_signer = (IssuerSigner(create_directory(tmp_path / name, host.strip("[]"))) for name in "ab")
    url, signature = f"https://{host}:7400", signer.sign_message(b"nonce")
    assert signer.verify_signature(signature, b"nonce", url)
    assert not signer.verify_signature(signature, b"other nonce", url)
    assert not signer.verify_signature(signature, b"nonce", "https://other.example:7400")
    foreign = foreign_signer.sign_message(b"nonce")
    for invalid in (foreign, replace(signature, value=foreign.value), replace(signature, certificate=b"invalid")):
        assert not signer.verify_signature(invalid, b"nonce", url)


@pytest.mark.parametrize("is_key", [False, True])
def test_wrong_issuer_key_is_reported(tmp_path, caplog, is_key):
    directory = create_directory(tmp_path / "hub", "hub.example")
    directory.issuer_key_path.write_text(create_authority("other").key_pem if is_key else "invalid")
    assert IssuerSigner(directory).sign_message(b"nonce") is None
    assert "issuer.key is not the key" in caplog.text
