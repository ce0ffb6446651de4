"""Converts the entries of a `ReplayBuffer` to the result of its `state_dict`, and back."""

import logging
import sys
import warnings
from collections import OrderedDict
from collections.abc import Generator, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Annotated, Any, Literal, SupportsIndex

import msgspec
import numpy as np
import safetensors.numpy
import zstandard
from numpy.typing import NDArray

from replayhub.client.row_files import DirectoryVersion, FileName, RowDirectory
from replayhub.client.row_queue import Entry, RowType, create_row_type, pack_rows
from replayhub.errors import InvalidCheckpointError, InvalidRequestError

logger = logging.getLogger(__name__)

TORCH_PICKLE_PROTOCOL = 2


class _Frames(dict[str, bytes]):
    """The rows of each segment as one zstd frame, by ID. It unpickles as an `OrderedDict`, without this package.

    `torch.save` holds four more copies of `bytes` and two of `str` while it pickles, and none of a tensor. So under its
    protocol, each frame is pickled as a tensor that shares the frame's memory.
    """

    def __reduce_ex__(self, protocol: SupportsIndex) -> tuple[Any, ...]:
        frames: Mapping[str, Any] = self
        if protocol == TORCH_PICKLE_PROTOCOL and (torch := sys.modules.get("torch")):
            with warnings.catch_warnings(action="ignore", category=UserWarning):  # The memory is read-only.
                frames = {key: torch.frombuffer(frame, dtype=torch.uint8) for key, frame in self.items()}
        return OrderedDict, (), None, None, iter(frames.items())


class _Version(msgspec.Struct):
    version: Literal[1, 2, 3]


class _EarlierState(msgspec.Struct):
    # ID, task, site, and the retained rows as safetensors. Version 2 has chunks in base64, which msgspec decodes.
    segments: list[tuple[str, str, str, bytes | list[bytes]]]
    times: dict[str, float] = {}  # By ID.


class _SegmentState(msgspec.Struct, array_like=True):
    id: str
    task: str
    site: str
    time: float
    is_trimmed: bool
    row_count: Annotated[int, msgspec.Meta(ge=1)]  # A file may begin with rows that were evicted after its write.
    file_name: FileName | None


class _State(msgspec.Struct):
    version: Literal[3]
    columns: list[tuple[str, str, list[int]]]  # The name, dtype and shape of each field of a row.
    segments: list[_SegmentState]
    directory: DirectoryVersion | None
    frames: dict[str, Any] = {}  # Without a directory: bytes or tensors.


def encode_state(row_type: RowType, entries: Sequence[Entry], directory: RowDirectory | None) -> dict[str, Any]:
    columns = [(name, str(row_type[name].base), list(row_type[name].shape)) for name in row_type.names or ()]
    if any(row_type[name].base.names for name, *_ in columns):
        raise InvalidRequestError(f"A state cannot hold a column with a structured dtype, as in {row_type}.")
    version = directory.write_entries(entries) if directory else None
    segments = [
        _SegmentState(
            entry.segment_id,
            entry.task,
            entry.site,
            entry.time,
            entry.is_trimmed,
            len(entry.rows),
            entry.file_name if directory else None,
        )
        for entry in entries
    ]
    state: dict[str, Any] = msgspec.to_builtins(_State(3, columns, segments, version))
    return state if directory else state | {"frames": _compress_rows(entries)}


def _compress_rows(entries: Sequence[Entry]) -> _Frames:
    # Long-distance matching finds `observation` again in `next_observation`.
    parameters = zstandard.ZstdCompressionParameters(compression_level=1, enable_ldm=True, write_checksum=True)
    compressor = zstandard.ZstdCompressor(compression_params=parameters)
    return _Frames((entry.segment_id, compressor.compress(entry.rows.reshape(-1).data)) for entry in entries)


def decode_state(
    state: Mapping[str, Any], directory: RowDirectory | None
) -> Generator[tuple[RowType, Entry], None, None]:
    """Yield the entries of any release's state, one at a time. `directory` has its files if it was moved there."""
    try:
        if msgspec.convert(state, _Version).version < 3:
            yield from _decode_earlier_state(msgspec.convert(state, _EarlierState))
            return
        parsed_state = msgspec.convert(state, _State)
        row_type = np.dtype([(name, dtype, tuple(shape)) for name, dtype, shape in parsed_state.columns])
        if row_type.hasobject:
            raise ValueError("a column has the dtype object")
        for segment, data in _read_segments(parsed_state, directory):
            rows = data.reshape(-1, row_type.itemsize)
            if len(rows) != segment.row_count:
                rows = rows[-segment.row_count :].copy()  # A view would retain the evicted rows.
            entry = Entry(segment.id, segment.task, segment.site, rows, segment.time, segment.is_trimmed)
            entry.file_name = segment.file_name or ""
            yield row_type, entry
    except InvalidCheckpointError:
        raise
    except FileNotFoundError as error:
        raise InvalidCheckpointError(f"The rows of state are missing: {error}. Pass their directory=.") from error
    except (msgspec.MsgspecError, safetensors.SafetensorError, zstandard.ZstdError, TypeError, ValueError) as error:
        raise InvalidCheckpointError(f"state is not the result of ReplayBuffer.state_dict(): {error}.") from error


def _read_segments(state: _State, directory: RowDirectory | None) -> Iterator[tuple[_SegmentState, NDArray[np.uint8]]]:
    if state.directory is None:
        for segment in state.segments:
            frame = state.frames.get(segment.id, b"")
            frame = frame.cpu().numpy() if hasattr(frame, "cpu") else frame
            yield segment, np.frombuffer(zstandard.decompress(frame), np.uint8)
        return
    if directory is None or directory.get_id() != state.directory.id:
        directory = RowDirectory(Path(state.directory.path))
    segments = {msgspec.convert(segment.file_name, FileName): segment for segment in state.segments}
    with directory.open_state(state.directory, segments.keys()) as (stored_names, expired_names):
        if expired_names:
            logger.warning(
                "%s keeps the rows of its last two states. %d of the %d segments of this older one are gone.",
                *(directory.path, len(expired_names), len(segments)),
            )
        yield from ((segment, directory.read_rows(name)) for name, segment in segments.items() if name in stored_names)


def _decode_earlier_state(state: _EarlierState) -> Iterator[tuple[RowType, Entry]]:
    for segment_id, task, site, chunks in state.segments:
        columns = safetensors.numpy.load(chunks if isinstance(chunks, bytes) else b"".join(chunks))
        row_type = create_row_type(columns)
        yield row_type, Entry(segment_id, task, site, pack_rows(columns, row_type), state.times.get(segment_id, 0.0))
