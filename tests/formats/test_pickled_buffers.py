"""A `ReplayBuffer` that a release pickled, and its `state_dict`, load whole. `write_buffer_fixture.py` wrote them."""

import json
import pickle
import shutil
from pathlib import Path

import pytest

from replayhub import ReplayBuffer


def sample_values(buffer):
    return set(buffer.sample_rows(200, seed=0).arrays["next"]["value"].tolist())


@pytest.mark.parametrize("release", ["9010845", "91a5c58", "0.2.0", "0.3.0"])
def test_released_buffer_keeps_its_rows_and_their_order(release):
    unpickled, state = pickle.loads(Path(__file__).with_name(f"replay-buffer-{release}.pickle").read_bytes())
    loaded = ReplayBuffer(unpickled.max_bytes)
    loaded.load_state_dict(state)
    for buffer in (pickle.loads(pickle.dumps(unpickled)), unpickled, loaded):
        assert buffer.get_row_counts() == {("liver", "site-1"): 3, ("spleen", "site-1"): 3}
        assert sample_values(buffer) == {1, 2, 3, 11, 12, 13}
        sequences = buffer.sample_sequences(200, 2, seed=0, end_columns=["terminated"]).arrays["next"]["value"]
        assert set(map(tuple, sequences.tolist())) == {(2, 3), (11, 12), (12, 13)}
        buffer.add_arrays("d", "liver", "site-1", {"next": {"value": [4]}, "terminated": [False]})
        buffer.remove_segments("b")
        assert sample_values(buffer) == {2, 3, 4}


def test_released_directory_keeps_its_rows(tmp_path):
    directory = shutil.copytree(Path(__file__).with_name("replay-buffer-0.3.0"), tmp_path / "moved")
    buffer = ReplayBuffer(1000, directory=directory)
    buffer.load_state_dict(json.loads((directory / "state.json").read_text()))
    assert sample_values(buffer) == {1, 2, 3, 11, 12, 13}
