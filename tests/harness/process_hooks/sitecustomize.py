"""Python imports this module at the start of a process that has this directory on its PYTHONPATH."""

import os
import time

if _offset_seconds := float(os.environ.get("CLOCK_OFFSET_SECONDS", 0)):
    _get_real_time = time.time
    time.time = lambda: _get_real_time() + _offset_seconds

if _control_directory := os.environ.get("CHECK_CONTROL_DIRECTORY"):
    from pausable_checks import make_checks_pausable

    make_checks_pausable(_control_directory)

if _memory_bytes := int(os.environ.get("AVAILABLE_MEMORY_BYTES", 0)):
    from replayhub.store import decoded_memory, host_memory

    decoded_memory.read_memory_limits = lambda: [host_memory.MemoryLimit(_memory_bytes, _memory_bytes)]
