"""A network at its storage limit keeps saving, and can exchange a hub without a prune (R10)."""

from replayhub.transport.messages.admin import RemoveHub
from tests.harness.scripted_world import list_segment_ids, run_script


def test_drain_that_keeps_the_limit_needs_no_consent():
    async def run_scenario(world):
        hub, leaving_hub = world.hubs[0], world.hubs[-1]
        # Above the limit of 90,000 bytes and within its tolerance, as a full network is between two prunes.
        segment_ids = await world.save_segments(92_200 // world.create_upload(0).size)

        await world.create_channel(hub).call(RemoveHub(leaving_hub.name))

        await world.wait_until(lambda: not leaving_hub.disk.durable.names)
        assert list_segment_ids(hub) == set(segment_ids)

    run_script(run_scenario, storage_cap=100_000)
