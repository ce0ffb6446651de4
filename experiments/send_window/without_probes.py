"""Sizes the window from the delivered rate alone, as if every probe had met a queue."""

from unittest.mock import patch

from replayhub.node.window_control import MIN_QUEUE_SECONDS, WindowController


async def assume_queue(_controller: WindowController) -> float:
    return MIN_QUEUE_SECONDS


patch.object(WindowController, "_measure_queue_delay", assume_queue).start()
