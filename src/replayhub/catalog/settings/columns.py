"""What a task's schema requires of one column."""

import sys
from typing import Annotated

import msgspec

from replayhub.segment.header import Column

ValueLimit = (
    Annotated[int, msgspec.Meta(ge=-(2**63), le=2**63 - 1)]
    | Annotated[float, msgspec.Meta(ge=-sys.float_info.max, le=sys.float_info.max)]
)


class ColumnSchema(msgspec.Struct, frozen=True):
    dtype: str  # As in a segment header, such as "F32".
    shape: tuple[int | None, ...] = ()  # Of one row. None allows any length.
    finite: bool = False
    minimum: ValueLimit | None = None
    maximum: ValueLimit | None = None

    def __post_init__(self) -> None:
        if self.minimum is not None and self.maximum is not None and self.minimum > self.maximum:
            raise ValueError(f"Its minimum of {self.minimum} exceeds its maximum of {self.maximum}.")

    @property
    def has_limits(self) -> bool:
        return self.finite or self.minimum is not None or self.maximum is not None

    @classmethod
    def from_column(cls, column: Column) -> "ColumnSchema":
        return cls(column.dtype, column.shape[1:])

    def __str__(self) -> str:
        text = f"{self.dtype}[{', '.join('any' if length is None else str(length) for length in self.shape)}]"
        limits = [
            f" {sign} {limit}" for sign, limit in ((">=", self.minimum), ("<=", self.maximum)) if limit is not None
        ]
        return "".join([text, " finite" if self.finite else "", *limits])

    def accepts(self, actual: "ColumnSchema") -> bool:
        return (self.dtype, len(self.shape)) == (actual.dtype, len(actual.shape)) and all(
            expected in {None, length} for expected, length in zip(self.shape, actual.shape, strict=True)
        )

    def create_smallest_column(self, name: str) -> Column:
        return Column(name, self.dtype, (1, *(length or 0 for length in self.shape)))


TaskColumns = dict[str, dict[str, ColumnSchema]]  # By task and column name.
