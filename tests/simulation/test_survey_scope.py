"""The placement of a new segment involves only its homes and the hub that received it."""

import asyncio

from replayhub.node.placement import Placement
from replayhub.transport.messages.replication import SurveyReplicas
from tests.harness.scripted_world import run_script

HUB_COUNT = 8


def test_new_segments_reach_their_homes_without_a_survey_of_all_hubs():
    async def run_scenario(world):
        await asyncio.sleep(2)
        placement, messages = Placement.from_settings(world.hubs[0].node.catalog.settings), []
        world.observe_messages(messages.append)
        for _ in range(4):
            [segment_id] = await world.save_segments(1)
            await asyncio.sleep(3)
            assert {hub.name for hub in world.list_holders(segment_id)} == set(placement.select_homes(segment_id))
            assert (
                0
                < sum(isinstance(item, SurveyReplicas) and segment_id in item.ids for item in messages)
                < 2 * (HUB_COUNT - 1)
            )

    run_script(run_scenario, hub_count=HUB_COUNT, site_count=1)
