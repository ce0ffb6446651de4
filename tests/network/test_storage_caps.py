"""Hubs stay within their caps by pruning fairly, and a fault makes them prune no more (R10)."""

import asyncio

import numpy as np
import pytest

from replayhub.errors import StorageFullError
from replayhub.hub.replicas.index import ReplicaState
from tests.harness import create_arrays, create_segment, publish_saved, run_cli, upload_segment, wait_until
from tests.harness.background import repeat_in_background
from tests.harness.scripted_world import run_script

CAP_BYTES = 1_000_000
HUB_CONFIG = {"storage_cap": f"{CAP_BYTES} B", "repair_delay": "1s"}
SEGMENT_BYTES = 20_000


def assert_within_caps(network):
    for hub in network.hubs:
        status = hub.get_status()
        assert status.replica_bytes <= CAP_BYTES


def test_ten_times_the_caps_flow_and_minorities_keep_their_segments(start_network):
    network = start_network(3, 2, hub_config=HUB_CONFIG)
    fast_agent, slow_agent = network.open_agent("fast"), network.open_agent("slow", "site-2")
    rare_ids = publish_saved(fast_agent, 4, "rare", SEGMENT_BYTES)
    slow_ids = publish_saved(slow_agent, 4, "liver", SEGMENT_BYTES)
    upload_count = 10 * len(network.hubs) * CAP_BYTES // SEGMENT_BYTES

    with repeat_in_background(lambda: assert_within_caps(network)):
        receipts = [fast_agent.publish(create_arrays(SEGMENT_BYTES), task="liver") for _ in range(upload_count)]
        fast_agent.flush(timeout=300)

    for hub in network.hubs:
        wait_until(lambda hub=hub: set(hub.list_segment_ids()) >= {*rare_ids, *slow_ids})
        assert receipts[0].segment_id not in hub.list_segment_ids()
    wait_until(lambda: not any(hub.get_status().repair_backlog_count for hub in network.hubs))
    for hub in network.hubs:
        hub.stop()
        assert sum(path.stat().st_size for path in hub.data_path.glob("*/*/*")) <= CAP_BYTES  # The cache too.


@pytest.mark.parametrize("fault", ["partition", "dead_hub"])
def test_fault_prunes_nothing_that_a_healthy_network_keeps(start_network, fault):
    """The uploads fit four hubs. Two hubs cannot hold them, and three only in their headroom."""
    network = start_network(4, 1, hub_config=HUB_CONFIG, use_proxy=True)
    if fault == "partition":
        network.partition_nodes(network.hubs[2:])
    else:
        network.hubs[3].kill()
    agent = network.open_agent("producer")
    # Fixed contents give fixed IDs, and so the same home hubs in every run.
    receipts = [agent.publish({"x": np.full(SEGMENT_BYTES, index, np.uint8)}, task="liver") for index in range(55)]

    if fault == "partition":
        wait_until(lambda: network.hubs[0].get_status().segment_bytes > 0.9 * CAP_BYTES)
        with pytest.raises(TimeoutError):
            agent.flush(timeout=2)
    else:
        agent.flush(timeout=60)
    network.heal_links()
    network.start_nodes()
    agent.flush(timeout=60)

    segment_ids = [receipt.segment_id for receipt in receipts]
    network.wait_until_settled(segment_ids)
    network.wait_until_listed(segment_ids)
    assert_within_caps(network)


def count_simulated_prunes(seed, fault, hub_count, upload_count):
    """Publish the same segments at two sites during `fault`, end it, and return how many the caps have pruned."""

    async def run_scenario(world):
        async def publish_segments(site, uploads):
            for upload in uploads:
                await world.publish_segment(upload, site)
                await asyncio.sleep(0.1)

        await asyncio.sleep(2)  # Every hub has published its cap.
        for machine in world.machines.values():
            machine.process.after_step = None  # The oracle still checks each prune and each deletion.
        if fault == "partition":
            world.partition_machines([*world.hubs[hub_count // 2 :], world.sites[1]])
        elif fault == "dead_hub":
            world.hubs[-1].crash()
        uploads = [world.create_upload(seed * upload_count + index) for index in range(upload_count)]
        publishing = asyncio.gather(*map(publish_segments, world.sites, [uploads[::2], uploads[1::2]]))
        await asyncio.sleep(12)
        world.network.dropped_pairs.clear()
        world.hubs[-1].start()
        await publishing
        await world.wait_until_settled()
        await asyncio.sleep(2)  # The last prunes take effect.
        return len(world.oracle.pruned_ids)

    return run_script(run_scenario, seed, hub_count=hub_count, storage_cap=25_000, repair_delay_seconds=1)


@pytest.mark.parametrize("seed", range(3))
def test_fault_prunes_no_more_of_uploads_far_beyond_the_caps(seed):
    """Hubs prune concurrently and in whole segments, so timing alone changes the count by about one for each hub."""
    hub_count, upload_count = 4, 130
    healthy_count = count_simulated_prunes(seed, None, hub_count, upload_count)
    assert healthy_count > 0.7 * upload_count
    for fault in "partition", "dead_hub":
        assert count_simulated_prunes(seed, fault, hub_count, upload_count) <= healthy_count + hub_count


def test_refusing_one_large_segment_does_not_stop_small_ones(start_network):
    network = start_network(2, 1, hub_config=HUB_CONFIG)
    site = network.sites[0]
    with pytest.raises(StorageFullError):
        upload_segment(network.create_site_channel(site, network.hubs[0]), create_segment(2 * CAP_BYTES))
    network.hubs[1].restart()  # Both nodes now know only the state that hub-1 has after the refusal.
    site.restart()

    network.wait_until_listed(publish_saved(network.open_agent("producer")))


def test_cap_that_would_prune_at_once_needs_allow_shrink(start_network):
    network = start_network(2, 1)
    segment_ids = publish_saved(network.open_agent("producer"), 10, size_bytes=CAP_BYTES // 5)
    network.wait_until_listed(segment_ids)
    hub = network.hubs[0]
    hub.stop()
    hub.update_config(**HUB_CONFIG)

    assert "--allow-shrink" in run_cli("hub", "serve", hub.config_path, expected_exit_code=1).stderr
    assert network.hubs[1].list_segment_ids() == sorted(segment_ids)

    hub.restart("--allow-shrink")
    wait_until(lambda: network.sites[0].get_status().segment_count == 4)


def test_prune_of_a_missing_replica_adds_no_bytes_to_a_full_hub():
    async def run_scenario(world):
        hub = world.hubs[0].node
        index, uploads = hub.replicas.index, [world.create_upload(number) for number in range(2)]
        await index.insert_missing(uploads)
        await hub.database.write(lambda transaction: index.mark_pruned(transaction, [uploads[0].id]))
        assert (index.get_state(uploads[0].id), index.get_stored_bytes()) == (ReplicaState.PRUNED, 0)
        await index.set_state([uploads[1].id], ReplicaState.PRUNED)
        assert (index.get_state(uploads[1].id), index.get_stored_bytes()) == (ReplicaState.PRUNED, 0)

    run_script(run_scenario)
