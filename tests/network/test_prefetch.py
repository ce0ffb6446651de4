from tests.harness import get_sorted_ids, publish_saved, pull_segments, wait_until


def test_filtering_agent_does_not_stop_prefetch_once_the_cache_is_full(start_network):
    network = start_network(2, 2, site_config={"cache_size": "500 kB"})
    learner, writer = network.open_agent("learner"), network.open_agent("writer", "site-2")
    assert list(network.open_agent("filtering").pull(tasks=["spleen"])) == list(learner.pull()) == []
    for _ in range(8):
        [segment_id] = publish_saved(writer, size_bytes=100_000)
        wait_until(lambda segment_id=segment_id: network.sites[0].find_segment_files(segment_id))
        assert get_sorted_ids(pull_segments(learner, 1)) == [segment_id]
