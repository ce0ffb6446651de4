"""Deletes unsaved segments on request, and keeps a restored backup from uploading them.

A discard needs a prune in these cases:

- The segment may have reached a hub: its upload had started, it was queued before the site's last start, it is listed
  or no longer queued, or the site has not caught up with a hub since that start.
- No majority of the hubs stores the discard: the site is cut off, suspended or recovering, or has already made 10,000
  discards.

With selectors, `discard` first prints the selected IDs to standard error. Selectors also match earlier discards that
need a prune, interrupted ones included, so a repeat exits with 1 until those are pruned or published again. If the
site's database was full or is lost, a repeat needs the IDs. `--task` and `--held` cannot match an unreadable or missing
file, nor `--agent`, `--since` and `--until` a file whose record is lost. The command names such a file and exits with
1, and the site holds it until it is discarded by ID or published again.

If the site cannot list `segments/publications` or `segments/discards`, it delivers segments, but uploads none and
finishes no recovery. It refuses `publish`, `flush` and the `outbox` commands, and `status` names the directory, until
it can.

The site keeps all its discards in `data/segments`. Hubs copy them from their peers, with the site's last report,
whenever a hub starts, joins or leaves, so they outlast the hubs' disks while the site is down.
"""

import asyncio
import contextlib

from msgspec.structs import replace

from replayhub.catalog.database import Transaction
from replayhub.errors import StorageFullError, UnavailableError
from replayhub.names import REPAIR_AGENT
from replayhub.node.base import Node
from replayhub.site.outbox.listing import OutboxListing
from replayhub.site.outbox.publication_records import ID_PREFIX_LENGTH, create_blocking_nonce
from replayhub.site.outbox.queue import Outbox
from replayhub.site.outbox.upload_policy import Egress
from replayhub.site.reports.reporter import DISCARDS_KEY, Reporter
from replayhub.transport.messages.replication import MAX_DISCARD_COUNT, Discard
from replayhub.transport.messages.safety import DiscardResult

CHECK_INTERVAL_SECONDS = 5.0


class Discarder:
    def __init__(self, node: Node, outbox: Outbox, egress: Egress, reporter: Reporter, listing: OutboxListing) -> None:
        self._listing = listing
        self._node = node
        self._outbox = outbox
        self._egress = egress
        self._reporter = reporter
        self._records = outbox.records
        self._lock = asyncio.Lock()
        self._has_applied_stored = False

    async def discard_segments(self, segment_ids: list[str]) -> DiscardResult:
        self._outbox.check_loaded()
        segment_ids = sorted(set(segment_ids))
        async with self._lock:
            async with self._outbox.lock_publications(segment_ids) as publications:
                ids_by_discard = {item.create_discard(): item.segment_id for item in publications}
                # Earlier releases queued repair copies of any site's segments. To prune those destroys others' data.
                published_ids = {item.segment_id for item in publications if item.agent != REPAIR_AGENT}
                await self._record_unpruned(published_ids)
                await self._record_discards(list(ids_by_discard))
                await self._records.store_discards(list(ids_by_discard))
            discarded_ids = await self._egress.discard_entries(segment_ids, is_requested=True)
        confirmed = await self._reporter.confirm_discards(ids_by_discard) if discarded_ids else set()
        # A backup may hold these entries. A restored site reads the reports of a majority before it uploads (Q3), so
        # it repeats a confirmed discard. Any other discard is final only after a prune.
        mirrored_ids = set(discarded_ids) - {key for item, key in ids_by_discard.items() if item not in confirmed}
        recalled_ids = mirrored_ids - self._egress.find_exposed(discarded_ids)
        pruned_ids = self._node.catalog.look_up(segment_ids).prunes.keys()
        if final_ids := sorted(recalled_ids | pruned_ids):
            with contextlib.suppress(StorageFullError):  # A repeat then asks for a needless prune.
                await self._node.database.write(
                    lambda item: self._outbox.unpruned_discards.delete_rows(item, final_ids)
                )
        repair_ids = set(ids_by_discard.values()) - published_ids
        return DiscardResult(discarded_ids, sorted(set(segment_ids) - recalled_ids - pruned_ids - repair_ids))

    async def _record_unpruned(self, segment_ids: set[str]) -> None:
        """Call before the deletion, after which a crash or a lost response would hide the need for a prune."""
        entries = self._outbox.entries | self._outbox.lost_entries
        segments = await self._listing.describe_entries([entries[key] for key in sorted(segment_ids)])
        changes = {"needs_prune": True, "is_discarded": True, "delay_reason": ""}
        with contextlib.suppress(StorageFullError):  # A discard must be able to free a full disk.
            await self._outbox.unpruned_discards.insert_segments([replace(item, **changes) for item in segments])

    async def block_segments(self, segment_ids: list[str]) -> list[str]:
        """Hold the queued and lost ones of `segment_ids` by a discard that names no publication, and return them."""
        self._outbox.check_loaded()
        publications, nonce = self._outbox.list_publications(segment_ids), self._node.environment.create_nonce()
        unblocked_ids = sorted({item.segment_id for item in publications if self._records.follows_all_discards(item)})
        await self._records.store_discards([Discard(key[:ID_PREFIX_LENGTH], nonce) for key in unblocked_ids])
        return sorted({item.segment_id for item in publications})

    async def reconcile_outbox(self) -> None:
        """Apply the stored discards to the files of this start, and unblock segments that need no decision."""
        if self._outbox.load_error:
            return
        async with self._lock:
            with contextlib.suppress(StorageFullError):  # The deletions below may free the disk.
                await self._records.store_discards([])
            if not self._has_applied_stored:
                await self._egress.discard_entries(self._find_affected([]))
                self._has_applied_stored = True
            await self._outbox.store_loaded_entries()
            # A listed segment has left the site already, and the uploader deletes a pruned one without sending it.
            lookup = self._node.catalog.look_up(list(filter(self._outbox.is_blocked, self._outbox.entries)))
            for publication in self._outbox.list_publications([*lookup.adds, *lookup.prunes]):
                publication.earlier_nonces = self._records.get_discard_nonces(publication.segment_id)
                self._outbox.changed.notify()

    def _find_affected(self, new_discards: list[Discard]) -> list[str]:
        """Return the queued and lost segments that have a known discard, or one in `new_discards`."""
        prefixes = {discard.id_prefix for discard in new_discards}
        segment_ids = [*self._outbox.entries, *self._outbox.lost_entries]
        return [
            key for key in segment_ids if key[:ID_PREFIX_LENGTH] in prefixes or self._records.get_discard_nonces(key)
        ]

    def list_discards(self) -> list[Discard]:
        return self._node.database.get_value(DISCARDS_KEY, list[Discard]) or []

    async def repeat_discards(self, reported: list[Discard], untrusted: list[Discard]) -> None:
        """Keep a restored outbox from uploading what was discarded since its backup.

        `untrusted` was sent with a withdrawn credential, and may be forged. It blocks segments and deletes none (P1),
        and it may fill only half of the list.
        """
        self._outbox.check_loaded()
        untrusted = [
            Discard(item.id_prefix, create_blocking_nonce(item.nonce))
            for item in untrusted
            if len(item.id_prefix) == ID_PREFIX_LENGTH
            and item.nonce not in self._records.get_discard_nonces(item.id_prefix)
        ]
        async with self._lock:
            local_discards = self._records.list_discards()
            try:
                await self._outbox.store_loaded_entries()
            except UnavailableError:  # Uploads free a full disk, so only an order that must be recorded delays them.
                if self._find_affected(reported + untrusted):
                    raise
            affected_ids = await self._adopt_discards(reported + untrusted)
            await self._egress.discard_entries(affected_ids)
            await self._record_discards(reported, are_reported=True)
            applied_prefixes = {segment_id[:ID_PREFIX_LENGTH] for segment_id in affected_ids}
            untrusted.sort(key=lambda discard: discard.id_prefix not in applied_prefixes)
            await self._record_discards(local_discards + untrusted, are_untrusted=True)
            await self._records.store_discards(self.list_discards())

    async def _adopt_discards(self, discards: list[Discard]) -> list[str]:
        """Apply the `discards` of hubs to the records, and return the IDs of the affected entries."""
        records, affected_ids = self._records, self._find_affected(discards)
        async with self._outbox.lock_publications(affected_ids) as publications:
            known_nonces = {key: records.get_discard_nonces(key) for key in affected_ids}
            records.add_discards(discards)
            # A discard that this process did not know was made by an earlier one, so before its own publications.
            publications = [item for item in publications if item.is_from_this_process]
            for item in publications:
                item.earlier_nonces |= records.get_discard_nonces(item.segment_id) - known_nonces[item.segment_id]
            await records.store_publications(publications)
            prefixes = {key[:ID_PREFIX_LENGTH] for key in affected_ids}
            await records.store_discards([discard for discard in discards if discard.id_prefix in prefixes])
        return affected_ids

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
