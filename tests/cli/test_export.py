"""Reads the results of `replayhub export` with pyarrow, Hugging Face datasets and Minari."""

import json
import sys

import numpy as np
import pytest
from click.testing import CliRunner

from replayhub.cli import main
from replayhub.client.reader import Reader
from replayhub.errors import NotFoundError, SegmentPrunedError
from replayhub.segment.header import NUMPY_TYPES
from tests.harness import get_sorted_ids, run_cli, wait_until

STEPS = np.arange(7)


def create_transitions(seed):
    """Episodes of 3, 2 and 2 steps: terminated, truncated and unfinished. The images must not become JPEG."""
    images = np.random.default_rng(seed).integers(256, size=(10, 32, 32, 3), dtype=np.uint8)
    indices = np.array([0, 1, 2, 4, 5, 7, 8])
    return {
        "observation": {"image": images[indices], "position": indices.astype(np.float32)},
        "next_observation": {"image": images[indices + 1], "position": indices.astype(np.float32) + 1},
        "action": STEPS % 3,
        "reward": STEPS / 2 + seed,
        "terminated": STEPS == 2,
        "truncated": STEPS == 4,
        "priority": STEPS * 10,
    }


def publish_segments(network, task, *segments):
    agent = network.open_agent("writer")
    segment_ids = [agent.publish(arrays, task).segment_id for arrays in segments]
    wait_until(lambda: all(set(segment_ids) <= set(node.list_segment_ids()) for node in network.nodes.values()))
    return segment_ids


def list_arguments(network, format_name, task, output_directory):
    options = ["--format", format_name, "--task", task, "--output", str(output_directory), "--json"]
    return ["export", *options, "--kit", str(network.get_agent_kit("site-2"))]


def run_export(*arguments, **options):
    return run_cli(*list_arguments(*arguments), **options)


def test_parquet_has_every_row_with_its_provenance_and_resumes(shared_network, unique_name, tmp_path):
    parquet = pytest.importorskip("pyarrow.parquet")
    segment_ids = publish_segments(shared_network, unique_name, create_transitions(0))
    run_export(shared_network, "parquet", unique_name, tmp_path)
    segment_ids += publish_segments(shared_network, unique_name, create_transitions(1))
    result = json.loads(run_export(shared_network, "parquet", unique_name, tmp_path).stdout)
    assert (result["segment_count"], result["existing_count"]) == (1, 1)
    agent = shared_network.open_agent(unique_name, kit=shared_network.get_agent_kit("site-2"))
    times = {entry.id: entry.time for entry in agent.list_available(unique_name)}
    for seed, segment_id in enumerate(segment_ids):
        table = parquet.read_table(tmp_path / unique_name, filters=[("replayhub_segment_id", "=", segment_id)])
        columns, expected = table.to_pydict(), create_transitions(seed)
        assert columns["next_observation/image"] == expected["next_observation"]["image"].tolist()
        assert columns["reward"] == expected["reward"].tolist()
        provenance = [set(columns[f"replayhub_{name}"]) for name in ("task", "site", "agent")]
        assert provenance == [{unique_name}, {"site-1"}, {"writer"}]
        assert columns["replayhub_time"][0].timestamp() == pytest.approx(times[segment_id], abs=1e-3)
    assert get_sorted_ids(agent.pull(tasks=unique_name)) == sorted(segment_ids)


def test_hugging_face_datasets_reads_every_dtype_and_shape(shared_network, unique_name, tmp_path, monkeypatch):
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    monkeypatch.setenv("HF_HOME", str(tmp_path / "cache"))
    datasets = pytest.importorskip("datasets")
    arrays = {name: np.arange(12).reshape(2, 3, 2).astype(dtype) for name, dtype in NUMPY_TYPES.items()}
    arrays["empty"] = np.zeros((2, 3, 0))
    publish_segments(shared_network, unique_name, arrays)
    run_export(shared_network, "parquet", unique_name, tmp_path)
    dataset = datasets.load_dataset("parquet", data_dir=str(tmp_path / unique_name), split="train")
    arrays["C64"] = np.stack([arrays["C64"].real, arrays["C64"].imag], axis=-1)
    assert {name: dataset[:][name] for name in arrays} == {name: array.tolist() for name, array in arrays.items()}
    assert dataset.features["I16"].feature.feature.dtype == "int16"


def test_minari_has_every_episode_with_its_provenance(shared_network, unique_name, tmp_path, monkeypatch):
    minari = pytest.importorskip("minari")
    monkeypatch.setenv("MINARI_DATASETS_PATH", str(tmp_path))
    task, dataset_id = f"{unique_name}.1", f"{unique_name}_1-v0"
    segment_ids = publish_segments(shared_network, task, create_transitions(0), create_transitions(1))
    run_export(shared_network, "minari", task, tmp_path)
    assert list(minari.list_local_datasets()) == [dataset_id]
    dataset = minari.load_dataset(dataset_id)
    assert (dataset.total_episodes, dataset.total_steps) == (6, 14)
    metadata = list(dataset.storage.get_episode_metadata(range(6)))
    assert {(item["task"], item["site"], item["agent"]) for item in metadata} == {(task, "site-1", "writer")}
    for seed, segment_id in enumerate(segment_ids):
        expected = create_transitions(seed)
        episodes = [dataset[index] for index, item in enumerate(metadata) if item["segment_id"] == segment_id]
        assert [episode.terminations.tolist() for episode in episodes] == [[0, 0, 1], [0, 0], [0, 0]]
        assert [episode.truncations.tolist() for episode in episodes] == [[0, 0, 0], [0, 1], [0, 1]]
        for actual, column in [
            ([episode.observations["image"][:-1] for episode in episodes], expected["observation"]["image"]),
            ([episode.observations["image"][1:] for episode in episodes], expected["next_observation"]["image"]),
            ([episode.actions for episode in episodes], expected["action"]),
            ([episode.rewards for episode in episodes], expected["reward"]),
            ([episode.infos["priority"] for episode in episodes], expected["priority"]),
        ]:
            np.testing.assert_array_equal(np.concatenate(actual), column, strict=True)
    assert {key: value[0, ...] for key, value in dataset[0].observations.items()} in dataset.observation_space
    assert "already exists" in run_export(shared_network, "minari", task, tmp_path, expected_exit_code=1).stderr


def test_minari_splits_torchrl_rows_that_do_not_continue_each_other(shared_network, unique_name, tmp_path):
    minari = pytest.importorskip("minari")
    observations, unset = np.array([[0.0], [1], [7]]), np.zeros((3, 1), bool)
    next_step = {"observation": observations + 1, "reward": observations, "done": unset}
    arrays = {"observation": observations, "action": unset, "done": unset, "next": next_step}
    publish_segments(shared_network, unique_name, arrays)
    run_export(shared_network, "minari", unique_name, tmp_path)
    dataset = minari.MinariDataset(tmp_path / f"{unique_name}-v0" / "data")
    assert [episode.observations.ravel().tolist() for episode in dataset] == [[0, 1, 2], [7, 8]]


@pytest.mark.parametrize("changes", [{"action": STEPS / 2}, {"reward": np.zeros((7, 2))}, {"next_observation": STEPS}])
def test_minari_names_an_unusable_segment_and_leaves_no_dataset(shared_network, unique_name, tmp_path, changes):
    pytest.importorskip("minari")
    segment_ids = publish_segments(shared_network, unique_name, create_transitions(0), create_transitions(1) | changes)
    result = CliRunner().invoke(main, list_arguments(shared_network, "minari", unique_name, tmp_path))
    assert result.exit_code == 1
    assert any(segment_id in result.stderr for segment_id in segment_ids)
    assert list(tmp_path.iterdir()) == []


def test_export_waits_for_a_lagging_site_and_skips_a_pruned_segment(shared_network, unique_name, tmp_path, monkeypatch):
    pytest.importorskip("pyarrow")
    segment_ids = publish_segments(shared_network, unique_name, {"value": [0]}, {"value": [1]})
    errors = dict(zip(segment_ids, [NotFoundError("Not listed."), SegmentPrunedError("Pruned.")], strict=True))
    get_segment = Reader.get_segment

    def fail_once(reader, segment_id):
        if segment_id in errors:
            raise errors.pop(segment_id)
        return get_segment(reader, segment_id)

    monkeypatch.setattr(Reader, "get_segment", fail_once)
    result = CliRunner().invoke(main, list_arguments(shared_network, "parquet", unique_name, tmp_path))
    assert json.loads(result.stdout)["pruned_count"] == 1
    assert [path.stem for path in (tmp_path / unique_name).iterdir()] == segment_ids[:1]


@pytest.mark.parametrize("format_name", ["parquet", "minari"])
def test_export_names_a_lost_segment_and_writes_the_others(start_network, tmp_path, format_name):
    library = pytest.importorskip({"parquet": "pyarrow.parquet", "minari": "minari"}[format_name])
    network = start_network(2, 2, site_config={"prefetch_tasks": []})
    lost_id, *_ = publish_segments(network, "liver", *map(create_transitions, range(3)))
    arguments = list_arguments(network, format_name, "liver", tmp_path / "exported")
    reader = Reader(network.get_agent_kit("site-2"), 60)
    for segment_id in set(network.sites[1].list_segment_ids()) - {lost_id}:
        reader.get_segment(segment_id)  # The short timeout must not fail these on a busy machine.
    network.sites[0].kill()
    for hub in network.hubs:
        next(hub.directory.rglob(f"{lost_id}*")).unlink()
    result = run_cli(*arguments, "--timeout", "3s", expected_exit_code=1)
    assert json.loads(result.stdout)["unreadable_ids"] == [lost_id]
    assert lost_id in result.stderr
    if format_name == "parquet":
        assert len(library.read_table(tmp_path / "exported" / "liver")) == 2 * len(STEPS)
    else:
        assert library.MinariDataset(tmp_path / "exported" / "liver-v0" / "data").total_steps == 2 * len(STEPS)


def test_missing_library_names_its_extra(shared_network, tmp_path, monkeypatch):
    monkeypatch.setitem(sys.modules, "replayhub.adapters.parquet", None)
    result = CliRunner().invoke(main, list_arguments(shared_network, "parquet", "liver", tmp_path))
    assert (result.exit_code, "[parquet]" in result.stderr) == (1, True)
