"""Lists the outbox, with the reason why each entry is not saved yet."""

import heapq

from replayhub.node.base import Node
from replayhub.segment.header import SegmentHeader
from replayhub.site.outbox.entry import OutboxEntry
from replayhub.site.outbox.publication_records import UNRECORDED_AGENT
from replayhub.site.outbox.queue import Outbox
from replayhub.site.outbox.upload_policy import BLOCKED_REASON, Egress
from replayhub.site.outbox.uploader import Uploader
from replayhub.transport.messages import safety
from replayhub.transport.service import Principal

PAGE_ENTRY_COUNT = 256
LOSS_REASON = f"It is lost: its file is damaged or missing. {safety.LOSS_REMEDY}"


class OutboxListing:
    def __init__(self, node: Node, outbox: Outbox, egress: Egress, uploader: Uploader) -> None:
        self._node = node
        self._outbox = outbox
        self._egress = egress
        self._uploader = uploader

    async def handle_list(self, _principal: Principal, request: safety.ListOutbox) -> safety.OutboxPage:
        self._outbox.check_loaded()
        after_id, entries = request.page_token or "", self._outbox.entries | self._outbox.lost_entries
        discarded = self._outbox.unpruned_discards.list_segments(
            after_id, PAGE_ENTRY_COUNT * request.includes_discarded
        )
        segment_ids = heapq.nsmallest(PAGE_ENTRY_COUNT, (key for key in entries.keys() | discarded if key > after_id))
        queued = await self.describe_entries([entries[key] for key in segment_ids if key in entries])
        segments = discarded | {segment.id: segment for segment in queued}
        next_page_token = segment_ids[-1] if len(segment_ids) == PAGE_ENTRY_COUNT else None
        return safety.OutboxPage([segments[key] for key in segment_ids], next_page_token)

    async def describe_entries(self, entries: list[OutboxEntry]) -> list[safety.QueuedSegment]:
        segment_ids, read_header = [entry.upload.id for entry in entries], self._node.durable_files.read_header
        headers = await self._node.environment.run_blocking(lambda: list(map(read_header, segment_ids)))
        exposed_ids = self._egress.find_exposed(segment_ids)
        return [
            self._describe_entry(entry, header, needs_prune=entry.upload.id in exposed_ids)
            for entry, header in zip(entries, headers, strict=True)
        ]

    def _describe_entry(
        self, entry: OutboxEntry, header: SegmentHeader | None, *, needs_prune: bool
    ) -> safety.QueuedSegment:
        upload, task, hold_reason = entry.upload, None, None
        is_lost = upload.id in self._outbox.lost_entries
        delay_reason = LOSS_REASON if is_lost else self._uploader.describe_delay(entry)
        if header:
            task = header.task
            hold_reason = self._egress.find_hold_reason(upload.id, header)
            delay_reason = hold_reason or delay_reason
        if is_blocked := self._outbox.is_blocked(upload.id):
            delay_reason = BLOCKED_REASON
        agent_names = sorted(entry.agent_names)
        return safety.QueuedSegment(
            upload.id,
            task,
            upload.size,
            agent_names,
            entry.time,
            needs_prune,
            hold_reason,
            delay_reason,
            is_lost,
            is_blocked,
            is_unrecorded=all(item.agent == UNRECORDED_AGENT for item in entry.publications),
        )
