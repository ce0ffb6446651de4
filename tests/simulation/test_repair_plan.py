"""Holders that follow their plans in any order come to rest, whichever links are cut in whichever direction."""

import graphlib
import itertools
import random

import pytest

from replayhub.hub.replication.repair_plan import HubAvailability, plan_repair


def list_next_states(hub_names, cut_pairs, holders, is_repair_delay_over):
    """Return the sets of holders that one acquisition or one eviction can produce."""

    def are_connected(first, second):
        return cut_pairs.isdisjoint([(first, second), (second, first)])

    states = []
    for name in sorted(holders):
        answering = {other for other in hub_names if (name, other) not in cut_pairs}
        ranking = [other for other in hub_names if other in answering or not is_repair_delay_over]
        hubs = HubAvailability(holders & answering, set(), answering, set(ranking) - answering, are_connected)
        plan = plan_repair(name, ranking, "", hubs)
        states += [holders | {acquirer} for acquirer in plan.acquirers] + [holders - {name}] * bool(plan.vouchers)
    return states


def find_cycle(hub_names, cut_pairs, is_repair_delay_over):
    """Return sets of holders that can follow each other for ever, or None."""
    states = [
        frozenset(names) for count in range(len(hub_names)) for names in itertools.combinations(hub_names, count + 1)
    ]
    graph = {state: list_next_states(hub_names, cut_pairs, state, is_repair_delay_over) for state in states}
    try:
        graphlib.TopologicalSorter(graph).prepare()
    except graphlib.CycleError as error:
        return error.args[1]
    return None


@pytest.mark.parametrize("is_repair_delay_over", [False, True])
def test_no_pattern_of_cuts_among_four_hubs_allows_a_cycle(is_repair_delay_over):
    pairs = list(itertools.permutations("abcd", 2))
    for mask in itertools.product([False, True], repeat=len(pairs)):
        cut_pairs = set(itertools.compress(pairs, mask))
        assert find_cycle("abcd", cut_pairs, is_repair_delay_over) is None, cut_pairs


@pytest.mark.parametrize("is_repair_delay_over", [False, True])
def test_random_cuts_among_six_hubs_allow_no_cycle(is_repair_delay_over):
    generator, pairs = random.Random(0), list(itertools.permutations("abcdef", 2))
    for _ in range(300):
        cut_pairs = set(generator.sample(pairs, generator.randint(1, 15)))
        assert find_cycle("abcdef", cut_pairs, is_repair_delay_over) is None, cut_pairs
