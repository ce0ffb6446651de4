"""`python -m tests.formats.write_fixture NAME` adds an archive of the data that this version stores.

Add one whenever a stored format changes. An existing archive is never rewritten. It contains no token or TLS key.
"""

import json
import re
import shutil
import sys
import tempfile
from pathlib import Path

import numpy as np

from replayhub.store.shared_memory import get_seal_path
from tests.harness import Network, create_arrays, get_sorted_ids, publish_saved, pull_segments, run_cli, wait_until

NODE_FILE_NAMES = ["node.json", "agent.toml", "hub.toml", "site.toml", "traffic.db", "egress.jsonl"]


def populate_network(network):
    """Bring the network into every kind of stored state, kill it, and return what a reader must find."""
    producer, learner = network.open_agent("producer"), network.open_agent("learner")
    (schema_path := network.directory / "schema.toml").write_text('[columns]\nobservation = { dtype = "uint8" }')
    network.run_admin_cli("schema", "set", "liver", schema_path)
    network.run_admin_cli("schema", "policy", "optional")
    learned_id, pruned_id, rejected_id = publish_saved(producer, 3)
    pull_segments(learner, 3)
    learner.reject(rejected_id, "unusable")
    checkpoint = learner.state_dict()
    network.run_admin_cli("prune", pruned_id, "--reason", "recalled", "--yes")
    (committed_id,) = publish_saved(producer, task="spleen")
    pull_segments(learner, 1, tasks="spleen")
    learner.commit()
    publish_saved(producer)
    (uncommitted_id,) = get_sorted_ids(pull_segments(learner, 1))
    arrays = {"observation": np.tile(create_arrays()["observation"], 100)}  # Hubs store it compressed.
    for publisher in (producer, network.open_agent("repeater")):
        (receipt := publisher.publish(arrays, "liver")).wait()
    unseen_id = receipt.segment_id
    network.open_agent("removed")
    run_cli("agent", "remove", "removed", "--yes", "--kit", network.get_agent_kit())
    network.wait_until_listed([learned_id, rejected_id, committed_id, uncommitted_id, unseen_id])
    network.sites[0].stop()  # It leaves its seal at the hubs.
    network.sites[0].restart()
    network.run_admin_cli("usage")  # The hubs write traffic.db.
    for hub in network.hubs:
        hub.kill()
    wait_until(lambda: not any(link.is_up for link in network.sites[0].get_status().links))
    discarded_id = producer.publish(create_arrays(), "liver").segment_id
    run_cli("outbox", "discard", "--all", "--yes", "--kit", network.get_agent_kit(), expected_exit_code=None)
    producer.commit()
    network.sites[0].kill()
    network.sites[0].start()  # The next publication precedes the site's start, so it cannot be committed.
    queued_id = producer.publish(create_arrays(), "liver").segment_id
    network.sites[0].kill()
    ids = {
        "learned": learned_id,
        "pruned": pruned_id,
        "rejected": rejected_id,
        "committed": committed_id,
        "uncommitted": uncommitted_id,
        "unseen": unseen_id,
        "queued": queued_id,
    }
    return {"checkpoint": checkpoint, "ids": ids, "discarded_id": discarded_id}


def copy_node_files(network, network_id, output_directory):
    """Copy the files outside `data/`, and replace the token of each kit."""
    for node in network.nodes.values():
        (output_directory / node.name).mkdir(parents=True)
        for path in filter(Path.exists, map(node.directory.joinpath, NODE_FILE_NAMES)):
            shutil.copy(path, output_directory / node.name)
    shutil.copy(network.directory / "admin.toml", output_directory)
    shutil.copy(get_seal_path(network_id, network.sites[0].directory), output_directory / "site-1" / "seal")
    for path in output_directory.rglob("*.toml"):
        path.write_text(re.sub(r'(?m)^token = ".*"', 'token = "removed"', path.read_text()))


def write_fixture(name):
    if (archive_path := Path(__file__).with_name(f"{name}.zip")).exists():
        sys.exit(f"{archive_path} exists, and later releases must keep opening it. Choose another name.")
    with (
        tempfile.TemporaryDirectory() as directory,
        Network(Path(directory, "network"), 2, 1, hub_config={"storage_cap": "1 GB"}) as network,
    ):
        network.start_nodes()
        expected = populate_network(network)
        content_directory = Path(directory, "content")
        for node in network.nodes.values():
            shutil.copytree(node.data_path, content_directory / node.name, ignore=shutil.ignore_patterns("reserve"))
        copy_node_files(network, expected["checkpoint"]["network"], content_directory / "files")
        (content_directory / "expected.json").write_text(json.dumps(expected, indent=2))
        shutil.make_archive(str(archive_path.with_name(name)), "zip", content_directory)


if __name__ == "__main__":
    write_fixture(*sys.argv[1:])
