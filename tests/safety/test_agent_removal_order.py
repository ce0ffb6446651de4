"""A removal fences the processes that opened the agent before it, and no later one, whatever a restore forgets."""

import asyncio

import pytest

from replayhub.errors import AgentFencedError
from replayhub.transport.messages.agent import OpenAgent
from replayhub.transport.messages.safety import RemoveAgent
from tests.harness.scripted_world import run_script


def is_fenced_after(steps, session_id, has_ticket=True):
    """Run `steps`, of which any unknown one is the ID of a session to open. Then try to replace `session_id`."""

    async def script(world):
        site, backup, tickets = world.sites[0], None, {}
        call = world.create_channel(site).call
        for step in steps.split():
            match step:
                case "remove":
                    await call(RemoveAgent("learner"))
                case "backup":
                    site.take_backup()
                    backup = site.backup
                case "report":
                    await world.save_segments(1)
                    await asyncio.sleep(30)
                case "partition":
                    world.partition_machines([site])
                case "restore" | "rebuild":
                    site.replace_disk(backup if step == "restore" else None)
                    world.network.dropped_pairs.clear()
                    site.start()
                    await world.wait_until(lambda: site.node and site.node.is_ready)
                    await asyncio.sleep(30)
                case _:
                    tickets[step] = (await call(OpenAgent("learner", step))).ticket
        ticket = tickets[session_id] if has_ticket else ""
        try:
            await call(OpenAgent("learner", "next", previous_session=session_id, ticket=ticket))
        except AgentFencedError:
            return True
        return False

    return run_script(script, site_count=1)


@pytest.mark.parametrize(
    "steps",
    [
        "old remove backup partition new restore",
        "old remove backup report partition new restore",
        "old backup remove partition new restore",
        "backup old remove partition new restore",
        "old remove partition new rebuild",
        "old report rebuild remove backup partition new restore",
    ],
)
def test_session_after_the_removal_continues(steps):
    assert not is_fenced_after(steps, "new")


@pytest.mark.parametrize(
    "steps",
    [
        "old remove backup restore",
        "old remove backup partition new restore",
        "backup old remove restore",
        "backup old remove restore restore",
        "old remove rebuild rebuild",
        "first backup old remove restore",
        "first remove backup old remove restore restore",
        "first backup old restore remove",
        "old report rebuild remove",
        "old report rebuild remove rebuild",
        "old new remove report rebuild",
        "old remove new report rebuild rebuild",
        "old backup remove new report restore",
    ],
)
@pytest.mark.parametrize("has_ticket", [False, True])
def test_session_before_the_removal_is_fenced(steps, has_ticket):
    assert is_fenced_after(steps, "old", has_ticket)
