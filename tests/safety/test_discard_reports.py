"""A discard is acknowledged only if two hubs store it, and it outlasts the rebuilding of hubs."""

import shutil

import pytest

from replayhub.transport.messages.replication import GetSiteReport
from replayhub.transport.messages.safety import SetSchema
from tests.harness import wait_until
from tests.safety.test_outbox import discard_entries
from tests.safety.test_restored_site import publish_held


def test_discard_at_a_suspended_site_needs_a_prune(start_network):
    network = start_network(2, 1, use_proxy=True)
    site, segment_id = network.sites[0], publish_held(network)
    network.run_admin_cli("site", "suspend", site.name, "--reason", "consent withdrawn")
    result = discard_entries(network, "--all", expected_exit_code=1)
    assert result == {"discarded_ids": [segment_id], "needs_prune_ids": [segment_id]}
    assert site.find_segment_files(segment_id) == []


@pytest.mark.parametrize("is_site_running", [True, False])
def test_discard_survives_rebuilt_hubs_and_a_restore(start_network, is_site_running):
    network = start_network(2, 1, use_proxy=True)
    site, segment_id = network.sites[0], publish_held(network)
    site.pause()
    backup_path = shutil.copytree(site.data_path, network.directory / "backup")
    site.resume()
    discard_entries(network, segment_id, expected_exit_code=0)
    if not is_site_running:
        site.kill()

    for hub in network.hubs if is_site_running else network.hubs[:1]:
        hub.wipe_data()
        hub.restart("--rebuild")
        if is_site_running:
            wait_until(lambda hub=hub: list_reported_discards(network, hub))
    site.restore_data(backup_path)
    network.hubs[0].channel.call(SetSchema("liver", {}))
    site.restart()

    wait_until(lambda: site.get_status().outbox_count == 0)
    assert not any(node.find_segment_files(segment_id) for node in network.nodes.values())


def list_reported_discards(network, hub):
    report = network.create_site_channel(network.sites[0], hub).call(GetSiteReport())
    return report.discards if report else []
