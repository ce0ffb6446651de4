"""A network that loses, delays, repeats and reorders messages, and that can be partitioned."""

import asyncio
import contextlib

import msgspec

from replayhub.catalog.database import DatabaseDamagedError
from replayhub.errors import ReplayHubError, UnreachableError
from replayhub.transport.messages.base import ErrorResponse, get_response_type
from replayhub.transport.service import DEFAULT_CALL_TIMEOUT_SECONDS, Download

TRANSFER_TIMEOUT_SECONDS = 30.0


class Network:
    def __init__(self, world):
        self.dropped_pairs = set()  # (sender, receiver): packets vanish.
        self.refused_pairs = set()  # (dialler, listener): connections fail at once; the other direction works.
        self.fault_probability = 0.0
        self._world = world
        self._latency_seconds = world.generator.choice([0.001, 0.01, 0.04])

    def inject_fault(self, name):
        is_injected = self._world.generator.random() < self.fault_probability
        self._world.counts[f"fault: {name}"] += is_injected
        return is_injected

    def draw_latency(self):
        return self._latency_seconds * self._world.generator.uniform(0.2, 2.0)

    def send_packet(self, sender, receiver, deliver):
        if (sender, receiver) in self.dropped_pairs or self.inject_fault("message lost"):
            return
        for _ in range(1 + self.inject_fault("message duplicated")):
            delay = self._world.generator.expovariate(0.5) if self.inject_fault("message delayed and reordered") else 0
            self._world.schedule(self.draw_latency() + delay, deliver)

    async def stream_bytes(self, data):
        middle = len(data) // 2
        yield data[:middle]
        await asyncio.sleep(self.draw_latency())
        if self.inject_fault("transfer interrupted"):
            raise UnreachableError("The simulated connection was reset.")
        yield data[middle:]


def copy_message(message, message_type):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=message_type)


class SimulatedChannel:
    """A node's name is both its URL and its token."""

    def __init__(self, world, process, token, target_name):
        self._world = world
        self._process = process
        self._token = token
        self._target_name = target_name.removeprefix("https://")

    async def call(self, request, timeout_seconds=DEFAULT_CALL_TIMEOUT_SECONDS):
        request = copy_message(request, type(request))

        async def handle_call(node, principal):
            self._world.oracle.observe_message(request)
            response = await node.handle_request(principal, request)
            self._world.oracle.observe_message(response)
            return copy_message(response, get_response_type(type(request)))

        return await self._exchange(handle_call, timeout_seconds)

    async def put_segment(self, upload, chunks):
        data = b"".join([chunk async for chunk in chunks])

        async def handle_put(node, principal):
            result = await node.put_segment(principal, upload, self._world.network.stream_bytes(data))
            if result.status == "saved":
                self._world.oracle.observe_saved(upload.id)
            return result

        return await self._exchange(handle_put, TRANSFER_TIMEOUT_SECONDS)

    @contextlib.asynccontextmanager
    async def get_segment(self, segment_id, offset=0):
        async def handle_get(node, principal):
            async with node.open_segment(principal, segment_id) as source:
                return source.size, b"".join([chunk async for chunk in source.read_chunks(offset, source.size)])

        size, data = await self._exchange(handle_get, TRANSFER_TIMEOUT_SECONDS)
        yield Download(size, self._world.network.stream_bytes(data))

    async def _exchange(self, handle, timeout_seconds):
        self._process.check_alive()
        network, source, target = self._world.network, self._process.name, self._target_name
        outcome = self._world.loop.create_future()

        def send_reply(result):
            network.send_packet(target, source, lambda: outcome.done() or outcome.set_result(result))

        async def serve_request(node, process):
            result = ErrorResponse("UnreachableError", "Connection reset.")
            try:
                response = await handle(node, node.authenticate(self._token))
                process.check_alive()
                result = response
            except DatabaseDamagedError:
                pass
            except ReplayHubError as error:
                result = ErrorResponse.from_exception(error)
            finally:
                send_reply(result)

        def accept_request():
            machine = self._world.machines.get(target)
            if machine and machine.node and (source, target) not in network.refused_pairs:
                machine.process.start_task(serve_request(machine.node, machine.process))
            else:
                send_reply(ErrorResponse("UnreachableError", "Connection refused."))

        network.send_packet(source, target, accept_request)
        try:
            async with asyncio.timeout(timeout_seconds):
                result = await outcome
        except TimeoutError:
            raise UnreachableError(f"{target} did not answer in time.") from None
        if isinstance(result, ErrorResponse):
            raise result.create_exception()
        return result
