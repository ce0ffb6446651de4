"""`python -m tests.formats.write_fixture NAME` adds an archive of the data that this version stores.

Add one whenever a stored format changes. An existing archive is never rewritten. It contains no token or TLS key.
"""

import json
import shutil
import sys
import tempfile
from pathlib import Path

from tests.harness import Network, create_arrays, get_sorted_ids, publish_saved, pull_segments


def populate_network(network):
    """Bring the network into every kind of stored state, kill it, and return what a reader must find."""
    producer, learner = network.open_agent("producer"), network.open_agent("learner")
    (schema_path := network.directory / "schema.toml").write_text('[columns]\nobservation = { dtype = "uint8" }')
    network.run_admin_cli("schema", "set", "liver", schema_path)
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
    (unseen_id,) = publish_saved(producer)
    network.wait_until_listed([learned_id, rejected_id, committed_id, uncommitted_id, unseen_id])
    for hub in network.hubs:
        hub.kill()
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
    return {"checkpoint": checkpoint, "ids": ids}


def write_fixture(name):
    if (archive_path := Path(__file__).with_name(f"{name}.zip")).exists():
        sys.exit(f"{archive_path} exists, and later releases must keep opening it. Choose another name.")
    with tempfile.TemporaryDirectory() as directory, Network(Path(directory, "network"), 2, 1) as network:
        network.start_nodes()
        expected = populate_network(network)
        content_directory = Path(directory, "content")
        for node in network.nodes.values():
            shutil.copytree(node.data_path, content_directory / node.name, ignore=shutil.ignore_patterns("reserve"))
        (content_directory / "expected.json").write_text(json.dumps(expected, indent=2))
        shutil.make_archive(str(archive_path.with_name(name)), "zip", content_directory)


if __name__ == "__main__":
    write_fixture(*sys.argv[1:])
