"""The parts that every node has, and their life cycle."""

import abc
import asyncio
import contextlib
from collections.abc import AsyncIterator, Coroutine, Iterable, Mapping
from typing import Any, TypeVar, cast

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.group_index import GroupIndex
from replayhub.catalog.settings import (
    HUB_BOOTSTRAP_TYPES,
    AnySetting,
    HubMember,
    Setting,
)
from replayhub.concurrency import repeat_forever
from replayhub.errors import ConflictError, InvalidRequestError, NotFoundError, UnavailableError
from replayhub.node.audit import CatalogAuditor
from replayhub.node.bulk_load import complete_bulk_load
from replayhub.node.clock import NetworkClock
from replayhub.node.disk_identity import DiskIdentity
from replayhub.node.download_state import open_arriving_source
from replayhub.node.drain_seal import DrainSeal
from replayhub.node.environment import Environment
from replayhub.node.fetcher import SegmentFetcher
from replayhub.node.follower import CatalogFollower
from replayhub.node.links import HubLink, HubLinks
from replayhub.node.listing import list_page
from replayhub.node.prune_cleanup import PruneCleanup
from replayhub.node.range_downloader import RangeDownloader
from replayhub.node.range_uploader import RangeUploader
from replayhub.segment.stored_file import StoredFileVerifier
from replayhub.segment.verifier import SegmentVerifier
from replayhub.store.cache import FREE_SPACE_CHECK_INTERVAL_SECONDS, SegmentCache
from replayhub.store.chunks import create_chunk_reader, create_range_locator
from replayhub.store.files import SegmentFiles
from replayhub.store.volume import DiskError
from replayhub.transport.admission import AdmissionPool
from replayhub.transport.messages.base import Empty, R, Request
from replayhub.transport.messages.replication import ReportCorruption
from replayhub.transport.messages.status import LinkStatus, ListSegments, SegmentEntry, SegmentPage
from replayhub.transport.messages.sync import HubState, Ping
from replayhub.transport.service import Principal, Route, SegmentSource

T = TypeVar("T")

ROW_REPAIR_INTERVAL_SECONDS = 0.5


def parse_page_token(page_token: str) -> tuple[int, int]:
    """Return the two integers of a token that this node issued."""
    with contextlib.suppress(ValueError):
        first, second = map(int, page_token.split(":"))
        if 0 <= second < 2**63:
            return first, second
    raise InvalidRequestError(f"Invalid page_token {page_token!r:.100}: pass the one from the previous page.")


class Node(abc.ABC):
    routes: Mapping[type[Request[Any]], Route]
    verifier_type: type[SegmentVerifier]  # Decides whether this node's durable files may be compressed.
    cache_type: type[SegmentCache]

    def __init__(self, environment: Environment, name: str, initial_settings: Iterable[Setting]) -> None:
        self.environment = environment
        self.name = name
        self.credential_expiry_time: float | None = None  # Set by the process that holds the credentials.
        self.database = environment.database
        self.catalog = Catalog(self.database, initial_settings)
        self.group_index = GroupIndex(self.catalog)
        self.links = HubLinks(environment, self.catalog, name)
        self.disk = DiskIdentity(environment, self.links.changed)
        self.clock = NetworkClock(name, environment.get_wall_time, self.links)
        self.drain_seal = DrainSeal(self.database, self.disk)
        self.follower = CatalogFollower(self.catalog, self.drain_seal, self.get_hub_state, environment.get_wall_time)
        self.auditor = CatalogAuditor(self.catalog, self.links, environment.random)
        self.durable_files = SegmentFiles(environment.durable_volume, environment.run_blocking, self.verifier_type)
        cache_files = SegmentFiles(environment.cache_volume, environment.run_blocking, StoredFileVerifier)
        self.cache = self.cache_type(cache_files, self.get_cache_capacity, self.catalog.check_not_pruned)
        self.cache.shares_disk = environment.cache_volume.device_id == environment.durable_volume.device_id
        # Each holds a zstd window of up to 128 MiB for as long as its client reads.
        self.decoding_pool = AdmissionPool("decoded downloads", environment.random, slot_count=8, client_slot_count=4)
        self.range_uploader = RangeUploader(self.name, environment.create_nonce, self.start_task)
        self.downloader = RangeDownloader(self.name, self.list_sources, self.list_standby_names, self.start_task)
        self.range_uploader.has_competing_traffic = lambda: bool(self.downloader.planner.attempts)
        self.fetcher = SegmentFetcher(self.catalog, self.cache, self.downloader, self.start_task)
        self._prune_cleanup = PruneCleanup(self.catalog, self.cache, self.durable_files)
        self._task_group: asyncio.TaskGroup | None = None
        self._tasks: dict[asyncio.Task[Any], None] = {}

    @abc.abstractmethod
    def get_not_ready_reason(self) -> str | None:
        """Return why this node may not answer clients now, as the predicate of a sentence, or None if it may."""

    @abc.abstractmethod
    def get_hub_state(self) -> HubState | None: ...

    @abc.abstractmethod
    def get_cache_capacity(self) -> int: ...

    @abc.abstractmethod
    def list_sources(self, segment_id: str, /) -> list[HubLink]:
        """Return the hubs from which to download a segment, best first."""

    @abc.abstractmethod
    def list_standby_names(self, segment_id: str, /) -> frozenset[str]:
        """Return the sources that probably lack a segment, and so get no share of its download."""

    @abc.abstractmethod
    async def verify_durable_file(self, segment_id: str) -> None:
        """Hash the decoded replica or outbox file of a segment, if there is one, and handle any damage."""

    @abc.abstractmethod
    def list_background_work(self) -> list[Coroutine[Any, Any, object]]: ...

    @contextlib.asynccontextmanager
    async def run(self) -> AsyncIterator[None]:
        """Run the node while the context is open. An unexpected exception in any of its tasks ends the context."""
        async with asyncio.TaskGroup() as self._task_group:
            try:
                self.start_task(self.database.run())
                await self.disk.save()
                self.start_task(self.cache.load_entries())
                self.start_task(repeat_forever(self.cache.delete_discarded))
                self.start_task(repeat_forever(self.cache.release_disk_space, FREE_SPACE_CHECK_INTERVAL_SECONDS))
                self.start_task(repeat_forever(self._prune_cleanup.delete_quarantined))
                self.start_task(repeat_forever(lambda: complete_bulk_load(self.catalog, self.links)))
                self.start_task(repeat_forever(self.group_index.index_ahead))
                self.start_task(repeat_forever(self.auditor.run_pass))
                self.start_task(repeat_forever(self.auditor.repair_damaged_rows, ROW_REPAIR_INTERVAL_SECONDS))
                for work in self.list_background_work():
                    self.start_task(work)
                yield
            finally:
                self._task_group = None
                for task in self._tasks:
                    task.cancel()

    def list_admission_pools(self) -> list[AdmissionPool]:
        return [value for value in vars(self).values() if isinstance(value, AdmissionPool)]

    def start_task(self, work: Coroutine[Any, Any, T]) -> "asyncio.Task[T]":
        task = None
        with contextlib.suppress(RuntimeError):  # A group refuses new tasks once one of them has failed.
            task = self._task_group.create_task(work) if self._task_group else None
        if task is None:
            work.close()
            raise UnavailableError(f"{self.name} is stopping.")
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop)
        return task

    @property
    def is_ready(self) -> bool:
        return self.get_not_ready_reason() is None

    def check_ready(self) -> None:
        if reason := self.get_not_ready_reason():
            raise UnavailableError(f"{self.name} {reason}.")

    async def handle_ping(self, _principal: Principal, _request: Ping) -> Empty:
        return Empty()

    async def handle_corruption_report(self, _principal: Principal, request: ReportCorruption) -> Empty:
        await self._verify_files(request.id)
        return Empty()

    @contextlib.asynccontextmanager
    async def verify_on_disk_error(self, segment_id: str) -> AsyncIterator[None]:
        """A client takes a failed read for an interrupted transfer, so it sends no report."""
        try:
            yield
        except DiskError:
            await self._verify_files(segment_id)
            raise

    async def _verify_files(self, segment_id: str) -> None:
        await self.verify_durable_file(segment_id)
        await self.cache.verify_entry(segment_id, should_decompress=True)

    async def handle_request(self, principal: Principal, request: Request[R]) -> R:
        route = self.routes[type(request)]
        principal.require_role(*route.roles)
        if route.needs_readiness and principal.role != "hub":  # Hubs need each other in order to become ready.
            self.check_ready()
        return cast("R", await route.handle(principal, request))

    @contextlib.asynccontextmanager
    async def open_segment_file(
        self, segment_id: str, *, may_fetch: bool, may_follow: bool = False
    ) -> AsyncIterator[SegmentSource]:
        """Open the durable or the cached file of a segment. With `may_fetch`, download it first if there is none.

        With `may_follow` too, read it during that download. R7: the reader must verify the hash itself.
        """
        self.catalog.check_not_pruned(segment_id)
        try:
            file = self.durable_files.open_servable_file(segment_id)
        except DiskError:
            if segment_id not in self.cache:
                raise
            file = None
        if file is None and self.cache.is_ready(segment_id):  # Nothing is awaited, so the prune check still holds.
            file = self.cache.files.open_servable_file(segment_id)
        if file is None:
            with self.cache.pin(segment_id):
                if may_follow and (incoming := await self.fetcher.join_download(segment_id)):
                    self.catalog.check_not_pruned(segment_id)
                    with open_arriving_source(incoming) as source:
                        yield source
                    return
                if may_fetch:
                    await self.fetcher.fetch_segment(segment_id)
                is_cached = self.cache.is_ready(segment_id) or await self.cache.verify_entry(segment_id)
            self.catalog.check_not_pruned(segment_id)
            file = (self.cache.files if is_cached else self.durable_files).open_servable_file(segment_id)
        if file is None:
            raise NotFoundError(f"{self.name} does not hold segment {segment_id}.")
        with contextlib.closing(file):
            read_chunks = create_chunk_reader(file, self.environment.run_blocking)
            locate_range = create_range_locator(file, self.environment.run_blocking)
            yield SegmentSource(file.size, read_chunks, locate_range=locate_range)

    def list_segments(self, request: ListSegments) -> SegmentPage:
        generation, position = parse_page_token(request.page_token or f"{self.disk.generation}:0")
        if generation != self.disk.generation:
            raise ConflictError(f"page_token is from another node, or {self.name} was rebuilt. Restart the listing.")
        adds, next_position = list_page(self.catalog, self.group_index, position, request)
        next_page_token = None if next_position is None else f"{generation}:{next_position}"
        return SegmentPage(list(map(SegmentEntry.from_add, adds)), next_page_token)

    def list_bootstrap_settings(self) -> list[AnySetting]:
        """Return what this node would need to reach its hubs with an empty catalog."""
        needed_types = HUB_BOOTSTRAP_TYPES if self.catalog.settings.get(HubMember, self.name) else HubMember
        return [setting for setting in self.catalog.settings.list_settings() if isinstance(setting, needed_types)]

    def get_common_status(self) -> dict[str, Any]:
        """Return the fields of `NodeStatus` that do not depend on the role."""
        totals = self.catalog.get_totals()
        return {
            "name": self.name,
            "credential_expiry_time": self.credential_expiry_time,
            "segment_count": totals.live_count,
            "segment_bytes": totals.decoded_bytes,
            "stored_bytes": totals.live_bytes,
            "damaged_row_count": len(self.catalog.damaged_positions),
            "catalog_backlog_count": self.links.get_backlog_count(),
            "cache_bytes": self.cache.used_bytes,
            "free_bytes": self.durable_files.volume.get_free_bytes(),
            "catalog_free_bytes": self.environment.get_catalog_free_bytes(),
            "links": [LinkStatus(link.name, link.url, link.is_up, link.error) for link in self.links],
        }
