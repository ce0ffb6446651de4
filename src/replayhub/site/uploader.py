"""Uploads the outbox until each segment is saved, with failover between hubs (P1)."""

import asyncio
import contextlib
import logging

from replayhub.errors import ReplayHubError, SegmentPrunedError, UnavailableError
from replayhub.node.base import Node
from replayhub.node.hedging import TransferHedger
from replayhub.node.links import HubLink
from replayhub.site.outbox import Outbox
from replayhub.transport.messages.base import Upload

logger = logging.getLogger(__name__)

UPLOAD_CONCURRENCY = 4
FIRST_RETRY_SECONDS = 0.1
MAX_RETRY_SECONDS = 3.0


class Uploader:
    def __init__(self, node: Node, outbox: Outbox) -> None:
        self._node = node
        self._outbox = outbox
        self._hedger = TransferHedger()
        self._active_ids: set[str] = set()
        self._retry_seconds = FIRST_RETRY_SECONDS

    def _find_next(self) -> Upload | None:
        waiting = (entry.upload for entry in self._outbox.entries.values() if entry.upload.id not in self._active_ids)
        return next(waiting, None)

    def _list_hubs(self, segment_id: str) -> list[HubLink]:
        links = self._node.list_sources(segment_id)
        return [link for link in links if link.is_accepting and link.state and link.state.has_peer]

    async def upload_next(self) -> None:
        while (upload := self._find_next()) is None:
            await self._outbox.changed.wait()
        self._active_ids.add(upload.id)
        try:
            await self._save_segment(upload)
            self._retry_seconds = FIRST_RETRY_SECONDS
            await self._outbox.complete_entry(upload.id, "saved")
        except SegmentPrunedError:
            await self._outbox.complete_entry(upload.id, "pruned")
        except ReplayHubError as error:
            await self._postpone(upload, error)
        finally:
            self._active_ids.remove(upload.id)

    async def _save_segment(self, upload: Upload) -> None:
        files = self._node.durable_files

        async def send_segment(link: HubLink) -> None:
            file = files.volume.open_file(upload.id)
            if file is None:
                raise UnavailableError("Its outbox file is missing.")
            with contextlib.closing(file):
                async with contextlib.aclosing(files.read_chunks(file, 0, upload.size)) as chunks:
                    await link.channel.put_segment(upload, chunks)

        self._node.catalog.check_not_pruned(upload.id)
        await self._node.links.changed.wait_until(lambda: self._list_hubs(upload.id))
        await self._hedger.run_transfer(send_segment, self._list_hubs(upload.id), upload.size)

    async def _postpone(self, upload: Upload, error: ReplayHubError) -> None:
        logger.warning("Segment %s is not saved yet, and will be retried: %s", upload.id, error)
        await self._outbox.quarantine_if_damaged(upload.id)
        if entry := self._outbox.entries.pop(upload.id, None):
            self._outbox.entries[upload.id] = entry  # To the end of the queue, so that it cannot block the others.
        delay_seconds = self._retry_seconds * self._node.environment.random.uniform(0.5, 1.0)
        self._retry_seconds = min(MAX_RETRY_SECONDS, 2 * self._retry_seconds)
        await asyncio.sleep(max(delay_seconds, error.retry_after_seconds if isinstance(error, UnavailableError) else 0))
