"""Distinguishes a slow upload of the blocking client from one to a node that has stopped.

A socket's timeout cannot: buffers hide the progress of a slow link, and a node sends nothing while it syncs a file.
"""

import fcntl
import socket
import termios
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeVar

from replayhub.transport.service import INACTIVITY_TIMEOUT_SECONDS

T = TypeVar("T")

POLL_SECONDS = 0.25


@dataclass(frozen=True)
class StallDetector:
    timeout_seconds: float
    ping_node: Callable[[], bool]  # Returns whether the node answers on another connection.
    get_sent_bytes: Callable[[], int] = lambda: 0  # Of a body that travels on another socket.

    def run_operation(self, connection: socket.socket, operation: Callable[[], T]) -> T:
        """Repeat a read or write of `connection` until it completes.

        Raise TimeoutError if the peer acknowledges no byte for `timeout_seconds` and the node then fails a ping, or if
        it acknowledges none for INACTIVITY_TIMEOUT_SECONDS.
        """
        connection.settimeout(POLL_SECONDS)  # urllib3 sets it again for each request and response.
        progress_time = response_time = time.monotonic()
        previous_progress = None
        while True:
            try:
                return operation()
            except TimeoutError:
                queue_size = fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4))  # The unacknowledged bytes.
                if (progress := (queue_size, self.get_sent_bytes())) != previous_progress:
                    previous_progress = progress
                    progress_time = response_time = time.monotonic()
                elif time.monotonic() - progress_time >= INACTIVITY_TIMEOUT_SECONDS:
                    raise
                elif time.monotonic() - response_time >= self.timeout_seconds:
                    if not self.ping_node():
                        raise
                    response_time = time.monotonic()
