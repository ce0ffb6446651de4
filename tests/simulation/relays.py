"""A relay's port in the simulator, and the faults that only a relay has."""

import asyncio
import contextlib
import math

from replayhub.concurrency import get_time
from replayhub.errors import NotFoundError

RELAY_FAULTS = ["lies", "lacks the segment", "stalls"]


def get_relay_address(site_name):
    return f"{site_name}:1"


async def serve_while_granted(relay):
    address = await relay.announcer.wait_for_address()
    with relay.announcer.announce_listener(address, f"certificate from {get_time()}"):
        await relay.announcer.wait_for_other_address(address, math.inf)


class RelayPort:
    def __init__(self, world, machine):
        self._world = world
        self._machine = machine
        self._relay = machine.node.relay
        self.authenticate = self._relay.authenticate
        self.handle_request = self._relay.handle_request

    @contextlib.asynccontextmanager
    async def open_segment(self, principal, segment_id, request):
        fault = self._machine.relay_fault
        if fault == "lacks the segment":
            raise NotFoundError("The simulated relay lacks the segment.")

        async def read_chunks(start, stop):
            if fault == "stalls":
                await asyncio.sleep(60)
            self._world.counts["transfer: range relayed"] += 1
            async for chunk in source.read_chunks(start, stop):
                yield bytes(byte ^ 1 for byte in chunk) if fault == "lies" else chunk

        async with self._relay.open_segment(principal, segment_id, request) as source:
            yield source._replace(read_chunks=read_chunks)
