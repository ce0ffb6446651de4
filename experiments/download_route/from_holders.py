"""Variant: a site downloads from a home of the segment, not through its nearest hub. See journal/download-route.md."""

from unittest.mock import patch

from replayhub.node.links import HubLink
from replayhub.node.placement import Placement
from replayhub.site.site import Site

initialize_site = Site.__init__


def initialize_with_holders_first(site: Site, *arguments: object) -> None:
    def list_holders_first(segment_id: str) -> list[HubLink]:
        homes = Placement.from_settings(site.catalog.settings).select_homes(segment_id)
        return sorted(site.list_sources(segment_id), key=lambda link: link.name not in homes)

    initialize_site(site, *arguments)
    site.fetcher._list_sources = list_holders_first


patch.object(Site, "__init__", initialize_with_holders_first).start()
