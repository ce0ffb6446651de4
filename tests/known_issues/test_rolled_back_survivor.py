"""A dead removal does not take a hub whose disk was rolled back as evidence."""

import asyncio

import pytest

from replayhub.errors import ConflictError
from replayhub.transport.messages.admin import RemoveHub
from tests.harness.scripted_world import run_script
from tests.simulation.test_removal_evidence import save_segment


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Rolled-back survivor: only the dead hub knows")
def test_dead_hub_with_the_last_copy_is_not_removed_after_its_partner_is_rolled_back():
    async def run_scenario(world):
        uninformed, restored, dead = world.hubs
        restored.take_backup()
        uninformed.crash()
        await save_segment(world)
        world.oracle.has_unrepaired_loss = True
        for machine in (dead, *world.sites):
            machine.crash()
        restored.replace_disk(restored.backup)
        restored.disk.is_stale = False  # A snapshot of the whole machine leaves no local trace.
        world.oracle._shown_ids[restored.name].clear()  # Its outdated listing is another known issue.
        for hub in (uninformed, restored):
            hub.start()
        await asyncio.sleep(10)
        await world.create_channel(uninformed).call(RemoveHub(dead.name, is_dead=True), 30)

    with pytest.raises(ConflictError):
        run_script(run_scenario)
