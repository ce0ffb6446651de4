"""`python -m benchmarks.interfaces.pacing`: times the calls with which a learner keeps its own pace, and exports."""

import json
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import click
import numpy as np

from benchmarks.interfaces.calls import Timer
from benchmarks.scale.network import require, wait_until
from benchmarks.transfers.table import Figures, print_table, runs_option
from replayhub import Agent, Publisher, ReplayBuffer, Sample
from replayhub.adapters.torch import ReplayDataset
from replayhub.deployment.inventory import create_local_inventory
from replayhub.deployment.local_network import LocalNetwork, reserve_ports
from replayhub.deployment.provision import provision_network
from replayhub.transport.kit import load_kit

TASKS = ("liver", "spleen")
EPISODE_ROW_COUNT = 50
# The segment count, the rows of a segment, and the bytes of an observation.
HISTORIES = {"10 of 2 kB": (10, 50, 16), "2,000 of 2 kB": (2000, 50, 16), "10 of 40 MB": (10, 10_000, 2000)}


def create_transitions(row_count: int, observation_bytes: int) -> dict[str, Any]:
    observations = np.random.default_rng().integers(256, size=(row_count + 1, observation_bytes), dtype=np.uint8)
    return {
        "observation": observations[:-1],
        "next_observation": observations[1:],
        "action": np.zeros(row_count, np.uint8),
        "reward": np.zeros(row_count, np.float32),
        "done": np.arange(1, row_count + 1) % EPISODE_ROW_COUNT == 0,
    }


class PacingTimer(Timer):
    """Publishes at site-1, and learns at site-2 once that has downloaded the history."""

    def __init__(self, directory: Path, segment_count: int, row_count: int, observation_bytes: int) -> None:
        super().__init__()
        self._directory, self._kit_path = directory, directory / "site-2" / "agent.toml"
        self._segment_count, self._shape = segment_count, (row_count, observation_bytes)
        self._publisher = Publisher("actor", directory / "site-1" / "agent.toml")

    def measure_calls(self) -> Figures:
        count, arrays = self._segment_count, create_transitions(*self._shape)
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(self._publish_segment, range(1, count)))
        self._publisher.flush(600)
        self._time_call("Publisher.publish", lambda: self._publisher.publish(arrays, TASKS[0]))
        self._time_call("Publisher.flush", self._publisher.flush)
        agent = Agent("reader", self._kit_path)
        wait_until(lambda: agent.get_backlog().count == count, "a complete mirror")
        require(sum(1 for _ in agent.pull()) == count, "the whole history")
        self._measure_python()
        self._measure_commands()
        self._measure_http()
        self._measure_wait(agent)
        return self.milliseconds

    def _publish_segment(self, index: int) -> None:
        self._publisher.publish(create_transitions(*self._shape), TASKS[index % len(TASKS)])

    def _measure_python(self) -> None:
        agent, buffer = Agent("python", self._kit_path), ReplayBuffer(10**9, directory=self._directory / "buffer")
        backlog = self._time_call("get_backlog", agent.get_backlog)
        sampler = self._time_call(
            "Agent(start=Sample)", lambda: Agent("new", self._kit_path, Sample(backlog.size // 2))
        )
        require(0 < sampler.get_backlog().size <= backlog.size // 2, "a sample within max_bytes")
        self._time_call("newest pull, first segment", lambda: next(agent.pull(max_seconds=60, order="newest")))
        require(self._time_call("skip_backlog", lambda: agent.skip_backlog(1)) == backlog.count - 3, "two kept")
        for name, options in [("pull()", {}), ("newest pull", {"max_seconds": 600, "order": "newest"})]:
            agent.rewind()
            segments = self._time_call(f"{name}, all", lambda: list(agent.pull(sites="site-1", **options)))  # noqa: B023
            require(len(segments) == backlog.count, "the whole history")
        for segment in segments:
            buffer.add_segment(segment)
        for name in ("first sample_sequences", "sample_sequences"):
            self._time_call(name, lambda: buffer.sample_sequences(64, 4, padding="repeat"))
        for name in ("first state_dict", "state_dict"):
            self._time_call(name, buffer.state_dict)
        dataset = ReplayDataset(agent.create_reader(), 64, 300, sequence_length=4, padding="repeat")
        batches = iter(dataset)
        self._time_call("ReplayDataset, first batch", lambda: next(batches))
        require(self._time_call("ReplayDataset, 299 more", lambda: sum(1 for _ in batches)) == 299, "all batches")

    def _measure_commands(self) -> None:
        kit_options, output_directory = ("--kit", self._kit_path), self._directory / "pulled"
        pull_options = "--agent=shell", "--order=newest", "--limit=1", "--max-time=60s", "--output", output_directory
        self._time_command("pull", *kit_options, *pull_options)
        output = self._time_command("agent", "skip", "shell", "--keep-newest=1", "--yes", "--json", *kit_options)
        require(json.loads(output)["skipped_count"] == self._segment_count - 3, "two kept")
        for name in ("parquet", "minari"):
            options = "--format", name, "--output", self._directory / name, "--json"
            output = self._time_command("export", *kit_options, *options)
            require(json.loads(output)["segment_count"] == self._segment_count, "a complete export")
            self.milliseconds[f"CLI export {name}"] = self.milliseconds.pop("CLI export")

    def _measure_http(self) -> None:
        def send_message(name: str, **fields: object) -> Any:
            body = json.dumps({"agent": "http", "session": "session"} | fields)
            arguments = [*command, f"{kit.get_site_url()}/v1/{name}", "--data", body]
            return json.loads(self._time_call(f"curl {name}", lambda: subprocess.check_output(arguments)))

        kit, ca_path = load_kit(self._kit_path), self._directory / "site-ca.pem"
        ca_path.write_text(kit.ca_certificate)
        command = [
            "curl",
            "--silent",
            "--fail",
            "--noproxy",
            "*",
            "--cacert",
            str(ca_path),
            "--oauth2-bearer",
            kit.token,
        ]
        send_message("open-agent", start={"max_bytes": 10**12, "seed": 1})
        require(send_message("get-backlog", batch_number=1)["count"] == self._segment_count, "the whole backlog")
        send_message("pull", pull_number=1, batch_number=1, order="newest", limit=1, max_seconds=60, wait_seconds=30)
        result = send_message("skip-backlog", pull_number=2, batch_number=2, keep_newest=1)
        require(result["count"] == self._segment_count - 3, "two kept")

    def _measure_wait(self, agent: Agent) -> None:
        (publication := threading.Timer(0.5, self._publish_segment, [0])).start()
        segment = next(agent.pull(wait_seconds=60))
        self.milliseconds["waiting pull, from Segment.time"] = 1000 * (time.time() - segment.time)
        publication.join()


@click.command()
@runs_option
def main(run_count: int) -> None:
    """Print the milliseconds of each call for three histories, in a new network of 2 hubs and 2 sites."""
    rows: dict[str, list[Figures]] = defaultdict(list)
    for column, history in list(HISTORIES.items()) * run_count:
        base_port, reservation = reserve_ports()
        with reservation, tempfile.TemporaryDirectory() as directory:
            provision_network(Path(directory), create_local_inventory(2, 2, base_port))
            with LocalNetwork(Path(directory)) as network:
                network.start_nodes()
                for name, value in PacingTimer(Path(directory), *history).measure_calls().items():
                    rows[name].append({column: value})
    print_table(rows)


if __name__ == "__main__":
    main()
