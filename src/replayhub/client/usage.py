"""Combines one hub's catalog and every hub's traffic counts into the figures of `replayhub usage`."""

import itertools
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from typing import Any

import msgspec

from replayhub.client.fan_out import probe_each
from replayhub.client.listing import iterate_pages
from replayhub.client.network import NetworkClient
from replayhub.transport.messages.usage import GetSegmentUsage, GetTrafficUsage, Usage

GROUP_KEYS = ("site", "task")


class UsageReport(msgspec.Struct):
    time: float
    since: float | None
    rows: list[Usage]
    total: Usage
    unreachable_hubs: dict[str, str]  # Error messages by hub name. Their latest transfers may be missing.


def collect_usage(
    client: NetworkClient,
    keys: Collection[str],
    since: float | None,
    timeout_seconds: float,
    show_progress: Callable[[str], None] = lambda _message: None,
) -> UsageReport:
    """`keys` is a subset of GROUP_KEYS. `timeout_seconds` applies to each hub's traffic counts."""
    start_time = max(0.0, since or 0.0)
    traffic, errors = probe_each(
        client.urls, lambda name: client.probe_hub(name, GetTrafficUsage(start_time)), timeout_seconds
    )
    counts = merge_traffic(traffic, key_field_count=2)
    rows = group_usage((Usage(*key, *values) for key, values in counts.items()), keys)
    for page in iterate_pages(client.select_ready_hub().call, GetSegmentUsage(start_time)):
        rows = group_usage([*rows, *page.rows], keys)
        show_progress(f"Read {page.scanned_fraction:.0%} of the catalog")
    unreachable_hubs = {name: str(error) for name, error in errors.items()}
    return UsageReport(time.time(), since, rows, Usage.from_parts(None, None, rows), unreachable_hubs)


def merge_traffic(
    responses: Mapping[str, Mapping[str, Sequence[msgspec.Struct]]], key_field_count: int
) -> dict[tuple[Any, ...], list[int]]:
    """Add up the hubs' counts, which follow the first `key_field_count` fields of each row.

    A hub's own count and the sum of its copies are both lower bounds, so the higher one is the better.
    """
    own: dict[tuple[Any, ...], list[int]] = {}
    copied: dict[tuple[Any, ...], list[int]] = {}
    for responder_name, rows_by_hub in responses.items():
        for hub_name, rows in rows_by_hub.items():
            counts = own if hub_name == responder_name else copied
            for fields in map(msgspec.structs.astuple, rows):
                key = hub_name, *fields[:key_field_count]
                counts[key] = _combine_counts(sum, counts.get(key, []), fields[key_field_count:])
    totals: dict[tuple[Any, ...], list[int]] = {}
    for key in own | copied:
        highest = _combine_counts(max, own.get(key, []), copied.get(key, []))
        totals[key[1:]] = _combine_counts(sum, totals.get(key[1:], []), highest)
    return totals


def _combine_counts(combine: Callable[[tuple[int, ...]], int], *counts: Sequence[int]) -> list[int]:
    return list(map(combine, itertools.zip_longest(*counts, fillvalue=0)))


def group_usage(rows: Iterable[Usage], keys: Collection[str]) -> list[Usage]:
    groups: defaultdict[tuple[str | None, str | None], list[Usage]] = defaultdict(list)
    for row in rows:
        groups[row.site if "site" in keys else None, row.task if "task" in keys else None].append(row)
    return [Usage.from_parts(*key, groups[key]) for key in sorted(groups)]
