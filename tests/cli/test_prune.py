import json

import pytest

from replayhub.cli.options import parse_timestamp
from replayhub.client.network import NetworkClient
from replayhub.client.pruning import PrunePlan
from replayhub.errors import SegmentPrunedError
from replayhub.transport.messages.base import MAX_BATCH_ID_COUNT
from replayhub.transport.messages.status import SegmentFilter
from tests.harness import create_segment, publish_saved, run_cli, upload_segment, wait_until


def run_prune(network, *arguments, **options):
    return network.run_admin_cli("prune", "--reason", "recalled", *arguments, **options)


def list_task_ids(network, task, hub_name="hub-1"):
    lines = network.run_admin_cli("list", "--hub", hub_name, "--task", task).stdout.splitlines()
    return sorted(line.split()[0] for line in lines)


def publish_listed(network, agent, count, task):
    segment_ids = publish_saved(agent, count, task)
    wait_until(lambda: all(set(segment_ids) <= set(hub.list_segment_ids()) for hub in network.hubs))
    return sorted(segment_ids)


def test_selectors_are_intersected(shared_network, unique_name):
    first_ids = publish_listed(shared_network, shared_network.open_agent("first"), 2, unique_name)
    second_ids = publish_listed(shared_network, shared_network.open_agent("second", "site-2"), 1, unique_name)
    for selectors, expected_count in [
        (["--site", "site-2"], 1),
        (["--agent", "first"], 2),
        (["--agent", "first", "--site", "site-2"], 0),
        (["--since", "2001-01-01", "--until", "2999-01-01"], 3),
        (["--since", "2999-01-01"], 0),
        (["--older-than", "1h", "--until", "2999-01-01"], 0),
        (["--older-than", "1ms"], 3),
        (["--agent", "first", first_ids[0], *second_ids], 1),
        (["--ids-file", "-"], 0),
    ]:
        result = run_prune(shared_network, "--task", unique_name, "--dry-run", "--json", *selectors)
        assert json.loads(result.stdout)["count"] == expected_count, selectors


def test_nothing_is_pruned_until_it_is_confirmed(shared_network, unique_name):
    segment_ids = publish_listed(shared_network, shared_network.open_agent(unique_name), 2, unique_name)
    for arguments, input_text, expected_message in [
        (["--yes"], "", "Give a selector"),
        (["--task", unique_name], "", "--expect-count 2"),
        (["--task", unique_name], "n\n", "Not confirmed"),
        (["--task", unique_name, "--expect-count", "1", "--yes"], "", "the count is 2"),
        (["--task", "", "--yes"], "", "Invalid task name"),
        (["--older-than", "30", "--yes"], "", "a number and a unit"),
        ([segment_ids[0], "abc", "--yes"], "", "Invalid segment ID"),
    ]:
        result = run_prune(shared_network, *arguments, input_text=input_text, expected_exit_code=None)
        assert result.returncode != 0
        assert expected_message in result.stderr
    run_prune(shared_network, "--task", unique_name, "--dry-run", "--yes")
    assert list_task_ids(shared_network, unique_name) == segment_ids

    result = run_prune(shared_network, "--hub", "hub-1", "--task", unique_name, input_text="y\n")
    assert "Pruned 2 segments." in result.stdout
    assert list_task_ids(shared_network, unique_name) == []


def test_a_segment_saved_after_the_preview_is_kept(shared_network, unique_name):
    agent = shared_network.open_agent(unique_name)
    publish_listed(shared_network, agent, 2, unique_name)
    plan = PrunePlan(NetworkClient.from_admin_kit(shared_network.admin_kit, 60).select_ready_hub("hub-1"), print)
    plan.select_matches(SegmentFilter(tasks=[unique_name]), None)
    later_ids = publish_listed(shared_network, agent, 1, unique_name)
    plan.prune_segments("recalled")
    assert list_task_ids(shared_network, unique_name) == later_ids


def test_an_ids_file_prunes_unlisted_ids_idempotently(shared_network, tmp_path):
    segment, path = create_segment(), tmp_path / "ids.txt"
    segment_ids = [segment.id, *(f"{index:064x}" for index in range(MAX_BATCH_ID_COUNT))]
    path.write_text("\r\n".join([*segment_ids, "", segment.id.upper()]), encoding="utf-8-sig")
    arguments = ["--hub", "hub-1", "--ids-file", path, "--expect-count", len(segment_ids), "--json"]
    assert json.loads(run_prune(shared_network, *arguments).stdout)["unlisted_count"] == len(segment_ids)
    assert json.loads(run_prune(shared_network, *arguments).stdout)["already_pruned_count"] == len(segment_ids)
    with pytest.raises(SegmentPrunedError):
        upload_segment(shared_network.create_site_channel(shared_network.sites[0], shared_network.hubs[0]), segment)


def test_prune_names_absent_nodes_and_needs_two_hubs(start_network):
    network = start_network(3, 1)
    network.sites[0].kill()
    network.hubs[2].kill()
    report = json.loads(run_prune(network, "a" * 64, "--yes", "--json").stdout)
    assert (report["lagging_hubs"], report["lagging_sites"]) == (["hub-3"], ["site-1"])

    network.hubs[1].kill()
    assert "0 of 1 segments are confirmed" in run_prune(network, "b" * 64, "--yes", expected_exit_code=1).stderr


def test_prune_refuses_an_agent_kit(shared_network):
    kit = shared_network.get_agent_kit()
    assert "admin.toml" in run_cli("prune", "a" * 64, "--reason", "x", "--kit", kit, expected_exit_code=1).stderr


@pytest.mark.parametrize("text", ["1970-01-02", "1970-01-02T00:00:00Z", "1970-01-02T01:00+01:00"])
def test_times_default_to_utc(text):
    assert parse_timestamp(text) == 86_400
