"""A pull omits the segments that its agent has published."""

from tests.harness import create_arrays, get_sorted_ids


def test_pull_omits_a_segment_that_was_published_after_an_earlier_pull_received_it(world):
    writer, agent = world.open_agent("writer"), world.open_agent()
    arrays_by_id = {writer.publish(arrays, "liver").segment_id: arrays for arrays in (create_arrays() for _ in "abc")}
    world.advance_time(10)
    del arrays_by_id[next(agent.pull()).id]
    _, arrays = arrays_by_id.popitem()

    agent.publish(arrays, "liver").wait()

    assert get_sorted_ids(agent.pull()) == list(arrays_by_id)
    agent.commit()
    assert not list(world.open_agent().pull())
