"""A majority of the hubs agrees on the next victims of the storage caps, so that an excess is pruned once (R10).

The list of victims is one Paxos register. A cap prune is always a prefix of a list that a majority has stored, and the
list is replaced only once it is pruned. A hub that repeats a prune of which it has not heard thus selects the same IDs.
"""

from collections.abc import Callable

from replayhub.catalog.database import Transaction
from replayhub.concurrency import Signal, get_time
from replayhub.errors import UnavailableError
from replayhub.hub.catalog.catch_up import CatchUp
from replayhub.hub.quorum.forwarding import RELAY_PROBE_INTERVAL_SECONDS, Answer, collect_answers, relay_request
from replayhub.hub.retention.capacity import get_current_caps
from replayhub.node.base import Node
from replayhub.node.links import HubLink
from replayhub.transport.messages.base import Request
from replayhub.transport.messages.retention import Ballot, CapPruneVote, PrepareCapPrune
from replayhub.transport.service import Principal

_VOTE_KEY = "cap_prune_vote"
_PROBE_BALLOT = (0, 0)  # It supersedes no ballot.


class PrunePaxos:
    def __init__(self, node: Node, catch_up: CatchUp) -> None:
        self._node = node
        self._catch_up = catch_up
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
        return [link for link in links if caps[link.name] != 0 and link.state and link.state.is_ready]

    def can_propose(self) -> bool:
        is_voter = get_current_caps(self._node.catalog.settings)[self._node.name] != 0
        return is_voter and self._may_vote() and len(self._list_voter_names()) >= self._count_required_peers()

    def _may_vote(self) -> bool:
        """R11: a rolled-back hub may have forgotten a vote, which the other hubs of that majority can reveal.

        One voter may be silent, or a dead hub would stop the prunes and thus saving. A majority of four or more
        voters has two other hubs, so one of them has answered.
        """
        caps = get_current_caps(self._node.catalog.settings)
        return sum(caps[name] != 0 for name in self._catch_up.list_awaited_hubs()) <= 1

    def _count_required_peers(self) -> int:
        return max(1, sum(cap != 0 for cap in get_current_caps(self._node.catalog.settings).values()) // 2)

    async def handle_prepare(self, _principal: Principal, request: PrepareCapPrune) -> CapPruneVote:
        self._node.check_ready()  # R12: by the end of a recovery, it has the prunes of any vote that it has forgotten.
        return await relay_request(self._node.links, request, await self.store_vote(request.ballot))

    async def store_vote(self, ballot: Ballot, victim_ids: list[str] | None = None) -> CapPruneVote:
        """Promise `ballot` and accept any `victim_ids`, unless a higher ballot is promised. Return the durable vote."""
        if ballot != _PROBE_BALLOT and not self._may_vote():
            raise UnavailableError(f"{self._node.name} cannot vote before it has caught up with more hubs.")

        def update_vote(transaction: Transaction) -> CapPruneVote:
            vote = transaction.get_value(_VOTE_KEY, CapPruneVote) or CapPruneVote()
            if ballot >= vote.promised_ballot:
                vote.promised_ballot = ballot
                if victim_ids is not None:
                    vote.accepted_ballot, vote.accepted_ids = ballot, victim_ids
                transaction.set_value(_VOTE_KEY, vote)
            return vote

        return await self._node.database.write(update_vote)

    async def prepare_ballot(self) -> tuple[Ballot, list[str]] | None:
        """Return a ballot that a majority has promised, and the latest victims that any of those hubs has accepted."""
        stored = self._node.database.get_value(_VOTE_KEY, CapPruneVote) or CapPruneVote()
        ballot = max(self._highest_round, stored.promised_ballot[0]) + 1, self._node.environment.create_nonce()

        def is_promised(vote: CapPruneVote) -> bool:
            self._highest_round = max(self._highest_round, vote.promised_ballot[0])
            return vote.promised_ballot == ballot

        votes = await self.collect_majority(PrepareCapPrune(ballot), is_promised)
        if not votes or not is_promised(own_vote := await self.store_vote(ballot)):
            return None
        return ballot, max([own_vote, *votes], key=lambda vote: vote.accepted_ballot).accepted_ids

    async def collect_majority(self, request: Request[Answer], is_approval: Callable[[Answer], bool]) -> list[Answer]:
        """Return the first approvals that form a majority with this hub, or none. A slow minority delays nothing."""
        approvals: dict[str, Answer] = {}  # R10: by name, because several hubs may relay one voter's answer.
        pending, required_count, answered = self.list_ready_peers(), self._count_required_peers(), Signal()
        relay_names = self._list_voter_names() - {link.name for link in pending}

        async def call_peer(link: HubLink) -> None:
            answers = await collect_answers([link], request, relay_names)
            approvals.update({name: answer for name, answer in answers.items() if is_approval(answer)})
            pending.remove(link)
            answered.notify()

        for link in list(pending):
            self._node.start_task(call_peer(link))
        await answered.wait_until(lambda: len(approvals) >= required_count or not pending)
        return list(approvals.values()) if len(approvals) >= required_count else []
