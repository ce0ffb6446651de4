"""Runs load or a monitor beside a test."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor


@contextlib.contextmanager
def repeat_in_background(operation, interval_seconds=0.05):
    """Call `operation` repeatedly, and once more when the block ends. Its first exception is raised there."""
    stop_requested = threading.Event()

    def repeat_operation():
        while not stop_requested.wait(interval_seconds):
            operation()

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_operation)
        try:
            yield
        finally:
            stop_requested.set()
    future.result()
    operation()
