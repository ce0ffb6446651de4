"""Damage to a catalog is detected, and causes no wrong answer."""

import contextlib
import shutil
from pathlib import Path

import apsw
import pytest

from replayhub.catalog.damaged_catalog import infer_streams, read_text_value
from replayhub.catalog.damaged_log import recompute_log_checksums
from replayhub.catalog.database import DatabaseDamagedError
from replayhub.catalog.page_checksums import PAGE_BYTES, open_connection
from replayhub.catalog.records import Kind
from replayhub.catalog.settings import SchemaPolicy
from replayhub.errors import SegmentPrunedError, UnavailableError
from replayhub.migrations.catalog_format import migrate_catalog
from replayhub.transport.messages.admin import PruneSegments
from tests.harness.altered_records import alter_record, count_unresolved_records
from tests.network.test_catalog_salvage import erase_root_page
from tests.simulation.test_stalled_catalog import fill_catalog_disk


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K19: the migration keeps a well-formed, altered row")
def test_migration_detects_or_repairs_an_altered_publication(tmp_path):
    shutil.unpack_archive(Path(__file__).parents[1] / "formats/version-1.zip", tmp_path)
    path = tmp_path / "site-1/catalog.db"
    with contextlib.closing(apsw.Connection(str(path))) as connection:
        connection.execute("UPDATE publications SET agent = 'altered' WHERE status = 'saved'")
    with contextlib.suppress(DatabaseDamagedError):
        migrate_catalog(path)
        with contextlib.closing(open_connection(path)) as connection:
            assert connection.execute("SELECT count(*) FROM publications WHERE agent = 'altered'").get == 0


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K20: only the audit checks id_index")
def test_site_without_its_index_rows_refuses_a_pruned_segment(world):
    world.apply_prune(world.add_segments(1))
    world.site.query("DELETE FROM id_index")
    upload = world.create_upload(0)
    with pytest.raises((SegmentPrunedError, UnavailableError)):
        world.run_coroutine(world.create_channel(world.site).put_segment(upload, world.read_chunks(upload)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K30: an even split lasts until an operator acts")
@pytest.mark.parametrize("world", [2], indirect=True)
def test_hubs_that_are_split_evenly_on_a_setting_converge(world):
    world.publish_setting(world.hubs[0], SchemaPolicy(name="disputed", is_required=False))
    world.run_coroutine(alter_record(world, world.hubs[1], Kind.SETTING, b"disputed", is_required=True))
    assert world.run_coroutine(count_unresolved_records(world)) == 0


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="HD5: a full hub reads only the first batch of prunes")
def test_full_hub_serves_a_segment_after_a_large_unrelated_prune(world, monkeypatch):
    _, peer, read_segment = fill_catalog_disk(world, monkeypatch)
    for start in (0, 200):
        world.run_coroutine(world.prune_segments(peer, [f"{index:064x}" for index in range(start, start + 200)]))
    world.advance_time(40)
    assert world.run_coroutine(read_segment(), world.site)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="HD6: only streams and its index name a record's stream")
def test_streams_are_salvaged_without_their_table_and_its_index(start_network):
    hub = start_network(2, 0).hubs[0]
    hub.channel.call(PruneSegments(["ab" * 32], "recall"))
    page_numbers = hub.execute_sql("SELECT rootpage FROM sqlite_schema WHERE tbl_name = 'streams'")
    path = hub.data_path / "catalog.db"
    owner = read_text_value(path, "owner")
    if not infer_streams(path, owner):
        pytest.fail("The intact catalog has no streams.")
    with path.open("r+b") as file:
        for (page_number,) in page_numbers:
            file.seek((page_number - 1) * PAGE_BYTES)
            file.write(bytes(512))
    assert infer_streams(path, owner)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="HD6: only node_state or a peer proves the network")
def test_streams_are_salvaged_without_node_state_or_a_peer(start_network):
    hub = start_network(2, 0).hubs[0]
    hub.channel.call(PruneSegments(["ab" * 32], "recall"))
    hub.stop()
    path = hub.data_path / "catalog.db"
    owner = read_text_value(path, "owner")
    if not infer_streams(path, owner):
        pytest.fail("The intact catalog has no streams.")
    erase_root_page(hub, "node_state")
    assert infer_streams(path, owner)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="MH1: no checksum covers a stream's ID in the log")
def test_flipped_bit_in_the_logs_index_of_stream_ids_creates_no_stream(tmp_path):
    shutil.unpack_archive(Path(__file__).parents[1] / "formats/version-3.zip", tmp_path)
    path, log_path = tmp_path / "hub-1/catalog.db", tmp_path / "hub-1/catalog.db-wal"
    with contextlib.closing(open_connection(path)) as connection:
        connection.config(apsw.SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1)
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE); REINDEX streams").fetchall()  # The log has only the index.
        stream_ids = {stream_id for (stream_id,) in connection.execute("SELECT id FROM streams")}
    owner = read_text_value(path, "owner")
    if {stream.id for stream in infer_streams(path, owner)} != stream_ids:
        pytest.fail("The inferred streams of the intact catalog differ from stream_ids.")
    log = bytearray(log_path.read_bytes())
    log[log.rindex(max(stream_ids).to_bytes(8)) + 3] ^= 1
    log_path.write_bytes(recompute_log_checksums(bytes(log)))  # As in the copy for a salvage.
    assert {stream.id for stream in infer_streams(path, owner)} <= stream_ids
