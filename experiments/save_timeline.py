"""Records the steps of each save of `benchmarks.saves`, in all processes. See journal/save-latency.md.

As a variant, this appends spans to the file named by REPLAYHUB_TRACE. As a program, it prints the timeline of the
median one of the last COUNT saves: `python -m experiments.save_timeline FILE COUNT [PATTERN]`.
"""

import functools
import importlib
import inspect
import os
import re
import sys
import time
from pathlib import Path

TRACED_METHODS = {
    "client.agent.Agent": ["publish"],
    "client.receipts.Receipt": ["wait"],
    "site.outbox.queue.Outbox": ["enqueue", "complete_entry"],
    "site.outbox.egress_log.EgressLog": ["_append_line"],
    "store.compression._StoredFileWriter": ["finish_file"],
    "store.incoming.IncomingSegment": ["receive", "publish_durably"],
    "store.files.SegmentFiles": ["verify_while_arriving"],
    "transport.client.HttpsChannel": ["put_range"],
    "hub.replication.upload.UploadReceiver": ["save_segment", "store_second_copy"],
    "catalog.catalog.Catalog": ["append_records"],
    "catalog.database.Database": ["_commit_batch"],
}


def trace_method(owner, name, record_span):
    method = getattr(owner, name)

    async def call_coroutine(*arguments, **options):
        start_time = time.monotonic()
        try:
            return await method(*arguments, **options)
        finally:
            record_span(name, start_time)

    def call_function(*arguments, **options):
        start_time = time.monotonic()
        try:
            return method(*arguments, **options)
        finally:
            record_span(name, start_time)

    wrapper = call_coroutine if inspect.iscoroutinefunction(method) else call_function
    setattr(owner, name, functools.wraps(method)(wrapper))


def install_tracing():
    node_name = Path(sys.orig_argv[-1]).parent.name if "serve" in sys.orig_argv else "agent"
    descriptor = os.open(os.environ["REPLAYHUB_TRACE"], os.O_WRONLY | os.O_APPEND | os.O_CREAT)

    def record_span(name, start_time):
        os.write(descriptor, f"{start_time} {time.monotonic()} {node_name} {name}\n".encode())

    for path, names in TRACED_METHODS.items():
        module_name, _, class_name = path.rpartition(".")
        for name in names:
            trace_method(getattr(importlib.import_module(f"replayhub.{module_name}"), class_name), name, record_span)


def print_timeline(path, count, pattern=""):
    rows = map(str.split, Path(path).read_text().splitlines())
    spans = sorted((float(start), float(end), node_name, name) for start, end, node_name, name in rows)
    starts = [start for start, _, _, name in spans if name == "publish"]
    saves = list(zip(starts, [end for _, end, _, name in spans if name == "wait"], strict=True))[-int(count) :]
    save_start, save_end = sorted(saves, key=lambda save: save[1] - save[0])[len(saves) // 2]
    for start, end, node_name, name in spans:
        if save_start <= start <= save_end and re.search(pattern, name):
            print(f"{1000 * (start - save_start):.1f} {1000 * (end - save_start):.1f} {node_name} {name}")


if __name__ == "__main__":
    print_timeline(*sys.argv[1:])
else:
    install_tracing()
