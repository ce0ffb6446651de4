"""Maps bearer tokens to principals, by the credentials in the replicated settings."""

from replayhub.catalog.settings import Credential, HubMember, Settings
from replayhub.errors import AuthenticationError
from replayhub.transport.service import Principal
from replayhub.transport.tokens import hash_token


class Authenticator:
    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._change_count = -1
        self._principals: dict[str, Principal] = {}

    def authenticate(self, token: str) -> Principal:
        if self._change_count != self._settings.change_count:
            self._change_count = self._settings.change_count
            self._principals = {
                token_hash: Principal(credential.role, credential.name)
                for credential in self._settings.get_all(Credential).values()
                for token_hash in credential.token_hashes
            }
        principal = self._principals.get(hash_token(token))
        if principal is None:
            raise AuthenticationError("This hub does not know the token. Check that the kit is for this network.")
        member = self._settings.get(HubMember, principal.name)
        if principal.role == "hub" and (member is None or member.state == "removed"):
            raise AuthenticationError(f"Hub {principal.name} was removed from the network, and can be stopped.")
        return principal
