import contextlib
import os
import tempfile
import uuid
from pathlib import Path

import pytest

from tests.harness import Network
from tests.harness.blocking_world import BlockingWorld


@pytest.fixture
def create_network(tmp_path):
    """Return a function that takes the arguments of `Network`, except `directory`, and starts no node."""
    networks = []
    with contextlib.ExitStack() as stack:

        def create_network(*arguments, **options):
            networks.append(stack.enter_context(Network(tmp_path / f"network-{len(networks)}", *arguments, **options)))
            return networks[-1]

        yield create_network


@pytest.fixture
def start_network(create_network):
    """Like `create_network`, and the function returns once every node is ready and reaches every hub."""

    def start_network(*arguments, **options):
        network = create_network(*arguments, **options)
        network.start_nodes()
        network.wait_until_connected()
        return network

    return start_network


@pytest.fixture(scope="module")
def shared_network(tmp_path_factory):
    """One network for all tests of a module that inject no fault."""
    with Network(tmp_path_factory.mktemp("network"), hub_count=3, site_count=2) as network:
        network.start_nodes()
        network.wait_until_connected()
        yield network


@pytest.fixture
def unique_name():
    return uuid.uuid4().hex


@pytest.fixture
def world(request, monkeypatch):
    """A ready `BlockingWorld`. An indirect parameter sets its hub count, which is 3 by default."""
    with (
        tempfile.TemporaryDirectory(prefix="replayhub-simulation-", dir="/dev/shm") as directory,
        contextlib.closing(BlockingWorld(Path(directory), monkeypatch, getattr(request, "param", 3))) as world,
    ):
        world.run_coroutine(world.start_machines())
        yield world


@pytest.fixture
def group_writable_umask():
    previous_umask = os.umask(0o002)
    yield
    os.umask(previous_umask)
