"""Records in each grant of access which operator's token made it, whichever route or handler publishes the grant."""

import contextlib
from collections.abc import Callable, Iterator
from contextvars import ContextVar

import msgspec

from replayhub.catalog.settings import Authorization, Credential, Setting, Settings, SiteAccess
from replayhub.transport.service import Principal
from replayhub.transport.tokens import TokenIndex

_principal: ContextVar[Principal | None] = ContextVar("principal", default=None)


@contextlib.contextmanager
def act_for_principal(principal: Principal) -> Iterator[None]:
    _principal.set(principal)
    try:
        yield
    finally:
        _principal.set(None)


def authorize_setting(setting: Setting, settings: Settings, create_nonce: Callable[[], int]) -> Setting:
    principal = _principal.get()
    if principal is None or principal.role != "operator":
        return setting
    TokenIndex(settings).get_credential(principal.token_hash)  # It may have been replaced while the handler waited.
    if isinstance(setting, SiteAccess) or (isinstance(setting, Credential) and setting.role != "operator"):
        return msgspec.structs.replace(setting, authorization=Authorization(principal.token_hash, create_nonce()))
    return setting
