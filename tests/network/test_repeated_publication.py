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
    network = start_network(2, 1)
    agent, arrays = network.open_agent("writer"), create_arrays()
    segment_id = agent.publish(arrays, "liver").segment_id
    agent.flush()
    network.wait_until_listed([segment_id])
    paths = [hub.get_segment_path(segment_id) for hub in network.hubs]
    expected_bytes = paths[0].read_bytes()
    for path in paths:
        path.write_bytes(bytes(len(expected_bytes)))

    agent.publish(arrays, "liver").wait()

    assert all(path.read_bytes() == expected_bytes for path in paths)
