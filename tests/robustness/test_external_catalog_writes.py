"""A change to `catalog.db` by an SQLite client is damage, and causes no wrong answer."""

import contextlib
import sqlite3

import pytest

from replayhub import SegmentPrunedError, UnavailableError
from replayhub.transport.messages.admin import PruneSegments
from tests.harness import create_segment, upload_segment, wait_until


@pytest.mark.parametrize("site_state", ["running", "stopped", "killed"])
def test_site_refuses_a_pruned_segment_after_its_index_rows_were_deleted(start_network, site_state):
    network, segment = start_network(2, 1), create_segment()
    [site] = network.sites
    upload_segment(network.create_site_channel(site, network.hubs[0]), segment)
    wait_until(site.list_segment_ids)
    network.hubs[0].channel.call(PruneSegments([segment.id], "recall"))
    wait_until(lambda: not site.list_segment_ids())
    {"running": site.get_status, "stopped": site.stop, "killed": site.kill}[site_state]()

    with contextlib.closing(sqlite3.connect(site.data_path / "catalog.db", timeout=30)) as connection, connection:
        connection.execute("DELETE FROM id_index")
    network.start_nodes()

    def try_publication():
        with contextlib.suppress(UnavailableError):  # The site is recovering.
            return upload_segment(site.channel, segment)

    with pytest.raises(SegmentPrunedError):
        wait_until(try_publication)
