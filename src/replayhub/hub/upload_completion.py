"""Lists the verified bytes that an interrupted upload left without an add (R5)."""

import contextlib
from collections.abc import Set

from replayhub.concurrency import Signal, map_concurrently
from replayhub.errors import SegmentPrunedError
from replayhub.hub.author import RecordAuthor
from replayhub.hub.replica_index import Replica
from replayhub.hub.replicas import ReplicaStore
from replayhub.hub.survey import SURVEY_BATCH_SIZE, Surveyor

COMPLETION_CONCURRENCY = 8
MIN_ATTEMPT_COUNT = 5  # About seven seconds, by which an upload that is still running has created its own add.


class UploadCompleter:
    """The queue is only in memory: a replica stays due until its segment is listed."""

    def __init__(self, replicas: ReplicaStore, surveyor: Surveyor, author: RecordAuthor) -> None:
        self._replicas = replicas
        self._surveyor = surveyor
        self._author = author
        self._queue: dict[str, tuple[Replica, list[str]]] = {}
        self._queued = Signal()

    def enqueue_if_overdue(self, unlisted: Replica, other_holders: Set[str]) -> None:
        if other_holders and unlisted.attempt_count >= MIN_ATTEMPT_COUNT and len(self._queue) < SURVEY_BATCH_SIZE:
            self._queue[unlisted.id] = unlisted, sorted(other_holders)
            self._queued.notify()

    async def complete_next_batch(self) -> None:
        await self._queued.wait_until(lambda: self._queue)
        batch, self._queue = self._queue, {}
        await map_concurrently(lambda item: self._complete_upload(*item), batch.values(), COMPLETION_CONCURRENCY)

    async def _complete_upload(self, replica: Replica, other_holders: list[str]) -> None:
        vouchers = await self._surveyor.collect_vouches(other_holders, [replica.id])
        if vouchers[replica.id] and (header := await self._replicas.verify_replica(replica.id)):
            with contextlib.suppress(SegmentPrunedError):  # R4: this copy and another one were verified just now.
                await self._author.publish_add(replica.get_upload(), header)
            await self._replicas.index.schedule_checks([replica.id])
