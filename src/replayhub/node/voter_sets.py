"""Which answers form a quorum (Q1), while the voters follow the members (Q8). tests/quorum_model checks these rules."""

from collections.abc import Collection, Mapping
from typing import Literal

from replayhub.catalog.settings import Credential, HubMember, Settings, VoterSet
from replayhub.transport.messages.sync import VoterState

SMALL_VOTER_COUNT = 3

# To find every confirmed record; to confirm a batch; or to do both for a proposal of voters.
Purpose = Literal["read", "confirm", "transfer"]


def list_voter_sets(settings: Settings) -> list[VoterSet]:
    """Return the proposed and the installed sets, oldest first."""
    return sorted(settings.get_all(VoterSet).values(), key=lambda voters: voters.order)


def find_installed_set(settings: Settings) -> VoterSet | None:
    """Return the latest installed set. A network that an earlier release created has none at first."""
    return next((voters for voters in reversed(list_voter_sets(settings)) if voters.is_installed), None)


def list_eligible_names(settings: Settings) -> tuple[str, ...]:
    """Return the members that should vote: not those that are leaving, or that were added and have yet to start."""
    credentials = settings.get_all(Credential).values()
    unstarted_names = {item.name for item in credentials if item.authorization and not item.has_started}
    active_names = {member.name for member in settings.list_members() if member.state == "active"}
    return tuple(sorted(active_names - unstarted_names))


def has_quorum(voter_names: Collection[str], states: Mapping[str, VoterState], purpose: Purpose) -> bool:
    """Return whether `states` are of a majority that intersects every other one in a hub that has lost nothing.

    Any number of hubs may know of their loss. Otherwise, one starting hub may have been rolled back unawares.
    A confirmation needs this only to find every proposal. Three voters all store those, so any two of them confirm.
    """
    answers = [states[name] for name in voter_names if name in states]
    intact_count = len(answers) - max(answers.count("recovering"), "starting" in answers)
    is_exempt = purpose == "confirm" and len(voter_names) == SMALL_VOTER_COUNT
    return 2 * len(answers) > len(voter_names) and (is_exempt or 2 * intact_count >= len(voter_names))


def is_sync_complete(
    settings: Settings, initial_set: VoterSet | None, states: Mapping[str, VoterState], purpose: Purpose
) -> bool:
    """Return whether the hubs in `states` suffice for `purpose`. `settings` must include all that they held.

    `initial_set` was installed when the sync began. A later installation does not replace it, because the answers may
    precede the transfer of the records to the new voters.
    """
    states = {member.name: states[member.name] for member in settings.list_members() if member.name in states}
    absent_names = _list_possible_members(settings) - states.keys()
    if not absent_names and list(states.values()).count("recovering") <= 1:
        return True  # R2, R13: two members store each record. This also replaces a majority that was removed.
    if initial_set is None:
        return False
    name_sets = [set(voters.hub_names) for voters in list_voter_sets(settings) if voters.order >= initial_set.order]
    if purpose == "transfer" and any(len(names) == SMALL_VOTER_COUNT and names & absent_names for names in name_sets):
        return False
    return all(has_quorum(names, states, purpose) for names in name_sets)


def _list_possible_members(settings: Settings) -> set[str]:
    """A removal can arrive before the addition of its successors. It names them, as voter sets do."""
    members = settings.get_all(HubMember).values()
    names = {name for member in members for name in (member.name, *member.successors, *member.peer_names)}
    names.update(name for voters in list_voter_sets(settings) for name in voters.hub_names)
    return names.difference(settings.list_removed_hub_names())
