"""Decides between two versions of a record, both with valid checksums, when the hubs are split evenly.

Every hub ranks the versions in the same order, so only those with the lower version change. The evidence is the
segment files: their hash proves an ID, a task and a size. Without evidence, the tie stays and `verify` reports it.
"""

import contextlib
import itertools
import logging
import operator

from msgspec.structs import replace

from replayhub.catalog.records import ID_BYTES, Add, Kind, Prune, decode_add, decode_prune
from replayhub.catalog.settings import Setting, Settings, decode_setting
from replayhub.errors import InvalidRequestError, NotFoundError, SegmentPrunedError, UnavailableError
from replayhub.hub.catalog.record_writer import RecordWriter
from replayhub.node.links import HubLinks
from replayhub.segment.header import SegmentHeader
from replayhub.segment.stored_file import StoredFileVerifier
from replayhub.store.files import SegmentFiles

logger = logging.getLogger(__name__)


class ConflictResolver:
    def __init__(self, settings: Settings, author: RecordWriter, files: SegmentFiles, links: HubLinks) -> None:
        self._settings = settings
        self._author = author
        self._files = files
        self._links = links

    async def prepare_replacement(self, kind: int, local_body: bytes, other_body: bytes) -> bool:
        """Return whether `other_body` wins. If so, whatever must survive of `local_body` is in a new record."""
        is_other_higher = other_body > local_body
        try:
            if kind == Kind.ADD:
                return await self._prepare_add(decode_add(local_body), decode_add(other_body), is_other_higher)
            if kind == Kind.PRUNE:
                return is_other_higher and await self._prepare_prune(decode_prune(local_body), decode_prune(other_body))
        except (InvalidRequestError, UnavailableError) as error:
            logger.warning("Cannot decide between two versions of a record yet: %s", error)
            return False
        return is_other_higher and self._has_same_effect(decode_setting(local_body), decode_setting(other_body))

    async def _prepare_add(self, local: Add, other: Add, is_other_higher: bool) -> bool:
        if not await self._matches_file(other):
            return False
        if not await self._matches_file(local):
            return True
        # Both describe stored segments. The later time wins, so that no segment is pruned as older than it is.
        is_replaced = is_other_higher if other.time == local.time else other.time > local.time
        if is_replaced and local.id != other.id:
            await self._author.publish_records(Kind.ADD, [local])  # P2: its segment stays listed.
        return is_replaced

    async def _prepare_prune(self, local: Prune, other: Prune) -> bool:
        # Damage cannot turn one ID into that of another segment. So of two similar IDs, one was pruned and the other
        # names nothing, and pruning both loses nothing.
        pairs = zip(local.ids, other.ids, strict=False)
        similar_ids = itertools.chain.from_iterable(pair for pair in pairs if _are_similar(*pair))
        for segment_id in sorted(set(local.ids).symmetric_difference(other.ids).difference(similar_ids)):
            if await self._fetch_verified_header(segment_id):
                logger.error("Hubs disagree on whether %s is pruned. To confirm the prune, repeat it.", segment_id)
                return False
        if not set(local.ids) <= set(other.ids):
            await self._author.publish_records(Kind.PRUNE, [local])  # P5: its IDs stay pruned.
        return True

    def _has_same_effect(self, local: Setting | None, other: Setting | None) -> bool:
        if local is None or other is None:  # A hub that knows the type decides.
            return False
        if replace(local, actor=other.actor, reason=other.reason, time=other.time) == other:
            return True
        if self._is_superseded(local) and self._is_superseded(other):
            return True
        logger.error("Hubs disagree on the %s of %r. Set it again.", type(local).__name__, local.name)
        return False

    def _is_superseded(self, setting: Setting) -> bool:
        current = self._settings.get(type(setting), setting.name)
        return current is not None and (current.finality, current.version) > (setting.finality, setting.version)

    async def _matches_file(self, add: Add) -> bool:
        header, expected = await self._fetch_verified_header(add.id), (add.task, add.size, add.row_count)
        return header is not None and (header.task, header.size, header.row_count) == expected

    async def _fetch_verified_header(self, segment_id: str) -> SegmentHeader | None:
        """Return None only if every hub answers that it has no file of `segment_id`."""
        if header := await self._files.verify_file(segment_id):
            return header
        for link in list(self._links):
            with contextlib.suppress(NotFoundError, SegmentPrunedError):
                async with link.channel.get_segment(segment_id) as download:
                    verifier = StoredFileVerifier(segment_id, download.size)
                    async for chunk in download.chunks:
                        verifier.update(chunk)
                    return verifier.finish()
        return None


def _are_similar(first_id: str, second_id: str) -> bool:
    return sum(map(operator.eq, bytes.fromhex(first_id), bytes.fromhex(second_id))) >= ID_BYTES // 2
