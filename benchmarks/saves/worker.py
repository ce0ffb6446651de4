"""Runs the network of one checkout. Each line of stdin requests a save, and each line of stdout has its figures."""

import json
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.rounds.payloads import compute_digest, create_columns
from benchmarks.saves.regions import SITE_COUNT, create_regional_inventory, start_in_regions
from replayhub import Agent
from replayhub.deployment.inventory import create_local_inventory
from replayhub.deployment.local_network import LocalNetwork, reserve_ports
from replayhub.deployment.provision import provision_network

SETTLE_SECONDS = 0.05  # Lets the nodes finish the save's own work before their CPU time is read.


def read_cpu_seconds(network: LocalNetwork) -> float:
    """Return the CPU time of all nodes, from clocks with a resolution of nanoseconds."""
    return sum(time.clock_gettime(~node.process.pid << 3 | 2) for node in network.nodes.values())


def read_loop_seconds(network: LocalNetwork) -> float:
    """Return the CPU time of the hubs' event loops, which run in their main threads."""
    paths = (Path(f"/proc/{node.process.pid}/schedstat") for node in network.nodes.values() if node.role == "hub")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def count_page_faults(network: LocalNetwork) -> int:
    """Return the minor page faults of all nodes: field 10 of proc_pid_stat(5)."""
    paths = (Path(f"/proc/{node.process.pid}/stat") for node in network.nodes.values())
    return sum(int(path.read_text().rpartition(")")[2].split()[7]) for path in paths)


def convert_to_milliseconds(seconds_by_name: dict[str, float]) -> dict[str, float]:
    return {name: 1000 * seconds for name, seconds in seconds_by_name.items()}


def measure_save(network: LocalNetwork, writer: Agent, reader: Agent, columns: dict) -> dict[str, float]:
    start_fault_count, start_loop_seconds = count_page_faults(network), read_loop_seconds(network)
    start_node_seconds, start_agent_seconds = read_cpu_seconds(network), time.process_time()
    start_time = time.perf_counter()
    receipt = writer.publish(columns, "task")
    figures = {"queued": time.perf_counter() - start_time}
    receipt.wait()
    figures |= {"saved": time.perf_counter() - start_time, "agent CPU": time.process_time() - start_agent_seconds}
    while not (segments := list(reader.pull())):
        time.sleep(0.001)
    figures["readable"] = time.perf_counter() - start_time
    if compute_digest(segments[0].arrays) != compute_digest(columns):
        raise SystemExit(f"Segment {receipt.segment_id} was delivered with another payload.")
    time.sleep(SETTLE_SECONDS)
    figures["node CPU"] = read_cpu_seconds(network) - start_node_seconds
    figures["hub loops"] = read_loop_seconds(network) - start_loop_seconds
    stages = dict(receipt.timings.seconds) if hasattr(receipt, "timings") else {}
    fault_count = count_page_faults(network) - start_fault_count
    return convert_to_milliseconds(figures) | {"page faults": fault_count} | convert_to_milliseconds(stages)


def main(volume_directory: Path, hub_count: int, *, has_regions: bool) -> None:
    base_port, reservation = reserve_ports()
    with reservation, tempfile.TemporaryDirectory(prefix="saves-") as directory:
        local_inventory = create_local_inventory(hub_count, SITE_COUNT, base_port)
        provision_network(Path(directory), create_regional_inventory(hub_count) if has_regions else local_inventory)
        with LocalNetwork(Path(directory)) as network:
            if has_regions:
                start_in_regions(network)
            network.start_nodes()
            kits = sorted(Path(directory).glob("site-*/agent.toml"))
            with Agent("writer", kits[0]) as writer, Agent("reader", kits[1]) as reader:
                for index, line in enumerate(sys.stdin):
                    payload, size = line.split()
                    columns = create_columns(payload, volume_directory, index, int(size))
                    print(json.dumps(measure_save(network, writer, reader, columns)), flush=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]), has_regions=sys.argv[3] == "True")
