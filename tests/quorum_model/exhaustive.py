"""Enumerates every interleaving of one write with hub restarts, rollbacks and empty disks (Q1)."""

import itertools
import sys
from collections import deque

from tests.quorum_model.rules import (
    EMPTY,
    READY,
    ROLLED_BACK,
    STARTING,
    get_quorum_size,
    is_read_complete,
    is_within_fault_model,
)


def list_core_successors(state, max_restart_count, removed_rule):
    """Yield (label, successor). The successor is None if a catch-up misses a record that was confirmed before it.

    Hub 0 writes to the first hubs, which is general by symmetry. Round 1 of a read is atomic, because an earlier
    answer only adds aborts. Gossip is omitted, because it only adds copies.
    """
    holders, states, write, reads, restart_count = state
    hubs, has_two_rounds = range(len(states)), removed_rule != "second_round"
    quorum_size = get_quorum_size(len(states), removed_rule)

    def replace_item(items, index, value):
        return (*items[:index], value, *items[index + 1 :])

    if isinstance(write, tuple):  # The hubs that have yet to answer each round. Otherwise "confirmed" or "aborted".
        first, second = write
        for hub in first:
            yield (
                f"hub {hub} stores the record",
                (holders | {hub}, states, (first - {hub}, second), reads, restart_count),
            )
        for hub in () if first else second:
            yield f"hub {hub} answers round 2", (holders, states, (first, second - {hub}), reads, restart_count)
        if not first and not second:
            yield "hub 0 confirms the record", (holders, states, "confirmed", reads, restart_count)
    for hub, read in enumerate(reads):
        if read is None and states[hub] != READY:
            for size in range(quorum_size - 1, min(quorum_size + 1, len(states))):
                for peers in itertools.combinations(set(hubs) - {hub}, size):
                    read = frozenset(peers), (states[hub],), write == "confirmed"
                    successor = holders, states, write, replace_item(reads, hub, read), restart_count
                    yield f"hub {hub} begins to read {peers}", successor
        elif read:
            peers, answers, must_find = read
            for peer in peers:
                next_read = peers - {peer}, tuple(sorted((*answers, states[peer]))), must_find
                next_holders = holders | {hub} if peer in holders else holders
                successor = next_holders, states, write, replace_item(reads, hub, next_read), restart_count
                yield f"hub {hub} reads hub {peer}", successor
            if not peers and is_read_complete(len(states), answers, removed_rule):
                successor = (
                    holders,
                    replace_item(states, hub, READY),
                    write,
                    replace_item(reads, hub, None),
                    restart_count,
                )
                yield f"hub {hub} is ready", None if must_find and hub not in holders else successor
    for hub, fault in itertools.product(
        hubs if restart_count < max_restart_count else (), (STARTING, ROLLED_BACK, EMPTY)
    ):
        next_states = replace_item(states, hub, states[hub] if fault == STARTING and states[hub] != READY else fault)
        if not is_within_fault_model(next_states, removed_rule):
            continue
        is_aborted = isinstance(write, tuple) and (hub == 0 or hub in write[1] - write[0])
        next_reads = tuple(
            None if index == hub or (has_two_rounds and read and hub in read[0]) else read
            for index, read in enumerate(reads)
        )
        if not is_aborted:  # Without a confirmation there is nothing to check.
            next_holders = holders if fault == STARTING else holders - {hub}
            yield f"hub {hub} restarts: {fault}", (next_holders, next_states, write, next_reads, restart_count + 1)


def search_core(hub_count, max_restart_count, removed_rule=None):
    """Return the number of states, and a shortest counterexample or None."""
    peers = frozenset(range(1, get_quorum_size(hub_count, removed_rule)))
    write = peers, frozenset() if removed_rule == "second_round" else peers
    initial = frozenset([0]), (READY,) * hub_count, write, (None,) * hub_count, 0
    parents, queue = {initial: None}, deque([initial])
    while queue:
        state = queue.popleft()
        for label, successor in list_core_successors(state, max_restart_count, removed_rule):
            if successor is None:
                trace = [f"{label}, without the confirmed record"]
                while parents[state]:
                    state, label = parents[state]
                    trace.append(label)
                return len(parents), trace[::-1]
            if successor not in parents:
                parents[successor] = state, sys.intern(label)
                queue.append(successor)
    return len(parents), None
