"""Records which steps of a Stable-Baselines3 buffer were imported or exported, in a few bytes for each step."""

from collections.abc import Iterable, Set
from functools import partial
from typing import Any

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from replayhub.client.array_origins import RowMasks

Array = NDArray[Any]

ATTRIBUTE = "replayhub_steps"
DIGEST_BYTES = 8
# Earlier releases set these, each a dictionary by step.
_IMPORTED_STEPS_ATTRIBUTE = "replayhub_imported_steps"  # The step's bytes.
_ORIGIN_ATTRIBUTE = "replayhub_step_origins"  # (segment ID or None, digest)
_EXPORT_ATTRIBUTE = "replayhub_step_exports"  # ([(row masks, the step's rows in those)], digest)
_EARLIER_ATTRIBUTES = {_IMPORTED_STEPS_ATTRIBUTE, _ORIGIN_ATTRIBUTE, _EXPORT_ATTRIBUTE}


def has_records(buffer: Any) -> bool:
    attributes = vars(buffer)
    return ATTRIBUTE in attributes or not attributes.keys().isdisjoint(_EARLIER_ATTRIBUTES)


def hash_steps(storages: list[Array], steps: Iterable[int]) -> Array:
    contents = (b"".join([storage[step].tobytes() for storage in storages]) for step in steps)
    return np.fromiter(map(_hash_content, contents), np.uint64)


def _hash_content(content: bytes) -> int:
    return int.from_bytes(blake3(content).digest(DIGEST_BYTES))


class StepRecords:
    """A view of the records of `buffer`, which holds them in built-in and NumPy types, so that it loads anywhere.

    Each recorded step has a serial number that is never reused, and that moves with it. Its digest reveals if it was
    overwritten by an `add` that the adapter does not wrap.
    """

    serials: Array  # By step, as are the next three. 0 for a step without a record.
    digests: Array
    is_imported: Array
    padding_counts: Array  # The last environments of an imported step may hold no row.
    imports: list[tuple[str, Array]]  # A segment's ID, and the serials of its steps.
    exports: list[tuple[RowMasks, Array]]  # The publications of exported arrays, and the serial of each row's step.
    next_serial: int
    uncollected_count: int  # Of serials in `imports` and `exports`, since `_collect_garbage` last ran.

    def __init__(self, buffer: Any) -> None:
        if ATTRIBUTE in vars(buffer):
            self.__dict__ = vars(buffer)[ATTRIBUTE]
            return
        self.serials, self.digests = np.zeros(buffer.buffer_size, np.int64), np.zeros(buffer.buffer_size, np.uint64)
        self.is_imported = np.zeros(buffer.buffer_size, bool)
        self.padding_counts = np.zeros(buffer.buffer_size, np.min_scalar_type(buffer.n_envs))
        self.imports, self.exports, self.next_serial, self.uncollected_count = [], [], buffer.buffer_size + 1, 0
        self._migrate_attributes(vars(buffer))
        setattr(buffer, ATTRIBUTE, vars(self))
        for name in _EARLIER_ATTRIBUTES:
            vars(buffer).pop(name, None)

    def _migrate_attributes(self, attributes: dict[str, Any]) -> None:
        """The serial of each migrated step is its index plus one."""
        origins = attributes.get(_ORIGIN_ATTRIBUTE, {})
        origins = {step: (segment_id, int.from_bytes(digest)) for step, (segment_id, digest) in origins.items()}
        for step, content in attributes.get(_IMPORTED_STEPS_ATTRIBUTE, {}).items():
            if step not in origins or origins[step][1] != _hash_content(content):
                origins[step] = None, _hash_content(content)
        exports: dict[int, tuple[RowMasks, Array]] = {}
        for step, (items, digest) in attributes.get(_EXPORT_ATTRIBUTE, {}).items():
            self.serials[step], self.digests[step] = step + 1, int.from_bytes(digest)
            for row_masks, rows in filter(lambda item: item[0], items):
                if id(row_masks) not in exports:
                    exports[id(row_masks)] = row_masks, np.zeros(len(next(iter(row_masks.values()))), np.int64)
                exports[id(row_masks)][1][rows] = step + 1
        serials_by_id: dict[str | None, list[int]] = {}
        for step, (segment_id, digest) in origins.items():
            if not self.serials[step] or self.digests[step] == digest:  # An import removed the step's export.
                self.serials[step], self.digests[step], self.is_imported[step] = step + 1, digest, True
                serials_by_id.setdefault(segment_id, []).append(step + 1)
        self.imports = [(segment_id, np.array(serials)) for segment_id, serials in serials_by_id.items() if segment_id]
        self.exports = list(exports.values())

    def list_arrays(self) -> list[Array]:
        """Return the arrays that must move with the steps."""
        return [self.serials, self.digests, self.is_imported, self.padding_counts]

    def clear_steps(self, steps: int | Array) -> None:
        self.is_imported[steps] = self.padding_counts[steps] = self.serials[steps] = 0

    def clear_overwritten_steps(self, storages: list[Array], steps: Array) -> None:
        steps = steps[self.serials[steps] != 0]
        self.clear_steps(steps[hash_steps(storages, steps) != self.digests[steps]])

    def prepare_import(
        self, segment_id: str | None, steps: Array, values: list[Array], padding_counts: Array
    ) -> list[partial[None]]:
        """Return the calls that record `steps` as holding `values`."""
        self._collect_garbage(len(steps))
        serials = self._allocate_serials(len(steps))
        if segment_id:
            self.imports.append((segment_id, serials))
        records = [serials, hash_steps(values, range(len(steps))), True, padding_counts]
        return [
            partial(array.__setitem__, steps, item) for array, item in zip(self.list_arrays(), records, strict=True)
        ]

    def record_export(self, storages: list[Array], steps: Array, row_steps: Array, row_masks: RowMasks) -> None:
        self._collect_garbage(len(row_steps))
        new_steps = steps[self.serials[steps] == 0]
        self.digests[new_steps] = hash_steps(storages, new_steps)
        self.serials[new_steps] = self._allocate_serials(len(new_steps))
        self.exports.append((row_masks, self.serials[row_steps]))

    def list_segment_ids(self) -> set[str]:
        return {segment_id for segment_id, _ in self.imports}.union(*(row_masks for row_masks, _ in self.exports))

    def find_steps(self, segment_ids: Set[str]) -> Array:
        """Return the steps that were imported from one of `segment_ids`, or published in one."""
        groups = [serials for segment_id, serials in self.imports if segment_id in segment_ids]
        groups += [serials[masks[key]] for masks, serials in self.exports for key in masks.keys() & segment_ids]
        serials = np.concatenate(groups)
        return np.flatnonzero(np.isin(self.serials, serials[serials != 0]))

    def forget_segments(self, segment_ids: Set[str]) -> None:
        self.imports = [item for item in self.imports if item[0] not in segment_ids]
        for row_masks, _ in self.exports:
            for segment_id in row_masks.keys() & segment_ids:
                del row_masks[segment_id]

    def _allocate_serials(self, count: int) -> Array:
        self.next_serial += count
        return np.arange(self.next_serial - count, self.next_serial)

    def _collect_garbage(self, added_count: int) -> None:
        """Drop the imports and exports whose steps are all overwritten, in amortized constant time for each step."""
        self.uncollected_count += added_count
        if self.uncollected_count > len(self.serials) // 8:
            min_serial = self.serials.min(where=self.serials != 0, initial=self.next_serial)
            self.imports = [item for item in self.imports if item[1].max() >= min_serial]
            self.exports = [item for item in self.exports if item[1].max() >= min_serial]
            self.uncollected_count = 0
