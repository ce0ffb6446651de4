"""Stops a hub's background checks while its control directory has the file `paused`.

Each check holds a lock on its own file during a step. Once `paused` exists and all locks are free, no check is running.
"""

import asyncio
import fcntl
from pathlib import Path

from replayhub.concurrency import cancel_tasks
from replayhub.hub.task_monitor import TaskMonitor

# The passes that can find a damaged or missing replica without a request. Restoration continues while they are paused.
CHECK_NAMES = ["scrub", "check of file sizes", "census", "check of second copies"]
FLAG_NAME = "paused"
POLL_SECONDS = 0.05


async def run_unless_paused(step, lock_path):
    """Run one step, and cancel it at a pause: a suspended step could hold the lock of a segment."""
    flag_path = lock_path.with_name(FLAG_NAME)
    with lock_path.open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_SH)
        if not flag_path.exists():
            task = asyncio.create_task(step())
            try:
                while not flag_path.exists():
                    await asyncio.wait([task], timeout=POLL_SECONDS)
                    if task.done():
                        return task.result()
            finally:
                await cancel_tasks([task])
    return await asyncio.sleep(POLL_SECONDS)


def make_checks_pausable(control_directory):
    def repeat_step(monitor, pass_name, step, repeat=TaskMonitor.repeat_step):
        if pass_name not in CHECK_NAMES:
            return repeat(monitor, pass_name, step)
        (lock_path := Path(control_directory, pass_name)).touch()
        return repeat(monitor, pass_name, lambda: run_unless_paused(step, lock_path))

    TaskMonitor.repeat_step = repeat_step
