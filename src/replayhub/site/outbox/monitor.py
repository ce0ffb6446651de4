"""Finds damaged outbox files without waiting for their upload, and notices when saving has stopped."""

import asyncio
import functools
from collections.abc import Awaitable, Callable

from replayhub.concurrency import get_time
from replayhub.site.outbox.queue import Outbox
from replayhub.site.outbox.upload_policy import BLOCKED_REASON, Egress
from replayhub.site.outbox.uploader import Uploader
from replayhub.store.files import SegmentFiles
from replayhub.store.volume import FileStatus
from replayhub.transport.messages.status import OutboxFaults

FILE_CHECK_INTERVAL_SECONDS = 5.0
REPORT_INTERVAL_SECONDS = 1.0
BATCH_ENTRY_COUNT = 256
BATCH_INTERVAL_SECONDS = 0.05
STALL_SECONDS = 10.0  # Longer than a failover or the restart of a hub.
MAX_REASON_LENGTH = 1000


class OutboxMonitor:
    def __init__(self, outbox: Outbox, files: SegmentFiles, egress: Egress, uploader: Uploader) -> None:
        self._outbox = outbox
        self._files = files
        self._egress = egress
        self._uploader = uploader
        self._blocked_id: str | None = None  # The oldest entry that keeps failing, or that no hub can save.
        self._blocked_time = 0.0
        self._reported_faults = (0, 0, False)

    async def check_files(self) -> None:
        """Hash each file that this process has not hashed, or whose size or change time has changed since."""
        outbox = self._outbox
        if outbox.load_error:
            outbox.load_entries()
            self._egress.presume_sent([*outbox.entries, *outbox.lost_entries])
        for shard in list(outbox.listing_errors):
            self._egress.presume_sent(await outbox.retry_listing(shard))
        segment_ids = [*outbox.lost_entries, *outbox.entries]
        for start in range(0, len(segment_ids), BATCH_ENTRY_COUNT):
            batch = segment_ids[start : start + BATCH_ENTRY_COUNT]
            statuses = await self._files.run_blocking(functools.partial(self._read_statuses, batch))
            for segment_id, status in statuses.items():
                if status and segment_id in outbox.lost_entries:
                    await outbox.requeue_if_present(segment_id)
                if (entry := outbox.entries.get(segment_id)) and (status is None or status != entry.verified_status):
                    await outbox.quarantine_if_damaged(segment_id)
            await outbox.resolve_losses([segment_id for segment_id in batch if segment_id in outbox.lost_entries])
            await asyncio.sleep(BATCH_INTERVAL_SECONDS)

    def _read_statuses(self, segment_ids: list[str]) -> dict[str, FileStatus | None]:
        return {segment_id: self._files.volume.get_status(segment_id) for segment_id in segment_ids}

    async def report_changes(self, send_report: Callable[[], Awaitable[object]]) -> None:
        """Call `send_report` when a fault has begun or ended, since an idle site reports only once a minute."""
        has_hub = self._uploader.has_usable_hub()
        queued = (entry for key, entry in self._outbox.entries.items() if not self._egress.is_held(key))
        blocked = (entry for entry in queued if not entry.is_unreadable and (entry.failure_count > 2 or not has_hub))
        blocked_id = next((entry.upload.id for entry in blocked), None)
        if blocked_id != self._blocked_id:
            self._blocked_id, self._blocked_time = blocked_id, get_time()
        faults = self.get_faults()
        summary = faults.lost_count, faults.unreadable_count, faults.stall_reason is not None
        if summary != self._reported_faults:
            self._reported_faults = summary
            await send_report()

    def get_faults(self) -> OutboxFaults:
        entries, stall_reason = self._outbox.entries, None
        if self._blocked_id in entries and get_time() - self._blocked_time >= STALL_SECONDS:
            stall_reason = self._uploader.describe_delay(entries[self._blocked_id])[:MAX_REASON_LENGTH]
        elif any(map(self._outbox.is_blocked, entries)):
            stall_reason = BLOCKED_REASON
        stall_reason = self._outbox.load_error or next(iter(self._outbox.listing_errors.values()), stall_reason)
        unreadable_count = sum(entry.is_unreadable for entry in entries.values())
        return OutboxFaults(len(self._outbox.lost_entries), unreadable_count, stall_reason)
