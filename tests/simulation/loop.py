"""A deterministic event loop with a virtual clock, whose tasks belong to processes that can be paused or killed."""

import asyncio
import contextvars
import heapq
import itertools

current_process = contextvars.ContextVar("current_process", default=None)


class Process:
    def __init__(self, loop, name):
        self.name = name
        self.is_alive = True
        self.paused_until = 0.0
        self.after_step = None
        self.tasks = {}
        self._loop = loop

    def start_task(self, coroutine):
        context = contextvars.Context()
        context.run(current_process.set, self)
        task = self._loop.create_task(coroutine, context=context)
        task.add_done_callback(self._report_failure)
        return task

    def _report_failure(self, task):
        if not task.cancelled() and task.exception() and self.is_alive:
            self._loop.fail(task.exception())

    def kill(self):
        """Let the tasks unwind. `check_alive` keeps their cleanup from touching the disk or the network."""
        self.is_alive, self.paused_until, self.after_step = False, 0.0, None
        for task in list(self.tasks):
            task.cancel()

    def check_alive(self):
        if not self.is_alive:
            raise asyncio.CancelledError


class SimulatedLoop(asyncio.AbstractEventLoop):
    def __init__(self):
        self.step_count = 0
        self._time = 1.0
        self._queue = []
        self._order = itertools.count()
        self._failure = None

    def time(self):
        return self._time

    def get_debug(self):
        return False

    def is_running(self):
        return True

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coro, **options):
        task = asyncio.Task(coro, loop=self, **options)
        if process := (options.get("context") or contextvars.copy_context()).get(current_process):
            process.tasks[task] = None
            task.add_done_callback(process.tasks.pop)
            if not process.is_alive:
                task.cancel()
        return task

    def call_soon(self, callback, *args, context=None):
        return self.call_at(self._time, callback, *args, context=context)

    def call_later(self, delay, callback, *args, context=None):
        return self.call_at(self._time + delay, callback, *args, context=context)

    def call_at(self, when, callback, *args, context=None):
        context = contextvars.copy_context() if context is None else context
        handle = asyncio.Handle(callback, args, self, context)
        heapq.heappush(self._queue, (max(when, self._time), next(self._order), handle, context.get(current_process)))
        return handle

    def call_exception_handler(self, context):
        process = current_process.get()
        if "handle" in context and (process is None or process.is_alive):
            self.fail(context["exception"])

    def fail(self, error):
        self._failure = self._failure or error

    def run_until(self, is_finished):
        """Run callbacks in order of time and then of scheduling, and raise the first failure of any task."""
        asyncio._set_running_loop(self)
        try:
            while self._queue and not is_finished():
                self._run_step()
                if self._failure:
                    failure, self._failure = self._failure, None
                    raise failure
        finally:
            asyncio._set_running_loop(None)

    def _run_step(self):
        when, _, handle, process = heapq.heappop(self._queue)
        if handle.cancelled():
            return
        self._time = when
        if process and process.paused_until > when:
            heapq.heappush(self._queue, (process.paused_until, next(self._order), handle, process))
            return
        handle._run()
        self.step_count += 1
        if process and process.after_step:
            process.after_step()
