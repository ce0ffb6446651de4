"""Writes each segment as the Parquet file TASK/ID.parquet, with one row for each of its rows."""

import datetime
import math
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow
import pyarrow.parquet
from numpy.typing import NDArray

from replayhub.client.segments import Segment
from replayhub.errors import InvalidSegmentError
from replayhub.segment.encoding import flatten_columns
from replayhub.store.atomic_write import delete_abandoned_files, write_file_atomically
from replayhub.transport.messages.status import SegmentEntry


class ParquetWriter:
    def __init__(self, output_directory: Path) -> None:
        self._output_directory = output_directory
        self._prepared_tasks: set[str] = set()

    def needs_segment(self, entry: SegmentEntry) -> bool:
        """Each file is written atomically, so one that exists is whole."""
        return not self._get_path(entry).exists()

    def write_segment(self, entry: SegmentEntry, segment: Segment) -> None:
        columns = {name: _convert_column(column) for name, column in flatten_columns(segment.arrays)}
        provenance = {
            "replayhub_segment_id": entry.id,
            "replayhub_task": entry.task,
            "replayhub_site": entry.site,
            "replayhub_agent": entry.agent,
            "replayhub_time": datetime.datetime.fromtimestamp(entry.time, datetime.UTC),
        }
        if reserved_names := columns.keys() & provenance.keys():
            raise InvalidSegmentError(f"{segment} has the column {min(reserved_names)!r}, which an export reserves.")
        table = pyarrow.table(
            columns | {name: pyarrow.repeat(value, entry.row_count) for name, value in provenance.items()}
        )
        stream = pyarrow.BufferOutputStream()
        # Parquet widens small integers to 32 bits unless they are in a dictionary. Statistics serve filters on scalars.
        scalar_names = [field.name for field in table.schema if not pyarrow.types.is_nested(field.type)]
        pyarrow.parquet.write_table(table, stream, compression="zstd", write_statistics=scalar_names)
        path = self._get_path(entry)
        if entry.task not in self._prepared_tasks:
            path.parent.mkdir(exist_ok=True)
            delete_abandoned_files(path.parent)
            self._prepared_tasks.add(entry.task)
        write_file_atomically(path, memoryview(stream.getvalue()), 0o600)

    def finish_export(self) -> None:
        pass

    def close(self) -> None:
        pass

    def _get_path(self, entry: SegmentEntry) -> Path:
        return self._output_directory / entry.task / f"{entry.id}.parquet"


def _convert_column(column: NDArray[Any]) -> Any:
    """Return nested lists of the column's shape. Parquet has no complex type, so such a value is a pair of floats."""
    if column.dtype.kind == "c":
        column = column[..., None].view(column.real.dtype)
    array = pyarrow.array(column.reshape(-1))
    for axis in range(column.ndim - 1, 0, -1):
        if column.shape[axis]:
            array = pyarrow.FixedSizeListArray.from_arrays(array, column.shape[axis])
        else:  # A list of a fixed size cannot be empty.
            array = pyarrow.ListArray.from_arrays(np.zeros(math.prod(column.shape[:axis]) + 1, np.int32), array)
    return array
