"""Authenticates agents. Replaced tokens are remembered, so that a restored backup cannot make one valid again."""

import hmac
from collections.abc import Callable

from replayhub.errors import AuthenticationError, UnavailableError
from replayhub.node.base import Node
from replayhub.transport.messages.replication import MAX_REVOKED_TOKEN_COUNT
from replayhub.transport.service import Principal
from replayhub.transport.tokens import hash_token


class AgentTokens:
    def __init__(self, node: Node, token_hash: str, on_revocation: Callable[[], None]) -> None:
        self.revoked_hashes = node.database.get_value("revoked_agent_tokens", list[str]) or []
        self._node = node
        self._on_revocation = on_revocation
        self._database = node.database
        self._current_hash = self._initial_hash = token_hash

    def authenticate(self, token: str) -> Principal:
        name = self._node.name
        if not hmac.compare_digest(hash_token(token), self._current_hash):
            raise AuthenticationError(f"{name} does not know the token. Use the agent.toml of this site.")
        self.check_not_replaced(self._current_hash)
        return Principal("agent", name, self._current_hash)

    def check_not_replaced(self, token_hash: str) -> None:
        name = self._node.name
        if token_hash in self.revoked_hashes:
            raise AuthenticationError(
                f"{name} was restored with a token that had been replaced. Run 'replayhub kit reissue' there."
            )

    def check_write_access(self) -> None:
        """Until its recovery ends, a site cannot know whether the token that it started with had been replaced."""
        if self._node.disk.is_recovering and self._current_hash == self._initial_hash:
            raise UnavailableError(
                f"{self._node.name} {self._node.get_not_ready_reason()}. "
                "Until then it accepts publications and discards only after 'replayhub kit reissue', "
                "which invalidates the kits of running agents."
            )

    def check_discard_access(self) -> None:
        """Q3: until its start, any disk may be an old one. A deletion, unlike a publication, cannot be held back."""
        self.check_write_access()
        if self._current_hash == self._initial_hash:
            self._node.check_ready()

    async def record_current(self, token_hash: str) -> None:
        """Revoke the token that was current before, if it was another one."""
        self._current_hash = token_hash
        previous_hash = self._database.get_value("agent_token", str)
        if previous_hash != token_hash:
            await self.revoke_hashes([previous_hash] if previous_hash else [])
            await self._database.set_value("agent_token", token_hash)

    async def revoke_untrusted_hashes(self, token_hashes: list[str]) -> None:
        """Adopt hashes that were sent with a withdrawn credential. They rank as the oldest, so they evict no other."""
        known_hashes, hash_length = set(self.revoked_hashes), len(self._current_hash)
        new_hashes = [item for item in token_hashes if len(item) == hash_length and item not in known_hashes]
        current_hashes = [self._current_hash] if self._current_hash in new_hashes else []
        other_hashes = [item for item in new_hashes if item != self._current_hash]
        if new_hashes:
            await self._store_hashes(other_hashes + self.revoked_hashes + current_hashes)

    async def revoke_hashes(self, token_hashes: list[str]) -> None:
        if token_hashes:
            await self._store_hashes(self.revoked_hashes + token_hashes)

    async def _store_hashes(self, token_hashes: list[str]) -> None:
        self.revoked_hashes = list(dict.fromkeys(token_hashes))[-MAX_REVOKED_TOKEN_COUNT:]
        self._on_revocation()
        await self._database.set_value("revoked_agent_tokens", self.revoked_hashes)
