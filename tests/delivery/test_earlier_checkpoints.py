"""A checkpoint of an earlier release covers what its agent had published before the upgrade, and nothing later."""

import json
import shutil
from pathlib import Path

import pytest

from tests.formats import test_stored_data
from tests.harness import get_sorted_ids, publish_saved


@pytest.mark.parametrize("name", ["version-1", "version-3"])
def test_earlier_checkpoint_covers_only_the_publications_before_the_upgrade(create_network, tmp_path, name):
    shutil.unpack_archive(Path(test_stored_data.__file__).with_name(f"{name}.zip"), tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    network = create_network(2, 1)
    test_stored_data.install_fixture(network, tmp_path, expected["checkpoint"]["network"])
    network.start_nodes()
    producer = network.open_agent("producer")
    later_ids = publish_saved(producer, size_bytes=1234)
    live_ids = sorted({*expected["ids"].values(), *later_ids} - {expected["ids"]["pruned"]})
    network.sites[0].kill()
    network.sites[0].start()
    network.wait_until_listed(live_ids)

    producer.load_state_dict(expected["checkpoint"] | {"agent": "producer"})  # It precedes four of the publications.
    assert get_sorted_ids(producer.pull()) == later_ids
    producer.rewind()
    assert set(live_ids) - set(get_sorted_ids(producer.pull())) <= {expected["ids"]["rejected"]}
