"""Imports arrays from npz and safetensors files. Nothing is unpickled."""

import zipfile
from pathlib import Path
from typing import Any

import numpy as np
import safetensors.numpy

from replayhub.errors import InvalidSegmentError, LimitExceededError
from replayhub.segment.header import FORMAT, NAME_SEPARATOR, validate_size

_ZIP_MAGIC = b"PK\x03\x04"
_ZIP_ENTRY_MAGIC = b"PK\x01\x02"
_SAFETENSORS_HEADER_OFFSET = 8


def load_arrays(path: Path) -> dict[tuple[str, ...], Any]:
    """Return the columns of a file. A name such as "next/observation" becomes a nested column."""
    try:
        with path.open("rb") as file:
            prefix = file.read(_SAFETENSORS_HEADER_OFFSET + 1)
        if not (is_npz := prefix.startswith(_ZIP_MAGIC)) and prefix[_SAFETENSORS_HEADER_OFFSET:] != b"{":
            raise InvalidSegmentError(f"{path} is not an npz or safetensors file. Save its arrays with numpy.savez.")
        arrays = _load_npz(path) if is_npz else _load_safetensors(path)
    except OSError as error:
        raise InvalidSegmentError(f"Cannot read {path}: {error.strerror or error}.") from error
    except (InvalidSegmentError, LimitExceededError):
        raise
    except Exception as error:  # The parsers also raise undocumented types, such as RuntimeError and TokenError.
        raise InvalidSegmentError(f"{path} is not an npz or safetensors file of numeric arrays: {error}") from error
    return {tuple(name.split(NAME_SEPARATOR)): array for name, array in arrays.items()}


def _load_npz(path: Path) -> dict[str, Any]:
    with zipfile.ZipFile(path) as archive:
        validate_size(sum(member.file_size for member in archive.infolist()))
        if any(_ZIP_ENTRY_MAGIC in member.comment + member.extra for member in archive.infolist()):
            raise ValueError("its directory is damaged: one entry's length covers the next entry.")
        return {name.removesuffix(".npy"): _read_member(archive, name) for name in archive.namelist()}


def _read_member(archive: zipfile.ZipFile, name: str) -> Any:
    with archive.open(name) as file:
        try:
            array = np.lib.format.read_array(file, allow_pickle=False)
        except ValueError as error:
            raise ValueError(f"member {name!r}: {error}") from error
        if file.read(1):  # `zipfile` checks the CRC only at the end of a member, and NumPy stops where its header says.
            raise ValueError(f"member {name!r} is damaged: it has more data than the shape {array.shape} needs.")
        return array


def _load_safetensors(path: Path) -> dict[str, Any]:
    validate_size(path.stat().st_size)
    with safetensors.safe_open(path, "numpy") as file:
        file_format = (file.metadata() or {}).get("format", FORMAT)
    if file_format.startswith("replayhub/") and file_format != FORMAT:
        raise InvalidSegmentError(f"{path} has the format {file_format!r:.50}, but this release reads {FORMAT!r}.")
    return safetensors.numpy.load_file(path)
