"""A drain that stops fitting under the storage caps continues only if the prunes that it needs have consent."""

import asyncio

from replayhub.transport.messages.admin import RemoveHub
from tests.harness.caps import SMALL_CAP, restart_hubs
from tests.harness.scripted_world import run_script
from tests.simulation.test_cap_consent import SEGMENT_COUNT


def test_drain_cancels_itself_when_a_large_successor_is_removed(hub_options):
    async def run_scenario(world):
        remaining, dead, small, leaving = world.hubs
        await restart_hubs([small], hub_options, SMALL_CAP)
        await world.save_segments(SEGMENT_COUNT)
        channel = world.create_channel(remaining)
        await channel.call(RemoveHub(leaving.name))
        dead.crash()
        await asyncio.sleep(10)
        assert not leaving.node.replicas.is_active

        await channel.call(RemoveHub(dead.name, is_dead=True), 30)

        await world.wait_until(lambda: leaving.node.replicas.is_active)
        await world.publish_segment(upload := world.create_upload(1000))
        await world.wait_until(lambda: upload.id in world.oracle.saved_ids)
        assert not world.oracle.pruned_ids

    run_script(run_scenario, hub_count=4)
