"""`get_backlog` describes what a pull would yield, and `skip_backlog` counts it as yielded."""

import pytest

from replayhub import Backlog, InvalidRequestError, Sample
from replayhub.site.delivery import backlog
from replayhub.transport.messages.agent import OpenAgent, Pull, SkipBacklog
from tests.harness import create_arrays, get_sorted_ids


def test_backlog_omits_what_is_learned_published_rejected_or_pruned(world, save_segment):
    agent = world.open_agent()
    assert agent.get_backlog() == Backlog(0, 0, 0)
    _learned_id, rejected_id, pruned_id = (save_segment() for _ in range(3))
    world.advance_time(100)
    start_time, expected_ids = world.loop.time(), [save_segment(), save_segment("spleen", "site-1")]
    agent.publish(create_arrays(), "liver").wait()
    next(agent.pull(tasks="liver"))  # The process holds the other deliveries.
    agent.reject(rejected_id, "invalid")
    world.apply_prune([pruned_id])

    result, age_seconds = agent.get_backlog(), world.loop.time() - start_time
    assert [agent.get_backlog(tasks="liver").count, agent.get_backlog(sites="site-2").count] == [1, 0]
    segments = list(agent.pull())
    assert get_sorted_ids(segments) == sorted(expected_ids)
    assert result == Backlog(2, sum(segment.size for segment in segments), pytest.approx(age_seconds, abs=2))
    assert agent.get_backlog().count == 0


def test_large_backlog_is_estimated_from_a_sample(world, save_segment, monkeypatch):
    monkeypatch.setattr(backlog, "MAX_EXACT_COUNT", 3)
    segment_ids = [save_segment() for _ in range(10)]
    result = world.open_agent().get_backlog()
    assert (result.count, result.size) == (10, sum(len(world.oracle.payloads[key]) for key in segment_ids))


def test_skip_keeps_the_newest_of_each_group_and_follows_checkpoints(world, save_segment, inject_site_fault):
    groups = [("liver", "site-1"), ("liver", "site-2"), ("spleen", "site-1")]
    ids = {group: [save_segment(*group) for _ in range(4)] for group in groups}
    rare_id, agent = save_segment("kidney"), world.open_agent()
    world.advance_time(5)
    agent.reject(ids[groups[0]].pop(), "invalid")
    first_id = next(pull := agent.pull(tasks="liver")).id
    earlier_checkpoint = agent.state_dict()
    kept_ids = sorted([rare_id, *(key for segment_ids in ids.values() for key in segment_ids[-2:])])

    assert agent.skip_backlog(keep_newest=2) == 4
    assert not list(pull)
    checkpoint = agent.state_dict()
    inject_site_fault()
    assert get_sorted_ids(agent.pull()) == kept_ids

    agent = world.open_agent()
    agent.load_state_dict(checkpoint)
    assert get_sorted_ids(agent.pull()) == kept_ids
    agent.load_state_dict(earlier_checkpoint)
    all_ids = {rare_id, *(key for segment_ids in ids.values() for key in segment_ids)}
    assert get_sorted_ids(agent.pull()) == sorted(all_ids - {first_id})


def test_skip_is_final_only_after_a_commit_and_only_within_its_filter(world, save_segment):
    liver_id, spleen_id, agent = save_segment(), save_segment("spleen"), world.open_agent()
    assert agent.skip_backlog(tasks="liver") == 1
    agent = world.open_agent()
    assert agent.skip_backlog(tasks="liver") == 1
    agent.commit()
    agent = world.open_agent()
    assert get_sorted_ids(agent.pull(tasks=["liver", "spleen"])) == [spleen_id]
    agent.rewind()
    assert {segment.id: segment.redelivered for segment in agent.pull()} == {liver_id: False, spleen_id: True}


def test_skip_over_http_is_repeatable_and_ends_the_pull(world, save_segment):
    for _ in range(3):
        save_segment()
    world.advance_time(5)
    world.call_node(world.site, OpenAgent("learner", "session"))
    world.call_node(world.site, lost_request := Pull("learner", "session", 1, 1, limit=1))
    assert [world.call_node(world.site, SkipBacklog("learner", "session", 1, 2)).count for _ in range(2)] == [3, 3]
    for request in (lost_request, Pull("learner", "session", 2, 1)):
        assert not world.call_node(world.site, request).deliveries


def test_sample_is_balanced_by_task_and_site_and_everything_later_follows(world, save_segment):
    counts = {("liver", "site-1"): 12, ("liver", "site-2"): 4, ("lungs", "site-1"): 8, ("heart", "site-1"): 1}
    ids = {group: {save_segment(*group) for _ in range(count)} for group, count in counts.items()}
    size = len(world.oracle.payloads[min(ids["liver", "site-1"])])
    starts = [Sample(9 * size + 1, 1), Sample(9 * size + 1, 1), Sample(9 * size + 1, 2), Sample(0), Sample(10**15)]
    agents = [world.open_agent(f"learner-{index}", start=start) for index, start in enumerate(starts)]
    later_id = save_segment()

    first, same_seed, other_seed, empty, complete = ({segment.id for segment in agent.pull()} for agent in agents)
    assert first == same_seed != other_seed
    assert [len(first & segment_ids) for segment_ids in ids.values()] == [2, 2, 4, 1]
    assert empty == {later_id} < first
    assert complete == {later_id}.union(*ids.values())


@pytest.mark.parametrize("start", [Sample(-1), Sample("1GB"), Sample(1, seed=-1)])
def test_invalid_sample_is_refused(world, start):
    with pytest.raises(InvalidRequestError, match=r"max_bytes|seed"):
        world.open_agent(start=start)
