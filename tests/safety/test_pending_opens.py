"""Q10: opens before a site's start keep their order across restarts, and a restored disk repeats none of them."""

import pytest

from replayhub.errors import AgentFencedError, SiteStartingError
from replayhub.site.agents.cursors import MAX_FENCED_SESSION_COUNT
from replayhub.transport.messages.agent import OpenAgent
from replayhub.transport.messages.safety import RemoveAgent
from tests.harness import get_sorted_ids
from tests.harness.blocking_world import MIRROR_SECONDS
from tests.simulation.agent import AGENT_TOKEN


def restart_offline(world, *, loses_power=False):
    world.partition_machines([world.site])
    world.site.crash(loses_power=loses_power)
    world.site.start()
    world.run_coroutine(world.wait_until(lambda: world.site.node))


def start_online(world):
    assert not world.site.node.is_ready
    world.network.dropped_pairs.clear()
    world.run_coroutine(world.wait_until(lambda: world.site.node.is_ready))


def roll_back_across_a_start(world):
    """Leave the site offline, on a disk that lacks the epoch in which the returned agent opened."""
    world.site.take_backup()
    world.rebuild_site()
    agent = world.open_agent()
    world.roll_back_site()
    world.partition_machines([world.site])
    return agent


def check_owner(owner, *replaced_agents):
    for agent in replaced_agents:
        with pytest.raises(AgentFencedError):
            agent.commit()
    owner.commit()


@pytest.mark.parametrize("is_replaced_open_pending", [False, True])
def test_pending_open_fences_although_the_site_restarts(world, is_replaced_open_pending):
    replaced_agent = world.open_agent()
    world.site.take_backup()
    world.roll_back_site(offline_seconds=20)
    if is_replaced_open_pending:
        replaced_agent = world.open_agent()
    successor = world.open_agent()
    world.site.crash()
    world.site.start()
    world.advance_time(40)
    if is_replaced_open_pending:
        successor.commit()
    with pytest.raises(AgentFencedError):
        replaced_agent.commit()
    successor.commit()


def test_process_with_an_unanswered_open_stays_fenced_after_a_rebuild(world):
    world.site.take_backup()
    world.roll_back_site()
    replaced_agent = world.open_agent()
    world.advance_time(40)
    successor = world.open_agent()
    world.rebuild_site()
    with pytest.raises(AgentFencedError):
        replaced_agent.commit()
    successor.commit()


@pytest.mark.parametrize("loses_power", [False, True])
@pytest.mark.parametrize("should_rebuild", [False, True])
def test_opens_between_restarts_keep_their_order(world, loses_power, should_rebuild):
    agents = [world.open_agent()]
    for _ in range(3):
        restart_offline(world, loses_power=loses_power)
        agents.append(world.open_agent())
        assert not list(agents[1].pull(timeout=1))  # This repeats the first pending open.
    restart_offline(world, loses_power=loses_power)
    start_online(world)
    if should_rebuild:
        world.rebuild_site()
    check_owner(agents[-1], *agents[:-1])
    assert not world.site.query("SELECT key FROM node_state WHERE key GLOB 'pending_opens/*'")


def test_pending_open_fences_after_a_reboot_although_the_disk_lacks_the_name(world):
    world.advance_time(MIRROR_SECONDS)
    world.site.take_backup()
    world.partition_machines([world.site])
    replaced_agent = world.open_agent()
    world.roll_back_site()
    successor = world.open_agent()
    restart_offline(world, loses_power=True)
    start_online(world)
    with pytest.raises(AgentFencedError, match="Another process"):
        replaced_agent.commit()
    successor.commit()


def test_only_process_continues_after_a_reboot_on_an_old_disk(world):
    roll_back_across_a_start(world)
    agent = world.open_agent()
    restart_offline(world, loses_power=True)
    start_online(world)
    agent.commit()


@pytest.mark.parametrize("is_reported", [False, True])
@pytest.mark.parametrize("keeps_seal", [False, True])
def test_restored_pending_open_does_not_fence_its_successor(world, is_reported, keeps_seal):
    restart_offline(world)
    replaced_agent = world.open_agent()
    world.site.take_backup()
    start_online(world)
    if not is_reported:
        world.partition_machines([world.site])
    successor = world.open_agent()
    world.advance_time(MIRROR_SECONDS)
    world.site.replace_disk(world.site.backup, keeps_seal=keeps_seal)
    world.network.dropped_pairs.clear()
    world.site.start()
    world.advance_time(40)
    successor.commit()
    if is_reported:
        check_owner(successor, replaced_agent)


def test_repeated_open_keeps_the_ticket_that_its_lost_successor_outranks(world):
    restart_offline(world)
    replaced_agent = world.open_agent()
    start_online(world)
    world.advance_time(MIRROR_SECONDS)
    world.partition_machines([world.site])
    successor = world.open_agent()
    world.reconnect_wiped_site()
    replaced_agent.commit()  # Known issue SI5.
    successor.commit()
    check_owner(successor, replaced_agent)


@pytest.mark.parametrize("is_successor_pending", [False, True])
def test_open_that_was_pending_on_a_lost_disk_does_not_fence_its_successor(world, is_successor_pending):
    restart_offline(world)
    replaced_agent = world.open_agent()
    world.site.replace_disk()
    restart_offline(world)
    if is_successor_pending:
        successor = world.open_agent()
        assert not list(replaced_agent.pull(timeout=1))
        start_online(world)
    else:
        start_online(world)
        successor = world.open_agent()
    check_owner(successor, replaced_agent)


def test_pending_open_stays_fenced_after_more_opens_than_the_site_stores(world):
    restart_offline(world)
    agents = [world.open_agent() for _ in range(MAX_FENCED_SESSION_COUNT + 2)]
    assert not list(agents[0].pull(timeout=1))
    start_online(world)
    check_owner(agents[-1], *agents[:-1])


def test_delayed_copy_of_a_pending_open_keeps_its_position_after_a_restart(world):
    def send_open():
        with pytest.raises(SiteStartingError):
            world.call_node(world.site, OpenAgent("learner", "delayed"), AGENT_TOKEN)

    restart_offline(world)
    send_open()
    successor = world.open_agent()
    restart_offline(world)
    send_open()
    start_online(world)
    successor.commit()


def test_removal_outlasts_the_repetition_of_a_pending_open(world):
    restart_offline(world)
    agent = world.open_agent()
    start_online(world)
    world.call_node(world.site, RemoveAgent("learner"), AGENT_TOKEN)
    world.rebuild_site()
    with pytest.raises(AgentFencedError, match="was removed"):
        agent.commit()


@pytest.mark.parametrize("should_restart", [False, True])
@pytest.mark.parametrize("is_successor_pending", [False, True])
def test_start_of_a_failed_open_skips_nothing_for_its_successor(world, should_restart, is_successor_pending):
    segment_ids = world.add_segments(2)
    restart_offline(world)
    with pytest.raises(SiteStartingError):
        world.open_agent(start="now", timeout=3)
    if should_restart:
        restart_offline(world)
    if not is_successor_pending:
        start_online(world)
    successor = world.open_agent()
    if is_successor_pending:
        start_online(world)
    assert get_sorted_ids(successor.pull()) == sorted(segment_ids)


@pytest.mark.parametrize("has_pending_predecessor", [False, True])
def test_open_that_waits_for_the_start_skips_only_for_a_new_name(world, has_pending_predecessor):
    segment_ids = world.add_segments(2)
    restart_offline(world)
    replaced_agents = [world.open_agent()] if has_pending_predecessor else []
    world.schedule(3, world.network.dropped_pairs.clear)
    agent = world.open_agent(start="now")
    assert get_sorted_ids(agent.pull()) == (sorted(segment_ids) if has_pending_predecessor else [])
    check_owner(agent, *replaced_agents)
    assert not world.site.query("SELECT key FROM node_state WHERE key GLOB 'pending_opens/*'")


def test_pending_open_of_an_existing_name_fences_whatever_its_start(world):
    world.open_agent()
    replaced_agent = roll_back_across_a_start(world)
    successor = world.open_agent(start="now")
    start_online(world)
    check_owner(successor, replaced_agent)
