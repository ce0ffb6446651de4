"""Variant: a site starts every download at its best hub, however slow. See journal/download-route.md."""

from unittest.mock import patch

from replayhub.node.progress import ThroughputMonitor

patch.object(ThroughputMonitor, "select_link", lambda _monitor, preferred, _alternatives: preferred).start()
