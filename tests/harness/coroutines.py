"""Decorators that run a coroutine function as a test."""

import asyncio
import functools

from replayhub.concurrency import cancel_tasks
from tests.simulation.loop import SimulatedLoop

SIMULATED_TIMEOUT_SECONDS = 1000


def run_async(test):
    @functools.wraps(test)
    def run_test(**arguments):
        asyncio.run(test(**arguments))

    return run_test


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
        loop.run_until(lambda: task.done() or loop.time() > SIMULATED_TIMEOUT_SECONDS)
        task.result()

    return run_test
