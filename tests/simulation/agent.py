"""An agent that publishes, pulls, checkpoints and crashes at random, on the production `ClientSession`."""

import asyncio
import contextlib

from replayhub.client.session import ClientSession
from replayhub.errors import (
    AgentFencedError,
    NotFoundError,
    SegmentPrunedError,
    SiteStartingError,
    UnavailableError,
    UnreachableError,
)
from replayhub.segment.encoding import encode_segment
from replayhub.transport.messages.agent import Commit, CreateCheckpoint, GetDiskGeneration
from replayhub.transport.messages.base import Upload
from tests.harness.stored_files import decode_stored_file
from tests.simulation.network import SimulatedChannel
from tests.simulation.payloads import draw_arrays

AGENT_TOKEN = "agent-token"
TASKS = ["common", "common", "common", "second", "rare"]


async def yield_once(data):
    yield data


class SimulatedAgent:
    def __init__(self, world, site, name):
        self.site = site
        self.name = name
        self.learned_ids = set()  # What the model holds. It is saved and restored together with the cursor.
        self.queued_ids = {}  # For each acknowledged publication, the site's `disk_loss_count` before it.
        self._world = world
        self._oracle = world.oracle
        self._generator = world.get_generator("agent", name)
        self._channel = SimulatedChannel(world, world.client_process, AGENT_TOKEN, site.name)
        self._session = self._create_session()
        self._received_ids = set()
        self._repeatable_ids = set()  # Their latest delivery was in the window of `may_repeat_segment`.
        self._checkpoints = []
        self._unproven_count = 0  # That of the site, before the latest open.

    def _create_session(self):
        return ClientSession(self.name, "all", lambda: f"{self._generator.getrandbits(64):x}")

    async def run_workload(self):
        actions = [self.publish_random_segment, self.pull_some] * 5 + [self.save_checkpoint] * 2 + [self.restart]
        while self._world.is_under_load:
            await asyncio.sleep(self._generator.expovariate(2))
            with contextlib.suppress(UnavailableError, NotFoundError, SegmentPrunedError):
                await self._generator.choice(actions)()

    def create_segment(self):
        generator = self._world.get_generator("payloads", self.name)
        segment = encode_segment(draw_arrays(generator), generator.choice(TASKS))
        self._oracle.payloads[segment.id] = b"".join(segment.buffers)
        return segment.id

    async def publish_random_segment(self):
        generator, known_ids = self._generator, list(self._oracle.payloads)
        if known_ids and generator.random() < 0.2:
            await self.publish_segment(generator.choice(known_ids[-generator.choice([1, 100]) :]))
        else:
            await self.publish_segment(self.create_segment())

    async def publish_until_queued(self, segment_id):
        while segment_id not in self.queued_ids.keys() | self._oracle.pruned_ids:
            with contextlib.suppress(UnavailableError, SegmentPrunedError):
                await self.publish_segment(segment_id)
            await asyncio.sleep(0.2)

    async def publish_segment(self, segment_id):
        self.learned_ids.add(segment_id)
        self._session.mark_published(segment_id)
        loss_count, data = self.site.disk_loss_count, self._oracle.payloads[segment_id]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(3):
                await self._channel.put_segment(Upload(segment_id, len(data), self.name), yield_once(data))
            self.queued_ids[segment_id] = loss_count

    async def pull_some(self):
        tasks = self._generator.choice([None, None, ["common"], ["rare", "second"]])
        await self.pull_segments(tasks, self._generator.choice([1, 3, 100]), abandon_probability=0.1)

    async def pull_segments(self, tasks=None, batch_size=100, abandon_probability=0.0):
        """Return whether the pull delivered everything."""
        session = self._session
        session.pull_number += 1
        while True:
            batch = await self._call(lambda: session.create_pull(batch_size, tasks, wait_seconds=0.5))
            for delivery in batch.deliveries:
                self._check_delivery(delivery)
            session.receive_batch(batch)
            has_unread = False
            for delivery in [item for key, item in session.unyielded.items() if key not in session.published_ids]:
                if self._generator.random() < abandon_probability:
                    return False
                try:
                    self._learn_segment(delivery.segment.id, await self._read_segment(delivery))
                    session.mark_yielded(delivery.segment.id)
                except SegmentPrunedError:
                    del session.unyielded[delivery.segment.id]
                except UnreachableError:
                    raise
                except (NotFoundError, UnavailableError):  # R17: as in the client, it delays no later delivery.
                    has_unread = True
            if batch.is_finished or not batch.deliveries:
                self._world.counts["R17: segments pending"] += not batch.is_finished
                return batch.is_finished and not has_unread

    def _check_delivery(self, delivery):
        segment_id = delivery.segment.id
        self._world.counts["R15: redelivered" if delivery.redelivered else "R14: handed as unseen"] += 1
        is_repeat = segment_id in self._received_ids
        self._oracle.require(delivery.redelivered or not is_repeat, f"P3: {self.name} got {segment_id} twice as unseen")
        self._received_ids.add(segment_id)
        if delivery.redelivered and self._oracle.may_repeat_segment(self.site, segment_id):
            self._repeatable_ids.add(segment_id)

    async def _read_segment(self, delivery):
        inode = self.site.disk.cache.names.get(delivery.path)
        if inode and inode.changed_ns == delivery.changed_ns:
            return decode_stored_file(bytes(inode.data))
        async with self._channel.get_segment(delivery.segment.id) as download:
            return b"".join([chunk async for chunk in download.chunks])

    def _learn_segment(self, segment_id, data):
        self._oracle.require(data == self._oracle.payloads[segment_id], f"P4: {self.name} got corrupt bytes")
        is_expected = segment_id not in self.learned_ids or segment_id in self._repeatable_ids
        self._oracle.require(is_expected, f"R15: {self.name} learned {segment_id} twice")
        self._repeatable_ids.discard(segment_id)
        self.learned_ids.add(segment_id)

    async def save_checkpoint(self):
        checkpoint = await self._call(lambda: self._session.describe_progress(CreateCheckpoint))
        self._checkpoints.append((checkpoint, set(self.learned_ids)))
        if self._generator.random() < 0.7:
            await self._commit()

    async def _commit(self):
        self._session.complete_commit(await self._call(lambda: self._session.describe_progress(Commit)))

    async def restart(self):
        """Start a new process from one of the latest checkpoints, and check that the old process is fenced."""
        if not self._checkpoints:
            return
        await self._retry_open()
        old_session, self._session, loss_count = self._session, self._create_session(), self.site.disk_loss_count
        await self._retry_open()
        try:
            await self._channel.call(old_session.add_evidence(old_session.create_pull(1, None, 0.0)), 2.0)
            self._oracle.require(loss_count != self.site.disk_loss_count, f"R17: two processes use {self.name}")
        except (AgentFencedError, NotFoundError, UnavailableError) as error:
            self._world.counts["R17: process fenced"] += isinstance(error, AgentFencedError)
        checkpoint, learned_ids = self._generator.choice(self._checkpoints[-3:])
        self.learned_ids = set(learned_ids)
        self._session.begin_load(checkpoint)

    async def _retry_open(self):
        while self._session.pending_open:
            try:
                await self._open_session()
            except UnavailableError:
                await asyncio.sleep(0.5)

    async def _open_session(self):
        if request := self._session.pending_open:
            self._unproven_count = self._oracle.unproven_counts[self.site.name]
            request.disk_generation = await self._channel.call(GetDiskGeneration(), 2.0)
            try:
                self._session.complete_open(request, await self._send_request(request))
            except SiteStartingError:
                request.was_pending = True
                raise

    async def _call(self, create_request):
        """The asynchronous equivalent of `SessionChannel.call`."""
        await self._open_session()
        try:
            return await self._send_after_report(create_request)
        except NotFoundError:
            has_unproven_start = self._oracle.unproven_counts[self.site.name] > self._unproven_count
            may_recover = self.site.disk_loss_count or has_unproven_start
            self._oracle.require(may_recover, f"R14: the session of {self.name} was not durable")
            self._world.counts["R16: session reopened"] += 1
            self._session.begin_reopen()
        await self._open_session()
        return await self._send_after_report(create_request)

    async def _send_after_report(self, create_request):
        if report := self._session.create_report():
            await self._send_request(report)
            self._session.complete_report(report)
        return await self._send_request(create_request())

    async def _send_request(self, request):
        return await self._channel.call(self._session.add_evidence(request), 2.0)
