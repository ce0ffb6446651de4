"""Measures what one request of a pull waits for. Only for display (R3)."""

import contextlib
from collections.abc import Iterator

from replayhub.concurrency import get_time
from replayhub.transfer.flow_control import Link
from replayhub.transport.messages.agent import PullBatch


class PullWaits:
    def __init__(self, download_link: Link) -> None:
        self._download_link = download_link
        self._download_seconds = 0.0
        self._idle_seconds = 0.0
        self._source_names: set[str] = set()

    @contextlib.contextmanager
    def measure_download(self) -> Iterator[None]:
        start_time = get_time()
        yield
        self._download_seconds += get_time() - start_time
        routes = self._download_link.routes.values()
        self._source_names.update(
            route.peer for route in routes if route.request_count or route.progress_time >= start_time
        )

    @contextlib.contextmanager
    def measure_idle(self) -> Iterator[None]:
        start_time = get_time()
        yield
        self._idle_seconds += get_time() - start_time

    def annotate_batch(self, batch: PullBatch) -> PullBatch:
        batch.download_seconds, batch.idle_seconds = self._download_seconds, self._idle_seconds
        batch.source_names = sorted(self._source_names)
        return batch
