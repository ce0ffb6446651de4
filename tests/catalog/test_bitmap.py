"""Iterating over a bitmap leaks no native memory."""

import psutil
import pytest

from replayhub.catalog.bitmap import BitMap64

ITERATION_COUNT = 200_000  # A leak of 224 bytes in each adds up to 45 MB.
POSITIONS = BitMap64([3, 2**40])


@pytest.mark.parametrize(
    "create_iterator",
    [BitMap64().__iter__, lambda: BitMap64().iter_equal_or_larger(0), lambda: POSITIONS.iter_equal_or_larger(2**41)],
    ids=["empty", "empty from a minimum", "past the maximum"],
)
def test_empty_iteration_leaks_no_memory(create_iterator):
    initial_bytes = psutil.Process().memory_info().rss
    assert not any(list(create_iterator()) for _ in range(ITERATION_COUNT))
    assert psutil.Process().memory_info().rss - initial_bytes < 10_000_000


def test_iteration_yields_members():
    assert list(POSITIONS) == [3, 2**40]
    assert list(POSITIONS.iter_equal_or_larger(2**40)) == [2**40]


def test_operations_preserve_class():
    other = BitMap64([3])
    results = [POSITIONS | other, POSITIONS & other, POSITIONS - other, POSITIONS ^ other, other[:0], other[:1]]
    results += [other.copy(), other.shift(1), other.union(), other.union(other, other), BitMap64.intersection(other)]
    assert {*map(type, results), type(BitMap64.deserialize(other.serialize()))} == {BitMap64}
