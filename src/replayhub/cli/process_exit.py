"""Ends a command that has started Granian's or pyreqwest's native threads."""

import atexit
import contextlib
import os
import sys
from collections.abc import Iterator


@contextlib.contextmanager
def skip_finalization() -> Iterator[None]:
    """Make the process exit before the interpreter is finalized, with code 1 if the context raised an exception.

    The native threads cannot be joined, and one that takes the GIL during finalization aborts the process.
    """
    exit_code = 1

    @atexit.register
    def exit_process() -> None:
        sys.stdout.flush()
        sys.stderr.flush()
        os._exit(exit_code)

    yield
    exit_code = 0
