"""The design has no violation in a short search, each of its rules is needed, and the product counts as it does."""

import itertools

import pytest

from replayhub.node.voter_sets import has_quorum
from tests.quorum_model.counterexamples import ALL_VARIANTS, find_counterexample
from tests.quorum_model.exhaustive import search_core
from tests.quorum_model.rules import EMPTY, READY, ROLLED_BACK, STARTING, VARIANTS, get_quorum_size, is_read_complete
from tests.quorum_model.state import AbortedError, ViolationError, select_records
from tests.quorum_model.voters import SCRIPTED_VOTER_RULES, Hub, VoterWorld, search_voters
from tests.quorum_model.votes import VOTE_RULES, search_votes
from tests.quorum_model.world import search_system


@pytest.mark.parametrize(("hub_count", "restart_count"), [(3, 2), (4, 1)])
def test_no_interleaving_loses_a_confirmed_record(hub_count, restart_count):
    assert search_core(hub_count, restart_count)[1] is None


@pytest.mark.parametrize("hub_count", range(2, 7))
def test_sampled_executions_keep_the_promises(hub_count):
    counts, failure = search_system([hub_count], 10)
    assert failure is None
    assert counts["unseen"]


def test_sampled_voter_changes_lose_no_confirmed_record():
    installed_count, failure = search_voters(300)
    assert failure is None
    assert installed_count > 300


@pytest.mark.parametrize("variant", ALL_VARIANTS)
def test_variant_has_a_counterexample(variant):
    message, _ = find_counterexample(variant)
    assert variant not in VARIANTS or message.startswith(tuple(VARIANTS[variant][1].split("|")))


@pytest.mark.parametrize("removed_rule", [None, *VOTE_RULES])
def test_cap_prune_register_chooses_two_values_only_without_a_rule(removed_rule):
    assert (search_votes(3, 1, removed_rule)[1] is None) == (removed_rule is None)


def create_voter_world(variant, hub_count, voter_names):
    """Return a world without random choices, in which all hubs hold the same records."""
    world, number = VoterWorld(0, variant), (0, 0.0)
    records = frozenset(("member", name) for name in range(hub_count)) | world.confirmed
    records |= {("proposal", number, frozenset(voter_names)), ("installed", number)}
    world.hubs = [Hub(name, records, name, READY, records) for name in range(hub_count)]
    world.select_quorum = lambda hub, _purpose: world.list_peers(hub)
    world.select_peers = lambda hub, count: world.list_peers(hub)[:count]
    return world


def set_sides(world, sides):
    for hub, side in zip(world.hubs, sides, strict=True):
        hub.side = side


def roll_back_hub(hub):
    hub.records, hub.state = hub.initial_records, ROLLED_BACK


def read_after_a_removal(variant):
    """A holder leaves and another is rolled back. It and the two uninformed hubs are a majority of the members."""
    world = create_voter_world(variant, 5, range(5))
    set_sides(world, "aaabb")
    yield from world.confirm_prune(world.hubs[0])
    world.remove_hub(world.hubs[0])
    roll_back_hub(hub := world.hubs[0])
    world.hubs[2].records |= select_records(world.hubs[1].records, "removed")
    set_sides(world, "babb")
    yield from world.sync_quorum(hub)


def read_during_a_transfer(variant):
    """The new voters answer before the transfer, and the reader hears of the installation before it counts them."""
    world, number = create_voter_world(variant, 4, {0, 1}), (1, 0.0)
    set_sides(world, "aabb")
    yield from world.confirm_prune(world.hubs[0])
    for hub in world.hubs:
        hub.records |= {("proposal", number, frozenset({2, 3}))}
    read = world.sync_quorum(world.hubs[2])
    yield from itertools.islice(read, 3)  # Both rounds.
    world.hubs[3].records |= world.confirmed
    world.hubs[2].records |= {("installed", number)}
    yield from read


def confirm_on_former_voters(variant, voter_count):
    """A rolled-back voter and those that missed a transfer are a majority. No new voter gets their prune."""
    world = create_voter_world(variant, voter_count + 2, range(voter_count))
    absent_count, hubs = voter_count // 2, world.hubs
    world.select_voters = lambda _hub: frozenset({voter_count, voter_count + 1})
    set_sides(world, "b" * absent_count + "a" * (len(hubs) - absent_count))
    yield from world.change_voters(hubs[-1])
    roll_back_hub(hubs[absent_count])
    set_sides(world, "b" * (absent_count + 1) + "c" * absent_count + "aa")
    yield from world.confirm_prune(hubs[0])
    yield from world.sync_quorum(hubs[-1])


SCENARIOS = {
    "voter_sets": read_after_a_removal,
    "initial_voter_sets": read_during_a_transfer,
    "complete_writes": lambda variant: confirm_on_former_voters(variant, 5),
    "three_voters": lambda variant: confirm_on_former_voters(variant, 3),
}


@pytest.mark.parametrize("rule", SCRIPTED_VOTER_RULES)
def test_rule_stops_its_scripted_counterexample(rule):
    with pytest.raises(ViolationError):
        list(SCENARIOS[rule](rule))
    with pytest.raises(AbortedError):
        list(SCENARIOS[rule](None))


@pytest.mark.parametrize("hub_count", [*range(2, 9), 24])
def test_product_counts_answers_as_the_model_does(hub_count):
    product_states = {READY: "started", STARTING: "starting", EMPTY: "recovering"}
    for answer_count in range(hub_count + 1):
        for states in itertools.combinations_with_replacement(product_states, answer_count):
            expected = answer_count >= get_quorum_size(hub_count, None) and is_read_complete(hub_count, states, None)
            assert has_quorum(range(hub_count), dict(enumerate(map(product_states.get, states))), "read") == expected
