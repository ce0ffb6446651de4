"""Rollbacks and clones that no answering node can reveal. See journal/rollback-witnesses.md."""

import contextlib

import pytest

from replayhub import SegmentPrunedError, UnavailableError
from replayhub.transport.messages.agent import OpenAgent, Pull
from replayhub.transport.messages.retention import PrepareCapPrune
from replayhub.transport.messages.status import ListSegments
from tests.harness.blocking_world import MIRROR_SECONDS
from tests.simulation.agent import AGENT_TOKEN
from tests.simulation.test_hub_clones import run_clone
from tests.simulation.test_rollback_witnesses import restart_machines, roll_back_hub_behind_prune
from tests.simulation.test_unconfirmed_hubs import roll_back_hub


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K7: an unconfirmed hub serves sites")
def test_rolled_back_hub_serves_no_pruned_segment_to_a_site(world):
    [segment_id] = roll_back_hub_behind_prune(world)

    async def request_segment():
        async with world.create_channel(world.hubs[0], world.site.name).get_segment(segment_id):
            pass

    with pytest.raises((SegmentPrunedError, UnavailableError)):
        world.run_coroutine(request_segment())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="UP1: a majority never stored the prune")
@pytest.mark.parametrize("world", [4], indirect=True)
def test_rebuilt_hub_does_not_list_a_segment_whose_prune_was_not_confirmed(world):
    segment_ids, (rebuilt_hub, other_holder, *_) = world.add_segments(1), world.hubs
    world.partition_machines([rebuilt_hub, other_holder])
    world.apply_prune(segment_ids)
    other_holder.crash()
    rebuilt_hub.replace_disk()
    world.advance_time(5)
    world.network.dropped_pairs.clear()
    restart_machines(world, [rebuilt_hub])
    assert not world.call_node(rebuilt_hub, ListSegments()).segments


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="CO3: a clone replaces its stopped original")
def test_clone_of_a_stopped_hub_confirms_no_prune(world):
    segment_ids, (_, original_hub, other_hub) = world.add_segments(1), world.hubs
    original_hub.take_backup()
    original_hub.crash()
    with run_clone(world, original_hub):
        other_hub.crash()
        with pytest.raises(UnavailableError):
            world.apply_prune(segment_ids)


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="EH6: a starting hub of three needs both others")
def test_restarted_hubs_list_while_one_hub_is_dead(world):
    world.add_segments(1)
    world.hubs[2].crash()
    restart_machines(world, world.hubs[:2])
    assert world.call_node(world.hubs[0], ListSegments()).segments


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="EH7: a rolled-back hub of three forgets its cap vote")
def test_rolled_back_hub_does_not_deny_its_vote_for_a_cap_prune(world):
    restored_hub, informed_hub, uninformed_hub = world.hubs
    victim_ids = world.add_segments(1)
    world.site.crash()
    uninformed_hub.crash()
    restored_hub.take_backup()
    for hub in (restored_hub, informed_hub):
        world.run_coroutine(hub.node.retention.quorum.store_vote((1, 1), victim_ids), hub)
    world.apply_prune(victim_ids)
    informed_hub.crash()
    restored_hub.crash()
    uninformed_hub.start()
    roll_back_hub(world, restored_hub)
    with contextlib.suppress(UnavailableError):
        assert world.call_node(restored_hub, PrepareCapPrune((2, 1)), uninformed_hub.name).accepted_ids == victim_ids


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="EH6: a rebuilt site needs two complete hubs of three")
def test_rebuilt_site_starts_while_one_hub_is_dead_and_another_has_restarted(world):
    world.add_segments(1)
    world.hubs[2].crash()
    restart_machines(world, world.hubs[:1])
    world.site.replace_disk()
    restart_machines(world, [world.site])
    world.advance_time(60)
    world.site.node.check_ready()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="X1: a resumed snapshot of memory repeats no start")
def test_resumed_snapshot_of_memory_delivers_no_segment_twice_as_unseen(world):
    """A paused process equals a snapshot of its memory. Its clone acts as the process that ran after the snapshot."""
    site, [segment_id] = world.site, world.add_segments(1)
    list(world.open_agent("prefetcher").pull())
    world.advance_time(MIRROR_SECONDS)
    site.take_backup()
    site.process.paused_until = world.loop.time() + 30
    with run_clone(world, site) as clone:
        principal = clone.node.authenticate(AGENT_TOKEN)
        world.run_coroutine(clone.node.handle_request(principal, OpenAgent("learner", "clone")), clone)
        pull = Pull("learner", "clone", 1, 1, wait_seconds=5)
        if not world.run_coroutine(clone.node.handle_request(principal, pull), clone).deliveries:
            pytest.fail(f"The clone did not deliver {segment_id}.")
        world.advance_time(MIRROR_SECONDS)
    world.partition_machines([site])
    world.advance_time(30)
    assert [segment.id for segment in world.open_agent().pull() if not segment.redelivered] == []
