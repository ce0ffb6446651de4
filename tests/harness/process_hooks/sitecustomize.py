"""Shifts `time.time` by CLOCK_OFFSET_SECONDS in a process that has this directory on its PYTHONPATH."""

import os
import time

_get_real_time = time.time
_offset_seconds = float(os.environ["CLOCK_OFFSET_SECONDS"])
time.time = lambda: _get_real_time() + _offset_seconds
