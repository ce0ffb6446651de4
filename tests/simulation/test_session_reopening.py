"""What an open restores, loads or refuses."""

import msgspec
import pytest

from replayhub.errors import ConflictError, UnavailableError
from replayhub.transport.messages.agent import Checkpoint, OpenAgent, Pull
from tests.harness import create_arrays, get_sorted_ids


def restart_site(world):
    world.site.crash()
    world.site.start()
    world.run_coroutine(world.wait_until(lambda: world.site.node))


def test_running_agent_gets_no_own_repeat_after_a_disk_loss(world):
    agent, writer, arrays = world.open_agent(), world.open_agent("writer"), create_arrays()
    (receipt := writer.publish(arrays, "liver")).wait()
    other_ids = world.add_segments(1)
    world.advance_time(7)
    world.partition_machines([world.site])  # No report contains the repeat.
    agent.publish(arrays, "liver")
    world.site.replace_disk()
    world.network.dropped_pairs.clear()
    world.site.start()
    assert get_sorted_ids(agent.pull()) == other_ids
    agent.rewind()
    assert get_sorted_ids(agent.pull()) == sorted([*other_ids, receipt.segment_id])


@pytest.fixture
def checkpoints(world):
    """The checkpoints of `learner` before and after the network's only segment."""
    world.add_segments(1)
    agent = world.open_agent()
    initial_state = agent.state_dict()
    assert len(list(agent.pull())) == 1
    return [msgspec.convert(state, Checkpoint) for state in (initial_state, agent.state_dict())]


def test_open_session_accepts_a_retry_but_no_other_load(world, checkpoints):
    request = OpenAgent("learner", "session", checkpoint=checkpoints[0])
    assert world.call_node(world.site, request).ticket == world.call_node(world.site, request).ticket
    with pytest.raises(ConflictError, match="new session ID"):
        world.call_node(world.site, OpenAgent("learner", "session", checkpoint=checkpoints[1]))
    assert world.call_node(world.site, Pull("learner", "session", 1, 1, wait_seconds=5)).deliveries
    with pytest.raises(ConflictError, match="new session ID"):
        world.call_node(world.site, request)


@pytest.mark.parametrize("index", [0, 1], ids=["other", "retry"])
def test_restarted_site_loads_a_checkpoint_into_a_session_without_batches(world, checkpoints, index):
    world.call_node(world.site, OpenAgent("learner", "session", checkpoint=checkpoints[1]))
    restart_site(world)
    world.advance_time(7)
    world.call_node(world.site, OpenAgent("learner", "session", checkpoint=checkpoints[index]))
    assert len(world.call_node(world.site, Pull("learner", "session", 1, 1, wait_seconds=5)).deliveries) == 1 - index


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_learner_publishes_and_waits_with_its_rewind_at_a_site_that_restarted_offline(world, is_rolled_back):
    agent = world.open_agent()
    world.site.take_backup()
    segment_ids = sorted(world.add_segments(3))
    assert get_sorted_ids(agent.pull()) == segment_ids
    agent.commit()
    if is_rolled_back:
        world.roll_back_site(offline_seconds=200)
    else:
        world.partition_machines([world.site])
        world.schedule(200, world.network.dropped_pairs.clear)
        restart_site(world)
    agent = world.open_agent()
    receipt = agent.publish(arrays := create_arrays(), "liver")
    for operation in agent.rewind, agent.state_dict, agent.commit:
        with pytest.raises(UnavailableError, match="majority"):
            operation()
    assert not world.site.node.is_ready
    receipt.wait(400)
    agent.rewind()
    agent.publish(arrays, "liver")
    world.advance_time(30)
    assert [(segment.id in segment_ids, segment.redelivered) for segment in agent.pull()] == [(True, True)] * 3


def test_rewind_to_now_waits_for_the_start(world):
    agent = world.open_agent(start="now")
    world.partition_machines([world.site])
    restart_site(world)
    with pytest.raises(UnavailableError):
        agent.rewind()


@pytest.mark.parametrize(("reopen_count", "should_restart"), [(0, False), (1, False), (2, True), (20, False)])
@pytest.mark.parametrize("is_rewind", [True, False])
def test_offline_load_at_a_rolled_back_site_outlasts_its_process(world, is_rewind, reopen_count, should_restart):
    agent = world.open_agent()
    initial_state = agent.state_dict()
    world.site.take_backup()
    for _ in range(3):
        world.add_segments(1)
        assert len(list(agent.pull())) == 1
        agent.commit()
    world.roll_back_site(offline_seconds=20)
    agent = world.open_agent()
    agent.rewind() if is_rewind else agent.load_state_dict(initial_state)
    for _ in range(reopen_count):
        if should_restart:
            restart_site(world)
        world.open_agent()
    world.advance_time(60)
    assert len(list(world.open_agent().pull())) == 3


@pytest.mark.parametrize("later_open_count", [0, 14, 15, 20])
def test_pending_open_from_before_a_snapshot_undoes_no_later_commit(world, later_open_count):
    world.partition_machines([world.site])
    restart_site(world)
    for _ in range(4):
        agent = world.open_agent()
    world.site.take_backup()
    world.network.dropped_pairs.clear()
    world.advance_time(30)
    for _ in range(later_open_count):
        agent = world.open_agent()
    world.add_segments(2)
    assert len(list(agent.pull())) == 2
    agent.commit()
    world.roll_back_site(offline_seconds=20)
    agent = world.open_agent()
    world.advance_time(60)
    assert not list(agent.pull())


def test_waiting_pull_continues_after_two_recoveries_of_the_site(world):
    agent = world.open_agent()

    def rebuild_site():
        world.site.replace_disk()
        world.site.start()

    world.advance_time(7)
    for delay_seconds in (1, 4):  # The second one interrupts the first request of the reopened session.
        world.schedule(delay_seconds, rebuild_site)
    assert not list(agent.pull(wait_seconds=20))
    segment_ids = world.add_segments(1)
    assert get_sorted_ids(agent.pull(wait_seconds=20)) == segment_ids
