import functools
import os
import struct
import subprocess
import sys

import numpy as np
import pytest
import safetensors.numpy
from blake3 import blake3

from replayhub import InvalidSegmentError, LimitExceededError
from replayhub.segment.encoding import decode_arrays, encode_segment
from replayhub.segment.header import NUMPY_TYPES

ROWS = np.arange(3)
MATRIX = np.arange(12, dtype="<i4").reshape(3, 4)


def test_golden_bytes_and_id():
    header = (
        b'{"__metadata__":{"format":"replayhub/1","task":"golden"},'
        b'"reward":{"dtype":"F32","shape":[2],"data_offsets":[0,8]},'
        b'"next/done":{"dtype":"BOOL","shape":[2],"data_offsets":[8,10]}}'
    ).ljust(184)
    expected_bytes = struct.pack("<Q", 184) + header + struct.pack("<ff??", 0.5, -1, False, True)
    segment = encode_segment({"next": {"done": [False, True]}, "reward": np.float32([0.5, -1])}, "golden")
    assert b"".join(segment.buffers) == expected_bytes
    assert segment.id == blake3(expected_bytes).hexdigest()
    assert segment.id == "b9fd0b2c3f4c88af017687a93c05a16d2fd01a3865ca387b31efa257c864eba2"


@pytest.mark.parametrize("dtype", NUMPY_TYPES.values())
@pytest.mark.parametrize("shape", [(3,), (3, 2, 5), (3, 0)])
def test_safetensors_and_the_decoder_read_the_published_values(dtype, shape):
    arrays = {"a": ROWS.astype("u1"), 'é "\\': np.random.default_rng(0).integers(0, 100, shape).astype(dtype)}
    data = bytearray().join(encode_segment(arrays, "task").buffers)
    for decoded in (safetensors.numpy.load(bytes(data)), decode_arrays(data)):
        assert decoded.keys() == arrays.keys()
        for name, array in arrays.items():
            np.testing.assert_array_equal(decoded[name], array, strict=True)
    assert all(array.flags.aligned and not array.flags.writeable for array in decode_arrays(data).values())


@pytest.mark.parametrize(
    "array",
    [
        np.asfortranarray(MATRIX),
        MATRIX.T,
        MATRIX[::-1, ::-1],
        MATRIX[:, ::2],
        MATRIX[:1, 1],
        MATRIX.astype(">i4"),
        np.broadcast_to(MATRIX[0], (3, 4)),
        np.frombuffer(b"\0" + MATRIX.tobytes(), "<i4", offset=1),
        np.uint8([0, 2, 255]).view(bool),
    ],
)
def test_memory_layout_does_not_change_the_id(array):
    canonical_array = np.array(array.tolist(), array.dtype.newbyteorder("<"))
    assert encode_segment({"x": array}, "task").id == encode_segment({"x": canonical_array}, "task").id


def test_key_order_and_nesting_syntax_do_not_change_the_id():
    segment = encode_segment({"a": ROWS, "next": {"b": MATRIX, "c": ROWS}}, "task")
    assert encode_segment({("next", "c"): ROWS, "a": ROWS, "next": {"b": MATRIX}}, "task").id == segment.id
    np.testing.assert_array_equal(decode_arrays(b"".join(segment.buffers))["next"]["b"], MATRIX)


def test_task_name_shape_dtype_and_values_change_the_id():
    variants = [{"x": MATRIX}, {"y": MATRIX}, {"x": MATRIX.reshape(4, 3)}, {"x": MATRIX.view("u4")}, {"x": MATRIX + 1}]
    assert len({encode_segment(arrays, task).id for arrays in variants for task in ("a", "b")}) == 10


@pytest.mark.parametrize(
    ("arrays", "expected_message"),
    [
        ([ROWS], "must map column names"),
        ({}, "1 to 256 columns"),
        ({str(index): ROWS for index in range(257)}, "1 to 256 columns"),
        ({"a": ROWS, "b": ROWS[:2]}, "one row count"),
        *(({"a": ROWS.astype(dtype)}, "unsupported dtype") for dtype in (object, str, complex, "M8[s]", "i4,i4")),
        *(({"a": value}, "at least one row") for value in (1.0, [], np.zeros((1,) * 17))),
        *(
            ({name: ROWS}, "Invalid column name")
            for name in ("", "a/b", "a\n", "\ud800", "é" * 101, "__metadata__", 1, ())
        ),
        ({"a": [[1], [1, 2]]}, "cannot be converted"),
        ({"a": np.ma.array(ROWS)}, "masked array"),
        ({"a": {}}, "is empty"),
        (functools.reduce(lambda value, _: {"a": value}, range(9), ROWS), "nested over"),
        ({("a",) * 9: ROWS}, "nested deeper"),
        ({"a": ROWS, ("a",): ROWS}, "used twice"),
        ({"a": ROWS, "a.b": ROWS, ("a", "b"): ROWS}, "used twice"),
    ],
)
def test_invalid_arrays_are_refused(arrays, expected_message):
    with pytest.raises(InvalidSegmentError, match=expected_message):
        encode_segment(arrays, "task")


@pytest.mark.parametrize("task", ["", "../task", "task\n", "x" * 1000, None])
def test_invalid_task_names_are_refused(task):
    with pytest.raises(InvalidSegmentError, match="task"):
        encode_segment({"a": ROWS}, task)


@pytest.mark.parametrize("shape", [(10**9,), (10**6, 10**6), (10**12, 0)])
def test_oversized_arrays_are_refused_before_they_are_copied(shape):
    with pytest.raises(LimitExceededError):
        encode_segment({"a": np.broadcast_to(0.0, shape)}, "task")


def test_large_segment_is_encoded_without_spare_threads():
    program = "from tests.harness import create_segment; create_segment(5_000_000)"
    environment = os.environ | {"RUST_MIN_STACK": str(2**60), "PYTHONPATH": os.pathsep.join(sys.path)}  # No stack fits.
    result = subprocess.run([sys.executable, "-c", program], env=environment, capture_output=True, text=True)
    assert "PanicException" not in result.stderr
    result.check_returncode()
