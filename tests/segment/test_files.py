import json
import random
import zipfile

import numpy as np
import pytest
import safetensors.numpy

from replayhub import InvalidSegmentError, LimitExceededError
from replayhub.segment.encoding import encode_segment
from replayhub.segment.files import load_arrays

ARRAYS = {"reward": np.float32([1, 2]), "next/observation": np.arange(6).reshape(2, 3)}
SEGMENT = encode_segment({"reward": ARRAYS["reward"], "next": {"observation": ARRAYS["next/observation"]}}, "task")
WRITERS = {
    "npz": lambda file: np.savez(file, **ARRAYS),
    "compressed npz": lambda file: np.savez_compressed(file, **ARRAYS),
    "Fortran npz": lambda file: np.savez(file, **{name: np.asfortranarray(array) for name, array in ARRAYS.items()}),
    "safetensors": lambda file: file.write(safetensors.numpy.save(ARRAYS, {"format": "pt"})),
    "segment": lambda file: file.writelines(SEGMENT.buffers),
}


@pytest.fixture(params=WRITERS)
def input_path(request, tmp_path):
    with (tmp_path / "input").open("wb") as file:
        WRITERS[request.param](file)
    return tmp_path / "input"


def test_every_format_gives_the_same_id(input_path):
    assert encode_segment(load_arrays(input_path), "task").id == SEGMENT.id


def test_an_oversized_file_is_refused(input_path, monkeypatch):
    monkeypatch.setattr("replayhub.segment.header.MAX_SEGMENT_BYTES", 50)
    with pytest.raises(LimitExceededError):
        load_arrays(input_path)


def test_a_corrupt_file_raises_only_documented_errors(input_path):
    generator, original_data, refused_count = random.Random(0), input_path.read_bytes(), 0
    for offset, value in enumerate(original_data):
        for mask in (1, generator.randrange(2, 256)):
            with input_path.open("r+b") as file:
                file.write(original_data[:offset] + bytes([value ^ mask]))
            try:
                load_arrays(input_path)
            except (InvalidSegmentError, LimitExceededError):
                refused_count += 1
    assert refused_count > len(original_data) / 2


def test_object_arrays_are_not_unpickled(tmp_path):
    np.savez(tmp_path / "input.npz", info=np.array([{}]))
    with pytest.raises(InvalidSegmentError, match="numeric arrays: member 'info"):
        load_arrays(tmp_path / "input.npz")


def test_a_malformed_npy_header_is_refused(tmp_path):
    with zipfile.ZipFile(tmp_path / "input.npz", "w") as archive:
        archive.writestr("a.npy", b"\x93NUMPY\x01\x00\x03\x00{(\n")
    with pytest.raises(InvalidSegmentError, match="numeric arrays"):
        load_arrays(tmp_path / "input.npz")


@pytest.mark.parametrize(("dtype", "item_size"), [("BF16", 2), ("F8_E4M3", 1)])
def test_dtypes_that_numpy_lacks_are_refused(tmp_path, dtype, item_size):
    header = json.dumps({"a": {"dtype": dtype, "shape": [1], "data_offsets": [0, item_size]}}).encode()
    (tmp_path / "input").write_bytes(len(header).to_bytes(8, "little") + header + bytes(item_size))
    with pytest.raises(InvalidSegmentError):
        encode_segment(load_arrays(tmp_path / "input"), "task")


@pytest.mark.parametrize(
    ("name", "expected_message"), [("missing", "Cannot read"), (".", "Cannot read"), ("empty", "not an npz")]
)
def test_unreadable_paths_are_refused(tmp_path, name, expected_message):
    (tmp_path / "empty").touch()
    with pytest.raises(InvalidSegmentError, match=expected_message):
        load_arrays(tmp_path / name)


def test_another_version_of_the_segment_format_is_refused(tmp_path):
    safetensors.numpy.save_file(ARRAYS, tmp_path / "input", {"format": "replayhub/2"})
    with pytest.raises(InvalidSegmentError, match="replayhub/2"):
        load_arrays(tmp_path / "input")


def test_refusal_of_another_file_type_names_the_remedy(tmp_path):
    np.save(tmp_path / "input.npy", ARRAYS["reward"])
    with pytest.raises(InvalidSegmentError, match=r"numpy\.savez"):
        load_arrays(tmp_path / "input.npy")
