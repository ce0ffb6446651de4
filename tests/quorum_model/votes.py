"""Q9: the Paxos register of cap prunes, while hubs restart, are rolled back and lose their disks.

Two hubs each run one ballot for their own value. A phase's second round is modelled as the instant at which it proves
the voters' processes alive, which is its best case for a violation. The search is exhaustive within its bounds.
"""

import itertools
from collections import deque
from typing import NamedTuple

from tests.quorum_model.rules import EMPTY, READY, ROLLED_BACK, STARTING, is_read_complete, is_within_fault_model

VOTE_RULES = {
    "vote_after_read": "A starting hub votes before its complete read.",
    "adopt_promises": "The read adopts no promise.",
    "adopt_values": "The read adopts no accepted value.",
    "prepare_round": "A promise counts although its process has ended.",
    "accept_round": "An acceptance counts although its process has ended.",
}


class Voter(NamedTuple):
    state: str = READY
    promised: int = 0
    accepted: tuple = (0, 0)  # A ballot and its value.
    read: tuple = ()  # The peers that have yet to answer round 2, and the states of the answers.


class Proposal(NamedTuple):
    phase: str = "prepare"  # Then "accept", and "chosen" or "aborted".
    voters: frozenset = frozenset()
    latest: tuple = (0, 0)  # The highest `accepted` among the promises.


class State(NamedTuple):
    voters: tuple
    proposals: tuple  # Hub i runs ballot i + 1, and proposes that number unless it must adopt another.
    restart_count: int = 0


def replace_item(items, index, **changes):
    return (*items[:index], items[index]._replace(**changes), *items[index + 1 :])


def list_proposal_steps(state, proposer, removed_rule):
    proposal, ballot = state.proposals[proposer], proposer + 1
    if proposal.phase not in ("prepare", "accept"):
        return
    if 2 * len(proposal.voters) > len(state.voters):
        phase = "accept" if proposal.phase == "prepare" else "chosen"
        proposals = replace_item(state.proposals, proposer, phase=phase, voters=frozenset())
        yield f"ballot {ballot} is in phase {phase}", state._replace(proposals=proposals)
        return
    for hub, voter in enumerate(state.voters):
        may_vote = voter.state == READY or removed_rule == "vote_after_read"
        if may_vote and hub not in proposal.voters and ballot >= voter.promised:
            if proposal.phase == "prepare":
                accepted, latest = voter.accepted, max(proposal.latest, voter.accepted)
            else:
                accepted, latest = (ballot, proposal.latest[1] or ballot), proposal.latest
            voters = replace_item(state.voters, hub, promised=ballot, accepted=accepted)
            proposals = replace_item(state.proposals, proposer, voters=proposal.voters | {hub}, latest=latest)
            yield f"hub {hub} votes in {proposal.phase} {ballot}", State(voters, proposals, state.restart_count)


def list_read_steps(state, hub, removed_rule):
    voter, hub_count = state.voters[hub], len(state.voters)
    if not voter.read:
        for size in range(hub_count // 2, min(hub_count // 2 + 2, hub_count)):
            for peers in itertools.combinations(set(range(hub_count)) - {hub}, size):
                voters = replace_item(state.voters, hub, read=(frozenset(peers), (voter.state,)))
                yield f"hub {hub} begins to read {peers}", state._replace(voters=voters)
        return
    peers, answers = voter.read
    for peer in peers:
        other = state.voters[peer]
        changes = {"read": (peers - {peer}, tuple(sorted((*answers, other.state))))}
        if removed_rule != "adopt_promises":
            changes["promised"] = max(voter.promised, other.promised)
        if removed_rule != "adopt_values":
            changes["accepted"] = max(voter.accepted, other.accepted)
        yield f"hub {hub} reads hub {peer}", state._replace(voters=replace_item(state.voters, hub, **changes))
    if not peers and is_read_complete(hub_count, answers, None):
        yield f"hub {hub} has started", state._replace(voters=replace_item(state.voters, hub, state=READY, read=()))


def list_restarts(state, hub, removed_rule):
    voters = tuple(item._replace(read=()) if item.read and hub in item.read[0] else item for item in state.voters)
    proposals = []
    for proposer, proposal in enumerate(state.proposals):
        is_counted = hub in proposal.voters and removed_rule != f"{proposal.phase}_round"
        is_aborted = proposal.phase != "chosen" and (proposer == hub or is_counted)
        proposals.append(Proposal("aborted") if is_aborted else proposal)
    previous = voters[hub]
    restarted = previous._replace(state=STARTING if previous.state == READY else previous.state, read=())
    for voter in restarted, Voter(ROLLED_BACK), Voter(EMPTY):
        successors = (*voters[:hub], voter, *voters[hub + 1 :])
        if is_within_fault_model([item.state for item in successors], None):
            yield f"hub {hub} restarts as {voter.state}", State(successors, tuple(proposals), state.restart_count + 1)


def list_successors(state, max_restart_count, removed_rule):
    for proposer in range(len(state.proposals)):
        yield from list_proposal_steps(state, proposer, removed_rule)
    for hub, voter in enumerate(state.voters):
        if voter.state != READY:
            yield from list_read_steps(state, hub, removed_rule)
        if state.restart_count < max_restart_count:
            yield from list_restarts(state, hub, removed_rule)


def search_votes(hub_count, max_restart_count, removed_rule=None):
    """Return the number of states, and the steps that choose two values, or None."""
    initial = State((Voter(),) * hub_count, (Proposal(),) * 2)
    parents, queue = {initial: None}, deque([initial])
    while queue:
        state = queue.popleft()
        if (
            len({item.latest[1] or index + 1 for index, item in enumerate(state.proposals) if item.phase == "chosen"})
            > 1
        ):
            trace = []
            while parents[state]:
                label, state = parents[state]
                trace.append(label)
            return len(parents), trace[::-1]
        for label, successor in list_successors(state, max_restart_count, removed_rule):
            if successor not in parents and all(item.phase != "aborted" for item in successor.proposals):
                parents[successor] = label, state
                queue.append(successor)
    return len(parents), None
