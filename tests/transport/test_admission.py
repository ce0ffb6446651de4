"""Admission pools and the chunk scheduler (R18), in simulated time."""

import asyncio
import functools
import random
from collections import Counter

import pytest

from replayhub.concurrency import cancel_tasks
from replayhub.errors import OverloadedError
from replayhub.transport.admission import AdmissionPool
from replayhub.transport.chunk_scheduler import MAX_PAUSED_FRACTION, ChunkScheduler
from replayhub.transport.service import SegmentSource
from tests.simulation.loop import SimulatedLoop


def run_simulated(test):
    @functools.wraps(test)
    def run_test(**arguments):
        async def run_and_clean_up():
            try:
                await test(**arguments)
            finally:
                await cancel_tasks(asyncio.all_tasks() - {asyncio.current_task()})

        loop = SimulatedLoop()
        task = loop.create_task(run_and_clean_up())
        loop.run_until(task.done)
        task.result()

    return run_test


def create_pool(**options):
    return AdmissionPool("downloads", random.Random(0), **{"slot_count": 2, "client_slot_count": 2} | options)


async def request_slots(pool, clients):
    async def hold_slot(client):
        async with pool.admit(client):
            await asyncio.sleep(1000)

    tasks = [asyncio.create_task(hold_slot(client)) for client in clients]
    await asyncio.sleep(0.001)
    return tasks


@run_simulated
async def test_free_slot_goes_to_the_client_with_the_fewest():
    tasks = await request_slots(create_pool(), "aaab")
    tasks[0].cancel()
    await asyncio.sleep(10)
    assert isinstance(tasks[2].exception(), OverloadedError)
    assert not tasks[3].done()


@run_simulated
async def test_full_queue_refuses_at_once_with_jitter():
    tasks = await request_slots(create_pool(slot_count=9, client_queue_length=1), "aaaaaa")
    assert [task.done() for task in tasks] == [False] * 3 + [True] * 3
    assert len({task.exception().retry_after_seconds for task in tasks[3:]}) == 3


@run_simulated
async def test_stalled_client_cannot_take_the_reserved_slot_of_another():
    pool = create_pool(has_client_reservations=True)
    tasks = await request_slots(pool, "aabbc")
    await asyncio.sleep(10)
    assert [task.done() for task in tasks] == [False, False, False, True, False]


@run_simulated
async def test_cancellations_neither_leak_nor_exceed_slots():
    generator, pool, tasks = random.Random(0), create_pool(slot_count=3), []
    for _ in range(300):
        tasks = [task for task in tasks if not task.done()] + await request_slots(pool, generator.choices("abcd", k=2))
        assert 0 < pool.active_count <= 3
        for task in generator.choices(tasks, k=3):
            task.cancel()
    await cancel_tasks(tasks)
    assert pool.active_count == 0


class Downloads:
    """Endless downloads through one scheduler. `write_seconds` is how long each blocks after a chunk."""

    def __init__(self, clients_and_write_seconds, is_congested=True):
        self.scheduler = ChunkScheduler(lambda: is_congested)
        self.chunk_counts = Counter()
        work = [self.scheduler.grant_turns(), *(self._download(*item) for item in clients_and_write_seconds)]
        self.tasks = list(map(asyncio.create_task, work))

    async def _download(self, client, write_seconds):
        async def read_chunks(start, stop):
            for _ in range(start, stop):
                yield b"x"

        source = self.scheduler.schedule_download(client, SegmentSource(10**9, read_chunks))
        async for _ in source.read_chunks(0, source.size):
            self.chunk_counts[client] += 1
            await asyncio.sleep(write_seconds)


@run_simulated
async def test_clients_share_turns_equally_despite_stalled_cancelled_and_parallel_downloads():
    clients = [f"site-{index}" for index in range(20)]
    downloads = Downloads([("stalled", 1000), *[(clients[0], 0)] * 7, *((client, 0) for client in clients)])
    for iteration in range(1000):
        await asyncio.sleep(0)
        if iteration == 100:
            downloads.tasks[2].cancel()
    assert [downloads.chunk_counts[client] for client in clients] == pytest.approx([200] * 20, abs=3)


@pytest.mark.parametrize(("is_congested", "expected_count"), [(True, 0), (False, 50)])
@run_simulated
async def test_upload_pauses_downloads_only_during_congestion(is_congested, expected_count):
    downloads = Downloads([("site", 0.01)], is_congested)
    with downloads.scheduler.prioritize_upload():
        await asyncio.sleep(0.495)
    assert downloads.chunk_counts["site"] == expected_count
    await asyncio.sleep(0.009)
    assert downloads.chunk_counts["site"] == expected_count + 1


@run_simulated
async def test_endless_upload_does_not_starve_downloads():
    downloads = Downloads([("site", 0.01)])
    with downloads.scheduler.prioritize_upload():
        await asyncio.sleep(100)
    assert downloads.chunk_counts["site"] == pytest.approx(10_000 * (1 - MAX_PAUSED_FRACTION), rel=0.02)
