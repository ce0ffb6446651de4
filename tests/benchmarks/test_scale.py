from benchmarks.scale.network import query_running_hub
from tests.harness import publish_saved


def test_catalog_of_a_running_hub_can_be_queried(start_network):
    network = start_network(2, 1)
    hub, agent = network.hubs[0], network.open_agent("writer")
    row_counts = []
    for _ in range(2):
        publish_saved(agent, 3)
        row_counts += query_running_hub(hub, "SELECT count(*) FROM records")

    assert row_counts[0] < row_counts[1]
    assert len(hub.list_segment_ids()) == 6
