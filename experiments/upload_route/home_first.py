"""Variant: a site uploads to the segment's first home, not to its nearest hub. See journal/upload-route.md."""

from unittest.mock import patch

from replayhub.node.links import HubLink
from replayhub.node.placement import Placement
from replayhub.site.uploader import Uploader

list_nearest_first = Uploader._list_hubs


def list_homes_first(uploader: Uploader, segment_id: str) -> list[HubLink]:
    ranking = Placement.from_settings(uploader._node.catalog.settings).rank_hubs(segment_id)
    return sorted(list_nearest_first(uploader, segment_id), key=lambda link: ranking.index(link.name))


patch.object(Uploader, "_list_hubs", list_homes_first).start()
