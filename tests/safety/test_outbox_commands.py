"""`outbox discard`, `publish` and `flush` report the outcome of each segment, also after a fault."""

import datetime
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
from replayhub.transport.messages.safety import DiscardOutbox, SetSchemaPolicy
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
    monkeypatch.setattr("replayhub.site.outbox.upload_policy.Egress.may_upload_to", lambda _self, _link: False)
    world.run_coroutine(world.publish_segment(replace(world.create_upload(0), agent=UNKNOWN_NAME)))
    assert world.call_node(world.site, Flush("idle")) == 0
    world.site.take_backup()
    files, cache, _ = world.site.backup
    if not has_record:
        files.metadata.clear()
    world.rebuild_site((files, cache, b""))
    world.advance_time(10)
    assert world.call_node(world.site, Flush("idle")) == expected_count


@pytest.mark.parametrize("selector", ["--all", "--task=liver"])
@pytest.mark.parametrize("is_pruned", [True, False], ids=["pruned", "republished"])
def test_repeat_of_an_interrupted_discard_fails_while_a_prune_is_needed(world, run_command, selector, is_pruned):
    agent, arrays = world.open_agent(), create_arrays()
    segment_id = agent.publish(arrays, "liver").segment_id
    world.schedule(2, world.site.crash)
    assert run_command(outbox.command, "discard", selector, "--yes", "--timeout=3s").exit_code == 1
    world.site.start()
    world.advance_time(10)
    result = run_command(outbox.command, "discard", selector, "--yes", "--json")
    assert (result.exit_code, json.loads(result.stdout)["needs_prune_ids"]) == (1, [segment_id])
    assert run_command(outbox.command, "list").output == "The outbox is empty.\n"
    world.network.dropped_pairs.clear()
    world.advance_time(120)
    if is_pruned:
        world.apply_prune([segment_id])
    else:
        agent.publish(arrays, "liver").wait()
    assert run_command(outbox.command, "discard", "--all", "--yes").exit_code == 0


def test_repeat_of_a_final_discard_succeeds(world, run_command, monkeypatch):
    monkeypatch.setattr("replayhub.site.outbox.uploader.Uploader._list_hubs", lambda _self: [])
    world.network.dropped_pairs.clear()
    world.advance_time(30)
    world.open_agent().publish(create_arrays(), "liver")
    assert [run_command(outbox.command, "discard", "--all", "--yes").exit_code for _ in range(2)] == [0, 0]


@pytest.mark.parametrize("is_missing", [False, True])
def test_unreadable_file_that_a_discard_may_select_is_held(world, run_command, monkeypatch, is_missing):
    agent, arrays = world.open_agent(), create_arrays()
    agent.publish(create_arrays(), "liver")
    unreadable_id = agent.publish(arrays, "liver").segment_id
    volume, names = world.site.node.durable_files.volume, world.site.disk.durable.names
    open_file, file = volume.open_file, names[unreadable_id]

    def open_or_fail(segment_id):
        if segment_id == unreadable_id:
            raise DiskError("Input/output error.")
        return open_file(segment_id)

    with monkeypatch.context() as patch:
        if is_missing:
            del names[unreadable_id]
            world.advance_time(10)
        else:
            patch.setattr(volume, "open_file", open_or_fail)
        result = run_command(outbox.command, "discard", "--task=liver", "--yes")
    names[unreadable_id] = file
    world.network.dropped_pairs.clear()
    world.advance_time(120)
    assert not world.hubs[0].node.catalog.get_add(unreadable_id)
    assert "The site holds them" in str(result.exception)
    [row] = [line for line in run_command(outbox.command, "list").output.splitlines() if unreadable_id in line]
    assert row.split()[-2] == "yes"
    agent.publish(arrays, "liver").wait()


def test_discard_selects_by_the_time_of_publication(world, run_command):
    agent, segment_ids, times = world.open_agent(), [], []
    for _ in range(3):
        wall_time = world.site.node.environment.get_wall_time()
        times.append(datetime.datetime.fromtimestamp(wall_time - 1, datetime.UTC).isoformat())
        segment_ids.append(agent.publish(create_arrays(), "liver").segment_id)
        world.advance_time(10)
    assert run_command(outbox.command, "discard", "--since", times[2], "--until", times[1], "--yes").exit_code == 2
    run_command(outbox.command, "discard", "--since", times[1], "--until", times[2], "--yes")
    assert list(world.site.node.outbox.entries) == segment_ids[::2]


def test_discard_does_not_examine_every_held_segment_for_each_deletion(world, monkeypatch):
    segment_count, checked_ids = 40, []
    world.site.node.outbox.capacity_bytes = 10**6
    agent = world.open_agent()
    world.partition_machines([world.site])
    segment_ids = [agent.publish(create_arrays(), "liver").segment_id for _ in range(segment_count)]
    world.call_node(world.hubs[0], SetSchemaPolicy(is_required=True))
    world.site.crash()
    world.network.dropped_pairs.clear()
    world.site.start()
    world.advance_time(60)
    egress = world.site.node.egress
    assert len(egress.held_ids) == segment_count
    monkeypatch.setattr(egress, "is_held", lambda segment_id: checked_ids.append(segment_id) or True)
    assert len(world.call_node(world.site, DiscardOutbox(segment_ids)).discarded_ids) == segment_count
    assert len(checked_ids) < 10 * segment_count


@pytest.mark.parametrize("option", ["--since", "--until", "--agent"])
def test_discard_names_and_holds_a_file_without_a_record(world, run_command, monkeypatch, option):
    monkeypatch.setattr("replayhub.site.outbox.uploader.Uploader._list_hubs", lambda _self: [])
    world.network.dropped_pairs.clear()
    agent = world.open_agent()
    segment_id = agent.publish(create_arrays(), "liver").segment_id
    world.advance_time(10)
    boundary = datetime.datetime.fromtimestamp(world.site.node.environment.get_wall_time(), datetime.UTC).isoformat()
    world.site.take_backup()
    files, cache, _ = world.site.backup
    files.metadata.clear()
    world.rebuild_site((files, cache, b""))
    agent.publish(create_arrays(), "liver")
    result = run_command(outbox.command, "discard", option, "learner" if option == "--agent" else boundary, "--yes")
    assert f"Discard them by ID: {segment_id}" in str(result.exception)
    assert world.site.node.outbox.is_blocked(segment_id)
