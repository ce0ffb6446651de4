"""Times the Python API, the command line and curl against a running network, and checks every result."""

import os
import secrets
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import msgspec
import numpy as np

from benchmarks.peers.hubs import TASK
from benchmarks.scale.network import ScaleNetwork, require, wait_until
from benchmarks.transfers.load import create_object
from benchmarks.transfers.table import Figures
from replayhub import Agent
from replayhub.deployment.config import NodeDirectory
from replayhub.deployment.provision import ADMIN_KIT_NAME
from replayhub.segment.encoding import decode_arrays
from replayhub.transport.kit import load_kit
from replayhub.transport.messages.base import SEGMENTS_PATH

T = TypeVar("T")


class Timer:
    def __init__(self) -> None:
        self.milliseconds: Figures = {}

    def _time_command(self, name: str, *arguments: str | Path) -> bytes:
        command = [sys.executable, "-m", "replayhub", name, *arguments]
        return self._time_call(f"CLI {name}", lambda: subprocess.check_output(command))

    def _time_call(self, name: str, function: Callable[[], T]) -> T:
        start_time = time.monotonic()
        result = function()
        self.milliseconds[name] = 1000 * (time.monotonic() - start_time)
        return result


class CallTimer(Timer):
    """Publishes at site-1 and pulls at site-2."""

    def __init__(self, network: ScaleNetwork) -> None:
        super().__init__()
        self._network = network
        self._admin_kit = network.directory / ADMIN_KIT_NAME
        self._source, self._target = (site.directory for site in network.list_nodes("site"))
        for directory in (self._source, self._target):
            remote_kit = msgspec.structs.replace(load_kit(directory / "agent.toml"), memory_map=False)
            (directory / "remote.toml").write_bytes(msgspec.toml.encode(remote_kit))

    def measure_segment_calls(self, size: int) -> Figures:
        segment_ids = [
            self._measure_agent("", "agent.toml", *create_object(size)),
            self._measure_agent("remote ", "remote.toml", *create_object(size)),
        ]
        for measure_file in (self._measure_commands, self._measure_curl):
            segment_id, data = create_object(size)
            with tempfile.TemporaryDirectory() as directory:
                (path := Path(directory, "input.safetensors")).write_bytes(data)
                os.sync()
                measure_file(segment_id, path)
            segment_ids.append(segment_id)
        self._time_command("prune", "--kit", self._admin_kit, "--yes", "--reason=benchmark", *segment_ids)
        return self.milliseconds

    def measure_catalog_calls(self, segment_count: int, has_payloads: bool) -> Figures:
        self._time_command("--version")
        self._time_command("--help")
        self._time_command("status", "--kit", self._admin_kit)
        lines = self._time_command("list", "--kit", self._admin_kit)
        with self._open_agent(self._target / "agent.toml") as agent:
            listed_count = self._time_call("list_available", lambda: sum(1 for _ in agent.list_available()))
            require(listed_count == lines.count(b"\n") == segment_count, f"listings of {segment_count} segments")
            require(not self._time_call("empty pull", lambda: list(agent.pull())), "an empty pull")
            state = self._time_call("state_dict", agent.state_dict)
            self._time_call("load_state_dict", lambda: agent.load_state_dict(state))
            self._time_call("list_pruned", lambda: list(agent.list_pruned()))
            if has_payloads:
                self._time_command("verify", "--kit", self._admin_kit)
                for name in ("first sample_segments(8)", "sample_segments(8)"):  # A site builds its index once.
                    self._time_call(name, lambda: agent.create_reader().sample_segments(8))
        return self.milliseconds

    def _measure_agent(self, prefix: str, kit_name: str, segment_id: str, data: bytes) -> str:
        arrays = decode_arrays(data)
        with self._open_agent(self._source / kit_name) as producer, self._open_agent(self._target / kit_name) as agent:
            receipt = self._time_call(f"{prefix}publish", lambda: producer.publish(arrays, TASK))
            self._time_call("wait", receipt.wait)
            self._time_call("flush", producer.flush)
            self._wait_until_prefetched(segment_id)
            (pulled,) = self._time_call(f"{prefix}pull", lambda: [segment.arrays for segment in agent.pull()])
            self._time_call("commit", agent.commit)
            require(np.array_equal(pulled["payload"], arrays["payload"]), "the published array")
        return segment_id

    def _measure_commands(self, segment_id: str, path: Path) -> None:
        with self._open_agent(self._target / "agent.toml") as agent:
            pull_options = ["--kit", self._target / "agent.toml", "--agent", agent.name, "--output", path.parent]
        self._time_command("publish", "--kit", self._source / "agent.toml", "--agent=shell", "--task", TASK, path)
        self._wait_until_prefetched(segment_id)
        self._time_command("pull", *pull_options)
        require(path.with_stem(segment_id).read_bytes() == path.read_bytes(), "the published file")

    def _measure_curl(self, segment_id: str, path: Path) -> None:
        kit, output_path = load_kit(self._source / "agent.toml"), path.with_stem("output")
        (ca_path := path.with_name("ca.pem")).write_text(kit.ca_certificate)
        command = ["curl", "--silent", "--fail", "--noproxy", "*", "--cacert", ca_path]
        command += ["--oauth2-bearer", kit.token, f"{kit.urls[self._source.name]}{SEGMENTS_PATH}{segment_id}"]
        self._time_call("curl PUT", lambda: subprocess.check_output([*command, "--upload-file", path]))
        self._wait_until_prefetched(segment_id)
        self._time_call("curl GET", lambda: subprocess.check_output([*command, "--output", output_path]))
        require(output_path.read_bytes() == path.read_bytes(), "the uploaded file")

    def _wait_until_prefetched(self, segment_id: str) -> None:
        cache_path = NodeDirectory(self._target).data_path / "cache"
        wait_until(lambda: any(cache_path.glob(f"??/{segment_id}*")), "a prefetched segment")

    def _open_agent(self, kit_path: Path) -> Agent:
        return self._time_call("Agent()", lambda: Agent(f"agent-{secrets.token_hex(4)}", kit_path, start="now"))
