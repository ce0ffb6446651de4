"""The outbox of release 0.1.0 keeps its promises across the upgrade."""

import json
import shutil
from pathlib import Path

import pytest

from replayhub.errors import NotFoundError
from tests.formats.test_stored_data import install_fixture


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="KO2: 0.1.0 kept no proof that a file was queued")
def test_queued_file_that_is_missing_at_the_upgrade_is_reported(create_network, tmp_path):
    shutil.unpack_archive(Path(__file__).parents[1] / "formats/version-1.zip", tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    segment_id = expected["ids"]["queued"]
    (tmp_path / "site-1" / "segments" / segment_id[:2] / segment_id).unlink()
    network = create_network(2, 1)
    install_fixture(network, tmp_path, expected["checkpoint"]["network"])
    network.start_nodes()

    with pytest.raises(NotFoundError, match=segment_id):
        network.open_agent("producer").flush()
