"""A site's record of uploads is durable before their first byte, and outlives prunes and the site's data."""

import asyncio
import json
import os
import time

from replayhub.site.outbox.egress_log import EgressLog
from replayhub.store import line_file
from replayhub.store.line_file import LineFile
from replayhub.store.volume import DiskError
from replayhub.transport.messages.base import Upload
from tests.harness import create_arrays, publish_saved, run_cli, wait_until
from tests.harness.coroutines import run_async
from tests.harness.stored_files import iterate_chunks, serialize_arrays
from tests.safety.test_schemas import count_uploads


def list_records(network, *options):
    output = run_cli("egress", "list", "--json", "--kit", network.get_agent_kit(), *options).stdout
    return [json.loads(line) for line in output.splitlines()]


def test_record_outlives_a_prune_and_a_rebuild(start_network):
    network, start_time = start_network(2, 1), time.time()
    site = network.sites[0]
    assert list_records(network) == []
    (segment_id,) = publish_saved(network.open_agent("writer"), task="liver", size_bytes=3_000_000)

    records = list_records(network)
    for record in records:  # A hedge adds one for its hub.
        assert (record["id"], record["task"], record["agent"]) == (segment_id, "liver", "writer")
        assert (record["row_count"], record["columns"]) == (3_000_000, {"observation": "U8[]"})
        assert record["size"] > 3_000_000
        assert record["hub"] in {"hub-1", "hub-2"}
        assert start_time <= record["time"] <= time.time()
    assert len(records) in {1, 2}
    assert list_records(network, "--until", "2000-01-01") == list_records(network, "--since", "2200-01-01") == []

    network.run_admin_cli("prune", segment_id, "--yes", "--reason", "recall")
    site.wipe_data()
    site.start("--rebuild")
    site.reissue_agent_kit()
    assert wait_until(lambda: list_records(network)) == records
    assert f"{segment_id}  " in run_cli("egress", "list", "--kit", network.get_agent_kit()).stdout


def test_nothing_leaves_while_the_record_cannot_be_written(start_network):
    network = start_network(2, 1)
    (path := network.sites[0].directory / "egress.jsonl").mkdir()
    receipt = network.open_agent("writer").publish(create_arrays(), "liver")
    wait_until(lambda: "egress.jsonl" in run_cli("outbox", "list", "--kit", network.get_agent_kit()).stdout)
    assert count_uploads(network) == 0

    path.rmdir()
    receipt.wait()
    assert {record["id"] for record in list_records(network)} == {receipt.segment_id}


def test_torn_line_hides_no_later_record(start_network):
    network = start_network(2, 1)
    (network.sites[0].directory / "egress.jsonl").write_text('{"time":17')
    segment_ids = publish_saved(network.open_agent("writer"))
    assert {record["id"] for record in list_records(network)} == set(segment_ids)
    assert "1 unreadable line" in run_cli("egress", "list", "--kit", network.get_agent_kit()).stderr


def test_line_and_name_are_synced_and_pages_continue(tmp_path, monkeypatch):
    path, syncs = tmp_path / "log", []
    for name in ("fsync", "fdatasync"):
        monkeypatch.setattr(os, name, lambda descriptor: syncs.append((os.fstat(descriptor).st_ino, path.read_bytes())))
    monkeypatch.setattr(line_file, "PAGE_BYTES", 1)
    log = LineFile(path)
    log.append_line(b"one")
    log.append_line(b"two")
    directory_inode, file_inode = tmp_path.stat().st_ino, path.stat().st_ino
    assert syncs == [(directory_inode, b"one\n"), (file_inode, b"one\n"), (file_inode, b"one\ntwo\n")]
    assert [log.read_lines(offset) for offset in (0, 4, 8)] == [[b"one\n"], [b"two\n"], []]


@run_async
async def test_concurrent_records_share_a_sync_and_none_returns_before_it(tmp_path):
    log_file, outcomes = LineFile(tmp_path / "egress.jsonl"), [DiskError("The first write fails."), None, None]

    async def run_blocking(function):
        await asyncio.sleep(0)
        if error := outcomes.pop(0):
            raise error
        return function()

    async def record_segment():
        segment_id, data = serialize_arrays(create_arrays())
        await log.record_upload(Upload(segment_id, len(data)), lambda *_range: iterate_chunks(data), "hub-1")
        assert segment_id.encode() in b"".join(log_file.read_lines(0))
        return segment_id

    log = EgressLog(log_file, run_blocking, time.time)
    error, *segment_ids = await asyncio.gather(*(record_segment() for _ in range(10)), return_exceptions=True)
    assert isinstance(error, DiskError)
    assert [json.loads(line)["id"] for line in log_file.read_lines(0)] == segment_ids
    assert len(outcomes) == 1
