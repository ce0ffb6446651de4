"""When the connection limiter closes excess connections, with real sockets and simulated time."""

import asyncio
import contextlib
import select
import socket

import pytest

from replayhub.concurrency import cancel_tasks, get_time
from replayhub.transport import connection_limits
from tests.harness.coroutines import run_simulated
from tests.limits.test_connections import count_open

POLL_INTERVAL_SECONDS = 0.001
MAX_COUNT, MAX_ANONYMOUS_COUNT = 80, 10


def install_polling_readers(loop):
    """Give the simulated loop, which has no selector, `add_reader` and `remove_reader`."""
    tasks = {}

    async def poll_descriptor(descriptor, callback):
        poller = select.poll()
        poller.register(descriptor, select.POLLIN)
        while True:
            if poller.poll(0):
                callback()
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    def add_reader(descriptor, callback):
        tasks[descriptor] = loop.create_task(poll_descriptor(descriptor, callback))

    loop.add_reader, loop.remove_reader = add_reader, lambda descriptor: tasks.pop(descriptor).cancel()


@pytest.fixture(autouse=True)
def lower_connection_limit(monkeypatch):
    monkeypatch.setattr(connection_limits, "MAX_CONNECTION_COUNT", MAX_COUNT)


async def measure_close_time(connection_count, arrival_seconds):
    """Return when the excess of `connection_count` is closed. Both times count from the limiter's first scan."""
    install_polling_readers(asyncio.get_running_loop())
    with socket.create_server(("127.0.0.1", 0)) as listener, contextlib.ExitStack() as stack:
        start_time, accepted = get_time(), []
        task = asyncio.create_task(connection_limits.ConnectionLimiter().enforce_limits(listener.getsockname()[1]))
        await asyncio.sleep(arrival_seconds)
        for index in range(connection_count):
            stack.enter_context(socket.create_connection(listener.getsockname()))
            if index == 0:  # The listener stays readable for one poll.
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
            accepted.append(stack.enter_context(listener.accept()[0]))
        while count_open(accepted) == connection_count:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        await cancel_tasks([task])
        assert count_open(accepted) == MAX_ANONYMOUS_COUNT
        return get_time() - start_time


@pytest.mark.parametrize("arrival_seconds", [0.5, 2.71])
@run_simulated
async def test_burst_is_closed_20_ms_after_its_arrival(arrival_seconds):
    delay_seconds = await measure_close_time(300, arrival_seconds) - arrival_seconds
    assert delay_seconds == pytest.approx(0.02, abs=2 * POLL_INTERVAL_SECONDS)


@run_simulated
async def test_small_excess_waits_for_the_periodic_scan():
    assert 5 <= await measure_close_time(20, arrival_seconds=0.5) < 6.1  # An idle probe can delay the scan by 1 s.
