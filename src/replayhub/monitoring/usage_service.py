"""Adds the routes and the background work of `replayhub usage` to a hub."""

import contextlib
from collections.abc import AsyncIterator, Callable, Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any

from replayhub.concurrency import repeat_forever
from replayhub.hub.hub import Hub
from replayhub.hub.routes import HUBS, OPERATORS
from replayhub.monitoring.metrics import NodeMetrics
from replayhub.monitoring.segment_usage import SegmentUsage
from replayhub.monitoring.traffic import CHECK_INTERVAL_SECONDS, TrafficMeter
from replayhub.monitoring.traffic_store import TrafficStore
from replayhub.node.base import Node
from replayhub.transport.messages import usage
from replayhub.transport.messages.base import Request
from replayhub.transport.messages.batch import ReadSegmentBatch
from replayhub.transport.messages.replication import ReadSmallReplicas
from replayhub.transport.service import Principal, Route

_GetFiles = Callable[[Any], Mapping[str, bytes]]
# The messages whose responses carry segments. `NodeMetrics` counts the transfers of the other routes.
_FILE_GETTERS: dict[type[Request[Any]], _GetFiles] = {
    ReadSegmentBatch: lambda response: response.files,
    ReadSmallReplicas: lambda response: response,
}


def serve_usage(node: Node, metrics: NodeMetrics, traffic_path: Path) -> contextlib.AbstractAsyncContextManager[None]:
    """If `node` is a hub, add the routes now. The returned context stores the counts, and needs a running node."""
    if not isinstance(node, Hub):
        return contextlib.nullcontext()
    traffic = metrics.traffic = TrafficMeter(
        node.name, node.catalog, node.links, TrafficStore(traffic_path), node.environment.run_blocking
    )
    node.routes = {
        **node.routes,
        **{key: _count_files(node.routes[key], get_files, metrics) for key, get_files in _FILE_GETTERS.items()},
        usage.GetSegmentUsage: Route(OPERATORS, SegmentUsage(node.catalog).handle_get),
        usage.StoreTrafficCopy: Route(HUBS, traffic.handle_store_copy, needs_readiness=False),
        usage.GetTrafficUsage: Route(OPERATORS, traffic.handle_get_usage, needs_readiness=False),
        usage.GetTrafficHistory: Route(OPERATORS, traffic.handle_get_history, needs_readiness=False),
    }
    return _store_traffic(node, traffic)


def _count_files(route: Route, get_files: _GetFiles, metrics: NodeMetrics) -> Route:
    async def handle_and_count(principal: Principal, request: Request[Any]) -> Any:
        response = await route.handle(principal, request)
        metrics.record_batch(principal, get_files(response))
        return response

    return replace(route, handle=handle_and_count)


@contextlib.asynccontextmanager
async def _store_traffic(hub: Hub, traffic: TrafficMeter) -> AsyncIterator[None]:
    hub.start_task(repeat_forever(traffic.maintain_counts, CHECK_INTERVAL_SECONDS))
    yield
    await traffic.write_final_counts()
