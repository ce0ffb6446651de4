"""A variant that adds compression and the steps of a pull to `experiments.upload_route.trace`.

As a program, it prints the mean and the p99 of each step in the files that are its arguments.
"""

import functools
import json
import statistics
import sys
from collections import defaultdict
from pathlib import Path

from benchmarks.rounds import load
from benchmarks.rounds.analysis import compute_percentile
from experiments.upload_route.trace import record_span
from replayhub.client import segments
from replayhub.store import compression
from replayhub.store.decoding_cache import DecodingCache
from replayhub.store.files import SegmentFiles
from replayhub.transport.blocking import BlockingChannel


def trace_function(owner, name, get_label):
    function = getattr(owner, name)

    @functools.wraps(function)
    def call_function(*arguments, **options):
        with record_span(get_label(arguments)):
            return function(*arguments, **options)

    setattr(owner, name, call_function)


def trace_coroutine(owner, name, get_id):
    function = getattr(owner, name)

    @functools.wraps(function)
    async def call_function(*arguments):
        with record_span(name, get_id(arguments)):
            return await function(*arguments)

    setattr(owner, name, call_function)


def print_steps(paths):
    durations = defaultdict(list)
    for span in (json.loads(line) for path in paths for line in Path(path).read_text().splitlines()):
        durations[span["name"]].append(1000 * (span["end"] - span["start"]))
    for name, values in sorted(durations.items()):
        figures = statistics.mean(values), compute_percentile(values, 50), compute_percentile(values, 99)
        print(f"{name:24}{len(values):7}" + "".join(f"{figure:10.1f}" for figure in figures))


if __name__ == "__main__":
    print_steps(sys.argv[1:])
else:
    trace_function(BlockingChannel, "call", lambda arguments: type(arguments[1]).__name__)
    trace_function(segments, "load_resident", lambda _: "load_resident")
    trace_function(segments, "xxh3_128_hexdigest", lambda _: "xxh3")
    trace_function(load, "compute_digest", lambda _: "compute_digest")
    trace_coroutine(compression, "_write_stored_file", lambda arguments: arguments[2])
    trace_coroutine(SegmentFiles, "verify_decompressed", lambda arguments: arguments[1])
    trace_coroutine(DecodingCache, "insert", lambda _: None)
