"""Input that NumPy would convert to other values than its author meant is refused."""

import numpy as np
import pytest

from replayhub import InvalidSegmentError
from replayhub.segment.encoding import encode_segment
from replayhub.segment.files import load_arrays

MASKED_ROW = np.ma.masked_equal([1, 2], 2)


@pytest.mark.parametrize("column", [[MASKED_ROW], ([0, 0], MASKED_ROW), [[MASKED_ROW]], [1, np.ma.array(2, mask=True)]])
def test_masked_rows_inside_a_sequence_are_refused(column):
    with pytest.raises(InvalidSegmentError, match="masked"):
        encode_segment({"observation": column}, "liver")


def test_npz_member_with_a_damaged_shape_is_refused(tmp_path):
    np.savez(path := tmp_path / "round.npz", observation=np.zeros((100, 84, 84), np.uint8))
    path.write_bytes(path.read_bytes().replace(b"84, 84)", b"84, 80)"))
    with pytest.raises(InvalidSegmentError, match=r"observation\.npy"):
        load_arrays(path)


def test_npz_key_that_ends_in_npy_keeps_its_own_values(tmp_path):
    np.savez(path := tmp_path / "round.npz", **{"a": [1], "a.npy": [2]})
    assert {key: array.tolist() for key, array in load_arrays(path).items()} == {("a",): [1], ("a.npy",): [2]}


def test_npz_with_a_damaged_directory_is_refused(tmp_path):
    np.savez(path := tmp_path / "round.npz", observation=[1], action=[2], reward=[3])
    data = bytearray(path.read_bytes())
    data[data.index(b"PK\x01\x02") + 33] ^= 1  # The comment length of the first entry.
    path.write_bytes(data)
    with pytest.raises(InvalidSegmentError, match="damaged"):
        load_arrays(path)
