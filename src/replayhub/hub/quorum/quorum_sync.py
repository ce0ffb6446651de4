"""Q1: a majority stores a batch of records, and then the same processes show what they hold.

The second round proves an instant at which all of them held the batch. Every later complete read meets one of them
that has lost nothing since, so the batch is *confirmed*. Anti-entropy moves the records.
"""

import asyncio
from collections.abc import Callable
from typing import NamedTuple

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.records import Kind, get_kind
from replayhub.catalog.vectors import Heads, covers
from replayhub.concurrency import get_time
from replayhub.errors import UnavailableError
from replayhub.hub.quorum.forwarding import QuorumCaller, relay_request
from replayhub.hub.quorum.vote_register import VoteRegister
from replayhub.node.disk_identity import DiskIdentity
from replayhub.node.links import HubLinks
from replayhub.node.voter_sets import Purpose, find_installed_set, is_sync_complete
from replayhub.transport.messages.quorum import ConfirmChanges, JoinQuorum, QuorumAnswer
from replayhub.transport.messages.sync import VoterState
from replayhub.transport.service import Principal

STORE_TIMEOUT_SECONDS = 1.0  # A forwarded request waits twice within the timeout of its sender.
MERGE_TIMEOUT_SECONDS = 3.0
CONFIRMATION_RETRY_SECONDS = 3.0  # No attempt of an operator's request begins after this time.
RETRY_INTERVAL_SECONDS = 0.5


class SyncOutcome(NamedTuple):
    is_complete: bool
    states: dict[str, VoterState]  # Of the hubs that answered both rounds, including this one.


def _omit_adds(heads: Heads) -> Heads:
    return {stream: head for stream, head in heads.items() if get_kind(stream) != Kind.ADD}


class QuorumSync:
    def __init__(self, name: str, catalog: Catalog, links: HubLinks, disk: DiskIdentity, caller: QuorumCaller) -> None:
        self.votes = VoteRegister(catalog.database)
        self._caller = caller
        self._name = name
        self._catalog = catalog
        self._links = links
        self._disk = disk
        self._read_generation: int | None = None

    @property
    def has_complete_read(self) -> bool:
        """Q3: whether this process holds every record that was confirmed before its start or its latest recovery."""
        return self._read_generation == self._disk.generation

    def _get_state(self) -> VoterState:
        if self.has_complete_read:
            return "started"
        return "recovering" if self._disk.has_known_loss else "starting"

    async def complete_start(self) -> None:
        """Wait until this hub needs a complete read, and attempt one."""
        links = self._links
        await links.changed.wait_until(lambda: not self.has_complete_read and links.list_reachable())
        generation = self._disk.generation
        if (await self.run_rounds("read")).is_complete:
            self._read_generation = generation
            links.changed.notify()
        else:
            await asyncio.sleep(RETRY_INTERVAL_SECONDS * links.get_pacing_factor())

    async def run_rounds(self, purpose: Purpose) -> SyncOutcome:
        """A read merges all that the hubs hold. Otherwise, they exchange the prunes and settings that are in effect."""
        catalog, own_state = self._catalog, self._get_state()
        initial_set = find_installed_set(catalog.settings)
        batch_heads = {} if purpose == "read" else _omit_adds(catalog.vector.heads)

        def get_states(answers: dict[str, QuorumAnswer]) -> dict[str, VoterState]:
            return {name: answer.state for name, answer in answers.items()} | {self._name: own_state}

        def is_sufficient(answers: dict[str, QuorumAnswer]) -> bool:
            """A transfer awaits every hub, because its proposer also needs a quorum of the voters that it proposes."""
            return purpose != "transfer" and is_sync_complete(
                catalog.settings, initial_set, get_states(answers), purpose
            )

        first = await self._collect_answers(JoinQuorum(batch_heads), {link.name for link in self._links}, is_sufficient)
        second = await self._collect_answers(JoinQuorum({}, needs_vote=purpose == "read"), set(first), is_sufficient)
        answers = {name: item for name, item in second.items() if item.incarnation == first[name].incarnation}
        states = get_states(answers)
        await self.votes.adopt_votes(item.vote for item in answers.values() if item.vote)
        vectors = [item.heads if purpose == "read" else _omit_adds(item.heads) for item in answers.values()]
        has_merged = await catalog.changed.wait_until(
            lambda: all(covers(catalog.vector.heads, heads) for heads in vectors), MERGE_TIMEOUT_SECONDS
        )
        knows_voters = has_merged and not catalog.has_damaged_settings
        return SyncOutcome(knows_voters and is_sync_complete(catalog.settings, initial_set, states, purpose), states)

    async def _collect_answers(
        self, request: JoinQuorum, names: set[str], is_sufficient: Callable[[dict[str, QuorumAnswer]], bool]
    ) -> dict[str, QuorumAnswer]:
        links = self._links.list_reachable()  # A hub that is not in `names` may still forward to one that is.
        return await self._caller.collect_quorum(links, request, names, is_sufficient)

    async def handle_join(self, _principal: Principal, request: JoinQuorum) -> QuorumAnswer:
        catalog = self._catalog
        if not await catalog.changed.wait_until(
            lambda: covers(catalog.vector.heads, request.heads), STORE_TIMEOUT_SECONDS
        ):
            raise UnavailableError(f"Hub {self._name} has yet to store the records of the quorum sync.")
        vote = self.votes.get_vote() if request.needs_vote else None
        answer = QuorumAnswer(self._disk.get_version().incarnation, self._get_state(), dict(catalog.vector.heads), vote)
        return await relay_request(self._links, request, answer)

    async def handle_confirm(self, _principal: Principal, _request: ConfirmChanges) -> list[str]:
        deadline = get_time() + CONFIRMATION_RETRY_SECONDS
        while not (outcome := await self.run_rounds("confirm")).is_complete:
            if get_time() >= deadline:
                absent_names = [link.name for link in self._links if link.name not in outcome.states]
                starting_names = [name for name, state in outcome.states.items() if state != "started"]
                return sorted(absent_names or starting_names or [self._name])
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)
        return []
