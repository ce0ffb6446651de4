"""Checks the values of a column against `finite`, `minimum` and `maximum`, as its bytes arrive."""

import math

from replayhub.catalog.settings import ColumnSchema
from replayhub.errors import SchemaMismatchError
from replayhub.segment.header import NUMPY_TYPES, Column
from replayhub.store.volume import Chunk

_SCANNED_TYPES = NUMPY_TYPES | {"BOOL": "|u1", "C64": "<f4"}  # Limits apply to both parts of a complex number.


class ColumnScanner:
    def __init__(self, column: Column, start: int, schema: ColumnSchema, error_prefix: str) -> None:
        self.start, self.stop = start, start + column.byte_count  # Offsets in the segment.
        self._column = column
        self._schema = schema
        self._error_prefix = error_prefix
        self._checked_bytes = 0
        self._remainder = b""  # The first bytes of a value that the next chunk completes.

    def check_values(self, chunk: Chunk) -> None:
        """Take the column's next bytes. An error names no value, because logs and reports may leave the site."""
        import numpy as np  # Deferred, because a site without such limits does not need its memory.

        data, dtype = (
            self._remainder + chunk if self._remainder else chunk,
            np.dtype(_SCANNED_TYPES[self._column.dtype]),
        )
        values = np.frombuffer(data, dtype, len(data) // dtype.itemsize)
        self._remainder = bytes(data[values.nbytes :])
        schema, results = self._schema, []
        # NumPy rounds a limit to the precision of a float column, so float32(0.1) is at most 0.1. NaN passes no test.
        largest = float(np.finfo(dtype).max) if dtype.kind == "f" else math.inf  # No limit may round to infinity.
        with np.errstate(over="ignore"):
            if schema.finite and dtype.kind == "f":
                results.append((np.isfinite(values), "finite"))
            if schema.minimum is not None:
                results.append((values >= max(schema.minimum, -largest), f"at least {schema.minimum}"))
            if schema.maximum is not None:
                results.append((values <= min(schema.maximum, largest), f"at most {schema.maximum}"))
        for is_valid, requirement in results:
            if not is_valid.all():
                offset = self._checked_bytes + int(is_valid.argmin()) * dtype.itemsize
                row_index = offset * self._column.shape[0] // self._column.byte_count
                raise SchemaMismatchError(
                    f"{self._error_prefix}: column {self._column.name!r} has a value in row {row_index} "
                    f"that is not {requirement}. See 'replayhub schema list'."
                )
        self._checked_bytes += values.nbytes
