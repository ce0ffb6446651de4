"""Print how much of a hub's limited link a burst of downloads uses, and how long saves take meanwhile.

    unshare --net python -m experiments.send_window 2c92436 src src:unlimited --server-cores 0-1 --reader-cores 2-3

Run it as root. A design is a commit or directory, optionally with a variant of this package. All that hub-1 sends, to
readers and to hub-2, passes one `tc tbf` queue of 50 ms. Nothing adds a propagation delay.
"""

import contextlib
import json
import multiprocessing
import os
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import psutil
from blake3 import blake3

from experiments import hub_egress
from replayhub.transfer.flow_control import MIN_REQUEST_COUNT, RETRY_SECONDS

INTERFACE = "hub-egress"
ROOT = Path(__file__).parents[2]
SAVE_SIZES = (100_000, 20_000_000)
SAVE_PAUSE_SECONDS = 0.3
SLOW_RANGE_SECONDS = 2.0


def limit_hub_link(port: int, bytes_per_second: float) -> None:
    if set(psutil.net_if_stats()) & {"eth0", INTERFACE} or psutil.net_if_stats()["lo"].isup:
        sys.exit("Run this in a new network namespace, with `unshare --net`.")
    redirection = f"0xffff action mirred egress redirect dev {INTERFACE}"
    for command in (
        "ip link set lo mtu 9000 up",
        "ip route replace table local local 127.0.0.1 dev lo congctl bbr",
        f"sysctl -q --load={ROOT}/deploy/sysctl/60-replayhub.conf",
        f"ip link add {INTERFACE} mtu 9000 up type ifb",
        f"tc qdisc add dev {INTERFACE} root tbf rate {8 * bytes_per_second:.0f}bit burst 1mb latency 50ms",
        "tc qdisc add dev lo ingress",
        f"tc filter add dev lo ingress protocol ip u32 match ip sport {port} {redirection}",
        f"tc filter add dev lo ingress protocol ip u32 match ip dport {port + 1} {redirection}",
    ):
        subprocess.run(command.split(), check=True)


def count_link_bytes() -> int:
    return json.loads(subprocess.check_output(["tc", "-s", "-j", "qdisc", "show", "dev", INTERFACE]))[0]["bytes"]


def count_steal_seconds(options) -> float:
    return hub_egress.read_core_seconds(f"{options.server_cores},{options.reader_cores}", hub_egress.STEAL_FIELD_INDEX)


def run_site(index, workload, options, ready, stop):
    """Keep MIN_REQUEST_COUNT ranges open. A slow site starts to read each one only after SLOW_RANGE_SECONDS."""

    def read_ranges(connection):
        while not stop.is_set():
            path, headers, _ = random.choice(requests)
            try:
                parts = connection.send_request("GET", path, headers)
                next(parts)
                time.sleep(SLOW_RANGE_SECONDS * (index < options.slow_readers))
                sum(map(len, parts))
            except OSError:  # A refusal.
                time.sleep(RETRY_SECONDS)

    requests = hub_egress.list_requests(workload, options.range_bytes)
    arguments = options.base_port, workload.ca_path, workload.tokens[index]
    connections = [hub_egress.Connection(*arguments) for _ in range(MIN_REQUEST_COUNT)]
    if index < options.slow_readers:
        for connection in connections:
            connection.limit_receive_buffer()
    ready.wait()
    for connection in connections:
        threading.Thread(target=read_ranges, args=(connection,), daemon=True).start()
    stop.wait()


def time_save(connection: hub_egress.Connection, size: int, bytes_per_second: float) -> float:
    def generate_parts():
        for offset in range(0, len(body), hub_egress.BUFFER_BYTES):
            time.sleep(max(0.0, start_time + offset / bytes_per_second - time.monotonic()))
            yield body[offset : offset + hub_egress.BUFFER_BYTES]

    column = {"dtype": "U8", "shape": [size], "data_offsets": [0, size]}
    metadata = {"format": "replayhub/1", "task": "egress"}
    header = json.dumps({"__metadata__": metadata, "data": column}, separators=(",", ":")).encode()
    header = header.ljust(-(-len(header) // 8) * 8)
    body = len(header).to_bytes(8, "little") + header + os.urandom(16) + bytes(size - 16)
    path, start_time = f"/v1/segments/{blake3(body).hexdigest()}", time.monotonic()
    if b"saved" not in b"".join(
        map(bytes, connection.send_request("PUT", path, f"content-length: {len(body)}\r\n", generate_parts()))
    ):
        raise RuntimeError(f"PUT {path} did not save the segment.")
    return time.monotonic() - start_time


def measure_burst(workload, options) -> dict[str, float]:
    hub_egress.verify_segments(options.base_port, workload, 0)
    publisher = hub_egress.Connection(options.base_port, workload.ca_path, workload.tokens[-1])
    upload_rate = options.upload_megabytes * 1e6
    idle_seconds = min(time_save(publisher, SAVE_SIZES[-1], upload_rate) for _ in range(3))
    context = multiprocessing.get_context("fork")
    ready, stop = context.Barrier(options.readers + 1), context.Event()
    sites = [context.Process(target=run_site, args=(i, workload, options, ready, stop)) for i in range(options.readers)]
    for site in sites:
        site.start()
    try:
        ready.wait(hub_egress.TIMEOUT_SECONDS)
        steal_seconds = -count_steal_seconds(options)
        samples = [(time.monotonic(), count_link_bytes())]
        time.sleep(1)
        samples.append((time.monotonic(), count_link_bytes()))
        save_seconds = {size: [] for size in SAVE_SIZES}
        while time.monotonic() < samples[1][0] + options.seconds:
            for size, durations in save_seconds.items():
                durations.append(time_save(publisher, size, upload_rate))
                time.sleep(SAVE_PAUSE_SECONDS)
        samples.append((time.monotonic(), count_link_bytes()))
        steal_seconds += count_steal_seconds(options)
    finally:
        for site in sites:
            site.kill()
            site.join()

    def get_utilization(first, last):
        return (last[1] - first[1]) / (last[0] - first[0]) / options.link_megabytes / 1e6

    return {
        "link, first second": get_utilization(*samples[:2]),
        "link, later": get_utilization(*samples[1:]),
        "idle save s": idle_seconds,
        "save p50 s": statistics.median(save_seconds[SAVE_SIZES[-1]]),
        "save max s": max(save_seconds[SAVE_SIZES[-1]]),
        "small save p50 s": statistics.median(save_seconds[SAVE_SIZES[0]]),
        "steal": steal_seconds / (samples[-1][0] - samples[0][0]),
    }


def create_command(design: str, directory: Path) -> list[object]:
    revision, _, variant = design.partition(":")
    _, python_path, *command = hub_egress.create_hub_command(revision, directory)
    variables = [f"{python_path}:{ROOT}:{ROOT}/experiments/variants"]
    return ["env", *variables, f"REPLAYHUB_VARIANT={variant and f'experiments.send_window.{variant}'}", *command]


def main() -> None:
    parser = hub_egress.create_parser()
    parser.description = __doc__
    parser.add_argument("--link-megabytes", type=float, default=200, help="hub-1's egress rate, in MB/s")
    parser.add_argument("--upload-megabytes", type=float, default=60, help="the publisher's rate, in MB/s")
    parser.add_argument("--slow-readers", type=int, default=0)
    parser.set_defaults(readers=20, segments=4, seconds=8)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # Unwinds the stack, which stops the servers.
    os.sched_setaffinity(0, hub_egress.parse_cores(options.reader_cores))
    limit_hub_link(options.base_port, options.link_megabytes * 1e6)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory())).resolve()
        workload = hub_egress.create_workload(options, directory, stack)
        commands = {design: create_command(design, directory) for design in options.revisions}
        results = {design: [] for design in commands}
        for design in list(commands) * options.repeats:
            with hub_egress.run_process(commands[design], options.server_cores, directory / "server.log"):
                hub_egress.wait_until_ready(options.base_port, workload)
                results[design].append(measure_burst(workload, options))
        for design in commands:
            print(f"{design:20} {hub_egress.format_ranges(results[design])}", flush=True)


if __name__ == "__main__":
    main()
