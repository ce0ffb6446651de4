"""Assembles a hub from its parts."""

import contextlib
from collections.abc import AsyncIterable, AsyncIterator, Coroutine, Sequence
from dataclasses import dataclass
from typing import Any

import msgspec

from replayhub.catalog.settings import Setting
from replayhub.catalog.vectors import count_missing
from replayhub.concurrency import repeat_forever
from replayhub.errors import UnavailableError
from replayhub.hub.auth.authentication import Authenticator
from replayhub.hub.auth.authorization import act_for_principal
from replayhub.hub.catalog.anti_entropy import AntiEntropy
from replayhub.hub.catalog.catch_up import CatchUp
from replayhub.hub.catalog.conflict_resolution import ConflictResolver
from replayhub.hub.catalog.record_writer import RecordWriter
from replayhub.hub.catalog.removal_syncs import RemovalSyncs
from replayhub.hub.membership import changes
from replayhub.hub.quorum.forwarding import QuorumCaller
from replayhub.hub.quorum.quorum_sync import QuorumSync
from replayhub.hub.quorum.site_transfer import SiteTransfer
from replayhub.hub.quorum.voter_changes import VoterChanges
from replayhub.hub.recovery.readiness import Readiness
from replayhub.hub.replicas.index import LOST, NO_PARTNER, UNAVAILABLE, UNCHECKED_PARTNER, ReplicaState
from replayhub.hub.replicas.scrub import LISTING_RETRY_SECONDS, Scrubber
from replayhub.hub.replicas.store import DISK_STALL_SECONDS, ReplicaStore
from replayhub.hub.replication.copy_count import CopyCounter
from replayhub.hub.replication.eviction import EVICTION_CONCURRENCY, Evictor
from replayhub.hub.replication.missing_replica_scan import Census
from replayhub.hub.replication.offloading import OFFLOAD_INTERVAL_SECONDS, Offloader
from replayhub.hub.replication.rebalancing import MOVE_CONCURRENCY, MoveQueue
from replayhub.hub.replication.repair import Repairer
from replayhub.hub.replication.replica_query import Surveyor
from replayhub.hub.replication.rereplication import Rereplicator
from replayhub.hub.replication.topology import Topology
from replayhub.hub.replication.unavailable_lists import UnavailableLists
from replayhub.hub.replication.upload import UploadReceiver
from replayhub.hub.replication.upload_completion import UploadCompleter
from replayhub.hub.retention import enforcer
from replayhub.hub.retention.paxos import PrunePaxos
from replayhub.hub.routes import HUBS, OPERATORS, SITES, create_routes
from replayhub.hub.sites.credential_requests import CredentialRequests
from replayhub.hub.sites.relay_registry import RelayRegistry
from replayhub.hub.sites.report_replication import ReportReplicator
from replayhub.hub.sites.reports import SiteReports
from replayhub.hub.task_monitor import TaskMonitor
from replayhub.hub.transfer.segment_reads import SegmentReads
from replayhub.hub.transfer.upload_requests import UploadRequests
from replayhub.node.base import Node
from replayhub.node.environment import Environment
from replayhub.node.links import HubLink
from replayhub.node.meters import OutputMeter
from replayhub.node.placement import Placement
from replayhub.node.window_control import WindowController
from replayhub.segment.stored_file import StoredFileVerifier
from replayhub.store.cache import SegmentCache
from replayhub.store.volume import Chunk
from replayhub.transfer.events import Direction
from replayhub.transfer.flow_control import LONG_TARGET_DELAY_SECONDS
from replayhub.transport.admission import AdmissionPool
from replayhub.transport.messages import quorum, replication, status, sync
from replayhub.transport.messages.base import R, Request, Upload, UploadResult
from replayhub.transport.send_scheduler import SendScheduler
from replayhub.transport.service import DECODED_READ, Principal, ReadRequest, SegmentSource

STALL_CHECK_INTERVAL_SECONDS = 1.0
FULL_CATALOG_REASON = "cannot store new records, because the disk of its catalog is full"
GUARDED_PEER_REQUESTS = (
    quorum.SyncSiteState,
    quorum.CopySiteEpochs,
    replication.ForwardSiteReport,
    sync.GetRecords,
    replication.ReadSmallReplicas,
    replication.CopySiteReport,
    replication.ListReportStamps,
)


@dataclass(frozen=True)
class HubOptions:
    name: str
    initial_settings: Sequence[Setting]  # The members and credentials when this hub was provisioned.
    storage_cap: int | None = None
    allow_shrink: bool = False
    accept_expired_tokens: bool = False
    repair_delay_seconds: float = 600.0
    cache_bytes: int = 16 * 10**9
    scrub_bytes_per_second: float = 50e6
    scrub_interval_seconds: float = 24 * 3600.0


class Hub(Node):
    verifier_type = StoredFileVerifier
    cache_type = SegmentCache

    def __init__(self, environment: Environment, options: HubOptions) -> None:
        super().__init__(environment, options.name, options.initial_settings)
        self.options = options
        self.downloader.planner.links[Direction.DOWNLOAD].set_target(LONG_TARGET_DELAY_SECONDS)
        self.range_uploader.has_competing_traffic = lambda: True
        self._catalog_stall: str | None = None
        self.authenticator = Authenticator(
            self.catalog.settings, environment.get_wall_time, accept_expired_tokens=options.accept_expired_tokens
        )
        self.relays = RelayRegistry(self.catalog.settings)
        self.author = RecordWriter(environment, self.catalog, self.clock, self._check_writable)
        tie_breaker = ConflictResolver(self.catalog.settings, self.author, self.durable_files, self.links)
        self.auditor.break_tie = tie_breaker.prepare_replacement
        self.sync = AntiEntropy(self, self.get_hub_state, self.check_serving, self.author.has_waited_recently)
        self.catch_up = CatchUp(
            self.name, self.catalog, self.links, self.disk, self.drain_seal, self.sync.get_reported_removals
        )
        self.quorum = QuorumSync(
            self.name, self.catalog, self.links, self.disk, QuorumCaller(self.links, self.start_task)
        )
        self.replicas = ReplicaStore(self, options.storage_cap)
        self.unavailable_lists = UnavailableLists(self.replicas.index, self.links)
        self.moves = MoveQueue(self.name, self.catalog.settings, self.replicas)
        self.uploads = UploadReceiver(self, self.replicas, self.author, self.moves)
        self.surveyor = Surveyor(self, self.replicas, self.moves, self.get_hub_state)
        topology = Topology(self, self.replicas.index, options.repair_delay_seconds)
        self.copy_counter = CopyCounter(self.catalog, self.links, self.replicas, self.surveyor, self.get_hub_state)
        self.evictor = Evictor(self.replicas, self.surveyor)
        self.upload_completer = UploadCompleter(
            self.catalog, self.replicas, self.surveyor, self.author, self.range_uploader
        )
        self.repairer = Repairer(self, self.replicas, self.surveyor, topology, self.evictor, self.upload_completer)
        self.offloader = Offloader(self, self.replicas, self.surveyor, self.uploads)
        self.restorer = Rereplicator(self, self.replicas, self.surveyor, topology, self.moves)
        self.scrubber = Scrubber(
            environment, self.replicas, options.scrub_bytes_per_second, options.scrub_interval_seconds
        )
        self.census = Census(self, self.replicas.index, self.surveyor, topology, self.scrubber.adopt_all_files)
        self.task_monitor = TaskMonitor()
        self.reports = SiteReports(self, self.author)
        self.report_copier = ReportReplicator(self, self.reports, lambda: self.quorum.has_complete_read)
        self.site_transfer = SiteTransfer(
            self.name, self.catalog.settings, self.links, self.reports, self.report_copier
        )
        self.voter_changes = VoterChanges(
            self.name,
            self.catalog,
            self.quorum,
            self.author,
            environment.create_nonce,
            self.site_transfer.transfer_states,
        )
        self.readiness = Readiness(self, self.scrubber.adopt_all_files, self.report_copier.restore_reports)
        self.removal_syncs = RemovalSyncs(self.catalog, self.links)
        self.output_meter = OutputMeter(self.catalog, environment.get_wall_time)
        paxos = PrunePaxos(self, self.catch_up, self.quorum, lambda: self.may_list)
        self.retention = enforcer.Retention(
            self,
            self.author,
            self.reports,
            self.catch_up,
            paxos,
            options.storage_cap,
            allow_shrink=options.allow_shrink,
        )
        self.membership = changes.Membership(
            self, self.author, self.replicas, self.sync, self.surveyor, self.catch_up, self.handle_get_status
        )
        self.scheduler = SendScheduler(count_upload_bytes=self.range_uploader.count_outstanding_bytes)
        self._window_controller = WindowController(
            self.scheduler, self.links.list_reachable, is_upload_slow=self.range_uploader.has_slow_ranges
        )
        disk_runners = (self.durable_files.incoming_runner, self.database.runner)
        self.upload_requests = UploadRequests(
            environment, self.catalog, self.authenticator, self.uploads, self.scheduler, self.start_task, disk_runners
        )
        self.reads = SegmentReads(self, self.replicas, self.scheduler)
        self.access = CredentialRequests(self, self.author)
        for pacer in (self.catalog.scan_pacer, self.replicas.index.pacer, self.retention.pacer):
            pacer.has_foreground_work = self.moves.expects_upload
        self.routes = create_routes(self)

    def list_background_work(self) -> list[Coroutine[Any, Any, object]]:
        repeat_step = self.task_monitor.repeat_step
        return [
            self.links.run_for_each(self.sync.maintain_link),
            self.links.run_for_each(self.removal_syncs.track_peer),
            self.links.run_for_each(self.report_copier.follow_peer),
            repeat_forever(self.catch_up.relay_inquiries),
            self.readiness.complete_startup(),
            repeat_forever(self.quorum.complete_start),
            repeat_forever(self.report_copier.end_known_loss),
            repeat_forever(self.voter_changes.update_voters),
            self.scheduler.grant_turns(),
            repeat_forever(self._window_controller.adjust_window),
            repeat_forever(self.readiness.complete_recovery),
            repeat_forever(self._detect_catalog_stall, STALL_CHECK_INTERVAL_SECONDS),
            repeat_forever(self.access.announce_start),
            repeat_step("deletion of pruned replicas", self.replicas.delete_pruned),
            repeat_step("scrub", self.scrubber.advance_pass),
            repeat_step("check of file sizes", self.scrubber.check_sizes),
            repeat_forever(self.scrubber.retry_failed_listings, LISTING_RETRY_SECONDS),
            repeat_step("check of second copies", self.repairer.check_held_replicas),
            repeat_step("restoration of replicas", self.restorer.acquire_missing_replicas),
            repeat_forever(self.upload_completer.complete_next_batch),
            repeat_forever(self.upload_requests.partial_uploads.expire_uploads),
            repeat_step("census", self.census.check_segments),
            *(repeat_forever(self.evictor.evict_next_batch) for _ in range(EVICTION_CONCURRENCY)),
            *(repeat_forever(self.moves.move_next) for _ in range(MOVE_CONCURRENCY)),
            repeat_forever(
                lambda: self.membership.advance_departures(self.site_transfer), changes.DRAIN_CHECK_INTERVAL_SECONDS
            ),
            repeat_forever(self.reads.cache_filler.trim_cache),
            repeat_forever(self.offloader.offload_next_batch, OFFLOAD_INTERVAL_SECONDS),
            repeat_forever(self.retention.enforce_cap, enforcer.CHECK_INTERVAL_SECONDS),
        ]

    def list_admission_pools(self) -> list[AdmissionPool]:
        return [*super().list_admission_pools(), *self.upload_requests.pools, *self.reads.pools]

    def authenticate(self, token: str) -> Principal:
        return self.authenticator.authenticate(token)

    async def handle_request(self, principal: Principal, request: Request[R]) -> R:
        if isinstance(request, GUARDED_PEER_REQUESTS):
            await self.sync.check_peer_access(principal)
        if isinstance(request, replication.CreateAdd):
            await self.sync.check_peer_access(principal)
            self.check_serving()
        with act_for_principal(principal):
            return await super().handle_request(principal, request)

    def get_not_ready_reason(self) -> str | None:
        return self._catalog_stall or self.readiness.get_not_ready_reason()

    @property
    def may_list(self) -> bool:
        """Q3: it has read every confirmed prune, or else it has caught up with every member."""
        if self.quorum.has_complete_read:
            return not (self._catalog_stall or self.readiness.get_listing_obstacle())
        return self.is_ready and self.catch_up.is_complete

    def check_may_list(self) -> None:
        self.check_serving()
        if not self.may_list:
            raise UnavailableError(
                f"{self.name} cannot list segments: it reaches no majority of the hubs, and has yet to catch up with "
                f"{', '.join(self.catch_up.list_awaited_hubs())}. Use another hub, or start or remove those hubs."
            )

    def check_serving(self) -> None:
        """Q3: a hub that may list also saves, syncs and serves, even if its recovery still awaits absent members."""
        if not self.may_list:
            self.check_ready()

    async def _detect_catalog_stall(self) -> None:
        """A hub that cannot commit misses adds and prunes although it is connected (P4)."""
        stall = None
        if self.database.runner.get_backlog_seconds() > DISK_STALL_SECONDS:
            stall = f"has waited over {DISK_STALL_SECONDS:.0f} s for the disk of its catalog"
        elif self.catalog.merge_monitor.get_failure_seconds() > DISK_STALL_SECONDS:
            stall = FULL_CATALOG_REASON
        if stall != self._catalog_stall:
            self._catalog_stall = stall
            self.links.changed.notify()

    def _check_writable(self) -> None:
        if self.follower.is_sealed:
            raise UnavailableError(f"Hub {self.name} is leaving the network. Use another hub.")
        if not self.sync.has_peer():
            raise UnavailableError(
                f"Hub {self.name} reaches no other hub, and a change needs two. Nothing was changed."
            )
        self.sync.check_synced()

    def get_hub_state(self) -> sync.HubState:
        return sync.HubState(
            name=self.name,
            disk=self.disk.get_version(),
            is_ready=self.is_ready,
            is_recovering=self.disk.is_recovering,
            may_list=self.may_list,
            is_unconfirmed=not self.catch_up.is_complete,
            is_salvaging=self.disk.is_recovering and self.readiness.salvage.is_pending,
            is_joining=self.readiness.is_joining(),
            report_state=self.report_copier.get_voter_state(),
            inquiries=self.catch_up.inquiries,
            is_accepting=self.replicas.is_accepting,
            has_peer=self.sync.has_peer(),
            unreachable_hubs=self.links.list_unreachable_names(),
            is_drained=self.membership.is_drained(),
            relay_version=self.relays.get_version(),
            time=self.environment.get_wall_time(),
            peer_unavailable_counts=self.unavailable_lists.get_peer_counts(),
            unavailable_count=self.replicas.index.count_missing(UNAVAILABLE, LOST),
            lost_count=self.replicas.index.count_missing(LOST),
        )

    def get_cache_capacity(self) -> int:
        bytes_under_cap = self.replicas.get_bytes_under_cap()
        return self.options.cache_bytes if bytes_under_cap is None else min(self.options.cache_bytes, bytes_under_cap)

    def list_sources(self, segment_id: str, /) -> list[HubLink]:
        ranking = Placement.from_settings(self.catalog.settings).rank_hubs(segment_id)
        ranks = {name: index for index, name in enumerate(ranking)}
        return sorted(self.links.list_reachable(), key=lambda link: ranks.get(link.name, len(ranks)))

    def list_standby_names(self, segment_id: str, /) -> frozenset[str]:
        homes = Placement.from_settings(self.catalog.settings).select_homes(segment_id)
        return frozenset(link.name for link in self.links if link.name not in homes)

    async def put_segment(self, principal: Principal, upload: Upload, chunks: AsyncIterable[Chunk]) -> UploadResult:
        principal.require_role(*(HUBS if upload.is_replica else SITES + OPERATORS))
        if upload.is_replica:
            await self.sync.check_peer_access(principal)
        else:
            self.check_serving()
        return await self.upload_requests.receive_body(principal, upload, chunks)

    @contextlib.asynccontextmanager
    async def open_segment(
        self, principal: Principal, segment_id: str, request: ReadRequest = DECODED_READ
    ) -> AsyncIterator[SegmentSource]:
        await self.check_read_access(principal)
        self.check_unstored_records(principal, segment_id)
        async with self.reads.open_source(principal, segment_id, request) as source:
            yield source

    async def check_read_access(self, principal: Principal) -> None:
        principal.require_role(*HUBS, *SITES, *OPERATORS)
        is_peer = principal.role == "hub"
        # A site checks prunes in its own catalog, and this hub may hold the only replica that the site can reach.
        is_site_read_on_full_disk = principal.role == "site" and self._catalog_stall == FULL_CATALOG_REASON
        if not is_peer and (not is_site_read_on_full_disk or self.readiness.get_not_ready_reason()):
            self.check_serving()
        if principal.role == "operator":  # A site asks only for what its own catalog lists.
            self.check_may_list()
        await self.sync.check_peer_access(principal)

    def check_unstored_records(self, principal: Principal, segment_id: str) -> None:
        is_peer = principal.role == "hub"
        peer_heads = (link.heads for link in self.links if link.heads)
        if not is_peer and self.catalog.merge_monitor.may_forbid_read(principal.name, segment_id, peer_heads):
            raise UnavailableError(
                f"{self.name} could not store a prune or a change of access that may forbid this read, "
                "because the disk of its catalog is full. Use another hub."
            )

    async def verify_durable_file(self, segment_id: str) -> None:
        await self.replicas.verify_replica(segment_id, should_decompress=True)

    async def handle_vouch(self, principal: Principal, request: replication.VouchForReplicas) -> replication.Holdings:
        self.sync.check_synced()
        return await self.surveyor.handle_vouch(principal, request)

    async def handle_get_status(self, principal: Principal, _request: status.GetStatus) -> status.HubStatus:
        groups = self.replicas.index.list_groups()
        held = [group for group in groups if group.state == ReplicaState.HELD]
        peer_disks = {(link.name, link.state.disk.generation) for link in self.links.list_reachable() if link.state}
        heads = self.catalog.vector.heads
        site_times, network_time = self.clock.get_site_times().items(), self.clock.get_time()
        times = {name: time for name, time in site_times if principal.role == "operator" or principal.name == name}
        times[self.name] = self.environment.get_wall_time()
        unreported_seconds = self.reports.get_unreported_seconds(self.sync.site_heads)
        return status.HubStatus(
            **self.get_common_status(),
            state=self._get_state_name(),
            waiting_for=[] if self.is_ready else self.readiness.list_awaited_hubs(),
            may_list=self.may_list,
            report_state=self.report_copier.get_voter_state(),
            unanswered_hubs=self.catch_up.list_awaited_hubs(),
            recovery_fault=self.readiness.salvage.fault or self.readiness.get_startup_fault(),
            replica_count=sum(group.replica_count for group in held),
            replica_bytes=self.replicas.index.get_stored_bytes(),
            reclaimable_cache_bytes=self.cache.used_bytes if self.cache.shares_disk else 0,
            storage_cap=self.options.storage_cap,
            retention=self.retention.get_status(),
            output_bytes_per_second=self.output_meter.get_bytes_per_second(),
            under_replicated_count=sum(
                group.replica_count
                for group in held
                if group.partner != UNCHECKED_PARTNER and (group.partner, group.partner_generation) not in peer_disks
            )
            + self.replicas.index.count_missing(NO_PARTNER, UNAVAILABLE),
            lost_count=self.replicas.index.count_missing(LOST),
            lost_ids=self.replicas.index.list_lost_ids(status.MAX_NAMED_LOST_COUNT),
            unlisted_count=len(self.upload_completer.blocked),
            unlisted_ids=self.upload_completer.group_blocked_ids(status.MAX_NAMED_LOST_COUNT),
            is_counting_copies=bool(self.catalog.get_totals().live_count)
            and not (self.census.is_complete and self.scrubber.has_checked_sizes),
            storage_faults=self._list_storage_faults(),
            repair_backlog_count=sum(group.replica_count for group in groups if group.is_due),
            is_accepting=self.replicas.is_accepting,
            network_time=network_time,
            clock_offsets={name: time - network_time for name, time in times.items()},
            pending_record_count=count_missing(heads, self.catalog.pending_heads),
            sync_lag={link.name: count_missing(link.heads, heads) for link in self.links if link.heads is not None},
            unreported_seconds=unreported_seconds if principal.role == "operator" else {},
            sites=self._list_reported_sites() if principal.role == "operator" else [],
        )

    def _list_reported_sites(self) -> list[status.ReportedSite]:
        return [
            msgspec.structs.replace(report, silent_seconds=self.clock.get_silent_seconds(report.status.name))
            for report in self.reports.list_sites()
        ]

    def _list_storage_faults(self) -> list[str]:
        faults = self.task_monitor.list_faults()
        faults += self.durable_files.list_faults("data/segments") + self.cache.files.list_faults("data/cache")
        if errors := self.scrubber.listing_errors:
            faults.append(f"It cannot list {', '.join(sorted(errors))} in data/segments. {errors[min(errors)]}")
        if self.replicas.is_disk_stalled:
            faults.append(f"An operation has waited for its disk for over {DISK_STALL_SECONDS:.0f} s.")
        return faults

    def _get_state_name(self) -> status.NodeState:
        if self.disk.is_recovering:
            return "recovering"
        if not self.replicas.is_active:
            return "drained" if self.membership.is_drained() else "leaving"
        return "ready" if self.is_ready else "starting"
