"""A node whose disk is full refuses segments, and still lists, syncs and prunes."""

import errno
import os
import subprocess
import sys
from pathlib import Path

import pytest

from replayhub.deployment.config import PARENT_PIPE_VARIABLE
from replayhub.errors import StorageFullError
from replayhub.transport.messages.admin import PruneSegments
from tests.harness import create_segment, get_sorted_ids, publish_saved, pull_segments, upload_segment, wait_until

MOUNT_SCRIPT = 'mount -t tmpfs -o size=200m tmpfs "$0" && exec "$@"'


def rebuild_on_small_disk(node):
    """Restart `node` in a private mount namespace with a tmpfs as `data/`."""
    prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", MOUNT_SCRIPT, node.data_path]
    if subprocess.run([*prefix, "true"]).returncode:
        pytest.skip("Unprivileged mount namespaces are not available.")
    node.kill()
    command = [*prefix, sys.executable, "-m", "replayhub", node.role, "serve", node.config_path, "--rebuild"]
    environment = os.environ | {"NO_PROXY": "127.0.0.1", PARENT_PIPE_VARIABLE: "1"}
    with node.log_path.open("ab") as log:
        node.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log, env=environment)
    node.wait_until_ready()
    node.data_path = Path(f"/proc/{node.process.pid}/root{node.data_path}")


def fill_disk(path):
    with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)), path.open("ab", buffering=0) as file:
        while True:
            file.write(bytes(2**20))


def test_full_hub_refuses_uploads_and_still_syncs_and_prunes(start_network):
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


def test_full_site_refuses_publications_and_skips_no_delivery(start_network):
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
