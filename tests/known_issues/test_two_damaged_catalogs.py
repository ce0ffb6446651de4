"""The same catalog page is damaged at every hub."""

import pytest

from tests.harness import publish_saved, wait_until
from tests.network.test_catalog_scrub import damage_database


@pytest.mark.xfail(strict=True, reason="EO2: both hubs discard their catalogs, and become ready with empty ones")
def test_saved_segment_stays_listed_after_both_catalogs_are_damaged(start_network):
    network = start_network(2, 1)
    segment_ids = publish_saved(network.open_agent("writer"), task="liver")
    network.wait_until_settled(segment_ids)
    for hub in network.hubs:
        hub.stop()
        path = hub.data_path / "catalog.db"
        damage_database(path, path.read_bytes().index(b"\xa5liver") + 1)
    for hub in network.hubs:
        hub.start()
    wait_until(lambda: all((hub.data_path / "damaged.db").exists() for hub in network.hubs))
    network.hubs[0].wait_until_ready()

    assert network.hubs[0].list_segment_ids() == segment_ids
