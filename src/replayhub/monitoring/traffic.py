"""Counts the segment bytes that a hub serves and receives, by site and task. One peer gets a copy of each count."""

import asyncio
import itertools
import logging
import time
from collections import Counter, deque
from typing import Literal, NamedTuple

from replayhub.catalog.records import Add
from replayhub.catalog.view import CatalogView
from replayhub.concurrency import BlockingRunner
from replayhub.errors import ReplayHubError
from replayhub.monitoring.traffic_store import TrafficStore
from replayhub.node.links import HubLinks, call_each
from replayhub.transport.messages import usage
from replayhub.transport.messages.base import Empty
from replayhub.transport.service import Principal

logger = logging.getLogger(__name__)

CHECK_INTERVAL_SECONDS = 1.0
WRITE_INTERVAL_SECONDS = 5.0  # A crash loses the counts of this time.
MAX_UNLISTED_SECONDS = 600.0  # An upload's bytes arrive before the add that names their task.
MAX_UNLISTED_COUNT = 4096
LOOKUP_BATCH_SIZE = 512

Direction = Literal["uploaded", "downloaded", "replicated"]


class _Transfer(NamedTuple):
    time: int
    site: str | None  # None between hubs, where the segment's publisher counts.
    segment_id: str
    direction: Direction


class TrafficMeter:
    def __init__(
        self, hub_name: str, catalog: CatalogView, links: HubLinks, store: TrafficStore, run_blocking: BlockingRunner
    ) -> None:
        self._hub_name = hub_name
        self._links = links
        self._catalog = catalog
        self._store = store
        self._run_blocking = run_blocking
        self._transfers: Counter[_Transfer] = Counter()  # Their tasks are not known yet.
        self._unwritten: Counter[tuple[int, str, str, Direction]] = Counter()  # By time, site, task and direction.
        self._uncopied: deque[usage.TrafficRow] = deque(maxlen=usage.MAX_COPIED_ROW_COUNT)
        self._write_time = time.monotonic()
        self._lock = asyncio.Lock()

    def record_transfer(self, client: Principal, segment_id: str, byte_count: int, *, is_upload: bool) -> None:
        now = int(time.time())
        site = {"hub": None, "site": client.name}.get(client.role, usage.OPERATOR_LABEL)
        direction: Direction = "replicated" if site is None else "uploaded" if is_upload else "downloaded"
        self._transfers[_Transfer(now - now % usage.SAMPLE_SECONDS, site, segment_id, direction)] += byte_count

    async def maintain_counts(self) -> None:
        await self._attribute_transfers()
        if time.monotonic() - self._write_time >= WRITE_INTERVAL_SECONDS:
            self._write_time = time.monotonic()
            await self._write_counts()
            await self._send_copy()

    async def write_final_counts(self) -> None:
        try:
            await self._attribute_transfers(max_unlisted_seconds=0.0)
            await self._write_counts()
        except ReplayHubError as error:
            logger.warning("The latest traffic counts are lost. %s", error)

    async def handle_store_copy(self, principal: Principal, request: usage.StoreTrafficCopy) -> Empty:
        async with self._lock:
            await self._run_blocking(lambda: self._store.add_rows(principal.name, request.rows, time.time()))
        return Empty()

    async def handle_get_usage(
        self, _principal: Principal, request: usage.GetTrafficUsage
    ) -> dict[str, list[usage.Usage]]:
        await self._attribute_transfers()
        await self._write_counts()
        return await self._run_blocking(lambda: self._store.sum_usage(request.since, time.time()))

    async def handle_get_history(
        self, _principal: Principal, request: usage.GetTrafficHistory
    ) -> dict[str, list[usage.TrafficSample]]:
        await self._attribute_transfers()
        await self._write_counts()
        return await self._run_blocking(lambda: self._store.list_samples(time.time() - request.duration_seconds))

    async def _attribute_transfers(self, max_unlisted_seconds: float = MAX_UNLISTED_SECONDS) -> None:
        transfers, unlisted_count = reversed(list(self._transfers)), 0
        while batch := list(itertools.islice(transfers, LOOKUP_BATCH_SIZE)):
            lookup = self._catalog.look_up({transfer.segment_id for transfer in batch}, skip_damaged_adds=True)
            for transfer in filter(self._transfers.__contains__, batch):  # A concurrent call may have taken one.
                add = next(iter(lookup.adds.get(transfer.segment_id, {}).values()), None)
                may_be_listed = not add and transfer.segment_id not in lookup.prunes
                unlisted_count += may_be_listed
                is_recent = time.time() - transfer.time < max_unlisted_seconds
                if not (may_be_listed and is_recent and unlisted_count <= MAX_UNLISTED_COUNT):
                    self._attribute_transfer(transfer, add)
            await asyncio.sleep(0)

    def _attribute_transfer(self, transfer: _Transfer, add: Add | None) -> None:
        publisher, task = (add.site, add.task) if add else (usage.UNKNOWN_LABEL, usage.UNKNOWN_LABEL)
        key = transfer.time, transfer.site or publisher, task, transfer.direction
        self._unwritten[key] += self._transfers.pop(transfer)

    async def _write_counts(self) -> None:
        """Counts that cannot be written are dropped, so that a full disk does not also fill the memory."""
        async with self._lock:
            rows, self._unwritten = _create_rows(self._unwritten), Counter()
            self._uncopied += rows
            if rows:
                await self._run_blocking(lambda: self._store.add_rows(self._hub_name, rows, time.time()))

    async def _send_copy(self) -> None:
        """A failed request may have been stored, so it is not repeated. The copies are then too low, never too high."""
        links = sorted(self._links.list_reachable(), key=lambda link: (link.name < self._hub_name, link.name))
        if links and self._uncopied:
            rows, self._uncopied = list(self._uncopied), deque(maxlen=usage.MAX_COPIED_ROW_COUNT)
            await call_each(links[:1], usage.StoreTrafficCopy(rows))


def _create_rows(counts: Counter[tuple[int, str, str, Direction]]) -> list[usage.TrafficRow]:
    return [
        (*key, counts[*key, "uploaded"], counts[*key, "downloaded"], counts[*key, "replicated"])
        for key in {key[:3] for key in counts}
    ]
