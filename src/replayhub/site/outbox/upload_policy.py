"""Decides what may leave the site, and remembers what may have left."""

import logging

from replayhub.catalog.database import Transaction
from replayhub.catalog.records import Add
from replayhub.errors import ConflictError, SchemaMismatchError
from replayhub.node.base import Node
from replayhub.node.links import HubLink
from replayhub.segment.header import SegmentHeader
from replayhub.site.outbox.egress_log import EgressLog
from replayhub.site.outbox.export_policy import ExportPolicy
from replayhub.site.outbox.queue import Outbox
from replayhub.store.chunks import ChunkReader
from replayhub.transport.messages.base import Upload

logger = logging.getLogger(__name__)

BLOCKED_REASON = (
    "It is held, because a discard may apply to it, or its publisher's token had been replaced. "
    "If you trust its content, publish it again to upload it. Otherwise, delete it with 'replayhub outbox discard ID'."
)


class Egress:
    def __init__(self, node: Node, outbox: Outbox, policy: ExportPolicy) -> None:
        self.held_ids: set[str] = set()  # Refused by the present schemas. They stay in the outbox.
        environment = node.environment
        self.log = EgressLog(environment.egress_log, environment.run_blocking, environment.get_wall_time)
        self._node = node
        self._outbox = outbox
        self._policy = policy
        self._hold_reasons: dict[str, str] = {}
        # The log may have been archived or restored, so any entry of an earlier process may have been sent.
        self._sent_ids = {*outbox.entries, *outbox.lost_entries}
        self._discarded_ids: set[str] = set()
        node.catalog.add_listeners.append(self._forget_listed)
        node.catalog.add_listeners.append(self._release_listed)

    def _forget_listed(self, transaction: Transaction, adds: list[Add]) -> None:
        if self._sent_ids:
            transaction.on_commit(lambda: self._sent_ids.difference_update(add.id for add in adds))

    def _release_listed(self, transaction: Transaction, adds: list[Add]) -> None:
        """Hubs that lacked the schema may have saved a held entry. The schemas exempt it then, so it can complete."""

        def release_entries() -> None:
            if listed_ids := self.held_ids.intersection(add.id for add in adds):
                self.held_ids -= listed_ids
                self._outbox.changed.notify()

        transaction.on_commit(release_entries)

    def may_upload_to(self, link: HubLink) -> bool:
        """Return whether this site knows the hub's schemas and, after a rebuild, all that it knew before (Q3)."""
        return link.completed_sync is not None and self._node.is_ready and not self._node.catalog.has_damaged_settings

    def is_held(self, segment_id: str) -> bool:
        return segment_id in self.held_ids or self._outbox.is_blocked(segment_id)

    async def check_upload(self, upload: Upload, read_chunks: ChunkReader) -> None:
        """Apply the present schemas, which may have arrived after the publication."""
        catalog, change_count = self._node.catalog, None
        while change_count != catalog.settings.change_count:  # A schema may change while the values are read.
            change_count = catalog.settings.change_count
            try:
                await self._policy.check_segment(upload, read_chunks)
            except SchemaMismatchError as error:
                if change_count == catalog.settings.change_count:
                    logger.warning("Segment %s is held in the outbox. %s", upload.id, error)
                    self.held_ids.add(upload.id)
                    self._hold_reasons[upload.id] = str(error)
                    raise

    def find_hold_reason(self, segment_id: str, header: SegmentHeader) -> str | None:
        """Return why the schemas refuse an entry. Its values count only once an upload has checked them."""
        try:
            self._policy.check_header(header)
        except SchemaMismatchError as error:
            return str(error)
        return self._hold_reasons.get(segment_id) if segment_id in self.held_ids else None

    def check_not_discarded(self, segment_id: str) -> None:
        if self._outbox.is_blocked(segment_id):
            raise ConflictError(BLOCKED_REASON)
        if segment_id in self._discarded_ids and segment_id not in self._outbox.entries:
            raise ConflictError("It was discarded.")

    def record_transmission(self, segment_id: str) -> None:
        """Call before the first byte of each attempt."""
        self.check_not_discarded(segment_id)
        self._discarded_ids.discard(segment_id)
        if self._node.catalog.get_add(segment_id) is None:
            self._sent_ids.add(segment_id)

    def presume_sent(self, segment_ids: list[str]) -> None:
        """Call for entries of an earlier process that were found after the start."""
        self._sent_ids.update(segment_ids)

    async def release_held_entries(self) -> None:
        """Have held entries checked again after each change of the settings."""
        catalog = self._node.catalog
        change_count = catalog.settings.change_count
        while True:
            await catalog.changed.wait()
            if change_count != catalog.settings.change_count:
                change_count = catalog.settings.change_count
                self.held_ids.clear()
                self._hold_reasons.clear()
                self._outbox.changed.notify()

    async def discard_entries(self, segment_ids: list[str], *, is_requested: bool = False) -> list[str]:
        discarded_ids = []
        for segment_id in segment_ids:
            if await self._outbox.remove_discarded(segment_id, is_requested=is_requested):
                # From this step on no attempt can start, and every earlier one is in `_sent_ids` or in the catalog.
                self._discarded_ids.add(segment_id)
                self.held_ids.discard(segment_id)
                discarded_ids.append(segment_id)
                logger.warning("Segment %s was discarded from the outbox on request.", segment_id)
        return discarded_ids

    def find_exposed(self, segment_ids: list[str]) -> set[str]:
        """Return those of `segment_ids` that may have reached a hub."""
        if not any(map(self.may_upload_to, self._node.links)):
            return set(segment_ids)  # An earlier process may have saved the same content without listing it here.
        return self._sent_ids.intersection(segment_ids) | self._node.catalog.look_up(segment_ids).adds.keys()
