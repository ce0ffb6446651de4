"""Queued segments whose only file is damaged, missing or unreadable."""

import json
import os

import pytest

from replayhub import NotFoundError
from tests.harness import create_arrays, publish_saved, run_cli, wait_until
from tests.harness.node import flip_bit

DAMAGES = [lambda path: os.truncate(path, 500), lambda path: os.truncate(path, 0), os.unlink, flip_bit]


def wait_for_check(network, expected_exit_code, expected_text=""):
    def has_expected_result():
        result = network.run_admin_cli("status", "--check", expected_exit_code=None)
        return result.returncode == expected_exit_code and expected_text in result.stdout

    wait_until(has_expected_result)


@pytest.mark.parametrize("restarts", [False, True])
def test_lost_segments_fail_every_check_until_republished_or_acknowledged(start_network, restarts):
    network = start_network(2, 1, use_proxy=True)
    site, agent, kit = network.sites[0], network.open_agent("writer"), ("--kit", network.get_agent_kit())
    network.isolate_site()
    contents = [create_arrays() for _ in DAMAGES]
    lost_ids = [agent.publish(arrays, "liver").segment_id for arrays in contents]
    intact = agent.publish(create_arrays(), "liver")
    if restarts:
        site.kill()
    for damage_file, segment_id in zip(DAMAGES, lost_ids, strict=True):
        damage_file(site.get_segment_path(segment_id))
    network.heal_links()
    for _ in range(2 * restarts):  # The second start finds the damaged files in quarantine.
        site.restart()
        wait_until(lambda: site.get_status().outbox_count == 0)
    intact.wait()

    agent = network.open_agent("writer")
    for _ in range(2):
        with pytest.raises(NotFoundError, match="|".join(lost_ids)):
            agent.flush()
    network.open_agent("other").flush()
    wait_for_check(network, 1, "site-1 lost 4 unsaved segments")
    assert "lost 4 unsaved segments" in run_cli("doctor", *kit, expected_exit_code=1).stdout
    listed = map(json.loads, run_cli("outbox", "list", "--json", *kit).stdout.splitlines())
    assert {entry["id"] for entry in listed if entry["is_lost"]} == set(lost_ids)

    agent.publish(contents[0], "liver").wait()
    assert json.loads(run_cli("outbox", "acknowledge", "--yes", "--json", *kit).stdout) == sorted(lost_ids[1:])
    site.restart()
    agent.flush()
    wait_for_check(network, 0)
    network.wait_until_listed([intact.segment_id, lost_ids[0]])


def test_unreadable_files_are_reported_block_nothing_and_are_saved_later(start_network, tmp_path):
    network = start_network(2, 1, use_proxy=True)
    site, agent = network.sites[0], network.open_agent("writer")
    network.partition_nodes([site])
    paths = [site.get_segment_path(agent.publish(create_arrays(), "liver").segment_id) for _ in range(8)]
    site.kill()
    for path in paths:
        path.rename(tmp_path / path.name)
        path.symlink_to(path)  # Both stat and open fail with ELOOP, also for root.
    network.heal_links()
    site.restart()

    agent = network.open_agent("writer")
    saved_ids = publish_saved(agent, 10)
    with pytest.raises(TimeoutError):
        agent.flush(timeout=0.5)
    wait_for_check(network, 1, "site-1 cannot read 8 unsaved segments")

    for path in paths:
        (tmp_path / path.name).replace(path)
    agent.flush()
    network.wait_until_listed(saved_ids + [path.name for path in paths])
