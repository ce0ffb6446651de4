import stat

import pytest

from tests.harness import publish_saved
from tests.harness.access import invite_site, start_joined_site


@pytest.mark.usefixtures("group_writable_umask")
def test_group_can_write_to_no_directory_or_file_of_a_node(start_network):
    network = start_network(2, 1)
    start_joined_site(network, invite_site(network, "site-2"), "site-2")
    publish_saved(network.open_agent("writer", "site-2"))
    for node in network.nodes.values():
        node.stop()
    paths = {network.directory, *network.directory.rglob("*")} - {node.log_path for node in network.nodes.values()}
    assert not [path for path in paths if path.stat().st_mode & stat.S_IWGRP]
