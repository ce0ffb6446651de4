"""A hub keeps running, and restores its copies, when one of its directories becomes unusable."""

from tests.harness import publish_saved, wait_until


def test_hub_recreates_a_temporary_directory_that_a_file_replaced(start_network):
    network = start_network(2, 1)
    hub, producer = network.hubs[0], network.open_agent("producer")
    path = hub.data_path / "segments" / "tmp"
    hub.pause()
    path.rmdir()
    path.touch()
    hub.resume()

    wait_until(lambda: path.is_dir() or hub.process.poll() is not None)

    assert hub.process.poll() is None
    network.wait_until_settled(publish_saved(producer))


def test_hub_starts_with_an_unusable_shard_whose_replica_moves_to_another_hub(start_network):
    network = start_network(3, 1)
    (segment_id,) = publish_saved(network.open_agent("producer"))
    network.wait_until_settled([segment_id])
    hub = network.list_holders(segment_id)[0]
    hub.stop()
    path = hub.get_segment_path(segment_id).parent
    path.rename(hub.data_path / "shard")
    path.symlink_to(path)  # Unlike a mode of 000, the loop also fails for root.

    hub.start()

    others = [other for other in network.hubs if other is not hub]
    wait_until(lambda: all(other.get_segment_path(segment_id).exists() for other in others))
    wait_until(lambda: hub.get_status().storage_faults)
    for command in (["status", "--check"], ["doctor"]):
        result = network.run_admin_cli(*command, "--timeout", "30s", expected_exit_code=1)
        assert f"cannot list {segment_id[:2]}" in result.stdout
    path.unlink()
    network.run_admin_cli("hub", "wait", "--timeout", "60s")
