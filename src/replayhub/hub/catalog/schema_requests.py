"""Operators' changes to task schemas."""

from replayhub.catalog.settings import SchemaPolicy, TaskSchema
from replayhub.hub.catalog.record_writer import RecordWriter
from replayhub.segment.header import create_header
from replayhub.transport.messages.base import Empty
from replayhub.transport.messages.safety import SetSchema, SetSchemaPolicy
from replayhub.transport.service import Principal


class SchemaRequests:
    def __init__(self, author: RecordWriter) -> None:
        self._author = author

    async def handle_set(self, principal: Principal, request: SetSchema) -> Empty:
        if request.columns:  # Refuse a schema that no segment can match.
            create_header(request.task, (item.create_smallest_column(name) for name, item in request.columns.items()))
        version = self._author.resolve_version(TaskSchema, request.task, request.version)
        schema = TaskSchema(name=request.task, columns=request.columns, version=version)
        await self._author.publish_settings([schema], principal.name, request.reason)
        return Empty()

    async def handle_set_policy(self, principal: Principal, request: SetSchemaPolicy) -> Empty:
        version = self._author.resolve_version(SchemaPolicy, "network", request.version)
        policy = SchemaPolicy(name="network", is_required=request.is_required, version=version)
        await self._author.publish_settings([policy], principal.name, request.reason)
        return Empty()
