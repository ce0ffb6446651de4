"""A site that was rolled back to a snapshot gives no answer that depends on its unchecked disk."""

import contextlib

import pytest

from replayhub.errors import AgentFencedError, AuthenticationError, UnavailableError
from replayhub.transport.messages.safety import DiscardOutbox
from replayhub.transport.tokens import hash_token
from tests.harness import create_arrays, pull_segments
from tests.harness.blocking_world import MIRROR_SECONDS
from tests.harness.scripted_world import list_segment_ids


def test_commit_before_the_start_covers_yielded_segments(world):
    agent = world.open_agent()
    world.site.take_backup()
    for _ in range(2):
        world.add_segments(1)
        pull_segments(agent, 1)
    world.roll_back_site()
    agent.commit()
    world.advance_time(30)
    assert not list(agent.pull())


def test_agent_opened_before_the_start_resumes_from_the_mirrored_cursor(world):
    agent = world.open_agent()
    world.site.take_backup()
    world.add_segments(2)
    pull_segments(agent, 2)
    agent.commit()
    world.roll_back_site()
    agent = world.open_agent()
    world.advance_time(30)
    assert not list(agent.pull())


def test_saved_segment_stays_saved_before_the_start(world):
    agent = world.open_agent()
    world.site.take_backup()
    receipt = agent.publish(create_arrays(), "liver")
    world.run_coroutine(world.wait_until_settled())
    world.roll_back_site()
    receipt.wait()
    agent.flush()


def test_pruned_segment_stays_excluded_before_the_start(world):
    reader, segment_ids = world.open_agent().create_reader(), world.add_segments(1)
    world.site.take_backup()
    world.apply_prune(segment_ids)
    world.roll_back_site()
    assert reader.find_excluded(segment_ids) == set(segment_ids)


def test_checkpoint_of_an_agent_opened_before_the_start_covers_the_mirrored_cursor(world):
    agent = world.open_agent()
    world.site.take_backup()
    world.add_segments(2)
    pull_segments(agent, 2)
    agent.commit()
    world.roll_back_site(offline_seconds=20)
    agent = world.open_agent()
    world.site.crash()
    world.site.start()
    agent.commit()
    agent.load_state_dict(agent.state_dict())
    world.advance_time(30)
    assert not list(agent.pull())


def test_running_agent_publishes_and_pulls_at_a_site_that_restarted_offline(world):
    agent = world.open_agent()
    world.add_segments(3)
    assert len(list(agent.pull(limit=2))) == 2
    world.partition_machines([world.site])
    world.site.crash()
    world.site.start()
    with pytest.raises(UnavailableError, match="majority"):
        agent.commit()
    assert agent.publish(create_arrays(), "liver").status == "queued"
    assert (list(pull := agent.pull()), pull.pending_count) == ([], 1)
    world.network.dropped_pairs.clear()
    world.advance_time(30)
    agent.commit()
    assert [segment.redelivered for segment in world.open_agent().pull()] == [False]


def test_new_process_publishes_pulls_and_closes_at_a_site_that_restarted_offline(world):
    world.add_segments(1)
    world.partition_machines([world.site])
    world.site.crash()
    world.site.start()
    with world.open_agent(auto_commit=True) as agent:
        assert (list(pull := agent.pull()), pull.pending_count) == ([], 1)
        assert agent.publish(create_arrays(), "liver").status == "queued"
    assert not world.site.node.is_ready


def test_pending_opens_take_effect_in_their_order(world):
    running_agent = world.open_agent()
    world.site.take_backup()
    world.roll_back_site()
    replaced_agent, successor = world.open_agent(), world.open_agent()
    assert not world.site.node.is_ready
    for agent in running_agent, replaced_agent:
        with pytest.raises(AgentFencedError):
            agent.commit()
    successor.commit()


def test_publication_with_a_replaced_agent_token_is_not_uploaded_after_a_rollback(world):
    former_agent, site = world.open_agent(), world.site
    world.run_coroutine(site.node.agent_tokens.record_current(site.node.options.agent_token_hash), site)
    site.take_backup()
    world.run_coroutine(site.node.agent_tokens.record_current(hash_token("replacement")), site)
    world.roll_back_site()
    with contextlib.suppress(AuthenticationError):
        former_agent.publish(create_arrays(), "liver")
    world.advance_time(60)
    assert not list_segment_ids(world.hubs[0])
    assert len(site.node.outbox.entries) == 1


def test_rollback_that_no_hub_detects_does_not_fence_the_only_process(world):
    world.open_agent()
    world.add_segments(2)
    world.advance_time(MIRROR_SECONDS)
    world.partition_machines([world.site])
    world.site.take_backup()
    agent = world.open_agent()
    pull_segments(agent, 2)
    world.roll_back_site(offline_seconds=0)
    world.network.dropped_pairs.clear()
    world.advance_time(30)
    assert not [segment for segment in agent.pull() if not segment.redelivered]


def test_dataset_yields_no_pruned_rows_before_the_start(world):
    pytest.importorskip("torch")
    from replayhub.adapters.torch import ReplayDataset

    segment_ids = world.add_segments(1)
    batches = iter(ReplayDataset(world.open_agent(timeout=10).create_reader(), batch_size=1, batch_count=2))
    next(batches)
    world.site.take_backup()
    world.apply_prune(segment_ids)
    world.roll_back_site(offline_seconds=60)
    with pytest.raises(UnavailableError):
        next(batches)


def test_replaced_agent_token_deletes_no_queued_segment_after_a_rollback(world):
    site = world.site
    world.partition_machines([site])
    segment_id = world.open_agent().publish(create_arrays(), "liver").segment_id
    world.run_coroutine(site.node.agent_tokens.record_current(site.node.options.agent_token_hash), site)
    site.take_backup()
    world.run_coroutine(site.node.agent_tokens.record_current(hash_token("replacement")), site)
    world.roll_back_site()
    with contextlib.suppress(AuthenticationError, UnavailableError):
        world.call_node(site, DiscardOutbox([segment_id]))
    assert segment_id in site.disk.durable.names


def test_rollback_that_no_hub_can_reveal_delivers_no_segment_twice_as_unseen(world):
    world.add_segments(1)
    list(world.open_agent("prefetcher").pull())
    agent = world.open_agent()
    world.advance_time(7)
    world.partition_machines([world.site])
    world.site.take_backup()
    [_segment] = agent.pull()
    agent.commit()
    world.roll_back_site()
    world.network.dropped_pairs.clear()
    world.advance_time(30)
    assert [segment.id for segment in world.open_agent().pull() if not segment.redelivered] == []
