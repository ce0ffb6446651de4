"""Variant: a site uploads to the segment's first home, not to its nearest hub. See journal/upload-route.md."""

from contextvars import ContextVar
from unittest.mock import patch

from replayhub.node.placement import Placement
from replayhub.site.outbox import uploader

hub_ranking = ContextVar("hub_ranking")
save_segment, upload_hedged = uploader.Uploader._save_segment, uploader.upload_hedged


async def save_with_ranking(self, upload, read_chunks):
    hub_ranking.set(Placement.from_settings(self._node.catalog.settings).rank_hubs(upload.id))
    await save_segment(self, upload, read_chunks)


async def upload_to_first_home(upload, read_chunks, list_hubs, monitor, before_attempt):
    def list_homes_first():
        return sorted(list_hubs(), key=lambda link: hub_ranking.get().index(link.name))

    await upload_hedged(upload, read_chunks, list_homes_first, monitor, before_attempt)


patch.object(uploader.Uploader, "_save_segment", save_with_ranking).start()
patch.object(uploader, "upload_hedged", upload_to_first_home).start()
