import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import safetensors.numpy

from tests.harness import create_arrays, publish_saved, pull_segments, run_cli, wait_until


def run_publish(network, task, *arguments, **options):
    common_arguments = ["--task", task, "--agent", "writer", "--kit", network.get_agent_kit(), "--json"]
    return list(map(json.loads, run_cli("publish", *arguments, *common_arguments, **options).stdout.splitlines()))


def run_pull(network, task, output_directory, *arguments, **options):
    common_arguments = ["--task", task, "--agent", task, "--kit", network.get_agent_kit("site-2"), "--json"]
    return run_cli("pull", "--output", output_directory, *arguments, *common_arguments, **options)


def test_published_files_are_listed_and_pulled_once(shared_network, unique_name, tmp_path):
    arrays, paths = create_arrays(), [tmp_path / "round.npz", tmp_path / "round.safetensors"]
    np.savez(paths[0], **arrays)
    safetensors.numpy.save_file(arrays, paths[1])
    first, second = run_publish(shared_network, unique_name, *paths)
    assert (first["status"], second["status"], second["id"]) == ("saved", "saved", first["id"])

    wait_until(lambda: all(first["id"] in node.list_segment_ids() for node in shared_network.nodes.values()))
    listing = run_cli("list", "--hub", "hub-3", "--task", unique_name, "--kit", shared_network.get_agent_kit())
    assert listing.stdout.split()[0] == first["id"]
    for expected_count in (1, 0):
        result = run_pull(shared_network, unique_name, tmp_path / "output")
        assert json.loads(result.stdout)["segment_count"] == expected_count
    (path,) = (tmp_path / "output").iterdir()
    assert path.name == f"{first['id']}.safetensors"
    np.testing.assert_equal(safetensors.numpy.load_file(path), arrays)


def test_publish_fails_unless_every_file_is_saved(start_network, tmp_path):
    network = start_network(2, 1)
    invalid_path, first_path, second_path = (tmp_path / f"{name}.npz" for name in ("invalid", "first", "second"))
    invalid_path.write_text("not arrays")
    np.savez(first_path, **create_arrays())
    np.savez(second_path, **create_arrays())
    results = run_publish(network, "liver", invalid_path, first_path, expected_exit_code=1)
    network.run_admin_cli("prune", results[1]["id"], "--reason", "recalled", "--yes")
    results += run_publish(network, "liver", first_path, expected_exit_code=1)
    network.hubs[1].kill()
    results += run_publish(network, "liver", second_path, "--timeout", "1s", expected_exit_code=1)
    assert [result["status"] for result in results] == ["invalid", "saved", "pruned", "queued"]


def test_pull_does_not_commit_a_segment_that_it_failed_to_write(shared_network, unique_name, tmp_path):
    segment_ids = publish_saved(shared_network.open_agent("writer"), 3, unique_name)
    wait_until(lambda: set(segment_ids) <= set(shared_network.sites[1].list_segment_ids()))
    blocked_path = tmp_path / f"{segment_ids[1]}.safetensors"
    blocked_path.mkdir()
    run_pull(shared_network, unique_name, tmp_path, expected_exit_code=1)
    blocked_path.rmdir()
    run_pull(shared_network, unique_name, tmp_path)
    assert sorted(path.stem for path in tmp_path.iterdir()) == sorted(segment_ids)


def test_publish_does_not_fence_a_running_agent(shared_network, unique_name, tmp_path):
    agent = shared_network.open_agent("writer")
    np.savez(tmp_path / "round.npz", **create_arrays())
    run_publish(shared_network, unique_name, tmp_path / "round.npz")
    assert [segment.agent for segment in pull_segments(agent, 1, tasks=unique_name)] == ["writer"]


def test_publish_reports_queued_files_when_the_outbox_fills(start_network, tmp_path):
    network = start_network(2, 1, site_config={"outbox_size": "1.5 MB"})
    network.hubs[0].kill()
    paths = [tmp_path / "first.npz", tmp_path / "second.npz"]
    for path in paths:
        np.savez(path, **create_arrays(1_000_000))
    results = run_publish(network, "liver", *paths, "--timeout", "1s", expected_exit_code=1)
    assert [result["status"] for result in results] == ["queued"]


def test_publish_reports_queued_files_when_its_kit_is_reissued(start_network, tmp_path):
    network = start_network(2, 1)
    network.hubs[0].kill()
    paths, kit_path = [tmp_path / "first.npz", tmp_path / "second.npz"], network.get_agent_kit()
    for path in paths:
        np.savez(path, **create_arrays())
    with ThreadPoolExecutor() as executor:
        future = executor.submit(run_publish, network, "liver", *paths, expected_exit_code=1)
        wait_until(lambda: len(run_cli("outbox", "list", "--json", "--kit", kit_path).stdout.splitlines()) == 2)
        run_cli("kit", "reissue", "--yes", "--kit", kit_path)
        assert [result["status"] for result in future.result()[:1]] == ["queued"]
