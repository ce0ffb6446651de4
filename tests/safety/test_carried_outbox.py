"""Ordinary copy tools carry the order of publications and discards, and each publication's agent."""

import shutil
import subprocess

import pytest

from replayhub.cli.outbox import DISCARD_BATCH_SIZE
from replayhub.transport.messages.safety import ListOutbox
from replayhub.transport.messages.status import ListSegments
from tests.harness import create_arrays, run_cli, wait_until
from tests.safety.test_outbox import discard_entries

COPY_COMMANDS = {
    "cp": 'cp -a "$1/segments" "$2"',
    "tar": 'tar -C "$1" -cf - segments | tar -C "$2" -xf -',
    "rsync": 'rsync -a --delete "$1/segments" "$2"',
}


@pytest.mark.parametrize("program", COPY_COMMANDS)
def test_restore_saves_the_republished_segment_and_deletes_the_discarded_one(start_network, program):
    if not shutil.which(program):
        pytest.skip(f"{program} is not installed")
    network = start_network(2, 1, use_proxy=True)
    site, agent, arrays = network.sites[0], network.open_agent("first"), create_arrays()
    network.isolate_site()
    republished_id, discarded_id = (agent.publish(item, "liver").segment_id for item in (arrays, create_arrays()))
    site.pause()
    backup_path = shutil.copytree(site.data_path, network.directory / "backup")
    site.resume()
    discard_entries(network, "--all", expected_exit_code=1)
    network.open_agent("second").publish(arrays, "liver")

    site.kill()
    old_path = site.back_up_data()
    site.restore_data(backup_path)
    subprocess.run(["sh", "-c", COPY_COMMANDS[program], "sh", old_path, site.data_path], check=True)
    network.heal_links()
    site.restart()

    wait_until(lambda: site.get_status().outbox_count == 0)
    network.open_agent("first").flush()
    listed = wait_until(lambda: network.hubs[0].channel.call(ListSegments()).segments)
    assert {(entry.id, entry.agent) for entry in listed} == {(republished_id, "second")}
    assert not site.find_segment_files(discarded_id)


def test_refused_discard_holds_every_batch_and_publishing_the_file_releases_it(start_network):
    network = start_network(2, 1, use_proxy=True)
    site, agent = network.sites[0], network.open_agent("writer")
    network.isolate_site()
    segment_ids = [agent.publish(create_arrays(), "liver").segment_id for _ in range(DISCARD_BATCH_SIZE + 1)]
    site.kill()
    site.restore_data(site.back_up_data())
    site.start()
    wait_until(lambda: site.get_status().state == "recovering")
    assert discard_entries(network, "--all", "--timeout", "2s", expected_exit_code=1)["discarded_ids"] == []

    network.heal_links()
    site.wait_until_ready()
    entries = site.channel.call(ListOutbox()).segments
    assert {entry.id for entry in entries if "discard" in entry.delay_reason} == set(segment_ids)
    result = run_cli("status", "--check", "--kit", network.get_agent_kit(), expected_exit_code=1)
    assert "outbox discard" in result.stdout + result.stderr

    path = site.get_segment_path(segment_ids[0])
    run_cli("publish", path, "--task=liver", "--agent=writer", "--kit", network.get_agent_kit())
    assert set(wait_until(network.hubs[0].list_segment_ids)) == {segment_ids[0]}
