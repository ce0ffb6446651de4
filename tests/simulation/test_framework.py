"""The simulator's own mechanisms: bodies in pieces, scaled constants and independent generators."""

import asyncio
import contextlib
import logging
from collections import Counter

import pytest

from replayhub.errors import ReplayHubError, UnreachableError
from replayhub.node import segment_sources
from replayhub.store import blocks, files
from replayhub.store.incoming import IncomingSegment
from replayhub.transfer.planner import Planner
from replayhub.transport.messages.sync import Ping
from tests.harness.scripted_world import run_script
from tests.simulation import scale
from tests.simulation.agent import yield_once
from tests.simulation.faults import FaultInjector
from tests.simulation.network import SimulatedChannel
from tests.simulation.transfers import Body
from tests.simulation.world import run_simulation

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")

BLOCK_BYTES = 256
DATA = bytes(range(256)) * 400  # Four times the largest window.


def start_body(world, sender="hub-0", receiver="hub-1"):
    body = Body(world, sender, receiver, len(DATA))
    return body, asyncio.create_task(body.send_chunks(world.client_process, yield_once(DATA)))


async def read_body(body):
    return b"".join([chunk async for chunk in body.read_chunks()])


def test_sender_waits_for_the_reader_and_a_partition_only_delays_the_body():
    async def run_scenario(world):
        body, sending = start_body(world)
        await asyncio.sleep(20)
        assert not sending.done()
        world.network.dropped_pairs.add(("hub-0", "hub-1"))
        reading = asyncio.create_task(read_body(body))
        await asyncio.sleep(20)
        assert not reading.done()
        world.network.dropped_pairs.clear()
        assert await reading == DATA

    run_script(run_scenario, block_bytes=BLOCK_BYTES)


def test_bodies_share_the_rate_of_their_link():
    async def run_scenario(world):
        world.network.draw_latency = lambda _generator: 0.001
        uplink, _ = world.network.get_links("hub-0")
        uplink.bytes_per_second, start_time = len(DATA) / 100, world.loop.time()
        await asyncio.gather(*(read_body(start_body(world, receiver=name)[0]) for name in ("hub-1", "hub-2")))
        assert world.loop.time() - start_time == pytest.approx(200, rel=0.02)

    run_script(run_scenario, block_bytes=BLOCK_BYTES)


def test_closed_connection_stops_using_its_link():
    async def run_scenario(world):
        uplink, _ = world.network.get_links("hub-0")
        uplink.bytes_per_second = BLOCK_BYTES
        bodies = [start_body(world)[0] for _ in range(10)]  # Some have a window of 100 pieces.
        await asyncio.sleep(1)
        for body in bodies:
            body.close()
        await asyncio.sleep(20)
        assert uplink.idle_time < world.loop.time()

    run_script(run_scenario, block_bytes=BLOCK_BYTES)


def test_cancelled_sender_resets_the_connection():
    async def run_scenario(world):
        body, sending = start_body(world)
        await asyncio.sleep(1)
        sending.cancel()
        with pytest.raises(UnreachableError, match="reset"):
            await read_body(body)

    run_script(run_scenario, block_bytes=BLOCK_BYTES)


def test_scaled_constants_apply_wherever_they_were_imported_and_are_restored():
    with scale.scale_constants(BLOCK_BYTES):
        assert files.BLOCK_BYTES == len(blocks.allocate_block()) == BLOCK_BYTES
    assert files.BLOCK_BYTES == len(blocks.allocate_block()) == scale.PRODUCTION_BLOCK_BYTES


def test_every_scaled_constant_exists():
    assert not [
        path for path in [*scale.PROPORTIONAL_CONSTANTS, *scale.FIXED_CONSTANTS] if not scale.get_constant(path)
    ]


def test_seeds_run_the_code_for_large_and_compressed_segments(monkeypatch, caplog):
    caplog.set_level(logging.CRITICAL)
    counts = Counter()

    def count_calls(owner, name):
        function = getattr(owner, name)

        def call_function(*arguments):
            counts[name] += 1
            return function(*arguments)

        monkeypatch.setattr(owner, name, call_function)
        return name

    expected_names = [
        count_calls(blocks, "allocate_block"),
        count_calls(IncomingSegment, "wait_until_readable"),
        count_calls(segment_sources, "_pass_through"),
        count_calls(Planner, "_abandon_route"),
        "transfer: download resumed",
        "compression: add of a compressed file",
        "compression: different files of one ID",
    ]
    for seed in range(20):  # A few usually suffice.
        counts.update(run_simulation(seed, block_bytes=BLOCK_BYTES, hub_count=3))
        if not (missing_names := [name for name in expected_names if not counts[name]]):
            break
    assert not missing_names


def record_faults(monkeypatch, seed, *, has_extra_messages):
    """Return the time, kind and generator state of each fault at its start, and the run's step count."""
    faults = []

    async def run_fault(injector, index, inject_fault, run=FaultInjector._run_fault):
        world = injector._world
        faults.append((world.loop.time(), inject_fault.__name__, world.get_generator("fault", index).getstate()))
        await run(injector, index, inject_fault)

    async def send_pings(world):
        while world.is_under_load:
            if node := world.hubs[0].node:
                node.environment.create_nonce()
            with contextlib.suppress(ReplayHubError):
                await SimulatedChannel(world, world.client_process, "admin", "hub-0").call(Ping())
            await asyncio.sleep(0.1)

    async def run_scenario(world):
        record_fault = world.record_fault

        def record_independent_fault(name, *details):  # The other kinds apply only in some states of the nodes.
            if name in {"crash", "power loss", "full partition", "one-way partition", "full disk", "slow link"}:
                faults.append((world.loop.time(), name, details))
            record_fault(name, *details)

        world.record_fault = record_independent_fault
        world.client_process.start_task(world.run_scenario())
        if has_extra_messages:
            world.client_process.start_task(send_pings(world))
        await asyncio.sleep(10)

    with monkeypatch.context() as patches:
        patches.setattr(FaultInjector, "_run_fault", run_fault)
        patches.delattr(FaultInjector, "inject_membership_change")  # These change which machines a fault can select.
        patches.delattr(FaultInjector, "inject_loss_of_isolated_region")
        return faults, run_simulation(seed, run_scenario, block_bytes=BLOCK_BYTES)["steps"]


@pytest.mark.parametrize("seed", range(3))
def test_extra_messages_and_draws_change_no_fault(seed, monkeypatch, caplog):
    caplog.set_level(logging.CRITICAL)
    faults, step_count = record_faults(monkeypatch, seed, has_extra_messages=False)
    other_faults, other_step_count = record_faults(monkeypatch, seed, has_extra_messages=True)
    assert step_count != other_step_count
    assert len(faults) > 3
    assert faults == other_faults
