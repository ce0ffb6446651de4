"""Assembles a site node from its parts, and states what agents may call."""

import contextlib
import functools
import math
from collections.abc import AsyncIterable, AsyncIterator, Coroutine, Sequence
from dataclasses import dataclass
from typing import Any

from replayhub.catalog.records import Add
from replayhub.catalog.settings import HubMember, Role, TaskColumns
from replayhub.concurrency import repeat_forever
from replayhub.errors import InvalidRequestError, SiteStartingError, UnavailableError
from replayhub.names import REPAIR_AGENT
from replayhub.node.base import Node
from replayhub.node.environment import Environment
from replayhub.node.links import HubLink
from replayhub.node.meters import OutputMeter
from replayhub.node.placement import Placement
from replayhub.segment.verifier import SegmentVerifier
from replayhub.site.agents.agent_status import MAX_SAMPLE_SIZE, count_backlog, count_uncommitted, measure_lag
from replayhub.site.agents.agent_tokens import AgentTokens
from replayhub.site.agents.cursors import Cursor, CursorStore
from replayhub.site.agents.own_segments import OwnSegments
from replayhub.site.agents.pending_opens import PendingOpenStore
from replayhub.site.agents.sessions import Sessions
from replayhub.site.catalog.imported_adds import ImportedAdds
from replayhub.site.catalog.lost_segments import LostSegments
from replayhub.site.catalog.mirror import CatalogMirror
from replayhub.site.delivery import prefetch
from replayhub.site.delivery.backlog import Backlogs
from replayhub.site.delivery.batch_leases import BatchLeases
from replayhub.site.delivery.demand import AgentDemand
from replayhub.site.delivery.download_lag import measure_backlog
from replayhub.site.delivery.prune_feed import list_prunes
from replayhub.site.delivery.pull_requests import Deliverer
from replayhub.site.delivery.reader_requests import ReaderRequests
from replayhub.site.delivery.reupload import Reuploader
from replayhub.site.delivery.sampling import SegmentSampler
from replayhub.site.delivery.segment_reads import SegmentReads
from replayhub.site.outbox import discards, monitor, rows
from replayhub.site.outbox.export_policy import ExportPolicy
from replayhub.site.outbox.listing import OutboxListing
from replayhub.site.outbox.queue import Outbox
from replayhub.site.outbox.receipt_requests import ReceiptRequests
from replayhub.site.outbox.save_stages import SaveStageLog
from replayhub.site.outbox.unchecked_publications import UncheckedPublications
from replayhub.site.outbox.upload_policy import Egress
from replayhub.site.outbox.uploader import ARRIVAL_CONCURRENCY, RETRY_CONCURRENCY, UPLOAD_CONCURRENCY, Uploader
from replayhub.site.recovery.procedure import SiteRecovery
from replayhub.site.recovery.seal import Seal
from replayhub.site.relay.announcer import RelayAnnouncer
from replayhub.site.relay.discovery import RelayDiscovery
from replayhub.site.relay.service import RelayService
from replayhub.site.relay.stored_files import StoredFiles
from replayhub.site.reports import reporter
from replayhub.site.reports.epochs import Epochs
from replayhub.store.decoding_cache import DecodingCache
from replayhub.store.volume import Chunk
from replayhub.transport.admission import AdmissionPool
from replayhub.transport.messages import agent, reader, safety, status
from replayhub.transport.messages.base import R, Request, Upload, UploadResult
from replayhub.transport.messages.replication import ReportCorruption
from replayhub.transport.messages.sync import Ping
from replayhub.transport.service import DECODED_READ, Principal, ReadRequest, Route, SegmentSource

AGENTS: tuple[Role, ...] = ("agent",)
MAX_STATUS_REASON_BYTES = 4 * 1024 * 1024
RECENT_SEGMENT_SECONDS = 120.0  # Until then, every hub probably has a segment in its cache, for its own sites.


@dataclass(frozen=True)
class SiteOptions:
    name: str
    network_id: str
    initial_hubs: Sequence[HubMember]  # Later members are discovered through the catalog.
    agent_token_hash: str  # At the start. `AgentTokens` has the current one.
    preferred_hub: str | None = None
    cache_bytes: int = 50 * 10**9
    memory_cache_bytes: float = math.inf  # The available memory limits it too.
    outbox_bytes: int = 50 * 10**9
    download_bytes_per_second: float | None = None
    upload_bytes_per_second: float | None = None
    prefetch_tasks: Sequence[str] | None = None
    export_schemas: TaskColumns | None = None  # If set, no publication leaves the site that they do not allow.
    is_relay: bool = False  # The hospital agrees to relay. The operator must also grant a `relay_address`.
    relay_bytes_per_second: float | None = None


class Site(Node):
    verifier_type = SegmentVerifier
    cache_type = DecodingCache
    cache: DecodingCache

    def __init__(self, environment: Environment, options: SiteOptions) -> None:
        super().__init__(environment, options.name, options.initial_hubs)
        self.options = options
        self.mirror = CatalogMirror(self, options.preferred_hub)
        self.catalog.find_replacements = ImportedAdds(self.catalog).find_replacements
        self.lost_segments = LostSegments(self)
        self.outbox = Outbox(self, options.outbox_bytes)
        self._receipt_requests = ReceiptRequests(self.name, self.outbox)
        self._leases = BatchLeases(environment, self.cache, lambda: self.is_ready)
        self.catalog.prune_listeners.append(self._leases.apply_prunes)
        self.agent_tokens = AgentTokens(self, options.agent_token_hash, self._leases.release_all)
        self._export_policy = ExportPolicy(self.catalog, options.export_schemas)
        self.egress = Egress(self, self.outbox, self._export_policy)
        self.uploader = Uploader(self, self.outbox, self.egress, self.mirror)
        self._save_stages = SaveStageLog(self.outbox, self.uploader.recent_saves)
        self.outbox_monitor = monitor.OutboxMonitor(self.outbox, self.durable_files, self.egress, self.uploader)
        self.cursors = CursorStore(self.database)
        self.epochs = Epochs(self.database, self.disk)
        index = self.group_index
        own_segments = OwnSegments(
            self.name, self.catalog, self.cursors, functools.partial(rows.find_published, self.database)
        )
        seal = Seal(environment.seal_file, self.disk)
        opens = PendingOpenStore(self.database, self.epochs.initial_ticket_bound, lambda: seal.period_id)
        self.sessions = Sessions(
            self, self.cursors, own_segments, index, opens, self.epochs.create_ticket, options.network_id
        )
        self._needs = needs = AgentDemand(self.catalog, self.cursors.by_agent, own_segments)
        self.prefetcher = prefetch.Prefetcher(
            self, self.cursors, needs, self.mirror, self.outbox, options.prefetch_tasks
        )
        self.cache.memory, self.cache.is_unlearned = environment.decoded_memory, needs.is_unlearned
        self.deliverer = Deliverer(
            self, self.cursors, self.sessions, self.prefetcher, needs, self.lost_segments, index, self._leases
        )
        end_pull, get_progress = self.deliverer.end_pull, self.fetcher.get_progress
        self._backlogs = Backlogs(
            environment, self.catalog, index, self.cursors, self.sessions, needs, end_pull, get_progress
        )
        self.output_meter = OutputMeter(self.catalog, environment.get_wall_time, self._needs_download)
        self.reporter = reporter.Reporter(
            self, self.epochs, self.cursors, self.agent_tokens, self.get_status, self.mirror.rank_hubs
        )
        self.cache.may_be_last_copy = self._may_lack_replicas
        self._outbox_listing = OutboxListing(self, self.outbox, self.egress, self.uploader)
        self.discarder = discards.Discarder(self, self.outbox, self.egress, self.reporter, self._outbox_listing)
        self.unchecked_publications = UncheckedPublications(self, self.outbox, self.discarder)
        self.recovery = SiteRecovery(
            self,
            self.epochs,
            seal,
            self.cursors,
            self.mirror,
            self.discarder,
            self.agent_tokens,
            self.unchecked_publications,
            self.sessions.apply_pending_opens,
        )
        self.publish_pool = AdmissionPool("publications", environment.random, slot_count=32, client_slot_count=8)
        self.read_pool, self.fetch_pool = (
            AdmissionPool(name, environment.random, slot_count=64, client_slot_count=64, client_queue_length=256)
            for name in ("downloads", "uncached downloads")
        )
        self._segment_reads = SegmentReads(self, self.cache.memory, self.read_pool, self.fetch_pool)
        if options.download_bytes_per_second:
            self.downloader.set_rate_limit(options.download_bytes_per_second)
        if options.upload_bytes_per_second:
            self.range_uploader.set_rate_limit(options.upload_bytes_per_second)
        self.relay_discovery = RelayDiscovery(
            self.name, environment, self.catalog, self.links, self.mirror, self.downloader.set_relay_health
        )
        self.downloader.list_relays = self.relay_discovery.list_relays
        self.relay = self._create_relay() if options.is_relay else None
        self.routes = self._create_routes()

    def _create_relay(self) -> RelayService:
        environment, uploader, rate = self.environment, self.uploader, self.options.relay_bytes_per_second
        announcer = RelayAnnouncer(environment, self.links, self.mirror, rate)
        files = StoredFiles(
            self.name, environment, self.catalog, self.cache, self.fetcher, lambda: uploader.has_slow_upload(math.inf)
        )
        return RelayService(environment, self.catalog, announcer, files, self.check_ready, uploader.is_uploading)

    def _create_routes(self) -> dict[type[Request[Any]], Route]:
        sampler = SegmentSampler(self.catalog, self.group_index)
        reader_requests = ReaderRequests(
            self, self.outbox, self.cursors, self.lost_segments, self._needs, self.reporter.abandoned, sampler
        )
        return {
            Ping: Route(AGENTS, self.handle_ping, needs_readiness=False),
            ReportCorruption: Route(AGENTS, self.handle_corruption_report),
            agent.GetDiskGeneration: Route(AGENTS, self.sessions.handle_get_generation, needs_readiness=False),
            agent.GetInitialCheckpoint: Route(AGENTS, self.sessions.handle_get_initial_checkpoint),
            agent.OpenAgent: Route(AGENTS, self.sessions.handle_open, needs_readiness=False),
            agent.Pull: Route(AGENTS, self.deliverer.handle_pull),
            agent.ReportProgress: Route(AGENTS, self.deliverer.handle_report_progress),
            agent.GetBacklog: Route(AGENTS, self._backlogs.handle_get),
            agent.SkipBacklog: Route(AGENTS, self._backlogs.handle_skip),
            agent.CountPending: Route(AGENTS, self.deliverer.handle_count_pending, needs_readiness=False),
            agent.CreateCheckpoint: Route(AGENTS, self.sessions.handle_create_checkpoint),
            agent.Commit: Route(AGENTS, self.sessions.handle_commit),
            agent.RejectSegment: Route(AGENTS, self._handle_reject),
            agent.GetReceipts: Route(AGENTS, self._handle_get_receipts, needs_readiness=False),
            agent.GetSaveStages: Route(AGENTS, self._save_stages.handle_get, needs_readiness=False),
            agent.Flush: Route(AGENTS, self._receipt_requests.handle_flush),
            agent.ListPruned: Route(AGENTS, self._handle_list_pruned),
            safety.ListSchemas: Route(AGENTS, self._handle_list_schemas),
            safety.ListEgress: Route(AGENTS, self.egress.log.handle_list, needs_readiness=False),
            safety.ListOutbox: Route(AGENTS, self._outbox_listing.handle_list, needs_readiness=False),
            safety.DiscardOutbox: Route(AGENTS, self._handle_discard, needs_readiness=False),
            safety.AcknowledgeLosses: Route(AGENTS, self._receipt_requests.handle_acknowledge_losses),
            safety.RemoveAgent: Route(AGENTS, self._handle_remove_agent),
            safety.ConfirmReport: Route(AGENTS, self._handle_confirm_report, needs_readiness=False),
            reader.FindExcluded: Route(AGENTS, reader_requests.handle_find_excluded, needs_readiness=False),
            reader.LocateSegment: Route(AGENTS, reader_requests.handle_locate),
            reader.SampleSegments: Route(AGENTS, reader_requests.handle_sample),
            status.ListSegments: Route(AGENTS, self._handle_list_segments),
            status.GetStatus: Route(AGENTS, self._handle_get_status, needs_readiness=False),
        }

    async def _wait_for_start(self, principal: Principal) -> None:
        if not self.is_ready:
            await self.recovery.wait_for_first_attempt()
            self.agent_tokens.check_not_replaced(principal.token_hash)  # The start may have revealed that.

    async def handle_request(self, principal: Principal, request: Request[R]) -> R:
        if not isinstance(request, Ping | status.GetStatus):
            await self._wait_for_start(principal)
        if isinstance(request, agent.SessionRequest):  # R14: the agent may have seen commits that no hub has.
            await self.disk.check_witness(request.witnessed_disk, f"agent {request.agent}")
        return await super().handle_request(principal, request)

    def list_background_work(self) -> list[Coroutine[Any, Any, object]]:
        return [
            self.links.run_for_each(self.mirror.maintain_link),
            self.links.run_for_each(self.lost_segments.follow_hub),
            repeat_forever(Reuploader(self, self.lost_segments, self.uploader).reupload_cached),
            repeat_forever(self.recovery.complete_start),
            repeat_forever(self.recovery.register_site),
            repeat_forever(self.recovery.end_presumption),
            repeat_forever(self.reporter.report_if_due, reporter.CHECK_INTERVAL_SECONDS),
            repeat_forever(self.outbox.delete_pruned),
            repeat_forever(self.unchecked_publications.delete_checked),
            repeat_forever(self.discarder.reconcile_outbox, discards.CHECK_INTERVAL_SECONDS),
            repeat_forever(self.outbox_monitor.check_files, monitor.FILE_CHECK_INTERVAL_SECONDS),
            repeat_forever(
                lambda: self.outbox_monitor.report_changes(self.reporter.confirm_report),
                monitor.REPORT_INTERVAL_SECONDS,
            ),
            self.egress.release_held_entries(),
            repeat_forever(self.relay_discovery.refresh_links),
            *(self.relay.list_background_work(self.mirror.rank_hubs) if self.relay else ()),
            repeat_forever(lambda: self._leases.release_on_rollback(self.links.changed)),
            *self.cache.list_background_work(self.options.memory_cache_bytes),
            repeat_forever(self.prefetcher.queue_new_segments),
            *(repeat_forever(self.uploader.upload_next) for _ in range(UPLOAD_CONCURRENCY)),
            *(repeat_forever(self.uploader.retry_next) for _ in range(RETRY_CONCURRENCY)),
            *(repeat_forever(self.uploader.upload_arrival) for _ in range(ARRIVAL_CONCURRENCY)),
            *(
                repeat_forever(lambda: self.prefetcher.serve_demand(self.uploader.has_slow_upload))
                for _ in range(prefetch.DEMAND_CONCURRENCY)
            ),
            *(  # Uploads have priority: their TCP acknowledgements queue behind the downloads.
                repeat_forever(lambda: self.prefetcher.prefetch_next(self.uploader.has_slow_upload))
                for _ in range(prefetch.PREFETCH_CONCURRENCY)
            ),
        ]

    def authenticate(self, token: str) -> Principal:
        return self.agent_tokens.authenticate(token)

    def get_not_ready_reason(self) -> str | None:
        if self.recovery.has_started:
            return None
        state, names = "recovering" if self.disk.is_recovering else "starting", self.recovery.list_awaited_hubs()
        return (
            f"is {state}, and must ask a majority of the hubs whether it was rolled back. "
            f"Outstanding: {', '.join(names) or 'none'}"
        )

    def check_ready(self) -> None:
        if reason := self.get_not_ready_reason():
            raise SiteStartingError(f"{self.name} {reason}.")

    def get_hub_state(self) -> None:
        return None

    def get_cache_capacity(self) -> int:
        return self.options.cache_bytes

    def list_sources(self, segment_id: str, /) -> list[HubLink]:
        """The segment's homes back up the best hub. They need no relay, and share a busy hub's load evenly."""
        hubs, homes = self.mirror.rank_hubs(), Placement.from_settings(self.catalog.settings).select_homes(segment_id)
        # A hub with a full catalog disk refuses to sync, but still sends segments.
        fallback_hubs = [link for link in self.links if link.is_refusing_sync and self.catalog.get_add(segment_id)]
        if not hubs:
            return fallback_hubs
        return sorted(hubs, key=lambda link: (link is not hubs[0], link.name not in homes)) + fallback_hubs

    def list_standby_names(self, segment_id: str, /) -> frozenset[str]:
        add = self.catalog.get_add(segment_id)
        if add and self.environment.get_wall_time() - add.time < RECENT_SEGMENT_SECONDS:
            return frozenset(link.name for link in self.links if link.is_refusing_sync)
        homes = Placement.from_settings(self.catalog.settings).select_homes(segment_id)
        return frozenset(link.name for link in self.list_sources(segment_id)[1:] if link.name not in homes)

    async def put_segment(self, principal: Principal, upload: Upload, chunks: AsyncIterable[Chunk]) -> UploadResult:
        principal.require_role("hub" if upload.is_replica else "agent")
        if upload.upload_id:
            raise InvalidRequestError("A site takes only whole segments. Omit upload_id.")
        if upload.agent == REPAIR_AGENT:
            raise InvalidRequestError(f"The agent name {REPAIR_AGENT!r} is reserved for repair uploads.")
        await self._wait_for_start(principal)
        self.agent_tokens.check_write_access()
        self.cursors.check_not_removed(upload.agent, upload.ticket)
        async with (
            self.publish_pool.admit(upload.agent),
            contextlib.aclosing(self._export_policy.check_arrival(upload.id, chunks)) as chunks,
        ):
            result = await self.unchecked_publications.enqueue_segment(principal.token_hash, upload, chunks)
        self._save_stages.record_receipt(upload.id)
        return result

    @contextlib.asynccontextmanager
    async def open_segment(
        self, principal: Principal, segment_id: str, request: ReadRequest = DECODED_READ
    ) -> AsyncIterator[SegmentSource]:
        await self._wait_for_start(principal)
        self.check_ready()
        async with self._segment_reads.open_segment(principal.name, segment_id, as_stored=request.as_stored) as source:
            yield source

    async def verify_durable_file(self, segment_id: str) -> None:
        await self.outbox.quarantine_if_damaged(segment_id)

    async def _handle_get_receipts(
        self, principal: Principal, request: agent.GetReceipts
    ) -> list[agent.PublicationStatus]:
        """An unchecked disk may have lost the outcome of any publication but those to this process."""
        publications = self.outbox.list_publications(request.ids)
        if set(request.ids) != {item.segment_id for item in publications if item.is_from_this_process}:
            self.check_ready()
        return await self._receipt_requests.handle_get_receipts(principal, request)

    async def _handle_discard(self, _principal: Principal, request: safety.DiscardOutbox) -> safety.DiscardResult:
        held_ids = await self.discarder.block_segments(request.hold_ids) if request.hold_ids else []
        try:
            self.agent_tokens.check_discard_access()
        except UnavailableError:  # The token may have been replaced, so it may stop an upload but delete nothing.
            await self.discarder.block_segments(request.ids)
            raise
        result = await self.discarder.discard_segments(request.ids)
        result.held_ids = held_ids
        return result

    async def _handle_reject(self, principal: Principal, request: agent.RejectSegment) -> agent.RejectResult:
        await self.sessions.handle_reject(principal, request)
        version = self.disk.get_version()  # If the process ends too, only a report can restore the rejection.
        return agent.RejectResult(
            version, is_confirmed=await self.reporter.confirm_report(reporter.PUSH_TIMEOUT_SECONDS) is not None
        )

    async def _handle_remove_agent(
        self, principal: Principal, request: safety.RemoveAgent
    ) -> safety.ReportConfirmation:
        try:
            await self.sessions.handle_remove(principal, request)
        finally:  # A cancelled write still completes.
            self._leases.release_lease(request.agent)
        return await self._handle_confirm_report(principal, safety.ConfirmReport())

    async def _handle_confirm_report(
        self, _principal: Principal, _request: safety.ConfirmReport
    ) -> safety.ReportConfirmation:
        return safety.ReportConfirmation(await self.reporter.confirm_report() is not None)

    async def _handle_list_schemas(self, _principal: Principal, _request: safety.ListSchemas) -> safety.SchemaList:
        return safety.SchemaList.from_settings(self.catalog.settings, self.options.export_schemas)

    async def _handle_list_pruned(self, _principal: Principal, request: agent.ListPruned) -> agent.PrunePage:
        return list_prunes(self.catalog, request.since)

    async def _handle_list_segments(self, _principal: Principal, request: status.ListSegments) -> status.SegmentPage:
        if request.hub:
            return await self.links.get_link(request.hub).channel.call(request)
        page = self.list_segments(request)
        page.absent_hubs = self._list_unread_hubs()
        return page

    def _list_unread_hubs(self) -> list[str]:
        return self.recovery.coverage.list_awaited_hubs() if self.cursors.is_presuming else []

    async def _handle_get_status(
        self, _principal: Principal, request: status.GetStatus
    ) -> status.HubStatus | status.SiteStatus:
        return await self.links.get_link(request.hub).channel.call(request) if request.hub else self.get_status()

    def _may_lack_replicas(self, segment_id: str) -> bool:
        return self.lost_segments.may_lack_replicas(segment_id) or self.reporter.abandoned.is_abandoned(segment_id)

    def _needs_download(self, add: Add) -> bool:
        tasks = self.options.prefetch_tasks
        return add.site != self.name and (tasks is None or add.task in tasks)

    def get_status(self) -> status.SiteStatus:
        rates = self.downloader.meter.get_bytes_per_second(), self.options.download_bytes_per_second
        has_started = self.is_ready and self.recovery.is_registered
        backlog = measure_backlog(self.prefetcher.queue.list_unfinished_groups(), self.cache, self.clock.get_time())
        queued_time = min((entry.time for entry in self.outbox.entries.values()), default=None)
        return status.SiteStatus(
            **self.get_common_status(),
            state="recovering" if self.disk.is_recovering else "ready" if has_started else "starting",
            waiting_for=self.recovery.list_awaited_hubs(),
            unread_hubs=self._list_unread_hubs(),
            outbox_count=len(self.outbox.entries),
            outbox_bytes=self.outbox.used_bytes,
            outbox_faults=self.outbox_monitor.get_faults(),
            outbox_capacity_bytes=self.options.outbox_bytes,
            held_count=len(self.outbox.entries.keys() & self.egress.held_ids),
            output_bytes_per_second=self.output_meter.get_bytes_per_second(),
            download_bytes_per_second=min(filter(None, rates), default=None),
            oldest_queued_time=queued_time,
            outbox_lag_seconds=max(0.0, self.environment.get_wall_time() - queued_time) if queued_time else 0.0,
            download_lag_seconds=backlog.lag_seconds,
            download_backlog_bytes=backlog.stored_bytes,
            prefetch_backlog_count=len(self.prefetcher.queue),
            abandoned_count=len(self.reporter.abandoned.adds),
            abandoned_ids=[add.id for add in self.reporter.abandoned.adds[: status.MAX_NAMED_LOST_COUNT]],
            mirror_error=self.reporter.get_mirror_error(),
            storage_faults=self.durable_files.list_faults("data/segments") + self.cache.files.list_faults("data/cache"),
            downloaded_bytes=self.downloader.downloaded_bytes,
            relay=self._get_relay_status(),
            agents=[self._get_agent_status(cursor) for _, cursor in sorted(self.cursors.by_agent.items())],
        )

    def _get_relay_status(self) -> status.RelayStatus:
        listener = self.relay.announcer.listener if self.relay else None
        return status.RelayStatus(
            is_enabled=self.options.is_relay,
            address=listener.address if listener else None,
            sent_bytes=self.relay.sent_bytes if self.relay else 0,
            received_bytes=self.downloader.relayed_bytes,
            links=self.relay_discovery.list_link_statuses(),
        )

    def _get_agent_status(self, cursor: Cursor) -> status.AgentStatus:
        sample_size = max(1, MAX_SAMPLE_SIZE // len(self.cursors.by_agent))
        return status.AgentStatus(
            name=cursor.agent,
            backlog_count=count_backlog(self.catalog, cursor),
            uncommitted_count=count_uncommitted(self.catalog, cursor, sample_size),
            last_pull_time=cursor.last_pull_time,
            rejections=cursor.rejections,
            lag_seconds=measure_lag(self.catalog, cursor, sample_size, self.clock.get_time()),
        ).limit_reasons(MAX_STATUS_REASON_BYTES // len(self.cursors.by_agent))
