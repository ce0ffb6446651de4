"""This hub's part of the Paxos register of cap prunes (R10), which a complete read restores after a loss (Q9)."""

from collections.abc import Iterable

from replayhub.catalog.database import Database, Transaction
from replayhub.transport.messages.retention import Ballot, CapPruneVote

_VOTE_KEY = "cap_prune_vote"


def _merge_votes(votes: list[CapPruneVote]) -> CapPruneVote:
    latest = max(votes, key=lambda vote: vote.accepted_ballot)
    return CapPruneVote(max(vote.promised_ballot for vote in votes), latest.accepted_ballot, latest.accepted_ids)


class VoteRegister:
    def __init__(self, database: Database) -> None:
        self._database = database

    def get_vote(self) -> CapPruneVote:
        return self._database.get_value(_VOTE_KEY, CapPruneVote) or CapPruneVote()

    async def cast_vote(self, ballot: Ballot, victim_ids: list[str] | None) -> CapPruneVote:
        """Promise `ballot` and accept any `victim_ids`, unless a higher ballot is promised. Return the durable vote."""

        def update_vote(transaction: Transaction) -> CapPruneVote:
            vote = transaction.get_value(_VOTE_KEY, CapPruneVote) or CapPruneVote()
            if ballot >= vote.promised_ballot:
                vote.promised_ballot = ballot
                if victim_ids is not None:
                    vote.accepted_ballot, vote.accepted_ids = ballot, victim_ids
                transaction.set_value(_VOTE_KEY, vote)
            return vote

        return await self._database.write(update_vote)

    async def adopt_votes(self, votes: Iterable[CapPruneVote]) -> None:
        """Store the highest promise and the latest accepted victims of this hub and `votes`."""
        merged = _merge_votes([self.get_vote(), *votes])

        def update_vote(transaction: Transaction) -> None:
            stored = transaction.get_value(_VOTE_KEY, CapPruneVote) or CapPruneVote()
            transaction.set_value(_VOTE_KEY, _merge_votes([stored, merged]))

        if merged != self.get_vote():
            await self._database.write(update_vote)
