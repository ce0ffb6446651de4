"""Creates this hub's catalog records."""

import asyncio
import math
from collections.abc import Callable, Sequence

import msgspec

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.records import MAX_IDS_PER_PRUNE, ORIGIN_BITS, Add, Dot, Kind, Prune, create_stream_id, pack_ids
from replayhub.catalog.settings import Setting
from replayhub.concurrency import get_time
from replayhub.errors import ConflictError, StorageFullError, UnavailableError
from replayhub.hub.auth.authorization import authorize_setting
from replayhub.node.clock import NetworkClock
from replayhub.node.environment import Environment
from replayhub.segment.header import SegmentHeader
from replayhub.transport.messages.base import Upload

CONFIRMATION_TIMEOUT_SECONDS = 8.0
RECENT_WAIT_SECONDS = 1.0
MAX_PRUNE_PAUSE_SECONDS = 0.1
MAX_REQUESTED_VERSION = 2**53  # Above it, versions rise by 1, so that no request can exhaust those of a key.


class RecordWriter:
    def __init__(
        self, environment: Environment, catalog: Catalog, clock: NetworkClock, check_writable: Callable[[], None]
    ) -> None:
        self._catalog = catalog
        self._create_nonce = environment.create_nonce
        self._clock = clock
        self._get_wall_time = environment.get_wall_time
        self.check_writable = check_writable
        # R1: the origin exists only in this process, so a restored disk cannot reuse a dot. It enters version vectors
        # with its first record, so a restart without a write costs nothing.
        self._origin = environment.random.getrandbits(ORIGIN_BITS)
        self._last_wait_time = -math.inf

    def has_waited_recently(self) -> bool:
        """Return whether requests have been waiting for a second hub to store this hub's records."""
        return get_time() - self._last_wait_time < RECENT_WAIT_SECONDS

    async def publish_add(self, upload: Upload, header: SegmentHeader) -> None:
        """List a segment, unless it is listed. R4: the caller knows of two verified, durable copies."""
        if dot := await self.append_add(upload, header):
            await self._wait_for_effect(dot)
            self._catalog.check_not_pruned(upload.id)

    async def append_add(self, upload: Upload, header: SegmentHeader) -> Dot | None:
        """Like `publish_add`, but return once the add is pending."""
        if self._catalog.get_add(upload.id) is not None:
            return None
        self._catalog.check_not_pruned(upload.id)
        digest, time = bytes.fromhex(upload.id), self._clock.get_save_time(self._catalog.settings)
        earliest_time = self._clock.get_earliest_save_time(self._catalog.settings)
        add = Add(digest, header.task, header.size, header.row_count, upload.site, upload.agent, time, earliest_time)
        if upload.size != header.size:
            add = msgspec.structs.replace(add, compressed_size=upload.size)
        if upload.save_time is not None:  # An import.
            dot = None if upload.replaced_stream is None else Dot(upload.replaced_stream, upload.replaced_sequence)
            add = msgspec.structs.replace(
                add, time=upload.save_time, earliest_time=upload.earliest_save_time, replaced_dot=dot
            )
        return await self._append_records(Kind.ADD, [add])

    async def publish_prunes(
        self, segment_ids: Sequence[str], actor: str, reason: str, window_size: int = MAX_IDS_PER_PRUNE
    ) -> Dot | None:
        """Prune the IDs that are not pruned yet. So that uploads can commit, at most `window_size` are pending."""
        record_size, unique_ids = min(window_size, MAX_IDS_PER_PRUNE), list(dict.fromkeys(segment_ids))
        dots: list[Dot] = []
        window_count, busy_seconds = window_size // record_size, 0.0
        for start in range(0, len(unique_ids), record_size):
            await asyncio.sleep(min(busy_seconds, MAX_PRUNE_PAUSE_SECONDS))
            start_time = get_time()
            if prune := self._create_prune(unique_ids[start : start + record_size], actor, reason):
                try:
                    dots.append(await self._append_records(Kind.PRUNE, [prune]))
                except StorageFullError:  # The write was rolled back, and has released a part of the catalog's reserve.
                    dots.append(await self._append_records(Kind.PRUNE, [prune]))
            if len(dots) >= window_count:
                await self._wait_for_effect(dots[-window_count])
            if window_count == 1:  # Otherwise the round trips are the pauses.
                busy_seconds = get_time() - start_time
        # R2: the records of a stream take effect in order.
        return await self._wait_for_effect(dots[-1]) if dots else None

    def _create_prune(self, segment_ids: list[str], actor: str, reason: str) -> Prune | None:
        lookup = self._catalog.look_up(segment_ids)
        if not (new_ids := sorted(set(segment_ids) - lookup.prunes.keys())):
            return None
        adds = [add for segment_adds in lookup.adds.values() for add in segment_adds.values()]
        tasks, agents = tuple(sorted({add.task for add in adds})), tuple(sorted({add.agent for add in adds}))
        return Prune(pack_ids(new_ids), actor, reason, self._get_wall_time(), tasks, agents)

    def resolve_version(self, setting_type: type[Setting], name: str, requested_version: int | None) -> int:
        """Return the version for an operator's change of a key. Publish the change without an await in between.

        The operator's host sets `requested_version`, so its commands keep their order at hubs that missed one, that
        have a wrong clock, or that receive a request after its retry.
        """
        settings = self._catalog.settings
        if requested_version is None:
            return settings.create_change_version(setting_type, name, self._clock.get_time())
        current_version = settings.get_change_version(setting_type, name)
        if requested_version <= current_version:
            raise ConflictError(
                f"Another command has changed {name}: version={requested_version} is not above {current_version}. "
                "Nothing was changed. Run the command again."
            )
        return max(current_version + 1, min(requested_version, MAX_REQUESTED_VERSION))

    async def publish_settings(self, settings: Sequence[Setting], actor: str, reason: str) -> None:
        records = []
        for setting in settings:
            setting = authorize_setting(setting, self._catalog.settings, self._create_nonce)
            current = self._catalog.settings.get(type(setting), setting.name)
            version, time = max(setting.version, current.version + 1 if current else 1), self._get_wall_time()
            records.append(msgspec.structs.replace(setting, version=version, actor=actor, reason=reason, time=time))
        await self.publish_records(Kind.SETTING, records)

    async def publish_records(self, kind: Kind, records: Sequence[msgspec.Struct]) -> Dot:
        return await self._wait_for_effect(await self._append_records(kind, records))

    async def _append_records(self, kind: Kind, records: Sequence[msgspec.Struct]) -> Dot:
        self.check_writable()
        return await self._catalog.append_records(create_stream_id(self._origin, kind), records)

    async def _wait_for_effect(self, dot: Dot) -> Dot:
        self._last_wait_time = get_time()
        # R2: a dot is in effect only after a second hub has committed the record and this hub has committed that fact.
        if await self._catalog.changed.wait_until(
            lambda: self._catalog.is_in_effect(dot), CONFIRMATION_TIMEOUT_SECONDS
        ):
            return dot
        raise UnavailableError(
            f"No second hub stored the record within {CONFIRMATION_TIMEOUT_SECONDS:g} s. "
            "It is not in effect yet, and takes effect when one does."
        )
