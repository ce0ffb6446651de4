"""A site that was rolled back to a snapshot gives no answer that depends on its unchecked disk."""

import contextlib

import pytest

from replayhub import NotFoundError, UnavailableError
from tests.harness import create_arrays, pull_segments


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SI3: a commit before the check omits yielded segments")
def test_commit_before_the_rollback_check_covers_yielded_segments(world):
    agent = world.open_agent()
    world.site.take_backup()
    for _ in range(2):
        world.add_segments(1)
        pull_segments(agent, 1)
    world.roll_back_site()
    agent.commit()
    world.advance_time(30)
    assert not list(agent.pull())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SI4: the snapshot's cursor replaces the mirrored one")
def test_agent_opened_before_the_rollback_check_resumes_from_the_mirrored_cursor(world):
    agent = world.open_agent()
    world.site.take_backup()
    world.add_segments(2)
    pull_segments(agent, 2)
    agent.commit()
    world.roll_back_site()
    agent = world.open_agent()
    world.advance_time(30)
    assert not list(agent.pull())


@pytest.mark.xfail(strict=True, raises=NotFoundError, reason="SI12: a saved segment is reported as lost")
def test_saved_segment_stays_saved_before_the_rollback_check(world):
    agent = world.open_agent()
    world.site.take_backup()
    receipt = agent.publish(create_arrays(), "liver")
    world.run_coroutine(world.wait_until_settled())
    world.roll_back_site()
    receipt.wait()
    agent.flush()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="HI3: find_excluded omits an applied prune")
def test_pruned_segment_stays_excluded_before_the_rollback_check(world):
    reader, segment_ids = world.open_agent().create_reader(), world.add_segments(1)
    world.site.take_backup()
    world.apply_prune(segment_ids)
    world.roll_back_site()
    assert reader.find_excluded(segment_ids) == set(segment_ids)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K7: one uninformed hub completes the rollback check")
def test_site_that_reaches_only_an_uninformed_hub_delivers_nothing_twice_as_unseen(world):
    world.add_segments(2)
    world.advance_time(10)
    world.partition_machines([uninformed_hub := world.hubs[2]])
    world.site.take_backup()
    pull_segments(world.open_agent(), 2)
    world.roll_back_site(offline_seconds=0)
    world.network.dropped_pairs.clear()
    world.partition_machines([world.site, uninformed_hub])
    world.advance_time(10)
    with contextlib.suppress(UnavailableError):
        assert not [segment for segment in world.open_agent().pull() if not segment.redelivered]
