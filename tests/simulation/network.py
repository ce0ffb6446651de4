"""A network that loses, delays, repeats and reorders messages, and that can be partitioned."""

import asyncio
import contextlib
import math

import msgspec

from replayhub.catalog.database import DatabaseDamagedError
from replayhub.concurrency import cancel_tasks, get_time
from replayhub.errors import ReplayHubError, UnreachableError
from replayhub.transfer.events import Priority
from replayhub.transport.messages.base import ErrorResponse, get_response_type
from replayhub.transport.messages.batch import SegmentBatch
from replayhub.transport.segment_sender import is_bounded_range, parse_range
from replayhub.transport.service import DEFAULT_CALL_TIMEOUT_SECONDS, Download, ReadRequest
from tests.simulation.loop import current_process
from tests.simulation.relays import RelayPort
from tests.simulation.scale import PRODUCTION_BLOCK_BYTES
from tests.simulation.transfers import TRANSFER_TIMEOUT_SECONDS, Body, Link

LINK_BLOCKS_PER_SECOND = [15, 60, 600]  # With production's block size: 0.25, 1 and 10 Gbit/s.


class Network:
    def __init__(self, world):
        self.dropped_pairs = set()  # (sender, receiver): packets vanish.
        self.refused_pairs = set()  # (dialler, listener): connections fail at once; the other direction works.
        self.fault_probability = 0.0
        self.piece_bytes = world.block_bytes or PRODUCTION_BLOCK_BYTES  # The mean. Pieces do not align with blocks.
        self._world = world
        self.latency_seconds = world.generator.choice([0.001, 0.01, 0.04])
        self._links = {}

    def inject_fault(self, name, generator):
        is_injected = generator.random() < self.fault_probability
        self._world.counts[f"fault: {name}"] += is_injected
        return is_injected

    def draw_latency(self, generator):
        return self.latency_seconds * generator.uniform(0.2, 2.0)

    def send_packet(self, sender, receiver, deliver):
        generator = self._world.get_generator("messages", sender, receiver)
        if (sender, receiver) in self.dropped_pairs or self.inject_fault("message lost", generator):
            return
        for _ in range(1 + self.inject_fault("message duplicated", generator)):
            delay = generator.expovariate(0.5) if self.inject_fault("message delayed and reordered", generator) else 0
            self._world.schedule(self.draw_latency(generator) + delay, deliver)

    def get_links(self, name):
        """Return the uplink and the downlink of a machine. Their rates are unlimited unless the world is scaled."""
        if name not in self._links:
            blocks_per_second = self._world.get_generator("link rate", name).choice(LINK_BLOCKS_PER_SECOND)
            bytes_per_second = blocks_per_second * (self._world.block_bytes or math.inf)
            self._links[name] = Link(bytes_per_second), Link(bytes_per_second)
        return self._links[name]

    def reserve_links(self, sender, receiver, byte_count):
        """Return the time at which `byte_count` bytes have passed both machines' links. Clients use local networks."""
        now = self._world.loop.time()
        if not byte_count or self._world.client_process.name in (sender, receiver):
            return now
        (uplink, _), (_, downlink) = self.get_links(sender), self.get_links(receiver)
        return max(uplink.reserve_time(now, byte_count), downlink.reserve_time(now, byte_count))


def copy_message(message, message_type):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=message_type)


class SimulatedChannel:
    """A node's name is both its URL and its token."""

    def __init__(self, world, process, token, target_name):
        self._world = world
        self._process = process
        self._get_token = lambda: token
        self._target_name = target_name.removeprefix("https://")

    async def call(self, request, timeout_seconds=DEFAULT_CALL_TIMEOUT_SECONDS):
        request = copy_message(request, type(request))

        async def handle_call(node, principal, send_response):
            self._world.oracle.observe_message(request)
            response = await node.handle_request(principal, request)
            self._world.oracle.observe_message(response)
            if isinstance(response, SegmentBatch):
                self._world.counts["transfer: batch of several segments"] += len(response.files) > 1
                byte_count, network = sum(map(len, response.files.values())), self._world.network
                end_time = network.reserve_links(self._target_name, self._process.name, byte_count)
                await asyncio.sleep(end_time - self._world.loop.time())
            send_response(copy_message(response, get_response_type(type(request))))

        return await self._wait_for_response(self._send_request(handle_call), timeout_seconds)

    async def put_range(self, upload, data, timeout_seconds):
        async def generate_body():
            yield data

        try:
            async with asyncio.timeout(timeout_seconds):
                return await self.put_segment(upload, generate_body(), timeout_seconds)
        except TimeoutError:
            raise UnreachableError(f"{self._target_name} did not answer in time.") from None

    async def put_segment(self, upload, chunks, timeout_seconds=TRANSFER_TIMEOUT_SECONDS):
        """Stream a body, as agents and operators do."""
        if not upload.start and (upload.stop or not upload.upload_id):
            self._world.oracle.observe_upload(upload)
        self._world.counts["transfer: range uploaded"] += upload.start < upload.stop
        length = upload.stop - upload.start if upload.upload_id else upload.size
        body = Body(self._world, self._process.name, self._target_name, length)

        async def handle_put(node, principal, send_response):
            result = await node.put_segment(principal, upload, body.read_chunks())
            if result.status == "saved":
                self._world.oracle.observe_saved(upload.id)
            send_response(result)

        response = self._send_request(handle_put)
        sending = asyncio.create_task(body.send_chunks(self._process, chunks))
        try:
            # A node may refuse an upload before it has read the body.
            await asyncio.wait([sending, response], return_when=asyncio.FIRST_COMPLETED)
            if sending.done():
                sending.result()
            return await self._wait_for_response(response, timeout_seconds)
        finally:
            if response.done() and not response.cancelled():
                body.close()
            await cancel_tasks([sending])

    @contextlib.asynccontextmanager
    async def get_segment(
        self, segment_id, start=0, stop=None, *, priority=Priority.PULL, is_relay_fill=False, weight_factor=1
    ):
        async def handle_get(node, principal, send_response):
            as_stored = self._process is not self._world.client_process  # Only nodes ask for stored files.
            header, body = f"bytes={start}-{stop - 1 if stop else ''}", None
            range_time = get_time() if as_stored and is_bounded_range(header) else None

            def count_delivered_bytes():
                return body.count_delivered_bytes() if body else 0

            request = ReadRequest(
                as_stored, priority, is_relay_fill, weight_factor, range_time, lambda: count_delivered_bytes
            )
            async with node.open_segment(principal, segment_id, request) as source:
                self._world.counts["transfer: download resumed"] += start > 0
                byte_range = parse_range(header, source.size)
                wait_seconds = await source.prepare_range(*byte_range)
                body = Body(self._world, self._target_name, self._process.name, byte_range[1] - start)
                send_response((Download(source.size, body.read_chunks(), source.etag, wait_seconds=wait_seconds), body))
                async with contextlib.aclosing(source.read_chunks(*byte_range)) as chunks:
                    await body.send_chunks(current_process.get(), chunks)

        download, body = await self._wait_for_response(self._send_request(handle_get), TRANSFER_TIMEOUT_SECONDS)
        with contextlib.closing(body):
            yield download

    def _get_service(self, machine):
        return machine.node

    def _send_request(self, handle):
        """Return the future of the response. Once `handle` has sent one, its exceptions only reset the connection."""
        self._process.check_alive()
        network, source, target = self._world.network, self._process.name, self._target_name
        response = self._world.loop.create_future()

        def send_reply(result):
            network.send_packet(target, source, lambda: response.done() or response.set_result(result))

        async def serve_request(node, process):
            error_response, has_responded = ErrorResponse("UnreachableError", "Connection reset."), False

            def send_response(result):
                nonlocal has_responded
                process.check_alive()
                has_responded = True
                send_reply(result)

            try:
                await handle(node, node.authenticate(self._get_token()), send_response)
            except DatabaseDamagedError:
                pass
            except ReplayHubError as error:
                error_response = ErrorResponse.from_exception(error)
            finally:
                if not has_responded:
                    send_reply(error_response)

        def accept_request():
            machine = self._world.machines.get(target)
            if machine and (service := self._get_service(machine)) and (source, target) not in network.refused_pairs:
                machine.process.start_task(serve_request(service, machine.process))
            else:
                send_reply(ErrorResponse("UnreachableError", "Connection refused."))

        network.send_packet(source, target, accept_request)
        return response

    async def _wait_for_response(self, response, timeout_seconds):
        try:
            async with asyncio.timeout(timeout_seconds):
                result = await response
        except TimeoutError:
            raise UnreachableError(f"{self._target_name} did not answer in time.") from None
        if isinstance(result, ErrorResponse):
            raise result.create_exception()
        return result


class SimulatedRelayChannel(SimulatedChannel):
    """A relay's address is its name and a port."""

    def __init__(self, world, process, url, _certificate, get_ticket):
        super().__init__(world, process, None, url.rpartition(":")[0])
        self._get_token = get_ticket

    def _get_service(self, machine):
        return machine.node and machine.node.relay.announcer.listener and RelayPort(self._world, machine)
