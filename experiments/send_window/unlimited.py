"""Starts every response at once, and leaves the link to TCP."""

import asyncio
from unittest.mock import patch

from replayhub.node.window_control import WindowController
from replayhub.transport.send_scheduler import SendScheduler

patch.object(SendScheduler, "_get_delay_seconds", lambda _scheduler: 0.0).start()
patch.object(WindowController, "adjust_window", lambda _controller: asyncio.Event().wait()).start()
