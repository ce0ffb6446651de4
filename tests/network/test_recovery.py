"""P2: hubs recover from lost, old and damaged disks."""

from tests.harness import compute_sorted_hashes, publish_saved, run_cli, wait_until


def test_wiping_every_hub_in_turn_loses_nothing(start_network):
    network = start_network(4, 1)
    segment_ids = publish_saved(network.open_agent("producer"), 60)
    network.sites[0].wipe_data()

    for hub in network.hubs:
        hub.wipe_data()
        hub.restart("--rebuild")
        network.wait_until_verified()

    network.sites[0].restart("--rebuild")
    assert compute_sorted_hashes(network.open_agent("learner").pull()) == sorted(segment_ids)
    network.wait_until_settled(segment_ids)


def test_missing_data_directory_needs_rebuild(create_network):
    network = create_network(2, 1)
    for node in network.hubs[0], network.sites[0]:
        node.wipe_data()
        assert "--rebuild" in run_cli(node.role, "serve", node.config_path, expected_exit_code=1).stderr
        assert not node.data_path.exists()


def test_restored_hub_lists_what_a_majority_has_and_recovers_until_it_has_synced_with_every_member(start_network):
    network = start_network(4, 1, use_proxy=True)
    restored_hub, partner = network.hubs[:2]
    agent = network.open_agent("producer")
    segment_ids = publish_saved(agent, 5)
    network.wait_until_listed(earlier_ids := sorted(segment_ids))
    backup_path = restored_hub.back_up_data()
    network.partition_nodes(network.hubs[2:])
    segment_ids += publish_saved(agent, 5)  # After the restore, only `partner` has these.
    partner.kill()
    network.sites[0].kill()
    restored_hub.restore_data(backup_path)
    network.heal_links()

    for _ in range(2):  # A restart does not end the recovery.
        restored_hub.kill()
        restored_hub.start()
        wait_until(lambda: restored_hub.get_status().waiting_for == [partner.name])
        assert wait_until(restored_hub.list_segment_ids) == earlier_ids
        assert restored_hub.get_status().state == "recovering"

    partner.start()
    restored_hub.wait_until_ready()
    assert restored_hub.list_segment_ids() == sorted(segment_ids)
    network.wait_until_settled(segment_ids)


def test_hub_with_a_damaged_database_keeps_its_replicas(start_network):
    network = start_network(2, 1)
    segment_ids = publish_saved(network.open_agent("producer"), 10)
    damaged_hub, partner = network.hubs
    damaged_hub.damage_database()
    for segment_id in segment_ids:
        partner.get_segment_path(segment_id).unlink()

    damaged_hub.restart()

    assert damaged_hub.list_segment_ids() == sorted(segment_ids)
    network.wait_until_verified()
    network.wait_until_settled(segment_ids)


def test_absent_hub_is_replaced_and_the_surplus_is_evicted_on_its_return(start_network):
    network = start_network(3, 1, hub_config={"repair_delay": "1s"})
    segment_ids = publish_saved(network.open_agent("producer"), 30)
    network.wait_until_settled(segment_ids)
    homes = list(map(network.list_holders, segment_ids))

    network.hubs[0].kill()
    network.wait_until_settled(segment_ids)
    network.hubs[0].restart()

    wait_until(lambda: list(map(network.list_holders, segment_ids)) == homes)
