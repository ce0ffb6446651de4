"""An open fault of a segment that was saved on both sides of a partition."""

import pytest

from replayhub.transport.messages.status import ListSegments
from tests.harness.scripted_world import list_segment_ids, run_script


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DA1: each node lists the add that it received first")
def test_all_nodes_list_the_first_save_of_a_segment():
    async def script(world):
        upload = world.create_upload(0)
        world.partition_machines([*world.hubs[:2], world.sites[0]])
        for site in world.sites:
            await world.publish_segment(upload, site)
            await world.wait_until(lambda: upload.id in list_segment_ids(site))  # noqa: B023
        world.network.dropped_pairs.clear()
        await world.wait_until_settled()
        pages = [await world.create_channel(machine).call(ListSegments()) for machine in world.machines.values()]
        return {entry.site for page in pages for entry in page.segments}, world.sites[0].name

    listed_sites, first_site = run_script(script, hub_count=4)
    assert listed_sites == {first_site}
