"""Logs refused tokens and releases at a bounded rate, so that an anonymous client cannot fill the log."""

import logging
import math

from replayhub.concurrency import get_time
from replayhub.errors import ReplayHubError

logger = logging.getLogger(__name__)

LOG_INTERVAL_SECONDS = 10.0


class RefusalLog:
    def __init__(self) -> None:
        self._refusal_count = 0
        self._last_log_time = -math.inf

    def record_refusal(self, client_address: str, error: ReplayHubError) -> None:
        self._refusal_count += 1
        if get_time() - self._last_log_time >= LOG_INTERVAL_SECONDS:
            self._last_log_time = get_time()
            logger.warning(
                "Refused a request from %s (%d since the start): %s", client_address, self._refusal_count, error
            )
