"""A PyTorch dataset of balanced batches."""

import os
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
import torch
from torch.utils.data import IterableDataset, get_worker_info

from replayhub.client.arguments import DEFAULT_BALANCE, normalize_balance, normalize_tasks, validate_count
from replayhub.client.episodes import Padding, SequenceOptions, Sequences, create_sequence_options
from replayhub.client.reader import Reader
from replayhub.client.sample_loader import SampleLoader
from replayhub.client.segments import Segment
from replayhub.errors import InvalidRequestError, InvalidSegmentError
from replayhub.segment.encoding import flatten_columns, nest_columns
from replayhub.transport.messages.reader import MAX_SAMPLE_COUNT, SampleSegments

Batch = tuple[list[str], dict[str, Any]]  # The task of each row, and the tensors, nested as they were published.


class ReplayDataset(IterableDataset[Batch]):
    """Yields `batch_count` batches in each epoch, however many workers load it. Use `DataLoader(batch_size=None)`.

    A worker draws `batches_per_sample` batches from a sample of `segment_count` segments while a thread loads the next.
    It samples again at once if one of them is pruned or rejected. With `sequence_length`, a batch has sequences, as
    from `ReplayBuffer.sample_sequences`.

    Unless `deterministic` is set, a worker waits for as few downloads as it can: it starts with cached segments of the
    same tasks, and keeps a sample until the next has arrived. Seeds come from PyTorch's generator, the distributed rank
    and the worker's index, so ranks, workers and epochs differ.
    """

    # Pickles of earlier releases lack these.
    _parent_rank: int | None = None
    _sequence_options: SequenceOptions | None = None
    _is_deterministic = False

    def __init__(
        self,
        reader: Reader,
        batch_size: int,
        batch_count: int,
        *,
        segment_count: int = 16,
        batches_per_sample: int = 100,
        balance: str | Iterable[str] = DEFAULT_BALANCE,
        tasks: str | Iterable[str] | None = None,
        sequence_length: int | None = None,
        end_columns: Iterable[str] | None = None,
        padding: Padding = None,
        deterministic: bool = False,
    ) -> None:
        self._reader = reader
        self._batch_size = validate_count(batch_size, "batch_size", minimum=1)
        self._batch_count = validate_count(batch_count, "batch_count")
        self._segment_count = validate_count(segment_count, "segment_count", 1, MAX_SAMPLE_COUNT)
        self._batches_per_sample = validate_count(batches_per_sample, "batches_per_sample", minimum=1)
        self._balance = normalize_balance(balance)
        self._tasks = normalize_tasks(tasks)
        self._is_deterministic = deterministic
        if sequence_length is not None:
            length = validate_count(sequence_length, "sequence_length", minimum=1)
            self._sequence_options = create_sequence_options(length, end_columns, padding)
        elif end_columns is not None or padding is not None:
            raise InvalidRequestError("end_columns and padding need a sequence_length.")

    def __getstate__(self) -> dict[str, Any]:
        """A spawned worker is in no process group, so it takes the rank of the process that pickles the dataset."""
        return vars(self) | {"_parent_rank": self._get_group_rank()}

    def _get_group_rank(self) -> int | None:
        is_in_group = torch.distributed.is_available() and torch.distributed.is_initialized()
        return int(torch.distributed.get_rank()) if is_in_group else self._parent_rank

    def __len__(self) -> int:
        return self._batch_count

    def __iter__(self) -> Iterator[Batch]:
        """Ends early if the site lists no segment."""
        worker = get_worker_info()
        batch_count = len(range(worker.id, self._batch_count, worker.num_workers)) if worker else self._batch_count
        rank = self._get_group_rank() or max(0, int(os.environ.get("RANK", 0)))  # Some launchers set -1 for "no rank".
        generator = np.random.default_rng([rank, worker.id if worker else 0, int(torch.randint(2**62, ()))])
        loaders: list[SampleLoader] = []  # Of the current sample, and of the next one.
        source, drawn_count = None, 0
        try:
            while batch_count:
                if not loaders:
                    loaders, source, drawn_count = [self._start_loader(generator, is_first=True)], None, 0
                is_due = len(loaders) > 1 and drawn_count >= self._batches_per_sample
                if is_due and (self._is_deterministic or not loaders[1].is_downloading()):
                    loaders, drawn_count = loaders[1:], 0
                if not (segments := loaders[0].wait_for_segments()):
                    return
                if self._reader.find_excluded(segment.id for segment in segments):
                    while loaders:
                        loaders.pop().cancel_loading()
                    continue
                if source is None or source.segments is not segments:
                    source = _BatchSource(segments, self._sequence_options)
                needs_next = len(loaders) == 1 and batch_count > max(1, self._batches_per_sample - drawn_count)
                if needs_next and loaders[0].is_complete(segments):
                    loaders.append(self._start_loader(generator, is_first=False))
                batch_count, drawn_count = batch_count - 1, drawn_count + 1
                yield source.draw_batch(self._batch_size, generator)
        finally:
            for loader in loaders:
                loader.cancel_loading()

    def _start_loader(self, generator: np.random.Generator, *, is_first: bool) -> SampleLoader:
        request = SampleSegments(self._segment_count, int(generator.integers(2**62)), list(self._balance), self._tasks)
        return SampleLoader(self._reader, request, may_substitute=is_first and not self._is_deterministic)


class _BatchSource:
    """Draws a uniform segment for each row or sequence."""

    def __init__(self, segments: list[Segment], options: SequenceOptions | None) -> None:
        self.segments = segments
        tables = [dict(flatten_columns(segment.arrays)) for segment in segments]
        schemas = [{name: (column.dtype.name, column.shape[1:]) for name, column in table.items()} for table in tables]
        for segment, schema in zip(segments, schemas, strict=True):
            if schema != schemas[0]:
                raise InvalidSegmentError(
                    f"{segment} has the columns {schema}, but {segments[0]} has {schemas[0]}. "
                    "Select with tasks=, or reject() one of them."
                )
        self._sources = [
            (segment, table, sequences)
            for segment, table in zip(segments, tables, strict=True)
            if (sequences := Sequences(table, options) if options else None) is None or len(sequences)
        ]
        if not self._sources:
            raise InvalidRequestError(
                'No sampled episode has sequence_length rows. Reduce it, or use padding="repeat".'
            )

    def draw_batch(self, batch_size: int, generator: np.random.Generator) -> Batch:
        counts = generator.multinomial(batch_size, np.full(len(self._sources), 1 / len(self._sources)))
        selections = []
        for (segment, table, sequences), count in zip(self._sources, counts, strict=True):
            indices = generator.integers(len(sequences) if sequences else segment.row_count, size=count)
            selections.append((table, sequences.get_rows(indices) if sequences else indices))
        tensors = nest_columns(
            (name, torch.from_numpy(np.concatenate([table[name][rows] for table, rows in selections])))
            for name in selections[0][0]
        )
        return np.repeat([segment.task for segment, *_ in self._sources], counts).tolist(), tensors
