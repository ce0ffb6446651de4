"""A majority of the hubs agrees on the next victims of the storage caps, so that an excess is pruned once (R10).

The list of victims is one Paxos register. A cap prune is always a prefix of a list that a majority has stored, and the
list is replaced only once it is pruned. A hub that repeats a prune of which it has not heard thus selects the same IDs.

Q9: each phase ends with a second round at the same processes, which makes its votes confirmed data (Q1). A hub votes
after a complete read, in which it adopts them. So a rollback or an empty disk undoes no vote that a proposer counted.
"""

from collections.abc import Callable, Mapping
from typing import TypeVar

import msgspec

from replayhub.concurrency import get_time
from replayhub.errors import UnavailableError
from replayhub.hub.catalog.catch_up import CatchUp
from replayhub.hub.quorum.forwarding import RELAY_PROBE_INTERVAL_SECONDS, QuorumCaller, collect_answers, relay_request
from replayhub.hub.quorum.quorum_sync import QuorumSync
from replayhub.hub.retention.capacity import get_current_caps
from replayhub.node.base import Node
from replayhub.node.links import HubLink
from replayhub.node.voter_sets import SMALL_VOTER_COUNT
from replayhub.transport.messages.base import Request
from replayhub.transport.messages.retention import Ballot, CapPruneConfirmation, CapPruneVote, PrepareCapPrune
from replayhub.transport.service import Principal

Vote = TypeVar("Vote", CapPruneVote, CapPruneConfirmation)

_PROBE_BALLOT = (0, 0)  # It supersedes no ballot.


class PrunePaxos:
    def __init__(self, node: Node, catch_up: CatchUp, quorum: QuorumSync, may_list: Callable[[], bool]) -> None:
        self._node = node
        self._catch_up = catch_up
        self._quorum = quorum
        self._may_list = may_list
        self._caller = QuorumCaller(node.links, node.start_task)
        self._highest_round = 0
        self._indirect_names: set[str] = set()  # The voters that answered the latest probe through other hubs.
        self._next_relay_time = 0.0

    async def probe_indirect_voters(self) -> None:
        """If the hubs that this one dials do not suffice for a proposal, find out which other voters they reach."""
        links, caps = self.list_ready_peers(), get_current_caps(self._node.catalog.settings)
        if len(links) >= self._count_required_peers() and self.can_propose():
            self._indirect_names = set()
        elif get_time() >= self._next_relay_time:
            self._next_relay_time = get_time() + RELAY_PROBE_INTERVAL_SECONDS
            names = [link.name for link in self._node.links if caps[link.name] != 0]
            answers = await collect_answers(links, PrepareCapPrune(_PROBE_BALLOT), names)
            self._indirect_names = answers.keys() - {link.name for link in links}

    def _list_voter_names(self) -> set[str]:
        """Return the other voters that answer, directly or through other hubs."""
        caps = get_current_caps(self._node.catalog.settings)
        return {link.name for link in self.list_ready_peers()} | {
            name for name in self._indirect_names if caps[name] != 0
        }

    def list_ready_peers(self) -> list[HubLink]:
        """Return the other voters that answer. The voters are the active hubs, except those that have yet to start."""
        caps, links = get_current_caps(self._node.catalog.settings), self._node.links.list_reachable()
        return [
            link
            for link in links
            if caps[link.name] != 0 and link.state and (link.state.is_ready or link.state.may_list)
        ]

    def can_propose(self) -> bool:
        is_voter = get_current_caps(self._node.catalog.settings)[self._node.name] != 0
        return is_voter and self.may_vote() and len(self._list_voter_names()) >= self._count_required_peers()

    def may_vote(self) -> bool:
        """Q9. Without a complete read, a hub that has caught up with every voter has the prunes of its lost votes.

        Of two or three voters, one may be silent, or a dead hub and a restart would stop the prunes and saving (EH7).
        """
        if self._quorum.has_complete_read:
            return self._may_list()
        caps = get_current_caps(self._node.catalog.settings)
        max_silent_count = int(sum(cap != 0 for cap in caps.values()) <= SMALL_VOTER_COUNT)
        silent_count = sum(caps[name] != 0 for name in self._catch_up.list_awaited_hubs())
        return self._node.is_ready and silent_count <= max_silent_count

    def check_may_vote(self) -> None:
        if not self.may_vote():
            self._node.check_ready()
            raise UnavailableError(f"{self._node.name} cannot vote on cap prunes until it has read a majority.")

    def _count_required_peers(self) -> int:
        return max(1, sum(cap != 0 for cap in get_current_caps(self._node.catalog.settings).values()) // 2)

    async def handle_prepare(self, _principal: Principal, request: PrepareCapPrune) -> CapPruneVote:
        self.check_may_vote()
        vote = CapPruneVote() if request.ballot == _PROBE_BALLOT else await self.store_vote(request.ballot)
        vote = msgspec.structs.replace(vote, incarnation=self._node.disk.get_version().incarnation)
        return await relay_request(self._node.links, request, vote)

    async def store_vote(self, ballot: Ballot, victim_ids: list[str] | None = None) -> CapPruneVote:
        self.check_may_vote()
        return await self._quorum.votes.cast_vote(ballot, victim_ids)

    async def prepare_ballot(self) -> tuple[Ballot, list[str]] | None:
        """Return a ballot that a majority has promised, and the latest victims that any of those hubs has accepted."""
        stored = self._quorum.votes.get_vote()
        ballot = max(self._highest_round, stored.promised_ballot[0]) + 1, self._node.environment.create_nonce()

        def is_promised(vote: CapPruneVote) -> bool:
            self._highest_round = max(self._highest_round, vote.promised_ballot[0])
            return vote.promised_ballot == ballot

        votes = await self.collect_majority(PrepareCapPrune(ballot), is_promised)
        if not votes or not is_promised(own_vote := await self.store_vote(ballot)):
            return None
        if not await self.confirm_processes(votes):
            return None
        return ballot, max([own_vote, *votes.values()], key=lambda vote: vote.accepted_ballot).accepted_ids

    async def collect_majority(self, request: Request[Vote], is_approval: Callable[[Vote], bool]) -> dict[str, Vote]:
        """Return the first approvals that form a majority with this hub, or none. A slow minority delays nothing."""
        required_count = self._count_required_peers()

        def has_majority(answers: dict[str, Vote]) -> bool:
            return sum(map(is_approval, answers.values())) >= required_count

        links, names = self.list_ready_peers(), self._list_voter_names()
        answers = await self._caller.collect_quorum(links, request, names, has_majority)
        return {name: item for name, item in answers.items() if is_approval(item)} if has_majority(answers) else {}

    async def confirm_processes(self, votes: Mapping[str, CapPruneVote | CapPruneConfirmation]) -> bool:
        """Return whether a majority of the processes that cast `votes` still runs. Call it after the own vote."""

        def has_majority(answers: dict[str, CapPruneVote]) -> bool:
            same_count = sum(item.incarnation == votes[name].incarnation for name, item in answers.items())
            return same_count >= self._count_required_peers()

        links, request = self.list_ready_peers(), PrepareCapPrune(_PROBE_BALLOT)
        return has_majority(await self._caller.collect_quorum(links, request, votes.keys(), has_majority))
