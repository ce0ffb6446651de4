import uuid

import pytest

from tests.harness import Network


@pytest.fixture(scope="module")
def shared_network(tmp_path_factory):
    """One network for all tests of a module that inject no fault."""
    with Network(tmp_path_factory.mktemp("network"), hub_count=3, site_count=2) as network:
        network.start_nodes()
        yield network


@pytest.fixture
def unique_name():
    return uuid.uuid4().hex
