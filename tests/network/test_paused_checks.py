"""The harness can stop the background checks of real hubs."""

import time

from tests.harness import publish_saved, wait_until


def test_damage_is_found_only_after_the_checks_resume(start_network):
    network = start_network(2, 1, hub_config={"scrub_interval": "0.1s"}, can_pause_checks=True)
    flipped_id, deleted_id = segment_ids = publish_saved(network.open_agent("producer"), 2)
    network.wait_until_settled(segment_ids)
    hub = network.hubs[0]

    with network.pause_background_checks():
        hub.damage_segment(flipped_id)
        hub.get_segment_path(deleted_id).unlink()
        hub.restart()  # A start would otherwise begin the check of sizes and the census.
        time.sleep(1)
        assert hub.get_segment_path(flipped_id).exists()
        assert not any(map(hub.has_intact_segment, segment_ids))

    wait_until(lambda: all(map(hub.has_intact_segment, segment_ids)))
