"""Receipts while the site is still removing a saved segment from its outbox."""

import asyncio

from replayhub.transport.messages.agent import GetReceipts
from tests.harness.scripted_world import list_segment_ids, run_script


def test_saved_receipt_does_not_wait_for_the_removal_from_the_outbox():
    async def run_scenario(world):
        site, upload, may_move = world.sites[0], world.create_upload(0), asyncio.Event()
        move_in = site.node.cache.move_in

        async def move_in_later(*arguments):
            await may_move.wait()
            await move_in(*arguments)

        site.node.cache.move_in = move_in_later
        await world.publish_segment(upload)
        assert await world.create_channel(site).call(GetReceipts([upload.id], 5.0)) == ["saved"]
        assert upload.id in site.node.outbox.entries
        assert world.oracle.count_copies(upload.id) >= 2
        assert sum(upload.id in list_segment_ids(hub) for hub in world.hubs) >= 2
        may_move.set()
        await world.wait_until_settled()

    run_script(run_scenario)
