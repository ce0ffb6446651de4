"""A `ReplayBuffer` with a directory: cheap checkpoints that survive a crash, and no pruned rows on the disk."""

import itertools
import json
import os
import pickle
import shutil
import tracemalloc

import numpy as np
import pytest

from replayhub import InvalidCheckpointError, ReplayBuffer

ROW_COUNT = 10


@pytest.fixture
def directory(tmp_path):
    return tmp_path / "checkpoints" / "buffer"


def create_buffer(directory, state=None):
    buffer = ReplayBuffer(25 * 8, directory=directory)  # Two and a half segments.
    if state:
        buffer.load_state_dict(json.loads(json.dumps(state)) if state["directory"] else state)
    return buffer


def add_segments(buffer, *indices):
    for index in indices:
        buffer.add_arrays(str(index), "task", "site", {"value": np.arange(ROW_COUNT) + index * ROW_COUNT})
    return buffer


def list_values(buffer):
    return sorted(set(buffer.sample_rows(1000, seed=0).arrays["value"].tolist()))


def list_files(directory):
    """Return the inode of each segment's file, by the segment's index."""
    paths = directory.glob("*.replay-rows")
    return {int(np.fromfile(path, np.int64)[0]) // ROW_COUNT: path.stat().st_ino for path in paths}


def test_state_writes_only_new_segments_and_keeps_the_previous_state(directory):
    buffer, states = create_buffer(directory), []
    for index in range(6):
        earlier_files = list_files(directory)
        states.append(add_segments(buffer, index).state_dict())
        buffer.state_dict()
        files = list_files(directory)
        assert sorted(files) == list(range(max(0, index - 3), index + 1))
        assert all(earlier_files[key] == inode for key, inode in files.items() if key != index)
    assert list_values(create_buffer(directory, states[-1])) == list(range(35, 60))
    assert list_values(create_buffer(directory, states[-2])) == list(range(25, 50))


def test_older_state_loads_with_a_warning(directory, caplog):
    state = (buffer := add_segments(create_buffer(directory), 0, 1)).state_dict()
    for indices in ([2, 3], [4]):
        add_segments(buffer, *indices).state_dict()
    assert list_values(create_buffer(directory, state)) == list(range(10, 20))
    assert "1 of the 2 segments" in caplog.text


def test_last_checkpoint_survives_a_crash_at_each_disk_operation(directory, tmp_path, monkeypatch):
    """Each crash is a copy of the directory, in which the files that were not synced are empty."""
    state = (buffer := add_segments(create_buffer(directory), 0, 1, 2)).state_dict()
    synced_inodes, copies = {path.stat().st_ino for path in directory.iterdir()}, []

    def copy_before(function):
        def run_operation(*arguments, **options):
            copies.append((copy := tmp_path / str(len(copies)), state))
            copy.mkdir()
            for path in directory.iterdir():
                (copy / path.name).write_bytes(path.read_bytes() if path.stat().st_ino in synced_inodes else b"")
            if function.__name__ == "fsync":
                synced_inodes.add(os.fstat(arguments[0]).st_ino)
            elif os.path.exists(arguments[-1]):  # noqa: PTH110
                synced_inodes.discard(os.lstat(arguments[-1]).st_ino)
            return function(*arguments, **options)

        return run_operation

    expected_values = {id(state): list_values(buffer)}
    with monkeypatch.context() as patch:
        for name in ("fsync", "replace", "unlink"):
            patch.setattr(os, name, copy_before(getattr(os, name)))
        for index in (3, 6, 9):
            state = add_segments(buffer, index, index + 1, index + 2).state_dict()
            expected_values[id(state)] = list_values(buffer)
    assert len(copies) > 20
    for copy, saved_state in copies:
        assert list_values(create_buffer(copy, saved_state)) == expected_values[id(saved_state)]
        assert all(path.stat().st_size for path in copy.glob("*.replay-rows"))
        assert not any(path.stat().st_size for path in copy.glob(".*.partial"))


def test_loaded_state_survives_repeated_crashes_before_the_next_save(directory):
    state = add_segments(create_buffer(directory), 0, 1).state_dict()
    for index in (10, 20, 30):
        buffer = create_buffer(directory, state)
        assert list_values(buffer) == list(range(20))
        add_segments(buffer, index, index + 1, index + 2).state_dict()
    assert sorted(list_files(directory)) == [0, 1, 20, 21, 22, 30, 31, 32]


def test_failed_write_keeps_the_previous_state_and_can_be_repeated(directory, monkeypatch):
    state = (buffer := add_segments(create_buffer(directory), 0)).state_dict()
    for index in (1, 4, 7):
        with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
            patch.setattr(os, "fsync", lambda _descriptor: 1 / 0)
            add_segments(buffer, index, index + 1, index + 2).state_dict()
    assert list_values(create_buffer(None, buffer.state_dict())) == list(range(75, 100))
    assert list_values(create_buffer(None, state)) == list(range(10))
    assert sorted(list_files(directory)) == [0, 7, 8, 9]


def test_pruned_rows_leave_the_disk_and_every_state(world, directory, caplog):
    agent, buffer, segment_ids, states = world.open_agent(), ReplayBuffer(2 * 8, directory=directory), [], []
    for values in ([0], [10], [20]):
        (receipt := agent.publish({"value": values}, "liver")).wait()
        buffer.add_arrays(receipt.segment_id, "liver", agent.site, {"value": values})
        segment_ids.append(receipt.segment_id)
        states.append(buffer.state_dict())
    world.apply_prune([segment_ids[0], segment_ids[2]])  # The first is evicted, and only the previous state has it.
    buffer.remove_pruned(agent)
    assert sorted(list_files(directory)) == [1]
    assert [list_values(create_buffer(directory, state)) for state in states[1:]] == [[10], [10]]
    assert "gone" not in caplog.text


@pytest.mark.parametrize("fault", ["damaged", "missing", "older", "deleted", "replaced"])
def test_faulty_directory_is_refused_without_effect(directory, fault):
    buffer = create_buffer(directory)
    manifest = (directory / "replay-buffer.json").read_bytes()
    state, (path,) = add_segments(buffer, 1).state_dict(), directory.glob("*.replay-rows")
    if fault == "damaged":
        path.write_bytes(bytes(8 * ROW_COUNT))
    elif fault == "missing":
        path.unlink()
    elif fault == "older":
        (directory / "replay-buffer.json").write_bytes(manifest)
    else:
        shutil.rmtree(directory)
    other = add_segments(create_buffer(directory if fault != "deleted" else None), 2)
    with pytest.raises(InvalidCheckpointError, match=str(directory)):
        other.load_state_dict(state)
    assert list_values(other) == list(range(20, 30))


def test_files_without_their_manifest_are_not_deleted(directory):
    add_segments(create_buffer(directory), 1).state_dict()
    (directory / "replay-buffer.json").unlink()
    with pytest.raises(InvalidCheckpointError, match=r"replay-buffer\.json"):
        create_buffer(directory)
    assert sorted(list_files(directory)) == [1]


def test_second_writer_stops_the_first_but_a_reader_does_not(directory):
    state = (first := add_segments(create_buffer(directory), 1)).state_dict()
    create_buffer(directory, state)
    add_segments(pickle.loads(pickle.dumps(first)), 2).state_dict()
    first.state_dict()
    add_segments(create_buffer(directory), 5).state_dict()
    with pytest.raises(InvalidCheckpointError, match="its own directory"):
        first.state_dict()
    assert list_values(create_buffer(None, state)) == list(range(10, 20))


@pytest.mark.parametrize(("source", "target"), list(itertools.product([None, "a"], [None, "a", "b"])))
def test_state_moves_between_directories(tmp_path, source, target):
    original = add_segments(create_buffer(source and tmp_path / source), 0, 1, 2)
    state = create_buffer(target and tmp_path / target, original.state_dict()).state_dict()
    if source and source != target:
        shutil.rmtree(tmp_path / source)
    restored = create_buffer(target and tmp_path / target, state)
    np.testing.assert_equal(restored.sample_rows(50, 0), original.sample_rows(50, 0))
    options = {"end_columns": ["value"], "padding": "repeat"}  # It depends on which segment is partly evicted.
    np.testing.assert_equal(*(item.sample_sequences(50, 2, 0, **options) for item in (restored, original)))


def test_checkpoint_needs_little_memory(directory):
    buffer = ReplayBuffer(8_000_000, directory=directory)
    for index in range(8):
        buffer.add_arrays(str(index), "task", "site", {"value": np.random.default_rng(index).random(125_000)})
    tracemalloc.start()
    try:
        pickle.dumps(buffer.state_dict())
        assert tracemalloc.get_traced_memory()[1] < 0.02 * buffer.max_bytes
    finally:
        tracemalloc.stop()
