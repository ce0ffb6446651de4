"""Compares every listed ID and every replica's file with what a scenario expects. Each node gets its own process."""

import multiprocessing
import os
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

from benchmarks.scale import history
from benchmarks.scale.network import report_duration, require
from benchmarks.scale.payloads import wait_until_replicated
from replayhub.client.listing import iterate_segments
from replayhub.deployment.local_network import LocalNode
from replayhub.node.placement import Placement
from replayhub.transport.blocking import BlockingChannel
from replayhub.transport.messages.status import ListSegments


class IdDigest(NamedTuple):
    """IDs are hashes, so two sets with the same count and sum are equal."""

    id_count: int
    id_sum: int


def _compute_digest(segment_ids: Iterable[str]) -> IdDigest:
    values = [int(segment_id, 16) for segment_id in segment_ids]
    return IdDigest(len(values), sum(values))


def iterate_files(node_directory: Path, volume_name: str) -> Iterator[os.DirEntry]:
    for shard_path in node_directory.glob(f"data/{volume_name}/??"):
        yield from os.scandir(shard_path)


def _digest_listing(channel: BlockingChannel) -> IdDigest:
    return _compute_digest(entry.id for entry in iterate_segments(channel.call, ListSegments()))


def _digest_home_replicas(hub_directory: Path, hub_names: list[str]) -> IdDigest:
    placement = Placement(dict.fromkeys(hub_names, 1))
    segment_ids = [entry.name for entry in iterate_files(hub_directory, "segments")]
    require(all(hub_directory.name in placement.select_homes(item) for item in segment_ids), "no surplus replica")
    return _compute_digest(segment_ids)


def _create_pool(nodes: Sequence[LocalNode]) -> ProcessPoolExecutor:
    return ProcessPoolExecutor(len(nodes), multiprocessing.get_context("spawn"))


def compare_listings(
    nodes: Sequence[LocalNode], history_count: int, added_ids: list[str], pruned_ids: set[str]
) -> IdDigest:
    """Require that each node lists exactly the live segments, and return their digest."""
    with _create_pool(nodes) as pool:
        listings = {node.name: pool.submit(_digest_listing, node.create_channel()) for node in nodes}
        all_ids = [*map(history.get_segment_id, range(history_count)), *added_ids]
        expected = _compute_digest(item for item in all_ids if item not in pruned_ids)
        for name, listing in listings.items():
            require(listing.result() == expected, f"{name} lists exactly the {expected.id_count:,} live segments")
    print(f"{len(nodes)} nodes list exactly the expected {expected.id_count:,} IDs", flush=True)
    return expected


def compare_files(nodes: Sequence[LocalNode], live: IdDigest, pruned_ids: set[str]) -> None:
    """Wait for the end of repair. Require that exactly the homes hold each live segment, and no cache a pruned one."""
    hubs = [node for node in nodes if node.role == "hub"]
    with report_duration("from then, without saves, until no replica is surplus"):
        wait_until_replicated(hubs, live.id_count)
    with _create_pool(hubs) as pool:
        replicas = [pool.submit(_digest_home_replicas, hub.directory, [hub.name for hub in hubs]) for hub in hubs]
        totals = tuple(map(sum, zip(*(future.result() for future in replicas), strict=True)))
    require(totals == (2 * live.id_count, 2 * live.id_sum), "two replicas of each live segment, and no other")
    for node in nodes:
        cached_ids = (entry.name for entry in iterate_files(node.directory, "cache"))
        require(pruned_ids.isdisjoint(cached_ids), f"no pruned segment in the cache of {node.name}")
    print("exactly the homes hold each live segment, and no node a pruned one", flush=True)
