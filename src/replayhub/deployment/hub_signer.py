"""Signatures with a hub's `issuer.key`, which identify it to a peer that cannot dial it.

The issuer can certify any server at the hub's host, so its key proves as much as a TLS handshake with that host.
"""

import contextlib
import functools
import logging
from urllib.parse import urlsplit

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from replayhub.config_files import read_text
from replayhub.deployment.certificates import create_host_constraint
from replayhub.deployment.config import NodeDirectory
from replayhub.errors import ConfigurationError
from replayhub.transport.messages.sync import HubSignature

logger = logging.getLogger(__name__)

_ALGORITHM = ec.ECDSA(hashes.SHA256())
_PARSE_ERRORS = (ValueError, TypeError, UnsupportedAlgorithm, x509.InvalidVersion)


class IssuerSigner:
    def __init__(self, directory: NodeDirectory) -> None:
        self._directory = directory
        self._authority = x509.load_pem_x509_certificate(read_text(directory.ca_path).encode())

    @functools.cached_property
    def _issuer(self) -> tuple[ec.EllipticCurvePrivateKey, bytes] | None:
        """The key, and its certificate as DER. That is in `tls.pem`, and since release 0.2.0 in `issuer.key` too."""
        key_path = self._directory.issuer_key_path
        with contextlib.suppress(ConfigurationError, *_PARSE_ERRORS):
            pem = f"{read_text(key_path)}\n{read_text(self._directory.certificate_path)}".encode()
            key = serialization.load_pem_private_key(pem, None)
            for certificate in x509.load_pem_x509_certificates(pem):
                if isinstance(key, ec.EllipticCurvePrivateKey) and certificate.public_key() == key.public_key():
                    return key, certificate.public_bytes(serialization.Encoding.DER)
        logger.error(
            "%s is not the key of the issuer in tls.pem, so hubs that cannot dial this one refuse its settings and "
            "prunes. Restore both files from a backup, and restart the hub.",
            key_path,
        )
        return None

    def sign_message(self, message: bytes) -> HubSignature | None:
        if self._issuer is None:
            return None
        key, certificate = self._issuer
        return HubSignature(certificate, key.sign(message, _ALGORITHM))

    def verify_signature(self, signature: HubSignature, message: bytes, url: str) -> bool:
        with contextlib.suppress(InvalidSignature, x509.ExtensionNotFound, *_PARSE_ERRORS):
            certificate = x509.load_der_x509_certificate(signature.certificate)
            certificate.verify_directly_issued_by(self._authority)
            constraints = certificate.extensions.get_extension_for_class(x509.NameConstraints).value
            if isinstance(key := certificate.public_key(), ec.EllipticCurvePublicKey):
                key.verify(signature.value, message, _ALGORITHM)
                return create_host_constraint(urlsplit(url).hostname or "") in (constraints.permitted_subtrees or [])
        return False
