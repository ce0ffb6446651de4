"""A recall does not succeed while an absent hub can still list an upload of the recalled site."""

import pytest

from replayhub.transport.messages.base import Upload
from tests.harness import create_segment, wait_until


@pytest.fixture
def network_with_absent_holder(start_network):
    """Return a network whose only stopped hub has the only copy of an interrupted upload of site-1."""
    network, segment = start_network(3, 1), create_segment()
    holder, *peers = network.hubs
    for hub in peers:
        hub.kill()
    upload = Upload(segment.id, segment.size, "writer", "site-1", is_replica=True)
    network.create_site_channel(peers[0], holder).put_segment(upload, segment.buffers)
    holder.kill()
    for hub in peers:
        hub.start()
    wait_until(lambda: all(hub.get_status().state == "ready" for hub in peers))
    return network


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="RS5: the check assumes two copies of an unlisted upload")
def test_recall_fails_while_the_only_holder_of_an_unlisted_upload_is_down(network_with_absent_holder):
    network = network_with_absent_holder
    result = network.run_admin_cli("prune", "--site=site-1", "--dry-run", expected_exit_code=None)
    assert result.returncode == 1
    # On a busy host, a running hub that answers late also causes status 1.
    assert [hub for hub in network.hubs if hub.name in result.stderr] == network.hubs[:1]
