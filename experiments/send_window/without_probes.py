"""Sizes the window from the delivered rate alone, as if every probe had met a queue."""

from unittest.mock import patch

from replayhub.node.window_control import LONG_QUEUE_SECONDS, WindowController


async def assume_queue(_controller: WindowController) -> float:
    return LONG_QUEUE_SECONDS / 2


patch.object(WindowController, "_measure_queue_delay", assume_queue).start()
