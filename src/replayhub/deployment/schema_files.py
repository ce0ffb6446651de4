"""Reads the files of `replayhub schema set` and of a site's `export_schemas`."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec

from replayhub.catalog.settings import ColumnSchema, TaskColumns, ValueLimit
from replayhub.config_files import load_toml
from replayhub.errors import ConfigurationError
from replayhub.names import Name
from replayhub.segment.header import MAX_SEGMENT_BYTES, NUMPY_TYPES, create_header


class _ColumnEntry(msgspec.Struct, forbid_unknown_fields=True):
    dtype: str
    shape: list[Annotated[int, msgspec.Meta(ge=0, le=MAX_SEGMENT_BYTES)] | Literal["any"]] = []
    finite: bool = False
    minimum: ValueLimit | None = None
    maximum: ValueLimit | None = None


class _TaskEntry(msgspec.Struct, forbid_unknown_fields=True):
    columns: Annotated[dict[str, _ColumnEntry], msgspec.Meta(min_length=1)]


class _ExportFile(msgspec.Struct):
    tasks: dict[Name, _TaskEntry]


def load_task_schema(path: Path, task: str) -> dict[str, ColumnSchema]:
    """Read a TOML file, or take the columns of an example npz or safetensors file."""
    if path.suffix.lower() == ".toml":
        return _convert_columns(path, task, load_toml(path, _TaskEntry))
    from replayhub.segment.encoding import encode_segment  # Deferred, because `replayhub --help` needs no NumPy.
    from replayhub.segment.files import load_arrays

    header = encode_segment(load_arrays(path), task).header
    return {column.name: ColumnSchema.from_column(column) for column in header.columns}


def load_export_schemas(path: Path) -> TaskColumns:
    return {task: _convert_columns(path, task, entry) for task, entry in load_toml(path, _ExportFile).tasks.items()}


def _convert_columns(path: Path, task: str, task_entry: _TaskEntry) -> dict[str, ColumnSchema]:
    import numpy as np  # Deferred, as above.

    dtypes = {name: code for code, numpy_type in NUMPY_TYPES.items() for name in (np.dtype(numpy_type).name, code)}
    columns = {}
    for name, entry in task_entry.columns.items():
        if entry.dtype not in dtypes:
            raise ConfigurationError(
                f"{path}: column {name!r} has the dtype {entry.dtype!r}. Use one of {', '.join(dtypes)}."
            )
        shape = tuple(None if length == "any" else length for length in entry.shape)
        try:
            columns[name] = ColumnSchema(dtypes[entry.dtype], shape, entry.finite, entry.minimum, entry.maximum)
            create_header(task, [columns[name].create_smallest_column(name)])  # Validates the name and the shape.
        except ValueError as error:
            raise ConfigurationError(f"{path}: column {name!r} is invalid. {error}") from error
    return columns
