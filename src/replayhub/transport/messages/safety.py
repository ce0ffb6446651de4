"""Requests that control what leaves a site: task schemas, the outbox and agents."""

from typing import Annotated

import msgspec

from replayhub.catalog.settings import ColumnSchema, Settings, TaskColumns, TaskSchema
from replayhub.names import Name, SegmentId
from replayhub.segment.header import MAX_COLUMN_COUNT
from replayhub.transport.messages.base import DEFAULT_REASON, Count, Empty, Reason, Request, SegmentIds, Timestamp

LOSS_REMEDY = "Publish it again, or accept the loss with 'replayhub outbox acknowledge'."


class SetSchema(Request[Empty]):
    """Replaces the schema of a task. Without columns, removes it."""

    task: Name
    columns: Annotated[dict[str, ColumnSchema], msgspec.Meta(max_length=MAX_COLUMN_COUNT)]
    reason: Reason = DEFAULT_REASON
    version: Count | None = None  # From `Settings.create_change_version`. By default, the hub creates it.


class SetSchemaPolicy(Request[Empty]):
    is_required: bool
    reason: Reason = DEFAULT_REASON
    version: Count | None = None  # From `Settings.create_change_version`. By default, the hub creates it.


class SchemaList(msgspec.Struct):
    schemas: list[TaskSchema]
    is_required: bool
    export_schemas: TaskColumns | None = None  # Of the site that answers.

    @classmethod
    def from_settings(cls, settings: Settings, export_schemas: TaskColumns | None = None) -> "SchemaList":
        schemas = [schema for _, schema in sorted(settings.get_all(TaskSchema).items()) if schema.columns]
        return cls(schemas, settings.requires_schemas, export_schemas)


class ListSchemas(Request[SchemaList]):
    """Asks for the schemas that this node enforces."""


class EgressRecord(msgspec.Struct):
    """One line of `egress.jsonl`: the site was about to send a segment to a hub."""

    time: Timestamp
    id: SegmentId
    task: Name
    agent: Name
    hub: Name
    size: Count  # Of the decoded segment.
    row_count: Count
    columns: dict[str, str]  # The dtype and row shape of each, as in "U8[45, 45]".


class EgressPage(msgspec.Struct):
    records: list[EgressRecord]
    unreadable_count: int
    next_page_token: str | None


class ListEgress(Request[EgressPage]):
    page_token: Annotated[str, msgspec.Meta(pattern=r"\A[0-9]{1,15}\Z")] | None = None


class QueuedSegment(msgspec.Struct):
    id: str
    task: str | None  # None if the file's header is unreadable.
    size: int
    agents: list[str]
    time: float
    needs_prune: bool  # It may have reached a hub, so discarding it does not recall it.
    hold_reason: str | None  # Why a schema keeps it from being uploaded.
    delay_reason: str  # Why it is not saved yet, whatever the cause.
    is_lost: bool = False  # Its file is damaged or missing.
    is_blocked: bool = False  # It is held until it is published again or discarded.
    is_discarded: bool = False  # It is no longer queued, and needs a prune.
    is_unrecorded: bool = False  # Its publication's record is lost, so `agents` and `time` are placeholders.


class OutboxPage(msgspec.Struct):
    segments: list[QueuedSegment]
    next_page_token: str | None


class ListOutbox(Request[OutboxPage]):
    page_token: SegmentId | None = None
    includes_discarded: bool = False


class DiscardResult(msgspec.Struct, omit_defaults=True):
    discarded_ids: list[str]
    needs_prune_ids: list[str]  # Includes the requested IDs that were no longer queued.
    held_ids: list[str] = []


class DiscardOutbox(Request[DiscardResult]):
    ids: SegmentIds
    hold_ids: SegmentIds = []  # These are held until they are published again or discarded.


class AcknowledgeLosses(Request[list[str]]):
    """Stops reporting the lost segments among `ids`, and returns them. Queued segments are not affected."""

    ids: SegmentIds


class ReportConfirmation(msgspec.Struct):
    is_confirmed: bool  # A majority of the hubs stores the site's report, so a loss of its disk undoes nothing in it.


class RemoveAgent(Request[ReportConfirmation]):
    agent: Name


class ConfirmReport(Request[ReportConfirmation]):
    """Sends the site's cursors, rejections, removals and replaced tokens to the hubs now (Q2)."""
