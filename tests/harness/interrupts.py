"""Raises KeyboardInterrupt from a real signal handler."""

import gc
import signal
import time


def run_with_interrupt(function, delay_seconds):
    """Call `function`, and interrupt it after `delay_seconds`. Return whether it was interrupted."""
    has_handler_run = False

    def raise_interrupt(_signal_number, frame):
        nonlocal has_handler_run
        has_handler_run = True
        while frame and frame.f_code is not function.__code__:
            frame = frame.f_back
        if frame:
            raise KeyboardInterrupt

    gc.disable()  # A finalizer that the collector runs inside `function` would swallow the interrupt.
    previous_handler = signal.signal(signal.SIGALRM, raise_interrupt)
    previous_timer = signal.setitimer(signal.ITIMER_REAL, delay_seconds)  # That of pytest-timeout.
    try:
        function()
    except KeyboardInterrupt:
        return True
    finally:
        # Another thread may receive the signal late. Cancelling the timer would then leave it to `previous_handler`.
        while not has_handler_run:
            time.sleep(1e-5)
        signal.setitimer(signal.ITIMER_REAL, *previous_timer)
        signal.signal(signal.SIGALRM, previous_handler)
        gc.enable()
    return False
