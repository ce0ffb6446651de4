"""The product's three mechanisms, called through the same interface as the rival digests."""

import asyncio
from types import SimpleNamespace

import msgspec

from replayhub.catalog import rows as catalog_rows
from replayhub.catalog.vectors import VectorSummary, VersionVector
from replayhub.node import audit
from replayhub.transport.messages.sync import GetRangeHashes


def list_ranges(heads, range_size):
    return [
        (stream, first, min(head, first + range_size - 1))
        for stream, head in heads.items()
        for first in range(1, head + 1, range_size)
    ]


class VectorExchange:
    def __init__(self, catalog):
        self._catalog = catalog
        self._written_vector = VersionVector()

    def record_writes(self, rows):
        self._written_vector.advance(*catalog_rows.split_position(rows[-1][0]))

    def handle_request(self, _request):
        return self._catalog.vector.summarize()

    def fetch_heads(self, call_peer):
        vector = self._catalog.vector
        return vector.expand(msgspec.convert(call_peer(vector.summarize()), VectorSummary))

    def compare_heads(self, remote_heads):
        positions = set()
        for stream, head in self._catalog.vector.heads.items():
            lower_head, higher_head = sorted([head, remote_heads[stream]])
            positions.update(self._catalog.get_positions(stream, lower_head + 1, higher_head))
        return positions

    def find_differences(self, call_peer):
        return self.compare_heads(self.fetch_heads(call_peer))


class RangeMerkleTree(VectorExchange):
    """The audit compares only the sequences that both nodes hold, so a vector exchange precedes it."""

    record_writes = None  # Nothing is stored: each request hashes the rows.

    def handle_request(self, request):
        if not isinstance(request, dict):
            return super().handle_request(request)
        return asyncio.run(audit.compute_range_hashes(self._catalog, msgspec.convert(request, GetRangeHashes)))

    def find_differences(self, call_peer):
        async def call(request, _timeout_seconds):
            return call_peer(request)

        link = SimpleNamespace(name="peer", channel=SimpleNamespace(call=call))
        auditor = audit.CatalogAuditor(self._catalog, links=None, generator=None)
        remote_heads = self.fetch_heads(call_peer)
        positions = self.compare_heads(remote_heads)
        shared_heads = {stream: min(head, remote_heads[stream]) for stream, head in self._catalog.vector.heads.items()}
        for stream, first, last in list_ranges(shared_heads, audit.PAGE_ID_COUNT):
            dots = asyncio.run(auditor._find_differences(link, stream, (first, last), root_hash=None))
            positions.update(map(self._catalog.get_position, dots))
        return positions


class RowChecksums:
    def __init__(self, catalog):
        self._catalog = catalog

    def record_writes(self, rows):
        for position, body in rows:
            catalog_rows.compute_checksum(position, body)

    def find_differences(self, _call_peer):
        for sequence_range in list_ranges(self._catalog.vector.heads, audit.SLICE_ID_COUNT):
            self._catalog.read_intact(self._catalog.get_positions(*sequence_range))
        return set(self._catalog.damaged_positions)
