"""Reads the audit log from the catalog, which keeps every prune and every version of every setting."""

from replayhub.catalog import settings
from replayhub.catalog.catalog import Catalog
from replayhub.catalog.delta import read_delta
from replayhub.catalog.records import Kind, decode_prune, get_kind
from replayhub.transport.messages.access import AuditEvent, AuditPage, ListAuditEvents
from replayhub.transport.service import Principal
from replayhub.units import format_count, format_size

PAGE_ID_COUNT = 8192

_MEMBER_ACTIONS = {"active": "hub add", "leaving": "hub drain", "removed": "hub remove"}
_ACCESS_ACTIONS = {"active": "site resume", "suspended": "site suspend", "revoked": "site revoke"}
_OTHER_ACTIONS: dict[type[settings.Setting], str] = {
    settings.CapConsent: "accept storage_cap",
    settings.RetentionLimit: "set retention limit",
    settings.SchemaPolicy: "schema policy",
    settings.SiteRegistration: "site register",
    settings.StorageCap: "set storage_cap",
}


async def handle_list_events(catalog: Catalog, _principal: Principal, request: ListAuditEvents) -> AuditPage:
    offered_heads = catalog.get_heads(Kind.SETTING) | catalog.get_heads(Kind.PRUNE)
    runs, is_complete = read_delta(catalog, offered_heads, request.heads, PAGE_ID_COUNT)
    events = [_decode_event(run.stream, body) for run in runs for body in run.bodies if body]
    next_heads = request.heads | {run.stream: run.last_sequence for run in runs}
    return AuditPage([event for event in events if event], None if is_complete else next_heads)


def _decode_event(stream: int, body: bytes) -> AuditEvent | None:
    if get_kind(stream) == Kind.PRUNE:
        prune = decode_prune(body)
        subject = format_count(len(prune.ids), "segment")
        return AuditEvent(prune.time, prune.actor, "prune", subject, prune.reason, prune.ids, prune.tasks, prune.agents)
    setting = settings.decode_setting(body)
    if setting is None or (action := _describe_action(setting)) is None:
        return None
    subject = setting.node_name if isinstance(setting, settings.RenewedToken) else setting.name
    if isinstance(setting, settings.RetentionLimit):
        subject = "unlimited" if setting.limit_bytes is None else format_size(setting.limit_bytes)
    return AuditEvent(setting.time, setting.actor, action, subject, setting.reason)


def _describe_action(setting: settings.Setting) -> str | None:
    action: str | None
    match setting:
        case settings.HubMember(state="active") if setting.cancellation_count:
            action = "hub cancel-drain"
        case settings.HubMember():
            action = _MEMBER_ACTIONS[setting.state]
        case settings.SiteAccess():
            action = _ACCESS_ACTIONS[setting.state]
        case settings.Credential(invitation=settings.Invitation(is_addition=True), token_hashes=()):
            action = "site add"
        case settings.Credential(succession=settings.Succession(is_provisional=True)):
            action = "operator reissue request"
        case settings.Credential(role="site"):
            action = "site join" if setting.token_hashes else "site reissue" if setting.epoch else "site add"
        case settings.Credential():
            action = "operator reissue" if setting.role == "operator" else None  # A hub's is part of "hub add".
        case settings.CapConsent(cap_bytes=None):
            action = None  # It consents to nothing.
        case settings.PruneSelectors() | settings.VoterSet():
            action = None  # It is part of "prune", or of a change of members.
        case settings.RenewedToken():
            action = "token renew"
        case settings.TaskSchema():
            action = "schema set" if setting.columns else "schema remove"
        case _:
            action = _OTHER_ACTIONS.get(type(setting), f"set {type(setting).__name__}")
    return action
