"""Admits an authorized upload, whole or in ranges, and passes its bytes to the code that stores replicas."""

import contextlib
import functools
from collections.abc import AsyncIterable, Sequence

import msgspec

from replayhub.catalog.catalog import Catalog
from replayhub.concurrency import TimedRunner
from replayhub.hub.auth.authentication import Authenticator
from replayhub.hub.replication.partial_uploads import PartialUploads
from replayhub.hub.replication.upload import UploadReceiver
from replayhub.node.environment import Environment
from replayhub.node.schemas import enforce_schema
from replayhub.node.transfer_driver import TaskStarter
from replayhub.store.volume import Chunk
from replayhub.transport.admission import AdmissionPool
from replayhub.transport.messages.base import Upload, UploadResult
from replayhub.transport.send_scheduler import SendScheduler
from replayhub.transport.service import Principal


class UploadRequests:
    def __init__(
        self,
        environment: Environment,
        catalog: Catalog,
        authenticator: Authenticator,
        receiver: UploadReceiver,
        scheduler: SendScheduler,
        start_task: TaskStarter,
        disk_runners: Sequence[TimedRunner],
    ) -> None:
        self._catalog = catalog
        self._authenticator = authenticator
        self._receiver = receiver
        self._scheduler = scheduler
        self._disk_runners = disk_runners
        create_pool = functools.partial(AdmissionPool, generator=environment.random)
        self.upload_pool = create_pool("uploads", slot_count=48, client_slot_count=16)
        self._second_copy_pool = create_pool("second copies", slot_count=96, client_slot_count=48)
        self.pools = (self.upload_pool, self._second_copy_pool)
        self.partial_uploads = PartialUploads(
            self._receive_file, self._check_partial_upload, self._get_disk_seconds, start_task
        )

    async def receive_body(self, principal: Principal, upload: Upload, chunks: AsyncIterable[Chunk]) -> UploadResult:
        receive_body = self.partial_uploads.receive_range if upload.upload_id else self._receive_file
        return await receive_body(principal, upload, chunks)

    def _check_partial_upload(self, principal: Principal, segment_id: str) -> None:
        self._authenticator.authenticate_hash(principal.token_hash)
        self._catalog.check_not_pruned(segment_id)

    def _get_disk_seconds(self) -> float:
        return max(runner.get_backlog_seconds() for runner in self._disk_runners)

    async def _receive_file(self, principal: Principal, upload: Upload, chunks: AsyncIterable[Chunk]) -> UploadResult:
        if upload.is_replica:
            async with self._second_copy_pool.admit(principal.name):
                with self._scheduler.prioritize_upload():
                    return await self._receiver.store_second_copy(upload, chunks)
        if principal.role == "site":  # An operator imports a removed hub's segments, which keep their site.
            upload = msgspec.structs.replace(upload, site=principal.name)
        async with self.upload_pool.admit(principal.name), contextlib.AsyncExitStack() as stack:
            if principal.role == "site":  # An imported segment was saved already, so no later schema applies to it.
                chunks = enforce_schema(self._catalog, upload.id, chunks)
                stack.push_async_callback(chunks.aclose)
            with self._scheduler.prioritize_upload():
                return await self._receiver.save_segment(upload, chunks)
