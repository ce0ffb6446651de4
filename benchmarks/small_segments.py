"""The fixed costs of a segment, on loopback: `python benchmarks/small_segments.py {saves,pull,backlog} [PYTHON ...]`.

Each PYTHON is the interpreter of a release to compare; they take turns. The default is this one. The file imports only
what 0.2.0 has too.
"""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import os
import socket
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

import replayhub
from replayhub.deployment.inventory import create_local_inventory
from replayhub.deployment.local_network import LocalNetwork, reserve_ports
from replayhub.deployment.provision import provision_network
from replayhub.transport.messages.status import GetStatus

HUB_COUNT = 6
PUBLISHER_COUNT = 4
LOCAL_ROUND_TRIP_SECONDS, REMOTE_ROUND_TRIP_SECONDS = 0.01, 0.06
SETTLE_SECONDS = 3.0

Figures = dict[str, float]


def run_delaying_proxy(listener: socket.socket, local_port: int | None, is_delaying: Any) -> None:
    """A CONNECT proxy to loopback that delays bytes, and has no slow start. Only `local_port` is in the same region."""

    async def forward_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_seconds: float) -> None:
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def read_chunks() -> None:
            with contextlib.suppress(OSError):
                while chunk := await reader.read(1024 * 1024):
                    queue.put_nowait((time.monotonic() + delay_seconds * is_delaying.value, chunk))
            queue.put_nowait((0, b""))

        task = asyncio.create_task(read_chunks())
        while (item := await queue.get())[1] and not writer.is_closing():
            await asyncio.sleep(item[0] - time.monotonic())
            writer.write(item[1])
        task.cancel()
        writer.close()

    async def handle_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError, EOFError), contextlib.closing(writer):
            port = int((await reader.readuntil(b"\r\n\r\n")).split()[1].split(b":")[1])
            seconds = (LOCAL_ROUND_TRIP_SECONDS if port == local_port else REMOTE_ROUND_TRIP_SECONDS) / 2
            server_reader, server_writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.sleep(2 * seconds * is_delaying.value)  # TCP's handshake.
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            await asyncio.gather(
                forward_bytes(reader, server_writer, seconds), forward_bytes(server_reader, writer, seconds)
            )

    async def serve_connections() -> None:
        await (await asyncio.start_server(handle_connection, sock=listener)).serve_forever()

    asyncio.run(serve_connections())


class Network(LocalNetwork):
    def __init__(self, directory: Path, first_port: int) -> None:
        provision_network(directory, create_local_inventory(HUB_COUNT, 2, first_port))
        super().__init__(directory)
        self.is_delaying = multiprocessing.RawValue("b", 0)
        self.environments: dict[str, dict[str, str]] = {}

    def start_proxies(self) -> None:
        for name in self.nodes:
            local_url = self.nodes[name.replace("site", "hub")].create_channel().url
            listener = socket.create_server(("127.0.0.1", 0))
            arguments = listener, int(local_url.rpartition(":")[2]), self.is_delaying
            multiprocessing.get_context("fork").Process(target=run_delaying_proxy, args=arguments, daemon=True).start()
            url = f"http://127.0.0.1:{listener.getsockname()[1]}"
            self.environments[name] = {"HTTPS_PROXY": url, "NO_PROXY": "<-loopback>"}

    def start_nodes(self) -> None:
        for name, node in self.nodes.items():
            if not node.is_running:
                node.start(environment=self.environments.get(name))
        super().start_nodes()

    def get_kit(self, site_name: str) -> Path:
        return self.directory / site_name / "agent.toml"

    def get_cpu_seconds(self, role: str = "") -> float:
        process_ids = [node.process.pid for name, node in self.nodes.items() if node.process and role in name]
        fields = [Path(f"/proc/{item}/stat").read_text().rpartition(")")[2].split() for item in process_ids]
        return sum(int(item[11]) + int(item[12]) for item in fields) / os.sysconf("SC_CLK_TCK")

    def publish_segments(self, count: int, min_size: int, max_size: int) -> float:
        """Save `count` segments from several processes at site-1, and return the seconds that it took."""
        with ProcessPoolExecutor(PUBLISHER_COUNT, multiprocessing.get_context("fork")) as pool:
            arguments = self.get_kit("site-1"), count // PUBLISHER_COUNT, min_size, max_size
            futures = [pool.submit(run_publisher, f"publisher-{index}", *arguments) for index in range(PUBLISHER_COUNT)]
            start_times, end_times = zip(*(future.result() for future in futures), strict=True)
        return max(end_times) - min(start_times)


def create_arrays(min_size: int, max_size: int) -> dict[str, np.ndarray]:
    generator = np.random.default_rng()
    return {"state": np.frombuffer(generator.bytes(int(generator.integers(min_size, max_size + 1))), np.uint8)[None]}


def run_publisher(name: str, kit_path: Path, count: int, min_size: int, max_size: int) -> tuple[float, float]:
    with replayhub.Agent(name, kit_path) as agent:
        start_time = time.monotonic()
        for _ in range(count):
            agent.publish(create_arrays(min_size, max_size), name)
        agent.flush(timeout=900)
        return start_time, time.monotonic()


def measure_saves(network: Network, count: int) -> Figures:
    """Saves of 4 to 16 kB: one at a time, and then as fast as possible. The second site downloads them."""
    network.start_nodes()
    durations = []
    with replayhub.Agent("serial", network.get_kit("site-1")) as agent:
        for _ in range(count // 5):
            arrays, start_time = create_arrays(4000, 16_000), time.monotonic()
            agent.publish(arrays, "serial").wait()
            durations.append(time.monotonic() - start_time)
            time.sleep(0.03)
    del durations[: len(durations) // 4]  # They open connections and create directories.
    cpu_seconds = network.get_cpu_seconds()
    seconds = network.publish_segments(count, 4000, 16_000)
    time.sleep(SETTLE_SECONDS)
    return {
        "one save, p50 ms": 1000 * statistics.median(durations),
        "one save, p90 ms": 1000 * statistics.quantiles(durations, n=10)[-1],
        "saves a second": count / seconds,
        "nodes' CPU ms for each": 1000 * (network.get_cpu_seconds() - cpu_seconds) / count,
    }


def time_pull(network: Network, name: str, start: Any, expected_count: int) -> float:
    with replayhub.Agent(name, network.get_kit("site-2"), start, timeout=900) as agent:
        start_time = time.monotonic()
        segment_ids = [segment.id for segment in agent.pull()]
        seconds = time.monotonic() - start_time
    if not len(segment_ids) == len(set(segment_ids)) == expected_count:
        raise SystemExit(f"The pull yielded {len(segment_ids)} segments, not {expected_count}.")
    return seconds


def wait_until_listed(network: Network, count: int) -> None:
    while network.nodes["site-2"].create_channel().call(GetStatus()).segment_count < count:
        time.sleep(0.02)


def measure_pulls(network: Network, count: int) -> Figures:
    """Pulls of cached segments, each by a new agent."""
    network.start_nodes()
    figures, total_count = {}, 0
    for label, size, segment_count in ("10 kB", 10_000, count), ("40 MB", 40_000_000, 12):
        wait_until_listed(network, total_count)
        with contextlib.ExitStack() as stack:
            kit_path = network.get_kit("site-2")
            agents = [stack.enter_context(replayhub.Agent(f"a{size}-{index}", kit_path, "now")) for index in range(6)]
            network.publish_segments(segment_count, size, size)
            wait_until_listed(network, total_count := total_count + segment_count)
            durations = []
            for agent in agents:
                start_time = time.monotonic()
                if sum(1 for _ in agent.pull()) != segment_count:
                    raise SystemExit("The pull is incomplete.")
                durations.append(time.monotonic() - start_time)
        figures[f"ms for each of {label}"] = 1000 * statistics.median(durations[1:]) / segment_count
    return figures


def measure_backlog(network: Network, count: int) -> Figures:
    """A site returns, and its agent pulls the segments of 4 to 16 kB that it missed. Hubs are 60 ms apart."""
    network.start_proxies()
    network.start_nodes()
    network.nodes["site-2"].stop()
    network.publish_segments(count, 4000, 16_000)
    time.sleep(SETTLE_SECONDS)
    network.is_delaying.value = 1
    network.start_nodes()
    wait_until_listed(network, count)
    hub_seconds, site_seconds = network.get_cpu_seconds("hub"), network.get_cpu_seconds("site-2")
    seconds = time_pull(network, "learner", "all", count)
    return {
        "segments a second": count / seconds,
        "hubs' CPU ms for each": 1000 * (network.get_cpu_seconds("hub") - hub_seconds) / count,
        "site's CPU ms for each": 1000 * (network.get_cpu_seconds("site-2") - site_seconds) / count,
    }


SCENARIOS = {"saves": measure_saves, "pull": measure_pulls, "backlog": measure_backlog}


@contextlib.contextmanager
def create_network() -> Iterator[Network]:
    first_port, reservation = reserve_ports()
    with reservation, tempfile.TemporaryDirectory() as directory, Network(Path(directory, "n"), first_port) as network:
        yield network


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("interpreters", nargs="*", metavar="PYTHON")
    parser.add_argument("--count", type=int, default=1000, help="segments, a multiple of 4")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    if not options.interpreters:
        with create_network() as network:
            figures = SCENARIOS[options.scenario](network, options.count)
        print(json.dumps({name: round(value, 3) for name, value in figures.items()}))
    for interpreter in options.interpreters * options.repeats:
        print(interpreter, end=" ", flush=True)
        subprocess.run([interpreter, __file__, options.scenario, f"--count={options.count}"], check=True)


if __name__ == "__main__":
    main()
