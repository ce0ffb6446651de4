"""Q10: the plain opens that the site has received before its start, in their order."""

from collections.abc import Callable

import msgspec

from replayhub.catalog.database import Database
from replayhub.site.agents.cursors import MAX_FENCED_SESSION_COUNT
from replayhub.transport.messages.agent import OpenAgent, Start
from replayhub.transport.messages.status import MAX_AGENT_COUNT

KEY_PREFIX = "pending_opens/"  # The agent name follows it.


class PendingOpen(msgspec.Struct, frozen=True):
    session_id: str
    start: Start
    token_hash: str
    period_id: str  # See `Seal.period_id`.
    ticket_bound: str  # Every lower ticket precedes this open, whichever disk issued it.


class PendingOpenStore:
    """The caller holds the lock of the agent's cursor."""

    def __init__(self, database: Database, ticket_bound: str, get_period_id: Callable[[], str]) -> None:
        rows = database.query("SELECT key, value FROM node_state WHERE key GLOB ?", KEY_PREFIX + "*")
        self._database = database
        self._ticket_bound = ticket_bound
        self._get_period_id = get_period_id
        self._by_agent = {
            key.removeprefix(KEY_PREFIX): msgspec.msgpack.decode(data, type=list[PendingOpen]) for key, data in rows
        }
        self.due_names = set(self._by_agent)  # The start has yet to examine their opens.

    def get_opens(self, agent_name: str) -> list[PendingOpen]:
        return self._by_agent.get(agent_name, [])

    def is_current(self, pending_open: PendingOpen) -> bool:
        """Return whether shared memory shows that no start on this host has followed `pending_open`."""
        return pending_open.period_id == self._get_period_id()

    async def add_open(self, request: OpenAgent, token_hash: str) -> bool:
        """Return False for a duplicate, and for a name above the limit."""
        opens = self.get_opens(request.agent)
        is_duplicate = any(item.session_id == request.session for item in opens)
        if is_duplicate or (not opens and len(self._by_agent) >= MAX_AGENT_COUNT):
            return False
        latest = PendingOpen(request.session, request.start, token_hash, self._get_period_id(), self._ticket_bound)
        self.due_names.add(request.agent)  # Before the write, so that a concurrent start waits for the cursor's lock.
        await self.replace_opens(request.agent, [*opens, latest][-MAX_FENCED_SESSION_COUNT:])
        return True

    async def replace_opens(self, agent_name: str, opens: list[PendingOpen]) -> None:
        if opens == self.get_opens(agent_name):
            return
        if opens:
            await self._database.set_value(KEY_PREFIX + agent_name, opens)
            self._by_agent[agent_name] = opens
        else:
            await self._database.execute("DELETE FROM node_state WHERE key = ?", KEY_PREFIX + agent_name)
            del self._by_agent[agent_name]
