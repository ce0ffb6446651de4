"""Removals of agents that a restore undoes, and the checkpoints of removed agents."""

import pytest

from replayhub import AgentFencedError
from replayhub.transport.messages.safety import RemoveAgent
from replayhub.transport.messages.status import GetStatus

UNREPORTED_REMOVAL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K35: only the site's lost disk had the removal"
)
EVICTED_REMOVAL = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="K35: a report lists only the latest removals"
)
AMBIGUOUS_REJECTION = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="NS1: a cursor does not record why it has a rejected dot"
)


@pytest.mark.parametrize("is_offline", [False, pytest.param(True, marks=UNREPORTED_REMOVAL)])
def test_removal_outlasts_a_restore(world, is_offline):
    world.open_agent()
    world.site.take_backup()
    if is_offline:
        world.partition_machines([world.site])
    world.call_node(world.site, RemoveAgent("learner"))
    world.site.crash()
    world.network.dropped_pairs.clear()
    world.rebuild_site(world.site.backup)
    assert [agent.name for agent in world.call_node(world.site, GetStatus()).agents] == []


@pytest.mark.parametrize(
    ("start", "is_rejected"),
    [
        ("now", False),
        ("all", False),
        pytest.param("now", True, marks=AMBIGUOUS_REJECTION),
        pytest.param("all", True, marks=AMBIGUOUS_REJECTION),
    ],
)
def test_removed_agents_checkpoint_covers_what_it_had_skipped_or_learned(world, start, is_rejected):
    [segment_id] = world.add_segments(1)
    agent = world.open_agent(start=start)
    if [segment.id for segment in agent.pull()] != ([segment_id] if start == "all" else []):
        pytest.fail(f"The first pull contradicts start={start!r}.")
    if is_rejected:
        agent.reject(segment_id, "unusable")
    checkpoint = agent.state_dict()
    world.call_node(world.site, RemoveAgent("learner"))
    successor = world.open_agent()
    successor.load_state_dict(checkpoint)
    assert not list(successor.pull())


@pytest.mark.parametrize("later_removal_count", [0, pytest.param(1, marks=EVICTED_REMOVAL)])
def test_removed_process_stays_fenced_after_a_restore(world, monkeypatch, later_removal_count):
    monkeypatch.setattr("replayhub.site.reports.reporter.MAX_AGENT_COUNT", 1)  # The removals that a report lists.
    agent = world.open_agent()
    world.site.take_backup()
    world.call_node(world.site, RemoveAgent("learner"))
    for _ in range(later_removal_count):
        world.open_agent("other")
        world.call_node(world.site, RemoveAgent("other"))
    world.rebuild_site(world.site.backup)
    if world.call_node(world.site, GetStatus()).agents:
        raise RuntimeError("The restore has undone a removal.")
    with pytest.raises(AgentFencedError):
        agent.commit()
