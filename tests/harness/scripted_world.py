"""Runs a fixed sequence of faults in the simulator. Its oracle still checks every step."""

import asyncio
import contextlib

import numpy as np

from replayhub.errors import UnavailableError
from replayhub.segment.encoding import encode_segment
from replayhub.transport.messages.admin import AuditCatalog, PruneSegments
from replayhub.transport.messages.base import Upload
from tests.simulation.agent import AGENT_TOKEN, yield_once
from tests.simulation.network import SimulatedChannel
from tests.simulation.operator import OPERATOR_TOKEN
from tests.simulation.oracle import list_live_adds
from tests.simulation.world import CONVERGENCE_SECONDS, REPAIR_SECONDS, World, run_simulation


def run_script(script, seed=0, **fixed_parameters):
    """Return the result of `await script(world)` on a ready network, by default of three hubs and two sites."""
    results = []

    async def run_scenario(world):
        await world.start_machines()
        results.append(await script(world))

    defaults = {"hub_count": 3, "site_count": 2, "storage_cap": None, "repair_delay_seconds": 600}
    run_simulation(seed, run_scenario, ScriptedWorld, **defaults | fixed_parameters)
    return results[0]


def list_segment_ids(machine):
    return set(list_live_adds(machine.node))


class ScriptedWorld(World):
    @property
    def sites(self):
        return [machine for machine in self.machines.values() if not machine.is_hub]

    def create_channel(self, machine, token=None):
        token = token or (OPERATOR_TOKEN if machine.is_hub else AGENT_TOKEN)
        return SimulatedChannel(self, self.client_process, token, machine.name)

    def create_upload(self, index, task="liver"):
        """Return an upload whose ID depends only on `index` and `task`."""
        segment = encode_segment({"rows": np.full(100, index, np.int64)}, task)
        self.oracle.payloads[segment.id] = b"".join(segment.buffers)
        return Upload(segment.id, segment.size, "producer")

    def read_chunks(self, upload):
        return yield_once(self.oracle.payloads[upload.id])

    def start_stalled_upload(self, hub, index):
        """Return the task of a second copy whose body never arrives at `hub`."""

        async def stall_body():
            await asyncio.Event().wait()
            yield b""

        return hub.process.start_task(hub.node.uploads.store_second_copy(self.create_upload(index), stall_body()))

    def list_holders(self, segment_id):
        return [hub for hub in self.hubs if segment_id in hub.disk.durable.names]

    def observe_messages(self, callback):
        """Pass `callback` each request before it is handled, and each response before it is sent."""
        observe_message = self.oracle.observe_message
        self.oracle.observe_message = lambda message: (observe_message(message), callback(message))

    def partition_machines(self, machines):
        names = {machine.name for machine in machines}
        pairs = {(name, other) for name in names for other in self.machines.keys() - names}
        self.network.dropped_pairs |= pairs | {pair[::-1] for pair in pairs}

    async def start_machines(self):
        for machine in self.machines.values():
            machine.start()
        await self.wait_until_settled()

    async def publish_segment(self, upload, site=None):
        """Queue `upload` at `site`, and retry while its outbox is full."""
        async with asyncio.timeout(REPAIR_SECONDS):
            while True:
                with contextlib.suppress(UnavailableError):
                    return await self.create_channel(site or self.sites[0]).put_segment(
                        upload, self.read_chunks(upload)
                    )
                await asyncio.sleep(0.2)

    async def save_segments(self, count):
        uploads = [self.create_upload(len(self.oracle.payloads)) for _ in range(count)]
        for upload in uploads:
            await self.publish_segment(upload)
        await self.wait_until_settled()
        return [upload.id for upload in uploads]

    async def prune_segments(self, hub, segment_ids):
        await self.create_channel(hub).call(PruneSegments(segment_ids, "recalled"))

    async def audit_catalog(self, hub):
        channel = self.create_channel(hub)
        pages = [await channel.call(AuditCatalog())]
        while pages[-1].next_page_token:
            pages.append(await channel.call(AuditCatalog(pages[-1].next_page_token)))
        return pages

    async def count_audit_faults(self, hub):
        return sum(page.fault_count for page in await self.audit_catalog(hub))

    async def wait_until(self, condition):
        async with asyncio.timeout(CONVERGENCE_SECONDS):
            while not condition():
                await asyncio.sleep(0.01)

    async def wait_until_settled(self):
        """Wait until all nodes are ready and agree, outboxes are empty, and each live segment has two copies."""
        await self._wait_until(self._find_unfinished_work, REPAIR_SECONDS)
