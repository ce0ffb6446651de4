"""Tells agents what has become of their publications."""

from replayhub.errors import InvalidRequestError, NotFoundError
from replayhub.site.outbox.entry import OutboxEntry
from replayhub.site.outbox.queue import Outbox
from replayhub.site.outbox.receipt_log import FIRST_RECEIPT_ID
from replayhub.transport.messages.agent import Flush, GetReceipts, PublicationStatus
from replayhub.transport.messages.base import MAX_BATCH_ID_COUNT
from replayhub.transport.messages.safety import LOSS_REMEDY, AcknowledgeLosses
from replayhub.transport.service import Principal
from replayhub.units import format_count

MAX_NAMED_LOSS_COUNT = 20


class ReceiptRequests:
    def __init__(self, site_name: str, outbox: Outbox) -> None:
        self._site_name = site_name
        self._outbox = outbox

    async def handle_get_receipts(self, _principal: Principal, request: GetReceipts) -> list[PublicationStatus]:
        self._outbox.check_loaded()
        receipt_ids = request.receipt_ids or [None] * len(request.ids)
        if len(receipt_ids) != len(request.ids):
            raise InvalidRequestError(f"receipt_ids has {len(receipt_ids)} items, but ids has {len(request.ids)}.")
        receipts = list(zip(request.ids, receipt_ids, strict=True))

        def find_saved() -> set[tuple[str, str | None]]:
            return {(key, name) for key, name in receipts if name and self._outbox.receipts.is_saved(key, name)}

        def has_no_queued() -> bool:
            return all(
                self._outbox.entries[key].status != "queued" for key in self._outbox.entries.keys() & awaited_ids
            )

        awaited_ids = {segment_id for segment_id, _ in set(receipts) - find_saved()}
        await self._outbox.changed.wait_until(has_no_queued, request.wait_seconds)
        statuses, saved_receipts = self._outbox.get_statuses(request.ids), find_saved()
        for index, (segment_id, receipt_id) in enumerate(receipts):
            if statuses[index] != "pruned" and (segment_id, receipt_id) in saved_receipts:
                statuses[index] = "saved"
            elif statuses[index] == "saved" and receipt_id not in {None, FIRST_RECEIPT_ID}:
                # R4: the add and the rows may precede this repeat. Only an entry's status is from a later upload.
                statuses[index] = "saved" if segment_id in self._outbox.entries else "unknown"
        return statuses

    async def handle_acknowledge_losses(self, _principal: Principal, request: AcknowledgeLosses) -> list[str]:
        self._outbox.check_loaded()
        for segment_id in request.ids:
            await self._outbox.requeue_if_present(segment_id)
        return [segment_id for segment_id in request.ids if await self._outbox.forget_loss(segment_id)]

    async def handle_flush(self, _principal: Principal, request: Flush) -> int:
        entries = self._outbox.entries
        awaited: OutboxEntry | None = None

        def is_awaited(entry: OutboxEntry) -> bool:
            is_failed_removal = entry.status != "queued" and entry.last_error
            return not is_failed_removal and entry.may_belong_to(request.agent)

        def has_awaited_entry() -> bool:
            """The newest entry usually leaves last, so most changes of a long queue need no search."""
            nonlocal awaited
            if not (awaited and entries.get(awaited.upload.id) is awaited and is_awaited(awaited)):
                awaited = next(filter(is_awaited, reversed(entries.values())), None)
            return awaited is not None

        def list_lost_ids() -> list[str]:
            return [
                segment_id
                for segment_id, entry in self._outbox.lost_entries.items()
                if entry.may_belong_to(request.agent)
            ]

        self._outbox.check_loaded()
        await self._outbox.changed.wait_until(lambda: list_lost_ids() or not has_awaited_entry(), request.wait_seconds)
        await self._outbox.resolve_losses(list_lost_ids()[:MAX_BATCH_ID_COUNT])
        if lost_ids := list_lost_ids():
            raise NotFoundError(
                f"{self._site_name} lost {format_count(len(lost_ids), 'unsaved segment')} to a damaged or missing "
                f"outbox file: {', '.join(lost_ids[:MAX_NAMED_LOSS_COUNT])}. {LOSS_REMEDY}"
            )
        return sum(map(is_awaited, entries.values()))
