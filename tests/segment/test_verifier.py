import random
import re

import numpy as np
import pytest
import safetensors.numpy
from blake3 import blake3

from replayhub.errors import HashMismatchError, InvalidSegmentError, LimitExceededError
from replayhub.segment.encoding import decode_arrays, encode_segment
from replayhub.segment.header import MAX_SEGMENT_BYTES
from replayhub.segment.verifier import SegmentVerifier

SEGMENT = encode_segment({"a": np.full((3, 2), -1), "b": {"done": [True, False, True]}, "c": np.uint8([9] * 3)}, "task")
DATA = b"".join(SEGMENT.buffers)
HEADER_TEXT = SEGMENT.header.encoded[8:].rstrip()


def verify_bytes(data, segment_id=None, size=None, chunk_size=4096):
    verifier = SegmentVerifier(segment_id or blake3(data).hexdigest(), size or len(data))
    for offset in range(0, len(data), chunk_size):
        verifier.update(data[offset : offset + chunk_size])
    return verifier.finish()


def replace_header(text):
    text += b" " * (-len(text) % 8)
    return len(text).to_bytes(8, "little") + text + DATA[len(SEGMENT.header.encoded) :]


def test_the_result_is_independent_of_the_chunk_size():
    for chunk_size in range(1, len(DATA) + 1):
        assert verify_bytes(DATA, chunk_size=chunk_size) == SEGMENT.header
        for offset in (-6, -4):
            with pytest.raises(InvalidSegmentError, match="bool column"):
                verify_bytes(DATA[:offset] + b"\2" + DATA[offset + 1 :], chunk_size=chunk_size)


def test_every_bit_flip_and_truncation_is_detected():
    for offset in range(len(DATA)):
        with pytest.raises(InvalidSegmentError):
            verify_bytes(DATA[:offset])
        for bit in range(8):
            with pytest.raises(InvalidSegmentError):
                verify_bytes(DATA[:offset] + bytes([DATA[offset] ^ 1 << bit]) + DATA[offset + 1 :], SEGMENT.id)


@pytest.mark.parametrize(
    ("suffix", "expected_message"), [(b"", "ends after"), (b"\0", "BLAKE3 hash"), (b"\0\0", "more than the declared")]
)
def test_bytes_must_match_the_declared_id_and_size(suffix, expected_message):
    with pytest.raises(HashMismatchError, match=expected_message):
        verify_bytes(DATA[:-1] + suffix, SEGMENT.id, len(DATA))


def test_an_oversized_segment_is_refused_before_its_first_byte():
    with pytest.raises(LimitExceededError):
        SegmentVerifier(SEGMENT.id, MAX_SEGMENT_BYTES + 1)


INVALID_SEGMENTS = {
    "plain safetensors": (safetensors.numpy.save({"a": np.arange(3)}), "replayhub publish"),
    "future format": (DATA.replace(b"replayhub/1", b"replayhub/2"), "format is 'replayhub/2'"),
    "extra padding": (replace_header(HEADER_TEXT + b" " * 8), "not canonical"),
    "escaped name": (replace_header(HEADER_TEXT.replace(b'"a"', rb'"\u0061"')), "not canonical"),
    "duplicate name": (replace_header(b'{"a":{},' + HEADER_TEXT[1:]), "not canonical"),
    "unknown field": (replace_header(HEADER_TEXT.replace(b'"dtype"', b'"x":1,"dtype"')), "not canonical"),
    "deep nesting": (replace_header(b'{"a":{"x":' + b"[" * 100_000), "malformed"),
    "trailing byte": (DATA + b"\0", "header describes"),
    "oversized header": (b"\xff" * 8, "header claims"),
    "partial header": (DATA[:20], "inside the header"),
}


@pytest.mark.parametrize("case", INVALID_SEGMENTS)
def test_non_canonical_bytes_are_refused_despite_a_correct_hash(case):
    data, expected_message = INVALID_SEGMENTS[case]
    with pytest.raises(InvalidSegmentError, match=expected_message):
        verify_bytes(data)


def test_a_fuzzed_header_is_refused_or_canonical():
    generator = random.Random(0)
    original_tokens = re.findall(rb'"[^"]*"|\d+|.', HEADER_TEXT)
    replacements = [
        *original_tokens,
        b"",
        b"-1",
        b"1e9",
        b"9" * 19,
        b"9" * 5000,
        b"null",
        b'"\xff"',
        rb'"\ud800"',
        b'"a/"',
    ]
    accepted_count = 0
    for _ in range(20_000):
        tokens = original_tokens.copy()
        for index in generator.sample(range(len(tokens)), generator.randint(1, 2)):
            tokens[index] = generator.choice([*replacements, generator.randbytes(2)])
        data = replace_header(b"".join(tokens))
        try:
            header = verify_bytes(data)
        except (InvalidSegmentError, LimitExceededError):
            continue
        accepted_count += data != DATA
        assert b"".join(encode_segment(decode_arrays(data), header.task).buffers) == data
        assert safetensors.numpy.load(data).keys() == {column.name for column in header.columns}
    assert accepted_count > 10
