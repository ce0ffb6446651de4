"""The compressed set in which nodes keep record positions."""

from collections.abc import Iterator

import pyroaring  # noqa: TID251


class BitMap64(pyroaring.BitMap64):
    """pyroaring 1.2 leaks 224 bytes for each iterator that yields nothing, so this class creates none of those."""

    __slots__ = ()

    def __iter__(self) -> Iterator[int]:
        return super().__iter__() if self else iter(())

    def iter_equal_or_larger(self, minimum: int) -> Iterator[int]:
        return super().iter_equal_or_larger(minimum) if self and minimum <= self.max() else iter(())
