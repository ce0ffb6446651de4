"""Records when each stage of a save starts and ends, on every host. See journal/upload-route.md.

As a variant, this appends spans to the file named by REPLAYHUB_TRACE. As a program, it summarizes such files.
"""

import contextlib
import functools
import json
import os
import sys
import time
from collections import defaultdict
from pathlib import Path

from benchmarks.rounds.analysis import compute_percentile
from benchmarks.rounds.replayhub_system import ReplayHubClient
from replayhub.hub.catalog.record_writer import RecordWriter
from replayhub.hub.replication.upload import UploadReceiver
from replayhub.store.incoming import IncomingSegment
from replayhub.transport.client import HttpsChannel


@contextlib.contextmanager
def record_span(name, segment_id=None):
    span = {"name": name, "id": segment_id, "start": time.time(), "is_complete": False}
    try:
        yield span
        span["is_complete"] = True
    finally:
        with Path(os.environ["REPLAYHUB_TRACE"]).open("a") as file:
            file.write(json.dumps(span | {"end": time.time()}) + "\n")


def trace_method(owner, name):
    method = getattr(owner, name)

    @functools.wraps(method)
    async def call_method(self, *arguments, **options):
        with record_span(name, getattr(self, "id", None) or arguments[0].id):
            return await method(self, *arguments, **options)

    setattr(owner, name, call_method)


def install_tracing():
    save_payload = ReplayHubClient.save_payload

    def save_traced_payload(*arguments):
        with record_span("save_payload") as span:
            span["id"] = save_payload(*arguments)
            return span["id"]

    ReplayHubClient.save_payload = save_traced_payload
    trace_method(IncomingSegment, "receive")
    trace_method(IncomingSegment, "publish_durably")
    trace_method(HttpsChannel, "put_segment")
    trace_method(UploadReceiver, "save_segment")
    trace_method(UploadReceiver, "store_second_copy")
    trace_method(RecordWriter, "publish_add")


def load_saves(paths):
    """Yield the spans of each save, with the role of their host and with times relative to the agent's call."""
    spans_by_id = defaultdict(list)
    for path in paths:
        for span in map(json.loads, Path(path).read_text().splitlines()):
            spans_by_id[span["id"]].append(span | {"path": path})
    role_names = {"store_second_copy": "second hub", "save_segment": "first hub", "save_payload": "site"}
    for spans in spans_by_id.values():
        roles = {span["path"]: role_names[span["name"]] for span in spans if span["name"] in role_names}
        for save in (span for span in spans if span["name"] == "save_payload"):
            yield [
                span | {"role": roles[span["path"]]} | {key: span[key] - save["start"] for key in ("start", "end")}
                for span in spans
                if span["path"] in roles and span["start"] < save["end"]
            ]


def print_summary(paths):
    stages = defaultdict(list)
    for spans in load_saves(paths):
        for span in spans:
            stages[f"{span['role']}: {span['name']}{'' if span['is_complete'] else ', aborted'}"].append(span)
    print(f"{'milliseconds':<42}{'count':>6}{'start p50':>10}{'end p50':>10}{'end p90':>10}{'end p99':>10}")
    for stage, spans in sorted(stages.items(), key=lambda item: compute_percentile([s["end"] for s in item[1]], 50)):
        columns = [("start", 50), ("end", 50), ("end", 90), ("end", 99)]
        values = [compute_percentile([span[key] for span in spans], percent) for key, percent in columns]
        print(f"{stage:<42}{len(spans):6}" + "".join(f"{1000 * value:10.0f}" for value in values))


if __name__ == "__main__":
    print_summary(sys.argv[1:])
else:
    install_tracing()
