"""Damaged files and catalog rows are found and repaired, and never reach an agent."""

import mmap
import os
import subprocess
from pathlib import Path

import pytest

from replayhub.client.listing import iterate_pages
from replayhub.errors import NotFoundError, SegmentPrunedError
from replayhub.transport.messages.admin import AuditCatalog, PruneSegments
from replayhub.transport.messages.replication import ReportCorruption
from tests.harness import compute_sorted_hashes, create_arrays, publish_saved, pull_segments, wait_until
from tests.harness.node import flip_bit

FILE_FAULTS = (flip_bit, Path.unlink, lambda path: os.truncate(path, 100))

ROW_FAULTS = {
    "deleted_add": "DELETE FROM records WHERE instr(body, CAST('liver' AS BLOB))",
    "altered_add": "UPDATE records SET body = unhex(replace(hex(body), hex('liver'), hex('aorta')))",
    "deleted_prune": "DELETE FROM records WHERE instr(body, CAST('recalled' AS BLOB))",
    "deleted_index": "DELETE FROM id_index",
}


def count_audit_faults(hub):
    return sum(page.fault_count for page in iterate_pages(hub.channel.call, AuditCatalog()))


@pytest.mark.parametrize("detector", ["scrub", "download", "verify"])
def test_damaged_replicas_are_repaired(start_network, detector):
    hub_config = {"scrub_interval": "1s"} if detector == "scrub" else {}
    network = start_network(2, 2, hub_config=hub_config, site_config={"prefetch_tasks": []}, can_pause_checks=True)
    segment_ids = publish_saved(network.open_agent("producer"), len(FILE_FAULTS))
    network.wait_until_settled(segment_ids)
    wait_until(lambda: all(link.is_up for link in network.sites[1].get_status().links))
    hub = network.hubs[1]

    with network.pause_background_checks():
        for inject_fault, segment_id in zip(FILE_FAULTS, segment_ids, strict=True):
            inject_fault(hub.get_segment_path(segment_id))
        if detector == "download":
            segments = pull_segments(network.open_agent("learner", "site-2"), 3)
            assert compute_sorted_hashes(segments) == sorted(segment_ids)
        elif detector == "verify":
            network.run_admin_cli("verify", expected_exit_code=1)
        if detector != "scrub":
            wait_until(lambda: all(map(hub.has_intact_segment, segment_ids)))

    wait_until(lambda: all(map(hub.has_intact_segment, segment_ids)))
    network.wait_until_verified()


@pytest.mark.parametrize("is_remote", [False, True])
def test_damaged_cache_files_do_not_reach_an_agent(start_network, is_remote):
    network = start_network(2, 1)
    segment_ids = publish_saved(network.open_agent("producer"), len(FILE_FAULTS), size_bytes=500_000)
    pull_segments(network.open_agent("earlier-learner"), len(segment_ids))
    for inject_fault, segment_id in zip(FILE_FAULTS, segment_ids, strict=True):
        inject_fault(network.sites[0].get_segment_path(segment_id, "cache"))

    kit = network.create_remote_kit() if is_remote else network.get_agent_kit()
    assert compute_sorted_hashes(network.open_agent("learner", kit=kit).pull()) == sorted(segment_ids)


@pytest.mark.parametrize("is_loaded_again", [False, True])
def test_bit_that_flips_on_the_site_disk_after_verification_does_not_reach_an_agent(start_network, is_loaded_again):
    network = start_network(2, 1)
    segment_ids = publish_saved(network.open_agent("producer"), size_bytes=500_000)
    pull_segments(network.open_agent("first", kit=network.create_remote_kit()), 1)
    with network.sites[0].get_segment_path(segment_ids[0], "cache").open("r+b") as file:
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[-1] ^= 0  # Only the first write to a mapped page updates the file's timestamps.
            network.sites[0].channel.call(ReportCorruption(segment_ids[0]))  # The site verifies the intact file.
            mapping[-1] ^= 1
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        if is_loaded_again:
            file.read()  # As a virus scanner or another agent would.
    if subprocess.check_output(["stat", "--file-system", "--format=%T", network.directory]) == b"tmpfs\n":
        pytest.skip("A tmpfs has no disk behind its page cache.")

    assert compute_sorted_hashes(network.open_agent("learner").pull()) == segment_ids


def test_damaged_outbox_file_is_reported_and_blocks_nothing(start_network):
    network = start_network(2, 1, use_proxy=True)
    agent, arrays = network.open_agent("producer"), create_arrays()
    network.isolate_site()
    receipt = agent.publish(arrays, task="liver")
    network.sites[0].damage_segment(receipt.segment_id)
    network.heal_links()

    with pytest.raises(NotFoundError, match="Publish it again"):
        receipt.wait(timeout=60)
    network.wait_until_listed(other_ids := publish_saved(agent))
    agent.publish(arrays, task="liver")
    network.wait_until_listed([receipt.segment_id, *other_ids])


@pytest.mark.parametrize("fault", ROW_FAULTS)
def test_damaged_rows_of_a_hub_and_a_site_are_repaired(create_network, fault):
    network = create_network(2, 2, site_config={"preferred_hub": "hub-1"})
    hub, (damaged_site, new_site) = network.hubs[0], network.sites
    for node in *network.hubs, damaged_site:
        node.start()
    pruned_id, *live_ids = sorted(publish_saved(network.open_agent("producer"), 5))
    wait_until(lambda: hub.channel.call(PruneSegments([pruned_id], "recalled")))
    network.wait_until_listed(live_ids)

    for node in hub, damaged_site:
        assert node.execute_sql(f"{ROW_FAULTS[fault]} RETURNING position")
    network.start_nodes()

    for site in damaged_site, new_site:
        segments = pull_segments(network.open_agent("learner", site.name), len(live_ids))
        assert compute_sorted_hashes(segments) == live_ids
        assert {segment.task for segment in segments} == {"liver"}
    count_audit_faults(hub)  # Repairs whatever no read has detected.
    assert count_audit_faults(hub) == hub.get_status().damaged_row_count == 0
    network.wait_until_listed(live_ids)
    with pytest.raises(SegmentPrunedError), hub.channel.get_segment(pruned_id):
        pass
