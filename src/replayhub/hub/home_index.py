"""An index of the live segments whose home is this hub, by task, site and age. Only a capped hub keeps one.

Homes here follow membership alone, whichever hubs are reachable, so an outage never raises a hub's usage (R10).
"""

import functools
from typing import NamedTuple

import msgspec

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.database import ID_IN_LIST, Transaction, encode_list
from replayhub.catalog.records import Add
from replayhub.catalog.settings import HubMember, StorageCap
from replayhub.node.placement import Placement, get_cap_bytes

CLEAR_BATCH_SIZE = 2048

_SCHEMA = """
CREATE TABLE IF NOT EXISTS home_segments (
    id BLOB PRIMARY KEY, task TEXT NOT NULL, site TEXT NOT NULL, time REAL NOT NULL, size INTEGER NOT NULL
) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS home_segments_by_age ON home_segments (task, site, time);
CREATE TABLE IF NOT EXISTS home_usage (
    task TEXT, site TEXT, count INTEGER, bytes INTEGER, PRIMARY KEY (task, site)) WITHOUT ROWID;
CREATE TRIGGER IF NOT EXISTS home_segment_inserted AFTER INSERT ON home_segments BEGIN
    INSERT INTO home_usage VALUES (new.task, new.site, 1, new.size)
    ON CONFLICT DO UPDATE SET count = count + 1, bytes = bytes + new.size;
END;
CREATE TRIGGER IF NOT EXISTS home_segment_deleted AFTER DELETE ON home_segments BEGIN
    UPDATE home_usage SET count = count - 1, bytes = bytes - old.size WHERE task = old.task AND site = old.site;
END;
"""
_BASIS_KEY = "home_index_basis"


class Usage(NamedTuple):
    task: str
    site: str
    segment_count: int
    byte_count: int


class HomeIndex:
    def __init__(self, catalog: Catalog, hub_name: str) -> None:
        catalog.database.create_tables(_SCHEMA)
        self._catalog = catalog
        self._database = catalog.database
        self._hub_name = hub_name
        catalog.add_listeners.append(self._insert_adds)
        catalog.prune_listeners.append(self._delete_ids)

    def list_usage(self) -> list[Usage]:
        return [Usage(*row) for row in self._database.query("SELECT * FROM home_usage WHERE count > 0")]

    def list_oldest(self, usage: Usage, limit: int) -> list[str]:
        sql = "SELECT id FROM home_segments WHERE task = ? AND site = ? ORDER BY time LIMIT ?"
        return [digest.hex() for (digest,) in self._database.query(sql, usage.task, usage.site, limit)]

    def is_current(self) -> bool:
        return self._database.get_value(_BASIS_KEY, bytes) == self._get_basis()

    async def rebuild(self) -> None:
        basis = self._get_basis()
        await self._database.set_value(_BASIS_KEY, b"")
        while self._database.query("SELECT 1 FROM home_segments LIMIT 1"):
            sql = "DELETE FROM home_segments WHERE id IN (SELECT id FROM home_segments LIMIT ?)"
            await self._database.execute(sql, CLEAR_BATCH_SIZE)
        if self._has_cap():
            async for adds in self._catalog.iterate_pages():
                await self._database.write(functools.partial(self._insert_unless_pruned, adds))
        await self._database.set_value(_BASIS_KEY, basis)

    def _has_cap(self) -> bool:
        return get_cap_bytes(self._catalog.settings, self._hub_name) is not None

    def _get_basis(self) -> bytes:
        """Encode the settings that placement depends on. Their versions distinguish a change that was undone."""
        settings = self._catalog.settings
        return msgspec.msgpack.encode([settings.get_all(HubMember), settings.get_all(StorageCap)], order="sorted")

    def _insert_unless_pruned(self, adds: list[Add], transaction: Transaction) -> None:
        live = self._catalog.look_up((add.id for add in adds), transaction).adds
        self._insert_adds(transaction, [add for add in adds if add.id in live])

    def _insert_adds(self, transaction: Transaction, adds: list[Add]) -> None:
        if self._has_cap():
            placement = Placement.from_settings(self._catalog.settings)
            home_adds = [add for add in adds if self._hub_name in placement.select_homes(add.id)]
            transaction.execute_many(
                "INSERT OR IGNORE INTO home_segments VALUES (?, ?, ?, ?, ?)",
                [(add.digest, add.task, add.site, add.time, add.size) for add in home_adds],
            )

    def _delete_ids(self, transaction: Transaction, segment_ids: list[str]) -> None:
        transaction.execute(f"DELETE FROM home_segments WHERE {ID_IN_LIST}", encode_list(segment_ids))
