"""What `start` skips was not handed to the agent."""


def test_first_delivery_of_a_skipped_segment_is_not_marked_as_redelivered(world):
    world.add_segments(1)
    agent = world.open_agent(start="now")
    agent.load_state_dict(agent.state_dict())
    agent = world.open_agent()
    agent.rewind()
    assert [segment.redelivered for segment in agent.pull()] == [False]
    agent.rewind()
    assert [segment.redelivered for segment in agent.pull()] == [True]
