"""Issues TLS certificates that pass strict X.509 verification."""

import contextlib
import datetime
import ipaddress
import time
from collections.abc import Iterable
from typing import NamedTuple, cast

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from replayhub.errors import ConfigurationError

AUTHORITY_LIFETIME = datetime.timedelta(days=20 * 365)
SERVER_LIFETIME = datetime.timedelta(days=825)
CLOCK_TOLERANCE = datetime.timedelta(days=30)

_PEM = serialization.Encoding.PEM


class KeyPair(NamedTuple):
    certificate_pem: str
    key_pem: str


class ServerCredentials(NamedTuple):
    chain_pem: str  # The server's certificate, then its issuer's.
    key_pem: str
    issuer_key_pem: str  # The key, then its certificate, so that a hub can sign whatever its `tls.pem` holds.


def create_authority(name: str) -> KeyPair:
    key, subject = ec.generate_private_key(ec.SECP256R1()), _create_name(name)
    builder = _create_builder(subject, key.public_key(), is_authority=True)
    return KeyPair(_sign_certificate(builder, subject, _encode_key(key)), _encode_key(key))


def create_constrained_issuer(authority: KeyPair, hosts: list[str]) -> KeyPair:
    """Return an intermediate authority that can certify only `hosts`, so that a hub can renew its own certificate."""
    key = ec.generate_private_key(ec.SECP256R1())
    subtrees = list(map(create_host_constraint, dict.fromkeys(hosts)))
    builder = _create_builder(_create_name("replayhub hub issuer"), key.public_key(), is_authority=True)
    builder = builder.add_extension(x509.NameConstraints(subtrees, None), critical=True)
    return KeyPair(_sign_certificate(builder, _get_subject(authority), authority.key_pem), _encode_key(key))


def create_host_constraint(host: str) -> x509.GeneralName:
    name = _create_host_name(host)
    return x509.IPAddress(ipaddress.ip_network(name.value)) if isinstance(name, x509.IPAddress) else name


def issue_server_certificate(issuer: KeyPair, name: str, hosts: list[str]) -> ServerCredentials:
    key = ec.generate_private_key(ec.SECP256R1())
    builder = _create_builder(_create_name(name), key.public_key(), is_authority=False)
    builder = _add_server_extensions(builder, map(_create_host_name, dict.fromkeys(hosts)))
    certificate_pem = _sign_certificate(builder, _get_subject(issuer), issuer.key_pem)
    issuer_key_pem = issuer.key_pem + issuer.certificate_pem
    return ServerCredentials(certificate_pem + issuer.certificate_pem, _encode_key(key), issuer_key_pem)


def renew_server_certificate(chain_pem: str, issuer_key_pem: str, hosts: list[str] | None = None) -> str:
    """Return a chain for the same key with a later expiry, and for `hosts` if given.

    The start is kept, in case this clock runs ahead.
    """
    old, issuer = x509.load_pem_x509_certificates(chain_pem.encode())
    _check_issuer_key(issuer, issuer_key_pem)
    public_key = cast("ec.EllipticCurvePublicKey", old.public_key())
    builder = _create_builder(old.subject, public_key, is_authority=False, start_time=old.not_valid_before_utc)
    old_names = old.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    builder = _add_server_extensions(builder, map(_create_host_name, dict.fromkeys(hosts)) if hosts else old_names)
    return _sign_certificate(builder, issuer.subject, issuer_key_pem) + issuer.public_bytes(_PEM).decode()


def _check_issuer_key(issuer: x509.Certificate, issuer_key_pem: str) -> None:
    with contextlib.suppress(ValueError, TypeError, UnsupportedAlgorithm):
        if serialization.load_pem_private_key(issuer_key_pem.encode(), None).public_key() == issuer.public_key():
            return
    raise ConfigurationError(
        "issuer.key is not the unencrypted key of the issuer in tls.pem. Restore it from a backup."
    )


def get_chain_expiry_time(chain_pem: str) -> float:
    """Return the earliest expiry of the certificate and its issuer."""
    return min(item.not_valid_after_utc.timestamp() for item in x509.load_pem_x509_certificates(chain_pem.encode()))


def get_expiry_time(chain_pem: str) -> float:
    return x509.load_pem_x509_certificate(chain_pem.encode()).not_valid_after_utc.timestamp()


def _get_subject(pair: KeyPair) -> x509.Name:
    return x509.load_pem_x509_certificate(pair.certificate_pem.encode()).subject


def _create_name(name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name)])


def _create_host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _create_builder(
    subject: x509.Name,
    public_key: ec.EllipticCurvePublicKey,
    *,
    is_authority: bool,
    start_time: datetime.datetime | None = None,
) -> x509.CertificateBuilder:
    now = datetime.datetime.fromtimestamp(time.time(), datetime.UTC)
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
        .subject_name(subject)
        .public_key(public_key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(start_time or now - CLOCK_TOLERANCE)
        .not_valid_after(now + (AUTHORITY_LIFETIME if is_authority else SERVER_LIFETIME))
        .add_extension(x509.BasicConstraints(ca=is_authority, path_length=None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )


def _add_server_extensions(
    builder: x509.CertificateBuilder, names: Iterable[x509.GeneralName]
) -> x509.CertificateBuilder:
    builder = builder.add_extension(x509.SubjectAlternativeName(names), critical=False)
    return builder.add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH]), critical=False)


def _sign_certificate(builder: x509.CertificateBuilder, issuer: x509.Name, issuer_key_pem: str) -> str:
    key = cast("ec.EllipticCurvePrivateKey", serialization.load_pem_private_key(issuer_key_pem.encode(), password=None))
    key_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(key.public_key())
    builder = builder.issuer_name(issuer).add_extension(key_identifier, critical=False)
    return builder.sign(key, hashes.SHA256()).public_bytes(_PEM).decode()


def _encode_key(key: ec.EllipticCurvePrivateKey) -> str:
    return key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()).decode()
