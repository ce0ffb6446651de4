"""Bearer tokens. They have 256 random bits, so an unsalted hash of one is no secret."""

import secrets
from typing import NamedTuple

from blake3 import blake3

from replayhub.catalog.settings import Credential, RenewedToken, Role, Settings
from replayhub.errors import AuthenticationError

TOKEN_LIFETIME_SECONDS = 825 * 86_400.0


def create_token() -> str:
    return f"rh1_{secrets.token_urlsafe(32)}"


def hash_token(token: str) -> str:
    return blake3(token.encode()).hexdigest()


class Grant(NamedTuple):
    """What one token stands for."""

    credential: Credential
    role: Role
    expiry_time: float | None


class TokenIndex:
    """Finds tokens in the replicated settings, expired ones included."""

    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._change_count = -1
        self._grants: dict[str, Grant] = {}

    def find_grant(self, token_hash: str) -> Grant | None:
        if self._change_count != self._settings.change_count:
            self._change_count = self._settings.change_count
            self._grants = self._collect_grants()
        return self._grants.get(token_hash)

    def get_credential(self, token_hash: str) -> Credential:
        """Look an authenticated token up again: a reissue may have taken effect while its request waited."""
        if grant := self.find_grant(token_hash):
            return grant.credential
        raise AuthenticationError("The token's credential was reissued during the request.")

    def _collect_grants(self) -> dict[str, Grant]:
        credentials, grants = self._settings.get_all(Credential), {}
        for renewal in self._settings.get_all(RenewedToken).values():
            credential = credentials.get(renewal.node_name)
            if credential and renewal.root_hash in credential.token_hashes:
                grants[renewal.token_hash] = Grant(credential, credential.role, renewal.expiry_time)
        for credential in credentials.values():
            if invitation := credential.invitation:
                grants[invitation.token_hash] = Grant(credential, "invitee", invitation.expiry_time)
            for token_hash in credential.token_hashes:
                grants[token_hash] = Grant(credential, credential.role, credential.expiry_time)
        return grants
