"""Issues TLS certificates that pass strict X.509 verification."""

import datetime
import ipaddress
from typing import NamedTuple, cast

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

AUTHORITY_LIFETIME = datetime.timedelta(days=20 * 365)
SERVER_LIFETIME = datetime.timedelta(days=825)
CLOCK_TOLERANCE = datetime.timedelta(days=30)


class KeyPair(NamedTuple):
    certificate_pem: str
    key_pem: str


def create_authority(name: str) -> KeyPair:
    key = ec.generate_private_key(ec.SECP256R1())
    builder = _create_builder(name, key, AUTHORITY_LIFETIME, is_authority=True)
    return _sign_certificate(builder, key, _create_name(name), key)


def issue_server_certificate(authority: KeyPair, name: str, hosts: list[str]) -> KeyPair:
    key = ec.generate_private_key(ec.SECP256R1())
    builder = (
        _create_builder(name, key, SERVER_LIFETIME, is_authority=False)
        .add_extension(x509.SubjectAlternativeName(map(_create_host_name, dict.fromkeys(hosts))), critical=False)
        .add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH]), critical=False)
    )
    issuer = x509.load_pem_x509_certificate(authority.certificate_pem.encode()).subject
    issuer_key = serialization.load_pem_private_key(authority.key_pem.encode(), password=None)
    return _sign_certificate(builder, key, issuer, cast("ec.EllipticCurvePrivateKey", issuer_key))


def _create_name(name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name)])


def _create_host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _create_builder(
    name: str, key: ec.EllipticCurvePrivateKey, lifetime: datetime.timedelta, *, is_authority: bool
) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    key_usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(_create_name(name))
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - CLOCK_TOLERANCE)
        .not_valid_after(now + lifetime)
        .add_extension(x509.BasicConstraints(ca=is_authority, path_length=None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _sign_certificate(
    builder: x509.CertificateBuilder,
    key: ec.EllipticCurvePrivateKey,
    issuer: x509.Name,
    issuer_key: ec.EllipticCurvePrivateKey,
) -> KeyPair:
    key_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key())
    builder = builder.issuer_name(issuer).add_extension(key_identifier, critical=False)
    pem = serialization.Encoding.PEM
    key_pem = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    return KeyPair(builder.sign(issuer_key, hashes.SHA256()).public_bytes(pem).decode(), key_pem.decode())
