"""Maps bearer tokens to principals, by the credentials in the replicated settings."""

from collections.abc import Callable

from replayhub.catalog.settings import HubMember, Settings
from replayhub.errors import AuthenticationError
from replayhub.transport.service import Principal
from replayhub.transport.tokens import TokenIndex, hash_token


class Authenticator:
    def __init__(self, settings: Settings, get_wall_time: Callable[[], float], *, accept_expired_tokens: bool) -> None:
        self._settings = settings
        self._tokens = TokenIndex(settings)
        self._get_wall_time = get_wall_time
        self._accept_expired_tokens = accept_expired_tokens

    def authenticate(self, token: str) -> Principal:
        return self.authenticate_hash(hash_token(token))

    def authenticate_hash(self, token_hash: str) -> Principal:
        grant = self._tokens.find_grant(token_hash)
        if grant is None:
            raise AuthenticationError(
                "This hub does not know the token. Check that it is for this network, and was not reissued."
            )
        name = grant.credential.name
        member = self._settings.get(HubMember, name)
        if grant.role == "hub" and (member is None or member.state == "removed"):
            raise AuthenticationError(f"Hub {name} was removed from the network, and can be stopped.")
        if (state := self._settings.get_access_state(name)) != "active":
            raise AuthenticationError(f"Site {name} is {state}. Contact the network's operator.")
        if grant.expiry_time is not None and grant.expiry_time <= self._get_wall_time():
            if grant.role == "invitee":
                raise AuthenticationError("The join code has expired. Ask the network's operator for a new one.")
            if not self._accept_expired_tokens:
                raise AuthenticationError(
                    f"The token of {name} has expired. To let it renew, set accept_expired_tokens in hub.toml."
                )
        return Principal(grant.role, name, token_hash)
