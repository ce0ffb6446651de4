"""Hubs join and leave a network under load (R13)."""

import contextlib

from replayhub.transport.messages.admin import LookUpSegments
from tests.harness import get_sorted_ids, publish_saved, wait_until
from tests.harness.background import repeat_in_background


@contextlib.contextmanager
def run_load(network):
    """Publish and pull during the block, then check the deliveries. Yields the growing list of saved IDs."""
    producer, learner = network.open_agent("producer"), network.open_agent("learner", "site-2")
    saved_ids, segments = publish_saved(producer, 40), []

    def run_round():
        saved_ids.extend(publish_saved(producer))
        segments.extend(learner.pull())
        learner.commit()

    with repeat_in_background(run_round):
        yield saved_ids
    network.wait_until_listed(saved_ids)
    assert get_sorted_ids([*segments, *learner.pull()]) == sorted(saved_ids)
    network.wait_until_settled(saved_ids)


def add_hub(network, name):
    network.run_admin_cli("hub", "add", name, "--address", network.allocate_address())
    hub = network.register_node(network.directory / name / "hub.toml")
    hub.restart()
    return hub


def wait_until_sites_link_to(network, hubs):
    expected_links = {hub.name: True for hub in hubs}
    for site in network.sites:
        wait_until(lambda site=site: {link.name: link.is_up for link in site.get_status().links} == expected_links)


def test_every_hub_is_replaced_under_load(start_network):
    network = start_network(2, 2)
    original_hubs = network.hubs
    with run_load(network):
        new_hubs = [add_hub(network, name) for name in ("hub-3", "hub-4")]
        for hub in original_hubs:
            network.run_admin_cli("hub", "remove", hub.name, "--yes")
            hub.wipe_data()
        wait_until_sites_link_to(network, new_hubs)
    network.wait_until_verified()


def test_dead_hub_is_removed_under_load(start_network):
    network = start_network(3, 2)
    with run_load(network):
        network.hubs[0].wipe_data()
        network.run_admin_cli("hub", "remove", "hub-1", "--dead", "--yes")
        wait_until_sites_link_to(network, network.hubs[1:])


def test_removing_a_dead_hub_ends_a_recovery(start_network):
    network = start_network(3, 1)
    recovering_hub, _, dead_hub = network.hubs
    dead_hub.kill()
    segment_ids = publish_saved(network.open_agent("producer"), 10)
    recovering_hub.wipe_data()
    recovering_hub.start("--rebuild")
    wait_until(lambda: recovering_hub.get_status().waiting_for == [dead_hub.name])

    arguments = "hub", "remove", dead_hub.name, "--dead", "--yes"
    assert recovering_hub.name in network.run_admin_cli(*arguments, expected_exit_code=1).stderr
    network.run_admin_cli(*arguments, "--abandon-last-copies")

    network.wait_until_listed(segment_ids)
    network.wait_until_settled(segment_ids)


def test_check_stop_refuses_a_hub_with_the_last_reachable_copy(start_network):
    network = start_network(3, 2)
    with run_load(network) as saved_ids:
        network.run_admin_cli("hub", "check-stop", "hub-1")
    assert network.hubs[:2] in map(network.list_holders, saved_ids)

    network.hubs[1].kill()
    network.run_admin_cli("hub", "check-stop", "hub-1", expected_exit_code=1)


def test_new_hub_receives_segments_but_not_pruned_ones(start_network):
    network = start_network(2, 1)
    agent = network.open_agent("producer")
    kept_ids, pruned_ids = publish_saved(agent, 20), publish_saved(agent, 10, "recalled")
    network.wait_until_listed(kept_ids + pruned_ids)
    network.run_admin_cli("prune", "--task", "recalled", "--reason", "wrong labels", "--expect-count", 10)

    hub = add_hub(network, "hub-3")

    assert hub.list_segment_ids() == sorted(kept_ids)
    assert sorted(hub.channel.call(LookUpSegments(pruned_ids)).pruned_ids) == sorted(pruned_ids)
    wait_until(lambda: hub.get_status().replica_count)
    network.wait_until_settled(kept_ids)
    assert not any(map(hub.find_segment_files, pruned_ids))
