"""The hospital's record of every segment of which any byte may have left the site."""

import asyncio
import contextlib
from collections.abc import Callable
from dataclasses import dataclass

import msgspec

from replayhub.catalog.settings import ColumnSchema
from replayhub.concurrency import BlockingRunner
from replayhub.node.environment import LineLog
from replayhub.segment.header import MAX_HEADER_BYTES, decode_header
from replayhub.store.chunks import ChunkReader, read_range
from replayhub.transport.messages.base import Upload
from replayhub.transport.messages.safety import EgressPage, EgressRecord, ListEgress
from replayhub.transport.service import Principal

MAX_REMEMBERED_COUNT = 10_000


@dataclass(eq=False)
class _PendingLine:
    line: bytes
    is_durable: bool = False


class EgressLog:
    def __init__(self, log: LineLog | None, run_blocking: BlockingRunner, get_wall_time: Callable[[], float]) -> None:
        self._log = log
        self._run_blocking = run_blocking
        self._get_wall_time = get_wall_time
        self._recorded_keys: dict[tuple[str, str, str], None] = {}  # Retries add no record. Oldest first.
        self._unwritten: list[_PendingLine] = []
        self._write_lock = asyncio.Lock()

    async def record_upload(self, upload: Upload, read_chunks: ChunkReader, hub_name: str) -> None:
        """Return once the record is durable. After an error, the caller must send nothing."""
        log, key = self._log, (upload.id, upload.agent, hub_name)
        if log is None or key in self._recorded_keys:
            return
        header = decode_header(await read_range(read_chunks, 0, min(upload.size, MAX_HEADER_BYTES)))
        record = EgressRecord(
            time=self._get_wall_time(),
            id=upload.id,
            task=header.task,
            agent=upload.agent,
            hub=hub_name,
            size=upload.size,
            row_count=header.row_count,
            columns={column.name: str(ColumnSchema.from_column(column)) for column in header.columns},
        )
        await self._append_line(log, msgspec.json.encode(record))
        self._recorded_keys[key] = None
        if len(self._recorded_keys) > MAX_REMEMBERED_COUNT:
            del self._recorded_keys[next(iter(self._recorded_keys))]

    async def _append_line(self, log: LineLog, line: bytes) -> None:
        """The lines that arrive during one sync share the next one."""
        self._unwritten.append(pending := _PendingLine(line))
        try:
            async with self._write_lock:
                if not pending.is_durable:  # After a failed write, each of its callers tries again, and gets the error.
                    group = list(self._unwritten)
                    await self._run_blocking(lambda: log.append_line(b"\n".join(item.line for item in group)))
                    for item in group:
                        item.is_durable = True
                    self._unwritten = [item for item in self._unwritten if not item.is_durable]
        finally:
            if not pending.is_durable:
                self._unwritten.remove(pending)

    async def handle_list(self, _principal: Principal, request: ListEgress) -> EgressPage:
        return await self._run_blocking(lambda: self._read_page(int(request.page_token or 0)))

    def _read_page(self, offset: int) -> EgressPage:
        lines, records = self._log.read_lines(offset) if self._log else [], []
        for line in lines:
            with contextlib.suppress(ValueError, RecursionError):
                records.append(msgspec.json.decode(line, type=EgressRecord))
        next_page_token = str(offset + sum(map(len, lines))) if lines else None
        return EgressPage(records, len(lines) - len(records), next_page_token)
