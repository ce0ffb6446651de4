"""A node's `/metrics`."""

import contextlib
import hmac
import time
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

from prometheus_client import CollectorRegistry, Counter, Histogram, Metric, ProcessCollector, generate_latest

from replayhub.config_files import read_text
from replayhub.errors import ReplayHubError
from replayhub.monitoring.loop_lag import LAG_BUCKETS
from replayhub.monitoring.status_metrics import DESCRIPTIONS, Sample, generate_samples
from replayhub.monitoring.traffic import TrafficMeter
from replayhub.names import validate_segment_id
from replayhub.transport.admission import AdmissionPool
from replayhub.transport.exchange import Exchange
from replayhub.transport.messages.status import GetStatus
from replayhub.transport.service import Principal, Service
from replayhub.transport.tokens import hash_token

PREFIX = "replayhub_"
MIN_TOKEN_LENGTH = 16
DURATION_BUCKETS = (0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30, 120)


class NodeMetrics:
    def __init__(self, node: Service, pools: Sequence[AdmissionPool], token_path: Path) -> None:
        self.traffic: TrafficMeter | None = None  # Only a hub has one.
        self._node = node
        self._token_path = token_path
        self._pools = pools
        self._registry = registry = CollectorRegistry()
        ProcessCollector(registry=registry)
        self._requests = Counter(f"{PREFIX}requests", "Answered requests.", ["route", "code"], registry=registry)
        self._bytes = Counter(
            f"{PREFIX}transfer_bytes", "Segment bytes in requests and responses.", ["route"], registry=registry
        )
        self._durations = Histogram(
            f"{PREFIX}transfer_duration_seconds",
            "Duration of successful transfers. An upload ends as saved at a hub, and as queued at a site.",
            ["route"],
            buckets=DURATION_BUCKETS,
            registry=registry,
        )
        self.loop_lag = Histogram(
            f"{PREFIX}event_loop_lag_seconds",
            "Delay of a timer on the event loop.",
            buckets=LAG_BUCKETS,
            registry=registry,
        )

    def record_exchange(self, exchange: Exchange) -> None:
        self._requests.labels(exchange.route, exchange.status).inc()
        if exchange.route in {"upload", "second-copy", "download", "relay-download"}:
            self._bytes.labels(exchange.route).inc(exchange.streamed_bytes)
            if exchange.status < 400:
                self._durations.labels(exchange.route).observe(time.monotonic() - exchange.start_time)
            if self.traffic and exchange.streamed_bytes:
                with contextlib.suppress(ReplayHubError):  # The token was revoked during the transfer.
                    client, segment_id = self._node.authenticate(exchange.get_token()), exchange.path.rpartition("/")[2]
                    is_upload = exchange.route != "download"
                    self.traffic.record_transfer(
                        client, validate_segment_id(segment_id), exchange.streamed_bytes, is_upload=is_upload
                    )

    def record_batch(self, client: Principal, files: Mapping[str, bytes]) -> None:
        """Count the stored files in the response to a message."""
        self._bytes.labels("download").inc(sum(map(len, files.values())))
        if self.traffic:
            for segment_id, data in files.items():
                self.traffic.record_transfer(client, segment_id, len(data), is_upload=False)

    async def render_metrics(self, token: str) -> bytes:
        if not self._is_scrape_token(token):
            self._node.authenticate(token).require_role("operator", "agent")  # Metrics name other sites' agents.
        status = await self._node.routes[GetStatus].handle(Principal("operator", "metrics"), GetStatus())
        samples = list(generate_samples(status, time.time()))
        for pool in self._pools:
            samples.append(Sample("admission_active", pool.active_count, {"pool": pool.name}))
            samples.append(Sample("admission_refusals_total", pool.refused_count, {"pool": pool.name}))
        return generate_latest(_SampleCollector(samples)) + generate_latest(self._registry)

    def _is_scrape_token(self, token: str) -> bool:
        expected = read_text(self._token_path).strip() if self._token_path.exists() else ""
        return len(expected) >= MIN_TOKEN_LENGTH and hmac.compare_digest(hash_token(token), hash_token(expected))


class _SampleCollector:
    def __init__(self, samples: list[Sample]) -> None:
        self._samples = samples

    def collect(self) -> Iterable[Metric]:
        families: dict[str, Metric] = {}
        for name, value, labels in self._samples:
            if name not in families:
                metric_type = "counter" if name.endswith("_total") else "gauge"
                families[name] = Metric(PREFIX + name.removesuffix("_total"), DESCRIPTIONS[name], metric_type)
            if value is not None:
                families[name].add_sample(PREFIX + name, labels, value)
        return families.values()
