"""What a site's operator has withdrawn stays withdrawn when the site is restored from an earlier backup."""

import json
import shutil

import numpy as np
import pytest

from replayhub.deployment.config import NodeDirectory
from replayhub.errors import AuthenticationError, ConfigurationError, UnavailableError
from replayhub.site.outbox.entry import OutboxEntry
from replayhub.transport.messages.replication import GetSiteReport
from replayhub.transport.messages.safety import DiscardOutbox, SetSchema
from tests.harness import create_arrays, create_segment, publish_saved, run_cli, upload_segment, wait_until
from tests.harness.https import send_request
from tests.harness.scripted_world import run_script
from tests.safety.test_outbox import discard_entries
from tests.safety.test_schemas import COLUMNS, create_forbidden_arrays


@pytest.mark.parametrize("stopped_hub_count", [1, 2])
def test_discard_that_fewer_than_two_hubs_store_needs_a_prune(start_network, stopped_hub_count):
    network = start_network(2, 1, use_proxy=True)
    segment_id = publish_held(network)
    for hub in network.hubs[:stopped_hub_count]:
        hub.kill()
    result = discard_entries(network, segment_id, expected_exit_code=1)
    assert result == {"discarded_ids": [segment_id], "needs_prune_ids": [segment_id]}
    assert network.sites[0].find_segment_files(segment_id) == []


def test_acknowledged_discard_survives_the_immediate_loss_of_the_disk(start_network):
    network = start_network(2, 1, use_proxy=True)
    site, segment_id = network.sites[0], publish_held(network)
    site.pause()  # As a file system snapshot would. After a restart, every entry needs a prune.
    backup_path = shutil.copytree(site.data_path, network.directory / "backup")
    site.resume()
    discard_entries(network, segment_id, expected_exit_code=0)
    site.restore_data(backup_path)
    network.hubs[0].channel.call(SetSchema("liver", {}))
    site.restart()
    wait_until(lambda: site.get_status().outbox_count == 0)
    assert not any(node.find_segment_files(segment_id) for node in network.nodes.values())


def test_full_discard_list_forgets_nothing(monkeypatch):
    monkeypatch.setattr("replayhub.site.outbox.discards.MAX_DISCARD_COUNT", 1)

    async def discard_twice(world):
        site, uploads = world.sites[0], [world.create_upload(index) for index in range(2)]
        channel = world.create_channel(site)
        world.partition_machines([site])
        await world.wait_until(lambda: not site.node.links.list_reachable())
        for upload in uploads:
            # Without a file, because the simulator reports every deletion of an unsaved segment.
            site.node.outbox.entries[upload.id] = OutboxEntry(upload, 0.0)
            assert (await channel.call(DiscardOutbox([upload.id]))).discarded_ids == [upload.id]
        assert [discard.id_prefix for discard in site.node.discarder.list_discards()] == [uploads[0].id[:16]]

    run_script(discard_twice)


def publish_held(network):
    """Return the ID of a segment that stays in the outbox of a site that reaches every hub."""
    site, agent = network.sites[0], network.open_agent("writer")
    network.isolate_site()
    segment_id = agent.publish(create_forbidden_arrays(), "liver").segment_id
    network.hubs[0].channel.call(SetSchema("liver", COLUMNS))
    network.heal_links()
    wait_until(lambda: (status := site.get_status()).held_count and all(link.is_up for link in status.links))
    return segment_id


def test_restore_does_not_reactivate_a_reissued_agent_kit(start_network):
    network = start_network(2, 1)
    site, directory = network.sites[0], NodeDirectory(network.sites[0].directory)
    publish_saved(network.open_agent("writer"))
    backup_path = site.back_up_data()
    credentials = {path: path.read_bytes() for path in (directory.agent_kit_path, directory.agent_token_hash_path)}
    run_cli("kit", "reissue", "--yes", "--kit", directory.agent_kit_path)
    wait_until(lambda: get_authentication_error(network) is None)
    channel = network.create_site_channel(site, network.hubs[0])
    wait_until(lambda: (report := channel.call(GetSiteReport())) and len(report.status.agents) == 2)

    site.restore_data(backup_path)
    for path, content in credentials.items():
        path.write_bytes(content)
    site.start()

    assert "kit reissue" in wait_until(lambda: get_authentication_error(network))
    run_cli("kit", "reissue", "--yes", "--kit", directory.agent_kit_path)
    wait_until(lambda: get_authentication_error(network) is None)
    network.open_agent("writer").publish(create_arrays(), "liver").wait()


def test_recovering_site_accepts_writes_only_with_a_new_token(start_network):
    network = start_network(2, 1, use_proxy=True)
    site, segment = network.sites[0], create_segment()
    network.isolate_site()
    queued_id = network.open_agent("writer").publish(create_arrays(), "liver").segment_id
    site.stop()
    site.restore_data(site.back_up_data())
    site.start()
    wait_until(lambda: site.get_status().state == "recovering")

    with pytest.raises(UnavailableError, match="kit reissue"):
        upload_segment(site.channel, segment)
    with pytest.raises(UnavailableError, match="kit reissue"):
        site.channel.call(DiscardOutbox([queued_id]))
    assert site.get_status().outbox_count == 1

    site.reissue_agent_kit()
    assert upload_segment(site.channel, segment) == "queued"
    assert site.channel.call(DiscardOutbox([queued_id])).discarded_ids == [queued_id]


def test_running_agent_publishes_with_its_token_after_recovery(start_network):
    network = start_network(2, 1, use_proxy=True)
    site, agent = network.sites[0], network.open_agent("writer")
    site.wipe_data()
    network.partition_nodes([site])
    site.start("--rebuild")
    wait_until(lambda: site.get_status().state == "recovering")
    with pytest.raises(UnavailableError, match="kit reissue"):
        upload_segment(site.channel, create_segment())

    network.heal_links()
    publish_saved(agent)


def test_publish_command_prints_what_a_recovering_site_queued(start_network, tmp_path):
    network = start_network(2, 1, use_proxy=True)
    site, path = network.sites[0], tmp_path / "segment.npz"
    site.wipe_data()
    network.partition_nodes([site])
    site.start("--rebuild")
    site.reissue_agent_kit()
    np.savez(path, **create_arrays())
    options = "--task=liver", "--agent=writer", "--timeout=1s", "--json", "--kit", network.get_agent_kit()
    result = json.loads(run_cli("publish", path, *options, expected_exit_code=1).stdout)
    assert result["status"] == "queued"
    assert site.find_segment_files(result["id"])


def test_token_that_is_replaced_during_a_request_discards_nothing(start_network):
    network = start_network(2, 1, use_proxy=True)
    site, segment_id = network.sites[0], publish_held(network)
    body = json.dumps({"ids": [segment_id]}).encode()

    def generate_body():
        yield body[:1]
        site.reissue_agent_kit()
        yield body[1:]

    headers = {"content-length": len(body), "content-type": "application/json"}
    assert send_request(site.channel, "POST", "/v1/discard-outbox", generate_body(), headers).status == 401
    assert site.find_segment_files(segment_id)


def get_authentication_error(network):
    try:
        network.open_agent("learner")
    except AuthenticationError as error:
        return str(error)
    return None


def test_truncated_token_hash_file_is_refused_and_a_reissue_repairs_it(start_network):
    network = start_network(2, 1)
    directory = NodeDirectory(network.sites[0].directory)
    directory.agent_token_hash_path.write_text("")
    with pytest.raises(ConfigurationError, match="kit reissue"):
        directory.load_agent_token_hash()
    run_cli("kit", "reissue", "--yes", "--kit", directory.agent_kit_path)
    wait_until(lambda: get_authentication_error(network) is None)


def test_recovering_site_holds_a_selection_with_a_task_that_it_cannot_check(start_network):
    network = start_network(2, 1, use_proxy=True)
    site, agent = network.sites[0], network.open_agent("writer")
    network.isolate_site()
    selected, kept = (agent.publish(create_arrays(), task) for task in ("liver", "spleen"))
    site.stop()
    site.restore_data(site.back_up_data())
    site.start()
    wait_until(lambda: site.get_status().state == "recovering")

    options = "--task=liver", "--task=kidney", "--yes", "--timeout=1s", "--kit", network.get_agent_kit()
    run_cli("outbox", "discard", *options, expected_exit_code=1)

    network.heal_links()
    kept.wait()
    publish_saved(agent)
    assert selected.status == "queued"
