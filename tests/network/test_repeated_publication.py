"""A repeated publication of a saved segment still returns it to hubs that have lost it."""

from tests.harness import create_arrays, wait_until


def test_repeat_restores_a_segment_whose_loss_the_hubs_find_later(start_network):
    network = start_network(2, 1)
    agent, arrays = network.open_agent("writer"), create_arrays()
    segment_id = agent.publish(arrays, "liver").segment_id
    agent.flush()
    network.wait_until_listed([segment_id])
    for node in network.nodes.values():
        for path in node.find_segment_files(segment_id):
            path.unlink()

    agent.publish(arrays, "liver").wait()
    for hub in network.hubs:
        hub.restart()

    wait_until(lambda: all(hub.get_segment_path(segment_id).exists() for hub in network.hubs))


def test_confirmed_repeat_has_replaced_both_damaged_replicas(start_network):
    network = start_network(2, 1, can_pause_checks=True)
    agent, arrays = network.open_agent("writer"), create_arrays()
    segment_id = agent.publish(arrays, "liver").segment_id
    agent.flush()
    network.wait_until_listed([segment_id])

    with network.pause_background_checks():  # Only the repeated publication may repair the replicas.
        for path in [hub.get_segment_path(segment_id) for hub in network.hubs]:
            path.write_bytes(bytes(path.stat().st_size))
        agent.publish(arrays, "liver").wait()

        assert all(hub.has_intact_segment(segment_id) for hub in network.hubs)
