"""Admission pools (R18), in simulated time."""

import asyncio
import random

from replayhub.concurrency import cancel_tasks
from replayhub.errors import OverloadedError
from replayhub.transport.admission import AdmissionPool
from tests.harness.coroutines import run_simulated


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
