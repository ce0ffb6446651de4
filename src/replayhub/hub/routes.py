"""States who may send each message to a hub, and which of its parts answers."""

import functools
from collections.abc import Awaitable, Callable
from typing import TYPE_CHECKING, Any

from replayhub.catalog.settings import Role
from replayhub.hub.catalog import audit_log
from replayhub.hub.catalog.catalog_requests import CatalogRequests
from replayhub.hub.catalog.schema_requests import SchemaRequests
from replayhub.hub.membership.recall_requests import RecallRequests
from replayhub.hub.quorum.site_starts import SiteStarts
from replayhub.hub.transfer.batch_reads import BatchReader
from replayhub.transport.messages import access, admin, batch, quorum, recovery, replication, safety, status, sync
from replayhub.transport.messages.base import Request
from replayhub.transport.messages.relay import AnnounceRelay, ListRelays
from replayhub.transport.messages.retention import AcceptCapPrune, ConfirmCurrentCaps, PrepareCapPrune
from replayhub.transport.service import Principal, Route

if TYPE_CHECKING:
    from replayhub.hub.hub import Hub

HUBS: tuple[Role, ...] = ("hub",)
SITES: tuple[Role, ...] = ("site",)
INVITEES: tuple[Role, ...] = ("invitee",)
OPERATORS: tuple[Role, ...] = ("operator",)


def create_routes(hub: "Hub") -> dict[type[Request[Any]], Route]:
    schemas = SchemaRequests(hub.author)
    credentials = hub.access
    catalog = CatalogRequests(hub, hub.author, hub.sync, hub.catch_up, hub.check_may_list)
    recalls = RecallRequests(hub, hub.author, hub.replicas.index, hub.reports)
    batches = BatchReader(
        hub,
        hub.reads,
        hub.catalog,
        hub.durable_files,
        hub.cache,
        hub.fetcher,
        hub.scheduler,
        hub.environment.run_blocking,
    )
    starts = SiteStarts(hub.catalog, hub.links, hub.reports, hub.get_hub_state, hub.start_task)
    serve = functools.partial(_create_serving_route, hub)
    return {
        batch.ReadSegmentBatch: Route(HUBS + SITES, batches.handle_read, needs_readiness=False),
        sync.Ping: Route(HUBS + SITES + OPERATORS, hub.handle_ping, needs_readiness=False),
        sync.Sync: Route(HUBS + SITES, hub.sync.handle_sync, needs_readiness=False),
        sync.GetRecords: serve(HUBS + SITES, catalog.handle_get_records),
        sync.GetRangeHashes: serve(HUBS + SITES, catalog.handle_get_range_hashes),
        recovery.GetRemovalSync: Route(SITES, hub.removal_syncs.handle_get),
        replication.SurveyReplicas: Route(HUBS, hub.surveyor.handle_survey),
        replication.ListHeldReplicas: Route(HUBS, hub.copy_counter.handle_list_held),
        replication.VouchForReplicas: Route(HUBS, hub.handle_vouch),
        replication.CreateAdd: Route(HUBS, hub.uploads.delegated_adds.handle_create_add),
        replication.AcquireReplicas: Route(HUBS, hub.surveyor.handle_acquire),
        replication.ReadSmallReplicas: Route(HUBS, hub.surveyor.handle_read_small),
        replication.ReportSettled: Route(HUBS, hub.surveyor.handle_settled_report),
        replication.ListUnavailableSegments: serve(HUBS + SITES + OPERATORS, hub.unavailable_lists.handle_list),
        quorum.JoinQuorum: Route(HUBS, hub.quorum.handle_join),
        quorum.ConfirmChanges: Route(OPERATORS, hub.quorum.handle_confirm, needs_readiness=False),
        quorum.SyncSiteState: serve(HUBS + SITES, starts.handle_sync),
        quorum.StoreSeal: serve(SITES, starts.handle_store_seal),
        quorum.CopySiteEpochs: Route(HUBS, hub.report_copier.handle_copy_epochs, needs_readiness=False),
        ConfirmCurrentCaps: Route(HUBS, hub.retention.caps.handle_confirm_caps),
        PrepareCapPrune: Route(HUBS, hub.retention.quorum.handle_prepare),
        AcceptCapPrune: Route(HUBS, hub.retention.handle_accept_prune),
        replication.ReportCorruption: serve(HUBS + SITES, hub.handle_corruption_report),
        replication.AbortUpload: Route(
            HUBS + SITES + OPERATORS, hub.upload_requests.partial_uploads.handle_abort, needs_readiness=False
        ),
        AnnounceRelay: serve(SITES, hub.relays.handle_announce),
        ListRelays: serve(SITES, hub.relays.handle_list),
        replication.RegisterSite: serve(SITES, hub.reports.handle_register),
        replication.StoreSiteReport: serve(SITES, starts.handle_store_report),
        replication.ForwardSiteReport: Route(HUBS, starts.handle_forwarded_report),
        replication.GetSiteReport: Route(SITES, hub.reports.handle_get),
        replication.ListReportStamps: Route(HUBS, hub.reports.handle_list_stamps, needs_readiness=False),
        replication.CopySiteReport: Route(HUBS, hub.reports.handle_copy, needs_readiness=False),
        status.GetStatus: Route(HUBS + SITES + OPERATORS, hub.handle_get_status, needs_readiness=False),
        status.ListSegments: Route(SITES + OPERATORS, catalog.handle_list, needs_readiness=False),
        admin.LookUpSegments: serve(OPERATORS, catalog.handle_look_up),
        admin.CatchUpCatalog: serve(OPERATORS, catalog.handle_catch_up),
        admin.PruneSegments: serve(OPERATORS, catalog.handle_prune),
        admin.ListUnlistedReplicas: Route(OPERATORS, recalls.handle_list_unlisted),
        admin.ListRefusedReplicas: Route(OPERATORS, recalls.handle_list_refused),
        admin.ListAbandonedSegments: Route(OPERATORS, recalls.handle_list_abandoned),
        admin.RecordPruneSelectors: Route(OPERATORS, recalls.handle_record_selectors),
        admin.ListPruneSelectors: Route(OPERATORS, recalls.handle_list_selectors),
        admin.GetPrunePropagation: serve(OPERATORS, catalog.handle_get_propagation),
        safety.SetSchema: serve(OPERATORS, schemas.handle_set),
        safety.SetSchemaPolicy: serve(OPERATORS, schemas.handle_set_policy),
        admin.AuditCatalog: Route(OPERATORS, catalog.handle_audit),
        admin.ScrubCatalog: Route(OPERATORS, catalog.handle_scrub),
        admin.ScrubReplicas: Route(OPERATORS, hub.scrubber.handle_scrub),
        admin.VerifyCopies: Route(OPERATORS, hub.surveyor.handle_verify_copies),
        admin.CountCopies: Route(OPERATORS, hub.copy_counter.handle_count_copies),
        access.InviteSite: Route(OPERATORS, credentials.handle_invite),
        access.JoinSite: Route(INVITEES, credentials.handle_join),
        access.SetSiteAccess: serve(OPERATORS, credentials.handle_set_access),
        access.RenewToken: serve(HUBS + SITES, credentials.handle_renew),
        access.ReplaceOperatorToken: Route(OPERATORS, credentials.handle_replace_operator_token),
        access.ListAuditEvents: Route(OPERATORS, functools.partial(audit_log.handle_list_events, hub.catalog)),
        admin.ListSettings: Route(OPERATORS, hub.membership.handle_list_settings, needs_readiness=False),
        admin.AddHub: Route(OPERATORS, hub.membership.handle_add_hub, needs_readiness=False),
        admin.CancelDrain: Route(OPERATORS, hub.membership.handle_cancel_drain),
        admin.RemoveHub: Route(OPERATORS, hub.membership.handle_remove_hub, needs_readiness=False),
    }


def _create_serving_route(hub: "Hub", roles: tuple[Role, ...], handle: Callable[..., Awaitable[Any]]) -> Route:
    """Return a route that a recovering hub answers after its complete read. No answer may prove an absence."""

    async def handle_if_serving(principal: Principal, request: Request[Any]) -> Any:
        if principal.role != "hub":
            hub.check_serving()
        return await handle(principal, request)

    return Route(roles, handle_if_serving, needs_readiness=False)
