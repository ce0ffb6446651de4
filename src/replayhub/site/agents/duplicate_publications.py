"""The publications that no add attributes to their agent, because another agent published the same content first.

The catalog cannot restore them after a disk loss, so reports and checkpoints include them, and a process that reopens
its session presents its latest publications.
"""

import functools
from collections import defaultdict
from collections.abc import Iterable

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.database import ID_IN_LIST, Transaction, encode_list
from replayhub.catalog.records import Add
from replayhub.node.base import Node
from replayhub.transport.messages.base import MAX_BATCH_ID_COUNT

REPEATED_KEY = "//repeated"  # A key of `DotSet.by_task` that matches no task or site.

_SCHEMA = "CREATE TABLE IF NOT EXISTS repeats (id BLOB, agent TEXT, PRIMARY KEY (id, agent)) WITHOUT ROWID"


class DuplicatePublications:
    def __init__(self, node: Node) -> None:
        node.database.create_tables(_SCHEMA)
        self._node = node
        self._positions: dict[str, BitMap64] = {}
        self._unresolved_ids: defaultdict[str, list[str]] = defaultdict(list)  # Not in `_positions` yet.
        self._index_rows(node.database.query("SELECT lower(hex(id)), agent FROM repeats"))
        node.catalog.add_listeners.append(self.record_repeats)
        node.catalog.prune_listeners.append(self._delete_rows)

    def get_positions(self, agent_name: str) -> BitMap64:
        positions = self._positions.get(agent_name, BitMap64())
        if segment_ids := self._unresolved_ids.get(agent_name):
            adds_by_id = self._node.catalog.look_up(segment_ids, skip_damaged_adds=True).adds
            positions = self._positions[agent_name] = positions | BitMap64(map(min, adds_by_id.values()))
            del self._unresolved_ids[agent_name]
        return positions

    def record_repeats(self, transaction: Transaction, adds: Iterable[Add]) -> None:
        """Record this site's publications of the segments of `adds`, other than those that `adds` name."""
        named = {(add.id, add.site, add.agent) for add in adds}
        if named:
            sql = f"SELECT lower(hex(id)), agent FROM publications WHERE {ID_IN_LIST}"
            rows = transaction.query(sql, encode_list(sorted(segment_id for segment_id, _, _ in named)))
            self._insert_rows(transaction, [row for row in rows if (row[0], self._node.name, row[1]) not in named])

    async def restore_publications(self, agent_name: str, segment_ids: list[str]) -> None:
        """Record those of the agent's `segment_ids` that are listed, but by no add that names it."""
        publisher = self._node.name, agent_name
        positions = BitMap64(
            min(adds)
            for adds in self._node.catalog.look_up(segment_ids, skip_damaged_adds=True).adds.values()
            if all((add.site, add.agent) != publisher for add in adds.values())
        )
        await self.restore_positions(agent_name, positions)

    async def restore_positions(self, agent_name: str, positions: BitMap64) -> None:
        missing = positions - self.get_positions(agent_name)
        for start in range(0, len(missing), MAX_BATCH_ID_COUNT):
            adds = self._node.catalog.read_adds(list(missing[start : start + MAX_BATCH_ID_COUNT])).values()
            rows = [(add.id, agent_name) for add in adds]
            await self._node.database.write(functools.partial(self._insert_rows, rows=rows))

    def _insert_rows(self, transaction: Transaction, rows: list[tuple[str, str]]) -> None:
        if rows:
            transaction.execute_many("INSERT OR IGNORE INTO repeats VALUES (unhex(?), ?)", rows)
            transaction.on_commit(lambda: self._index_rows(rows))

    def _index_rows(self, rows: list[tuple[str, str]]) -> None:
        for segment_id, agent_name in rows:
            self._unresolved_ids[agent_name].append(segment_id)

    def _delete_rows(self, transaction: Transaction, segment_ids: list[str]) -> None:
        transaction.execute(f"DELETE FROM repeats WHERE {ID_IN_LIST}", encode_list(segment_ids))
