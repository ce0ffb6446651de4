"""Variant: a hub paces downloads only when it is congested, and not for an upload. See journal/download-route.md."""

from replayhub.transport import chunk_scheduler

chunk_scheduler.COMPETING_DOWNLOAD_COUNT = chunk_scheduler.CONGESTED_DOWNLOAD_COUNT
