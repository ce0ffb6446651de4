"""Remembers the agent tokens that were replaced, so that a restored backup cannot make one valid again."""

from replayhub.catalog.database import Database
from replayhub.transport.messages.replication import MAX_REVOKED_TOKEN_COUNT


class AgentTokens:
    def __init__(self, database: Database) -> None:
        self._database = database
        self.revoked_hashes = database.get_value("revoked_agent_tokens", list[str]) or []

    async def record_current(self, token_hash: str) -> None:
        """Revoke the token that was current before, if it was another one."""
        previous_hash = self._database.get_value("agent_token", str)
        if previous_hash != token_hash:
            await self.revoke_hashes([previous_hash] if previous_hash else [])
            await self._database.set_value("agent_token", token_hash)

    async def revoke_hashes(self, token_hashes: list[str]) -> None:
        if token_hashes:
            self.revoked_hashes = list(dict.fromkeys(self.revoked_hashes + token_hashes))[-MAX_REVOKED_TOKEN_COUNT:]
            await self._database.set_value("revoked_agent_tokens", self.revoked_hashes)
