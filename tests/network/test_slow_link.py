"""A site on a slow link saves its uploads, before it prefetches."""

from tests.harness import create_arrays, get_sorted_ids, publish_saved, pull_segments, wait_until


def test_slow_upload_suspends_prefetch_but_not_pulls_of_small_segments(start_network):
    network = start_network(2, 2, use_proxy=True)
    site, local_agent = network.sites[0], network.open_agent("local")
    remote_agent = network.open_agent("remote", "site-2")
    network.throttle_links([site], network.hubs, 100_000)
    receipt = local_agent.publish(create_arrays(20_000_000), task="spleen")
    segment_ids = []

    def has_prefetch_backlog():
        segment_ids.extend(publish_saved(remote_agent))
        return site.get_status().prefetch_backlog_count > 10

    wait_until(has_prefetch_backlog)
    assert get_sorted_ids(pull_segments(local_agent, len(segment_ids))) == sorted(segment_ids)
    [last_id] = publish_saved(remote_agent)
    network.wait_until_listed([*segment_ids, last_id])
    assert not site.find_segment_files(last_id)

    network.heal_links()
    receipt.wait(timeout=60)
    wait_until(lambda: site.find_segment_files(last_id))
