"""Changes to the catalog: creating records, merging those of other nodes, and collecting pruned adds.

Records and the head of their stream are always written in one transaction, so the vector never covers a record that is
not stored.
"""

import functools
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import cast

import msgspec
from msgspec.structs import astuple

from replayhub.catalog import rows
from replayhub.catalog.database import Database, Transaction
from replayhub.catalog.merge_monitor import MergeMonitor
from replayhub.catalog.records import Add, Dot, Kind, Run, count_ids, decode_add, decode_prune, get_kind
from replayhub.catalog.settings import Setting
from replayhub.catalog.validation import validate_run
from replayhub.catalog.vectors import Heads
from replayhub.catalog.view import CatalogView, Lookup, Totals

MIN_BULK_ID_COUNT = 8192  # Only a node that is catching up requests batches of this size.
MIN_BUFFERED_PRUNE_SIZE = 128


class Catalog(CatalogView):
    def __init__(self, database: Database, initial_settings: Iterable[Setting] = ()) -> None:
        super().__init__(database, initial_settings)
        self.merge_monitor = MergeMonitor(self.vector)
        self.own_streams: set[int] = set()  # Those to which this process has appended.
        # Listeners maintain derived state in the transaction in which records take effect. They must be idempotent.
        self.add_listeners: list[Callable[[Transaction, list[Add]], None]] = []
        self.prune_listeners: list[Callable[[Transaction, list[str]], None]] = []
        # Called on commit with the adds of a bulk load that are the only records of their IDs, by position.
        self.bulk_listeners: list[Callable[[dict[int, Add]], None]] = []
        # Called in the transaction that restores records, with their positions.
        self.restore_listeners: list[Callable[[Transaction, list[int]], None]] = []
        # Called on commit with the positions in effect that were collected or restored.
        self.rewrite_listeners: list[Callable[[list[int]], None]] = []

    async def append_records(self, stream: int, records: Sequence[msgspec.Struct | msgspec.Raw]) -> Dot:
        """Store new records of this hub's `stream` as pending, and return the dot of the last one."""

        bodies = list(map(msgspec.msgpack.encode, records))
        validate_run(Run(stream, 1, list(bodies)))  # Peers would refuse it, and so everything after it.
        self.own_streams.add(stream)

        def write_records(transaction: Transaction) -> Dot:
            stored_head, effective_head = self._open_stream(transaction, stream)
            head = stored_head + len(records)
            positions = self.get_positions(stream, stored_head + 1, head)
            rows.write_bodies(transaction, dict(zip(positions, bodies, strict=True)))
            self._write_heads(transaction, stream, head, effective_head)
            return Dot(stream, head)

        return await self.database.write(write_records)

    async def confirm_pending(self, peer_heads: Mapping[int, int]) -> None:
        """Put into effect the pending records that another hub reports as stored.

        R2: a hub's vector covers only what it has committed, so these records are durable on two hubs.
        """
        runs = []
        for stream, stored_head in self.pending_heads.items():
            first_sequence = self.vector.heads.get(stream, 0) + 1
            last_sequence = min(stored_head, peer_heads.get(stream, 0))
            if first_sequence <= last_sequence:
                runs.append(self.read_run(stream, first_sequence, last_sequence))
        await self.merge_runs(runs)

    def read_run(self, stream: int, first_sequence: int, last_sequence: int) -> Run:
        positions = self.get_positions(stream, first_sequence, last_sequence)
        bodies = self.read_bodies(positions)
        return Run(stream, first_sequence, [bodies[position] for position in positions])

    async def merge_runs(self, runs: Sequence[Run], values: Mapping[str, object] | None = None) -> None:
        """Store `runs` and put them into effect, in order and atomically. If any is new, store `values` too.

        R2: the sender is a hub that stores these records durably, so on a hub this commit is the second copy. Sites
        are only sent records that are already in effect.
        """

        def write_records(transaction: Transaction) -> None:
            for key, value in (values or {}).items():
                transaction.set_value(key, value)
            for run, adds in zip(runs, adds_by_run, strict=True):
                stored_head, effective_head = self._open_stream(transaction, run.stream)
                known_count = effective_head + 1 - run.first_sequence
                if known_count < 0:
                    return  # The sender assumed records that are absent. Later runs may depend on them (R9).
                if bodies := run.bodies[known_count:]:
                    head = effective_head + len(bodies)
                    positions = self.get_positions(run.stream, effective_head + 1, head)
                    new_bodies = dict(zip(positions, bodies, strict=True))
                    self._apply_records(transaction, get_kind(run.stream), new_bodies, adds, is_bulk=is_bulk)
                    self._write_heads(transaction, run.stream, max(stored_head, head), head)

        adds_by_run = list(map(validate_run, runs))
        is_bulk = sum(count_ids(run.stream, run.bodies) for run in runs) >= MIN_BULK_ID_COUNT
        if any(run.last_sequence > self.vector.heads.get(run.stream, 0) for run in runs):
            with self.merge_monitor.observe_merge(runs):
                await self.database.write(write_records)

    async def restore_records(self, bodies: rows.Bodies) -> None:
        """Rewrite records that are already under the vector, together with their index entries and effects."""

        def write_records(transaction: Transaction) -> None:
            records = {position: body for position, body in bodies.items() if body}
            self._replace_wrong_adds(transaction, records)
            rows.write_bodies(transaction, records)
            rows.clear_gaps(transaction, records)
            for kind in Kind:
                selected = {position: body for position, body in bodies.items() if self.get_kind_at(position) == kind}
                totals = self.get_totals(transaction)
                self._apply_records(transaction, kind, selected)
                if kind == Kind.ADD:  # These adds were counted when they took effect.
                    transaction.set_value("catalog_totals", totals)
            for position in bodies:
                transaction.on_commit(functools.partial(self.damaged_positions.discard, position))
            for listener in self.restore_listeners:
                listener(transaction, list(bodies))
            self._announce_rewrite(transaction, list(bodies))
            transaction.on_commit(self.changed.notify)

        if bodies:
            await self.database.write(write_records)

    def _replace_wrong_adds(self, transaction: Transaction, records: Mapping[int, bytes]) -> None:
        """Undo the effects of each intact add that differs from its entry in `records`, and apply that entry."""
        for position, body in self.read_intact(records, transaction).items():
            if body and body != records[position] and self.get_kind_at(position) == Kind.ADD:
                add = decode_add(body)
                self.id_index.delete_entries(transaction, [(add.id, position)])
                others = self.look_up([add.id], transaction, skip_damaged_adds=True).adds.get(add.id, {}).values()
                self._adjust_totals(transaction, [Totals.from_adds(others)], [Totals.from_adds([add, *others])])
                self._apply_records(transaction, Kind.ADD, {position: records[position]})

    async def reserve_positions(self, heads: Heads) -> None:
        """Give the dots up to `heads` the positions that their records will have."""

        def write_streams(transaction: Transaction) -> None:
            for stream in heads:
                self._write_heads(transaction, stream, *self._open_stream(transaction, stream))

        await self.database.write(write_streams)
        self.reserved_heads |= {key: max(head, self.reserved_heads.get(key, 0)) for key, head in heads.items()}

    def _open_stream(self, transaction: Transaction, stream: int) -> tuple[int, int]:
        """Return the stored and the effective head of `stream`, and give it a local number if it is new."""
        if stream not in self._stream_numbers:
            self._register_stream(max(self._stream_ids, default=-1) + 1, stream)
        heads = transaction.query("SELECT stored_head, effective_head FROM streams WHERE id = ?", stream)
        return heads[0] if heads else (0, 0)

    def _write_heads(self, transaction: Transaction, stream: int, stored_head: int, effective_head: int) -> None:
        row = self._stream_numbers[stream], stream, stored_head, effective_head
        transaction.execute("INSERT OR REPLACE INTO streams VALUES (?, ?, ?, ?)", *row)
        transaction.on_commit(lambda: self._publish_heads(stream, stored_head, effective_head))

    def _apply_records(
        self,
        transaction: Transaction,
        kind: int,
        bodies: rows.Bodies,
        decoded: Sequence[Add] = (),
        *,
        is_bulk: bool = False,
    ) -> None:
        """`decoded` is empty, or ends with the adds of `bodies`."""
        records = cast(dict[int, bytes], bodies)
        if not all(bodies.values()):
            records = {position: body for position, body in bodies.items() if body}
            # R9: the sender transmitted the prunes that explain these gaps first, or knew that this node holds them.
            rows.write_gaps(transaction, bodies.keys() - records.keys())
        rows.write_bodies(transaction, records)
        if kind == Kind.ADD:
            adds = decoded[len(decoded) - len(records) :] if decoded else map(decode_add, records.values())
            apply_adds = self._apply_bulk_adds if is_bulk else self._apply_adds
            first_adds = apply_adds(transaction, dict(zip(records, adds, strict=True)))
            for listener in self.add_listeners:
                listener(transaction, first_adds)
        elif kind == Kind.PRUNE:
            ids_by_position = {position: decode_prune(body).ids for position, body in records.items()}
            self._apply_prunes(transaction, ids_by_position, is_bulk=is_bulk)
        elif kind == Kind.SETTING:
            for body in records.values():
                transaction.on_commit(functools.partial(self.settings.apply_encoded, body))

    def _apply_bulk_adds(self, transaction: Transaction, adds: dict[int, Add]) -> list[Add]:
        """Like `_apply_adds`, but look up only the IDs whose prefix is indexed already, or occurs twice in `adds`.

        R8: every pruned ID has an entry, so its add is among those, and is collected.
        """
        digests = b"".join([add.digest for add in adds.values()])
        shared_positions = self.id_index.buffer_unique_entries(transaction, digests, adds)
        shared_adds = {position: adds.pop(position) for position in shared_positions}
        self._adjust_totals(transaction, [Totals.from_segments(adds.values())], [])
        for listener in self.bulk_listeners:
            transaction.on_commit(functools.partial(listener, adds))
        return [*adds.values(), *self._apply_adds(transaction, shared_adds)]

    def _apply_adds(self, transaction: Transaction, adds: dict[int, Add]) -> list[Add]:
        """Index and count `adds`, and return those of new segments."""
        ids = [add.digest.hex() for add in adds.values()]
        known = self.look_up(ids, transaction, skip_damaged_adds=True)
        if known == Lookup() and len(set(ids)) == len(ids):
            first_adds, indexed_positions = list(adds.values()), list(adds)
            self._adjust_totals(transaction, [Totals.from_segments(first_adds)], [])
        else:
            first_adds, indexed_positions = self._reconcile_adds(transaction, adds, known)
            ids = [adds[position].id for position in indexed_positions]
        self.id_index.insert_entries(transaction, ids, indexed_positions, is_buffered=False)
        return first_adds

    def _reconcile_adds(
        self, transaction: Transaction, adds: dict[int, Add], known: Lookup
    ) -> tuple[list[Add], list[int]]:
        """Handle the pruned and repeated `adds`. Return those of new segments, and the positions to index."""
        listed_ids = known.adds.keys() | {segment_id for segment_id, _ in known.damaged_adds}
        first_adds: dict[str, Add] = {}
        new_totals, old_totals = [], []
        indexed_positions, pruned_positions, duplicate_positions = [], [], []
        for position, add in adds.items():
            segment_id = add.id
            if segment_id in known.prunes:
                pruned_positions.append(position)
            elif position not in known.adds.get(segment_id, ()):
                indexed_positions.append(position)
                if segment_id in listed_ids or segment_id in first_adds:
                    duplicate_positions.append(position)
                else:
                    first_adds[segment_id] = add
                if segment_id in known.adds or segment_id not in listed_ids:  # A damaged add's size is unknown.
                    segment_adds = known.adds.setdefault(segment_id, {})
                    if segment_adds:
                        old_totals.append(Totals.from_adds(segment_adds.values()))
                        new_totals.append(Totals.from_adds([*segment_adds.values(), add]))
                    segment_adds[position] = add
        # R8: a prune in effect wins over an add that arrives later, so that add is collected before it is visible.
        rows.write_gaps(transaction, pruned_positions)
        rows.mark_duplicates(transaction, duplicate_positions)
        self._adjust_totals(transaction, [Totals.from_segments(first_adds.values()), *new_totals], old_totals)
        return list(first_adds.values()), indexed_positions

    def _apply_prunes(self, transaction: Transaction, ids_by_position: dict[int, list[str]], *, is_bulk: bool) -> None:
        entries = [(segment_id, position) for position, ids in ids_by_position.items() for segment_id in ids]
        segment_ids = [segment_id for segment_id, _ in entries]
        known = self.look_up(segment_ids, transaction, skip_damaged_adds=True)
        positions = [position for _, position in entries]
        is_buffered = is_bulk or len(segment_ids) >= MIN_BUFFERED_PRUNE_SIZE
        self.id_index.insert_entries(transaction, segment_ids, positions, is_buffered=is_buffered)
        # Collection. The prune record and its index entries stay for ever and commit together with this deletion, so
        # the ID is refused without the add, whichever node or backup offers it again (R8).
        collected = [(segment_id, position) for segment_id, adds in known.adds.items() for position in adds]
        collected_positions = [position for _, position in collected]
        if is_buffered:
            self.id_index.defer_deletions(transaction, collected_positions)
        self.id_index.delete_entries(transaction, known.damaged_adds + ([] if is_buffered else collected))
        rows.write_gaps(transaction, collected_positions)
        self._announce_rewrite(transaction, collected_positions)
        # The size of a damaged add is unknown, so `live_bytes` stays too high.
        totals = {segment_id: Totals(1) for segment_id, _ in known.damaged_adds}
        totals.update((segment_id, Totals.from_adds(adds.values())) for segment_id, adds in known.adds.items())
        self._adjust_totals(transaction, [], totals.values())
        for listener in self.prune_listeners:
            listener(transaction, segment_ids)

    def _announce_rewrite(self, transaction: Transaction, positions: list[int]) -> None:
        for listener in self.rewrite_listeners:
            transaction.on_commit(functools.partial(listener, positions))

    def _adjust_totals(self, transaction: Transaction, added: Iterable[Totals], removed: Iterable[Totals]) -> None:
        terms = [astuple(totals) for totals in (self.get_totals(transaction), *added)]
        terms += [tuple(-value for value in astuple(totals)) for totals in removed]
        transaction.set_value("catalog_totals", Totals(*map(sum, zip(*terms, strict=True))))
