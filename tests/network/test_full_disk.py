"""A node whose disk is full refuses segments, and still lists, syncs and prunes."""

import contextlib
import errno
import functools
import itertools
import os
import random
import subprocess
import sys
from pathlib import Path

import pytest

from replayhub.deployment.config import PARENT_PIPE_VARIABLE
from replayhub.errors import StorageFullError
from replayhub.store.cache import MIN_FREE_BYTES
from replayhub.store.reserve import RESERVE_BYTES
from replayhub.transport.messages.admin import PruneSegments
from tests.harness import create_segment, get_sorted_ids, publish_saved, pull_segments, upload_segment, wait_until

MOUNT_SCRIPT = 'mount -t tmpfs -o size=$1,nr_inodes=2k tmpfs "$0" && echo mounted && exec cat'


def restart_in_namespace(node, namespace_process_id, *options):
    node.kill()
    prefix = ["nsenter", f"--target={namespace_process_id}", "--user", "--mount", "--preserve-credentials"]
    command = [*prefix, sys.executable, "-m", "replayhub", node.role, "serve", node.config_path, *options]
    environment = os.environ | {"NO_PROXY": "127.0.0.1", PARENT_PIPE_VARIABLE: "1"}
    with node.log_path.open("ab") as log:
        node.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log, env=environment)
    node.wait_until_ready()


@pytest.fixture
def rebuild_on_small_disk():
    with contextlib.ExitStack() as stack:

        def rebuild_on_small_disk(node, size="200m"):
            """Give `node` a tmpfs as `data/`, in a private mount namespace. Return a function that restarts it."""
            command = ["unshare", "--map-root-user", "--mount", "sh", "-c", MOUNT_SCRIPT, node.data_path, size]
            process = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            if not process.stdout.readline():
                pytest.skip("Unprivileged mount namespaces are not available.")
            restart_in_namespace(node, process.pid, "--rebuild")
            node.data_path = Path(f"/proc/{process.pid}/root{node.data_path}")
            return functools.partial(restart_in_namespace, node, process.pid)

        yield rebuild_on_small_disk


def fill_disk(path):
    with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)), path.open("ab", buffering=0) as file:
        while True:
            file.write(bytes(2**20))


def test_full_hub_refuses_uploads_and_still_syncs_and_prunes(start_network, rebuild_on_small_disk):
    network = start_network(3, 1)
    hub, agent = network.hubs[0], network.open_agent("producer")
    rebuild_on_small_disk(hub)
    filler_path = hub.data_path / "filler"
    channel, segment = network.create_site_channel(network.sites[0], hub), create_segment()
    segment_ids = publish_saved(agent, 10)

    fill_disk(filler_path)

    with pytest.raises(StorageFullError):
        upload_segment(channel, segment)
    segment_ids += publish_saved(agent, 50)
    network.wait_until_listed(segment_ids)
    hub.channel.call(PruneSegments(segment_ids[:5], "recalled"))
    network.wait_until_listed(segment_ids[5:])
    wait_until(lambda: not any(map(hub.find_segment_files, segment_ids[:5])))

    filler_path.unlink()
    assert upload_segment(channel, segment) == "saved"
    network.wait_until_settled([*segment_ids[5:], segment.id])


def test_hub_filled_by_uploads_restarts_lists_and_prunes(start_network, rebuild_on_small_disk):
    """Borg needed free space to list or prune, so a full repository could not be emptied.

    https://github.com/borgbackup/borg/issues/9573
    """
    network = start_network(2, 1, site_config={"prefetch_tasks": []})
    hub = network.hubs[0]
    restart_hub = rebuild_on_small_disk(hub)
    channel, segment_ids = network.create_site_channel(network.sites[0], hub), []
    with pytest.raises(StorageFullError):
        while True:
            upload_segment(channel, segment := create_segment(20_000_000))
            segment_ids.append(segment.id)
    assert not hub.list_temporary_files()
    assert not hub.find_segment_files(segment.id)

    restart_hub()

    assert hub.list_segment_ids() == sorted(segment_ids)
    with pytest.raises(StorageFullError):
        upload_segment(channel, segment)
    hub.channel.call(PruneSegments(segment_ids[:2], "recalled"))
    wait_until(lambda: not any(map(hub.find_segment_files, segment_ids[:2])))
    assert upload_segment(channel, segment) == "saved"


def test_start_releases_the_reserve_before_it_creates_a_directory(start_network, rebuild_on_small_disk):
    """A full XFS refuses every `mkdir`. A tmpfs does so only without a free inode."""
    network = start_network(2, 1)
    hub = network.hubs[0]
    restart_hub = rebuild_on_small_disk(hub)
    segment_ids = publish_saved(network.open_agent("producer"))
    hub.kill()
    (hub.data_path / "cache/tmp").rmdir()
    fill_disk(hub.data_path / "filler")
    with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
        for index in itertools.count():
            (hub.data_path / f"filler-{index}").touch()

    restart_hub()

    network.wait_until_listed(segment_ids)


def test_hub_syncs_and_restarts_each_time_that_its_disk_fills(start_network, rebuild_on_small_disk):
    network = start_network(3, 1, site_config={"preferred_hub": "hub-2"})
    hub, agent, segment_ids = network.hubs[0], network.open_agent("producer"), []
    restart_hub = rebuild_on_small_disk(hub)
    for _ in range(2):
        wait_until(lambda: [path.stat().st_size for path in hub.data_path.glob("reserve")] == [RESERVE_BYTES])
        for _ in range(2):
            fill_disk(hub.data_path / "filler")
            segment_ids += publish_saved(agent, 10)
            network.wait_until_listed(segment_ids)
            fill_disk(hub.data_path / "filler")
            restart_hub()
        (hub.data_path / "filler").unlink()
    network.wait_until_settled(segment_ids)


def test_full_site_refuses_publications_and_skips_no_delivery(start_network, rebuild_on_small_disk):
    network = start_network(2, 2)
    rebuild_on_small_disk(network.sites[0])
    filler_path = network.sites[0].data_path / "filler"
    learner = network.open_agent("learner")

    fill_disk(filler_path)

    with pytest.raises(StorageFullError):
        upload_segment(network.sites[0].channel, create_segment())
    segment_ids = publish_saved(network.open_agent("producer", "site-2"), 10)
    network.wait_until_listed(segment_ids)
    pull = learner.pull(timeout=0.5)
    assert (list(pull), pull.pending_count) == ([], 10)
    learner.commit()

    filler_path.unlink()
    assert get_sorted_ids(pull_segments(learner, 10)) == sorted(segment_ids)


def test_cache_leaves_the_free_space_that_the_checks_require(start_network, rebuild_on_small_disk):
    network = start_network(2, 2)
    site = network.sites[1]
    rebuild_on_small_disk(site, "640m")
    learner = network.open_agent("learner", "site-2", kit=network.create_remote_kit("site-2"))
    publish_saved(network.open_agent("producer"), 20, size_bytes=10_000_000)
    pull_segments(learner, 20)
    learner.commit()
    assert site.get_status().free_bytes >= MIN_FREE_BYTES
    assert site.get_status().cache_bytes > 0

    (site.data_path / "checkpoint").write_bytes(bytes(90_000_000))

    wait_until(lambda: site.get_status().free_bytes >= MIN_FREE_BYTES)


def test_full_hub_rebuilds_a_damaged_catalog(start_network, rebuild_on_small_disk):
    hub = start_network(2, 1).hubs[0]
    restart_hub = rebuild_on_small_disk(hub)
    generator = random.Random(0)
    for _ in range(10):
        hub.channel.call(PruneSegments([generator.randbytes(32).hex() for _ in range(4096)], "test"))
    hub.damage_database()
    # Without the reserves, this small catalog needs more space than is free, as one of over 88 MiB does with them.
    (hub.data_path / "reserve").unlink(missing_ok=True)
    fill_disk(filler_path := hub.data_path / "filler")
    os.truncate(filler_path, filler_path.stat().st_size - 1_000_000)
    hub.wait_until_ready = functools.partial(hub.wait_until_ready, 15)
    restart_hub()
    assert not hub.get_status().is_catching_up
