"""`outbox discard`, `publish` and `flush` report the outcome of each segment, also after a fault."""

import json

import numpy as np
import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from replayhub.cli import outbox, publish
from replayhub.client.receipts import Receipt
from replayhub.names import UNKNOWN_NAME
from replayhub.store.volume import DiskError
from replayhub.transport.messages.agent import Flush
from replayhub.transport.messages.safety import DiscardOutbox
from tests.harness import create_arrays


@pytest.fixture
def run_command(world):
    """Run a command at a site that reaches no hub."""
    world.partition_machines([world.site])
    return lambda command, *arguments: CliRunner().invoke(
        command, [*map(str, arguments), "--kit", str(world._kit_path)]
    )


def test_interrupted_discard_names_the_segments_that_it_may_have_deleted(world, run_command):
    segment_id = world.open_agent().publish(create_arrays(), "liver").segment_id
    world.schedule(2, world.site.crash)  # While it waits for the hubs.
    result = run_command(outbox.command, "discard", "--all", "--yes", "--timeout=3s")
    assert not world.site.disk.durable.names
    assert result.exit_code == 1
    assert segment_id in result.output
    assert f"{outbox.INTERRUPTION_NOTICE}\n{segment_id}" in result.stderr
    assert f"{outbox.UNCONFIRMED_NOTICE}\n{segment_id}" in result.stderr


@pytest.mark.parametrize(("selector", "expected_count"), [("--task=liver", 1), ("--held", 2)])
def test_discard_names_a_file_whose_header_is_unreadable(world, run_command, selector, expected_count):
    agent = world.open_agent()
    _, unreadable_id = (agent.publish(create_arrays(), "liver").segment_id for _ in range(2))
    world.site.disk.durable.names[unreadable_id].data = b""
    result = run_command(outbox.command, "discard", selector, "--yes")
    assert f"Discard them by ID: {unreadable_id}" in str(result.exception)
    assert len(world.site.node.outbox.entries | world.site.node.outbox.lost_entries) == expected_count


def test_publish_prints_every_result_if_one_file_is_discarded(world, run_command, tmp_path, monkeypatch):
    paths, wait_for_receipt = [tmp_path / f"{index}.npz" for index in range(3)], Receipt.wait
    for path in paths:
        np.savez(path, **create_arrays())

    def discard_first_and_wait(receipt, timeout):
        if world.network.dropped_pairs:
            world.call_node(world.site, DiscardOutbox([receipt.segment_id]))
            world.network.dropped_pairs.clear()
        wait_for_receipt(receipt, timeout)

    monkeypatch.setattr(Receipt, "wait", discard_first_and_wait)
    world.advance_time(120)
    result = run_command(publish.command, *paths, "--task=liver", "--agent=shell", "--json", "--timeout=300s")
    assert "1 file: lost or discarded" in str(result.exception), result.output
    assert [json.loads(line)["status"] for line in result.stdout.splitlines()] == ["missing", "saved", "saved"]
    assert result.exit_code == 1


@pytest.mark.parametrize(("has_record", "expected_count"), [(True, 0), (False, 1)])
def test_flush_waits_for_an_unrecorded_file_but_no_anonymous_one(world, monkeypatch, has_record, expected_count):
    monkeypatch.setattr("replayhub.site.egress.Egress.may_upload_to", lambda _self, _link: False)
    world.run_coroutine(world.publish_segment(replace(world.create_upload(0), agent=UNKNOWN_NAME)))
    assert world.call_node(world.site, Flush("idle")) == 0
    world.site.take_backup()
    files, cache, _ = world.site.backup
    if not has_record:
        files.metadata.clear()
    world.rebuild_site((files, cache, b""))
    world.advance_time(10)
    assert world.call_node(world.site, Flush("idle")) == expected_count


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="DC1: the site does not store the need to prune")
def test_repeat_of_an_interrupted_discard_fails_while_a_prune_is_needed(world, run_command):
    world.open_agent().publish(create_arrays(), "liver")
    world.schedule(2, world.site.crash)
    assert run_command(outbox.command, "discard", "--all", "--yes", "--timeout=3s").exit_code == 1
    world.site.start()
    world.advance_time(10)
    result = run_command(outbox.command, "discard", "--all", "--yes")
    if result.exit_code == 0:
        pytest.fail(f"The exit code is 0, although no hub stores the discard: {result.output}")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="DC2: the site does not hold the skipped segment")
def test_unreadable_file_that_a_discard_may_select_is_held(world, run_command, monkeypatch):
    agent = world.open_agent()
    _, unreadable_id = (agent.publish(create_arrays(), "liver").segment_id for _ in range(2))
    volume = world.site.node.durable_files.volume
    open_file = volume.open_file

    def open_or_fail(segment_id):
        if segment_id == unreadable_id:
            raise DiskError("Input/output error.")
        return open_file(segment_id)

    with monkeypatch.context() as patch:
        patch.setattr(volume, "open_file", open_or_fail)
        assert run_command(outbox.command, "discard", "--task=liver", "--yes").exit_code == 1
    world.network.dropped_pairs.clear()
    world.advance_time(120)
    if world.hubs[0].node.catalog.get_add(unreadable_id):
        pytest.fail("The segment was uploaded after its file became readable.")
