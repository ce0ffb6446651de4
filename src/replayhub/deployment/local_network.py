"""Runs the nodes of a provisioned directory as child processes of this one."""

import contextlib
import json
import os
import random
import socket
import subprocess
import sys
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Self

from replayhub.catalog.settings import HubMember, Settings
from replayhub.deployment.config import PARENT_PIPE_VARIABLE, NodeDirectory
from replayhub.deployment.provision import ADMIN_KIT_NAME
from replayhub.errors import ConfigurationError, ReplayHubError, UnavailableError, WaitTimeoutError
from replayhub.store.shared_memory import get_seal_path
from replayhub.transport.blocking import BlockingChannel
from replayhub.transport.kit import load_kit
from replayhub.transport.messages.status import GetStatus
from replayhub.transport.proxy_url import PROXY_VARIABLES

READY_TIMEOUT_SECONDS = 120.0
STOP_TIMEOUT_SECONDS = 15.0
PORT_BLOCK_SIZE = 256
PORT_RANGE = range(10_240, 32_768, PORT_BLOCK_SIZE)  # Below the ports that Linux gives to outgoing connections.


def reserve_ports() -> tuple[int, socket.socket]:
    """Return the first of PORT_BLOCK_SIZE - 1 free ports, and a socket that keeps other callers from choosing them."""
    for first_port in random.SystemRandom().sample(PORT_RANGE, len(PORT_RANGE)):
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            reservation = stack.enter_context(socket.create_server(("127.0.0.1", first_port)))
            for port in range(first_port + 1, first_port + PORT_BLOCK_SIZE):
                socket.create_server(("127.0.0.1", port)).close()
            stack.pop_all()
            return first_port + 1, reservation
    raise ConfigurationError(f"No {PORT_BLOCK_SIZE} consecutive ports are free on 127.0.0.1.")


class LocalNode:
    """One node's process. Its output is appended to `node.log` in its directory."""

    def __init__(self, config_path: Path) -> None:
        self.config_path = config_path
        self.directory = config_path.parent
        self.name = self.directory.name
        self.role = config_path.stem
        self.log_path = self.directory / "node.log"
        self.process: subprocess.Popen[bytes] | None = None

    @property
    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def start(self, *options: str, environment: Mapping[str, str] | None = None) -> None:
        variables = {name: value for name, value in os.environ.items() if name not in PROXY_VARIABLES}
        variables |= {PARENT_PIPE_VARIABLE: "1", **(environment or {})}
        command = [sys.executable, "-m", "replayhub", self.role, "serve", str(self.config_path), *options]
        with self.log_path.open("ab") as log_file:
            self.process = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=log_file, stderr=log_file, env=variables, process_group=0
            )

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.communicate()
            self.process = None

    def request_stop(self) -> None:
        if self.process:
            self.process.terminate()

    def stop(self) -> None:
        self.request_stop()
        if self.process:
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.process.wait(STOP_TIMEOUT_SECONDS)
        self.kill()

    def create_channel(self) -> BlockingChannel:
        """Return a channel with the operator's kit for a hub, and with the agents' kit for a site."""
        if self.role == "site":
            kit = load_kit(self.directory / "agent.toml")
            return BlockingChannel(kit, kit.get_site_url())
        identity = NodeDirectory(self.directory).load_identity()
        url = Settings(identity.settings).get_all(HubMember)[identity.name].url
        return BlockingChannel(load_kit(self.directory.parent / ADMIN_KIT_NAME), url)

    def check_running(self) -> None:
        if not self.is_running:
            last_line = "".join(self.log_path.read_text(errors="replace").splitlines()[-1:])
            with contextlib.suppress(ValueError):  # An error that prevents the start is plain text.
                last_line = json.loads(last_line)["message"]
            raise ReplayHubError(f"{self.name} has stopped. The end of {self.log_path}: {last_line}")

    def wait_until_ready(self, timeout_seconds: float = READY_TIMEOUT_SECONDS) -> None:
        channel, end_time, state = self.create_channel(), time.monotonic() + timeout_seconds, "unreachable"
        while time.monotonic() < end_time:
            self.check_running()
            with contextlib.suppress(UnavailableError):
                if not (status := channel.call(GetStatus())).is_catching_up:
                    return
                state = status.state
            time.sleep(0.05)
        raise WaitTimeoutError(f"{self.name} is still {state} after {timeout_seconds:g} s. See {self.log_path}.")


class LocalNetwork:
    """As a context manager, stops all nodes on exit. They also stop if this process dies."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        config_paths = [*sorted(directory.glob("*/hub.toml")), *sorted(directory.glob("*/site.toml"))]
        if not config_paths:
            raise ConfigurationError(f"{directory} has no node directories. Create them with 'replayhub init'.")
        self.nodes = {node.name: node for node in map(LocalNode, config_paths)}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_details: object) -> None:
        for role in ("site", "hub"):  # Q7: a stopping site leaves its seal at the hubs.
            nodes = [node for node in self.nodes.values() if node.role == role]
            for node in nodes:
                node.request_stop()
            for node in nodes:
                node.stop()
        for directory in (node.directory for node in self.nodes.values() if node.role == "site"):
            with contextlib.suppress(ConfigurationError, OSError):  # It would outlast a temporary network.
                get_seal_path(NodeDirectory(directory).load_identity().network_id, directory).unlink()

    def start_nodes(self) -> None:
        """Start every node that is not running, and wait until all are ready."""
        for node in self.nodes.values():
            if not node.is_running:
                node.start()
        for node in self.nodes.values():
            node.wait_until_ready()
