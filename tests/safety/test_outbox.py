import json
import shutil

import pytest

from replayhub import NotFoundError
from replayhub.cli.outbox import DISCARD_BATCH_SIZE
from replayhub.site.outbox.listing import PAGE_ENTRY_COUNT
from replayhub.transport.messages.replication import GetSiteReport
from replayhub.transport.messages.safety import ListOutbox, SetSchema
from tests.harness import create_arrays, publish_saved, run_cli, wait_until
from tests.safety.test_schemas import COLUMNS, count_uploads, create_forbidden_arrays


def discard_entries(network, *arguments, expected_exit_code):
    options = "--yes", "--json", "--kit", network.get_agent_kit()
    return json.loads(run_cli("outbox", "discard", *arguments, *options, expected_exit_code=expected_exit_code).stdout)


@pytest.mark.parametrize("restarts", [False, True])
def test_an_unsent_entry_needs_a_prune_only_after_a_restart(start_network, restarts):
    network = start_network(2, 1, use_proxy=True)
    site, agent = network.sites[0], network.open_agent("writer")
    network.isolate_site()
    receipt = agent.publish(create_forbidden_arrays(), "liver")
    network.hubs[0].channel.call(SetSchema("liver", COLUMNS))
    if restarts:
        site.kill()
        site.start()
    network.heal_links()
    wait_until(lambda: (status := site.get_status()).held_count == 1 and all(link.is_up for link in status.links))
    unconfirmed = run_cli("outbox", "discard", "--all", "--kit", network.get_agent_kit(), expected_exit_code=1)
    assert "--yes" in unconfirmed.stderr
    arguments = ["--task", "spleen", "--yes", "--kit", network.get_agent_kit()]
    assert "--task spleen" in run_cli("outbox", "discard", *arguments, expected_exit_code=1).stderr

    result = discard_entries(network, "--held", expected_exit_code=int(restarts))
    assert result == {"discarded_ids": [receipt.segment_id], "needs_prune_ids": [receipt.segment_id] * restarts}
    with pytest.raises(NotFoundError, match="discarded"):
        receipt.wait()
    assert count_uploads(network) == 0
    network.hubs[0].channel.call(SetSchema("liver", {}))
    site.restart()
    network.wait_until_listed(publish_saved(agent))
    assert site.find_segment_files(receipt.segment_id) == []


def test_saved_and_partly_sent_segments_need_a_prune(start_network):
    network = start_network(2, 1, use_proxy=True)
    agent, arrays = network.open_agent("writer"), create_arrays(20_000_000)
    (saved_id,) = publish_saved(agent)
    network.throttle_links(network.sites, network.hubs, 100_000)
    sent_id = agent.publish(arrays, "liver").segment_id
    wait_until(lambda: any(hub.list_temporary_files() for hub in network.hubs))
    result = discard_entries(network, saved_id, sent_id, expected_exit_code=1)
    assert result == {"discarded_ids": [sent_id], "needs_prune_ids": sorted([saved_id, sent_id])}

    network.heal_links()
    agent.publish(arrays, "liver").wait()


def test_restored_outbox_omits_only_what_was_discarded_after_the_backup(start_network):
    network = start_network(2, 1, use_proxy=True)
    site, agent, arrays = network.sites[0], network.open_agent("writer"), create_arrays()
    network.isolate_site()
    discard_entries(network, agent.publish(arrays, "liver").segment_id, expected_exit_code=1)
    republished_id = agent.publish(arrays, "liver").segment_id
    discarded_id = agent.publish(create_arrays(), "liver").segment_id
    site.pause()  # After a restart without hubs, the site would only hold the file.
    backup_path = shutil.copytree(site.data_path, network.directory / "backup")
    site.resume()
    discard_entries(network, discarded_id, expected_exit_code=1)
    network.hubs[1].kill()  # The remaining hub takes the site's report, but cannot save a segment.
    network.heal_links()
    channel = network.create_site_channel(site, network.hubs[0])
    wait_until(lambda: (report := channel.call(GetSiteReport())) and len(report.discards) == 2)

    site.restore_data(backup_path)
    network.hubs[1].restart()
    site.restart()

    wait_until(lambda: site.get_status().outbox_count == 0)
    network.wait_until_listed([republished_id])
    assert not any(node.find_segment_files(discarded_id) for node in network.nodes.values())


def test_listing_says_why_an_entry_is_queued(start_network):
    network = start_network(2, 1, use_proxy=True)

    def get_reason():
        return network.sites[0].channel.call(ListOutbox()).segments[0].delay_reason

    network.hubs[1].kill()
    network.open_agent("writer").publish(create_arrays(20_000_000), "liver")
    wait_until(lambda: "hub-1 reaches no second hub. hub-2: Cannot reach" in get_reason())
    network.throttle_links(network.sites, network.hubs, 100_000)
    network.hubs[1].restart()
    wait_until(lambda: get_reason().startswith("Uploading."))


def test_listing_spans_pages(start_network):
    network = start_network(2, 1, use_proxy=True)
    agent = network.open_agent("writer")
    network.isolate_site()
    expected_ids = sorted(agent.publish(create_arrays(), "liver").segment_id for _ in range(PAGE_ENTRY_COUNT + 1))
    table, reasons = run_cli("outbox", "list", "--kit", network.get_agent_kit()).stdout.split("\n\n")
    assert sorted(line.split()[0] for line in table.splitlines()[1:]) == expected_ids
    assert "No hub can save it. hub-1: Cannot reach" in reasons
    result = discard_entries(network, "--agent", "writer", expected_exit_code=1)
    assert result == {"discarded_ids": expected_ids, "needs_prune_ids": expected_ids}
    assert network.sites[0].get_status().outbox_bytes == 0


def test_several_batches_of_unsent_entries_need_no_prune(start_network):
    network = start_network(2, 1, use_proxy=True)
    site, agent, entry_count = network.sites[0], network.open_agent("writer"), DISCARD_BATCH_SIZE + 1
    network.isolate_site()
    expected_ids = sorted(agent.publish(create_forbidden_arrays(), "liver").segment_id for _ in range(entry_count))
    network.hubs[0].channel.call(SetSchema("liver", COLUMNS))
    network.heal_links()
    wait_until(lambda: site.get_status().held_count == entry_count)
    wait_until(lambda: all(link.is_up for link in site.get_status().links))
    result = discard_entries(network, "--agent", "writer", expected_exit_code=0)
    assert result == {"discarded_ids": expected_ids, "needs_prune_ids": []}
