"""A PyTorch dataset of balanced batches."""

import itertools
import os
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
import torch
from torch.utils.data import IterableDataset, get_worker_info

from replayhub.client.arguments import DEFAULT_BALANCE, normalize_balance, normalize_tasks, validate_count
from replayhub.client.reader import Reader
from replayhub.client.segments import Segment
from replayhub.errors import InvalidSegmentError
from replayhub.segment.encoding import flatten_columns, nest_columns
from replayhub.transport.messages.reader import MAX_SAMPLE_COUNT

Batch = tuple[list[str], dict[str, Any]]  # The task of each row, and the tensors, nested as they were published.


class ReplayDataset(IterableDataset[Batch]):
    """Yields `batch_count` batches in each epoch, however many workers load it. Use `DataLoader(batch_size=None)`.

    A worker samples `segment_count` segments, and draws `batches_per_sample` batches from them before it samples again.
    It does so at once if one of them is pruned or rejected. Seeds come from PyTorch's generator, the distributed rank
    and the worker's index, so ranks, workers and epochs differ, and `torch.manual_seed` repeats them.
    """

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
    ) -> None:
        self._reader = reader
        self._batch_size = validate_count(batch_size, "batch_size", minimum=1)
        self._batch_count = validate_count(batch_count, "batch_count")
        self._segment_count = validate_count(segment_count, "segment_count", 1, MAX_SAMPLE_COUNT)
        self._batches_per_sample = validate_count(batches_per_sample, "batches_per_sample", minimum=1)
        self._balance = normalize_balance(balance)
        self._tasks = normalize_tasks(tasks)
        self._parent_rank: int | None = None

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
        while batch_count:
            seed = int(generator.integers(2**62))
            if not (segments := self._reader.sample_segments(self._segment_count, self._balance, seed, self._tasks)):
                return
            batches = self._generate_batches(segments, generator)
            for batch in itertools.islice(batches, min(batch_count, self._batches_per_sample)):
                batch_count -= 1
                yield batch
            del segments, batches  # Release their memory before the next sample is loaded.

    def _generate_batches(self, segments: list[Segment], generator: np.random.Generator) -> Iterator[Batch]:
        """Yield batches until one of `segments` is pruned or rejected."""
        tables = [dict(flatten_columns(segment.arrays)) for segment in segments]
        schemas = [{name: (column.dtype.name, column.shape[1:]) for name, column in table.items()} for table in tables]
        for segment, schema in zip(segments, schemas, strict=True):
            if schema != schemas[0]:
                raise InvalidSegmentError(
                    f"{segment} has the columns {schema}, but {segments[0]} has {schemas[0]}. "
                    "Select with tasks=, or reject() one of them."
                )
        while not self._reader.find_excluded(segment.id for segment in segments):
            row_counts = generator.multinomial(self._batch_size, np.full(len(segments), 1 / len(segments)))
            selections = [
                (table, generator.integers(segment.row_count, size=row_count))
                for segment, table, row_count in zip(segments, tables, row_counts, strict=True)
            ]
            tensors = nest_columns(
                (name, torch.from_numpy(np.concatenate([table[name][rows] for table, rows in selections])))
                for name in tables[0]
            )
            yield np.repeat([segment.task for segment in segments], row_counts).tolist(), tensors
