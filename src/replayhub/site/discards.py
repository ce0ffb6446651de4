"""Deletes unsaved segments on request, and keeps a restored backup from uploading them."""

from collections import Counter

from replayhub.catalog.database import Transaction
from replayhub.node.base import Node
from replayhub.node.placement import COPY_COUNT
from replayhub.site.egress import Egress
from replayhub.site.outbox import Outbox
from replayhub.site.reporter import DISCARDS_KEY, Reporter
from replayhub.transport.messages.replication import MAX_DISCARD_COUNT, Discard
from replayhub.transport.messages.safety import DiscardResult

ID_PREFIX_LENGTH = 16


class Discarder:
    def __init__(self, node: Node, outbox: Outbox, egress: Egress, reporter: Reporter) -> None:
        self._node = node
        self._outbox = outbox
        self._egress = egress
        self._reporter = reporter

    async def discard_segments(self, segment_ids: list[str]) -> DiscardResult:
        outbox, nonce = self._outbox, self._node.environment.create_nonce()
        queued_ids = sorted({key for key in segment_ids if key in outbox.entries or key in outbox.lost_entries})
        await self._record_discards([Discard(segment_id[:ID_PREFIX_LENGTH], nonce) for segment_id in queued_ids])
        discarded_ids = await self._egress.discard_entries(queued_ids)
        reports = await self._reporter.sync_reports() if discarded_ids else []
        counts = Counter(item.id_prefix for report in reports for item in set(report.discards) if item.nonce == nonce)
        # A backup may hold these entries. A restored site reads the reports of all hubs but one before it uploads
        # (R16), so it repeats a discard that two hubs store. Any other discard is final only after a prune.
        mirrored_ids = {item for item in discarded_ids if counts[item[:ID_PREFIX_LENGTH]] >= COPY_COUNT}
        recalled_ids = mirrored_ids - self._egress.find_exposed(discarded_ids)
        pruned_ids = self._node.catalog.look_up(segment_ids).prunes.keys()
        return DiscardResult(discarded_ids, sorted(set(segment_ids) - recalled_ids - pruned_ids))

    def list_discards(self) -> list[Discard]:
        return self._node.database.get_value(DISCARDS_KEY, list[Discard]) or []

    async def repeat_discards(self, reported: list[Discard], untrusted: list[Discard]) -> None:
        """Keep a restored outbox from uploading what was discarded since its backup.

        `untrusted` was sent with a withdrawn credential. All of it is applied, but it may fill only half of the list.
        """
        # This disk has no record of these discards, so the site's user requested them after its publications.
        prefixes = {discard.id_prefix for discard in {*reported, *untrusted}.difference(self.list_discards())}
        queued_ids = [segment_id for segment_id in self._outbox.entries if segment_id[:ID_PREFIX_LENGTH] in prefixes]
        await self._egress.discard_entries(queued_ids)
        await self._record_discards(reported, are_reported=True)
        applied_prefixes = {segment_id[:ID_PREFIX_LENGTH] for segment_id in queued_ids}
        untrusted = [discard for discard in untrusted if len(discard.id_prefix) == ID_PREFIX_LENGTH]
        untrusted.sort(key=lambda discard: discard.id_prefix not in applied_prefixes)
        await self._record_discards(untrusted, are_untrusted=True)

    async def _record_discards(
        self, discards: list[Discard], *, are_reported: bool = False, are_untrusted: bool = False
    ) -> None:
        max_count = MAX_DISCARD_COUNT // 2 if are_untrusted else MAX_DISCARD_COUNT

        def merge_discards(transaction: Transaction) -> None:
            stored = transaction.get_value(DISCARDS_KEY, list[Discard]) or []
            # A full list omits new discards, which then need a prune. It never forgets an acknowledged one.
            merged = dict.fromkeys(discards + stored if are_reported else stored + discards)
            transaction.set_value(DISCARDS_KEY, list(merged)[: max(max_count, len(stored))])

        if discards:
            await self._node.database.write(merge_discards)
