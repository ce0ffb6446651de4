import random

import msgspec
import pytest

from replayhub.catalog.vectors import EXPLICIT_STREAM_COUNT, VersionVector, count_missing, covers


def create_vector(heads):
    vector = VersionVector()
    for stream, head in heads:
        vector.advance(stream, head)
    return vector


def test_summary_size_does_not_grow_with_the_stream_count():
    vectors = [create_vector((2**62 + index, 9) for index in range(count)) for count in (65, 5000)]
    assert len({len(msgspec.msgpack.encode(vector.summarize())) for vector in vectors}) == 1


def test_head_never_decreases():
    assert create_vector([(1, 5), (1, 3)]).heads == {1: 5}


def test_surplus_in_one_stream_does_not_offset_a_deficit_in_another():
    assert count_missing({1: 100, 2: 1}, {1: 1, 2: 3, 3: 4}) == 6
    assert not covers({1: 100}, {2: 1})


@pytest.mark.parametrize("stream_count", [EXPLICIT_STREAM_COUNT, EXPLICIT_STREAM_COUNT + 1, 300])
def test_summary_expands_exactly_unless_a_hashed_stream_differs(stream_count):
    generator = random.Random(stream_count)
    for _ in range(100):
        common = [(stream, generator.randint(1, 9)) for stream in range(stream_count)]
        sender, receiver = (create_vector(generator.sample(common, stream_count)) for _ in range(2))
        for vector in generator.choices([sender, receiver], k=generator.randrange(4)):
            vector.advance(generator.randrange(stream_count + 5), generator.randint(1, 20))
        summary = sender.summarize()
        differing = {stream for stream, _ in sender.heads.items() ^ receiver.heads.items()}
        is_expandable = summary.remainder_hash is None or differing <= summary.heads.keys()
        assert receiver.expand(summary) == (sender.heads if is_expandable else None)
        assert receiver.expand(sender.summarize(in_full=True)) == sender.heads
