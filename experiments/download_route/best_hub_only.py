"""Variant: a site starts every download at its best hub, whatever its backlog. See journal/download-route.md."""

import math

from replayhub.node import source_load
from replayhub.site.delivery import prefetch

source_load.BACKLOG_DOWNLOAD_COUNT = math.inf
prefetch.PREFETCH_CONCURRENCY = 4
