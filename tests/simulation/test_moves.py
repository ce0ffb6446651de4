"""Moves of replicas to their homes yield to uploads, but the restoration of a second copy does not."""

import asyncio

import pytest

from replayhub.concurrency import get_time
from replayhub.hub.replication import rebalancing, repair
from replayhub.node.placement import Placement
from replayhub.transfer.events import Priority
from tests.harness.scripted_world import run_script

MAX_DELAY_SECONDS = 30


@pytest.fixture
def run_with_pending_move(monkeypatch):
    """Run `check` while `home` receives an endless upload, and has deferred its copy of `upload` for 10 s."""

    def run_check(check, **parameters):
        async def run_scenario(world):
            upload = world.create_upload(0)
            monkeypatch.setattr(rebalancing, "MIN_MOVE_BYTES_PER_SECOND", upload.size / MAX_DELAY_SECONDS)
            ranking = Placement.from_settings(world.hubs[0].node.catalog.settings).rank_hubs(upload.id)
            _, home, first_hub = (world.machines[name] for name in ranking)

            stalled_upload = world.start_stalled_upload(home, 1)
            await world.create_channel(first_hub, "site-0").put_segment(upload, world.read_chunks(upload))
            await asyncio.sleep(10)
            await check(world, upload, home, stalled_upload)

        run_script(run_scenario, **parameters)

    monkeypatch.setattr(repair, "MIN_DEFERRABLE_BYTES", 0)
    return run_check


async def measure_seconds_until_held(world, upload, home):
    start_time = get_time()
    await world.wait_until(lambda: home in world.list_holders(upload.id))
    return get_time() - start_time


def test_move_starts_when_uploads_end(run_with_pending_move):
    async def check_move(world, upload, home, stalled_upload):
        stalled_upload.cancel()
        assert 0 < await measure_seconds_until_held(world, upload, home) < 2
        await world.wait_until(lambda: len(world.list_holders(upload.id)) == 2)

    run_with_pending_move(check_move)


def test_endless_upload_delays_a_move_boundedly(run_with_pending_move):
    async def check_move(world, upload, home, _stalled_upload):
        assert 15 < await measure_seconds_until_held(world, upload, home) < 25

    run_with_pending_move(check_move)


def test_lost_copy_makes_a_deferred_move_urgent(run_with_pending_move):
    async def check_move(world, upload, home, _stalled_upload):
        world.list_holders(upload.id)[0].crash()
        assert 0 < await measure_seconds_until_held(world, upload, home) < 10

    run_with_pending_move(check_move, repair_delay_seconds=1)


def test_holders_repeat_a_move_that_a_restart_dropped(run_with_pending_move):
    async def check_move(world, upload, home, _stalled_upload):
        home.crash()
        home.start()
        assert 0 < await measure_seconds_until_held(world, upload, home) < 15

    run_with_pending_move(check_move)


def test_holder_near_its_cap_does_not_let_a_move_wait(run_with_pending_move):
    async def check_move(world, upload, home, _stalled_upload):
        assert home in world.list_holders(upload.id)

    run_with_pending_move(check_move, storage_cap=25_000)


@pytest.mark.parametrize(("loses_holder", "expected_priority"), [(False, Priority.MOVE), (True, Priority.RESTORATION)])
def test_only_a_missing_copy_is_requested_ahead_of_pulls(run_with_pending_move, loses_holder, expected_priority):
    async def check_move(world, upload, home, stalled_upload):
        priorities, run_download = [], home.node.downloader.run_download

        async def record_priority(download, size):
            priorities.append(download.priority)
            await run_download(download, size)

        home.node.cache.discard([upload.id])
        home.node.downloader.run_download = record_priority
        if loses_holder:
            world.list_holders(upload.id)[0].crash()
        else:
            stalled_upload.cancel()
        await measure_seconds_until_held(world, upload, home)
        assert priorities == [expected_priority]

    run_with_pending_move(check_move, repair_delay_seconds=1)
