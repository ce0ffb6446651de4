"""Variant: a hub caches the whole segment before it sends the first byte. See journal/download-route.md."""

from unittest.mock import patch

from replayhub.node.fetcher import SegmentFetcher

patch.object(SegmentFetcher, "join_download", SegmentFetcher.fetch_segment).start()
