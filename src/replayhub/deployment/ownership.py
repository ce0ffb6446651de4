"""Keeps a node from using the data of another node or network. Each part of a data directory names its owner."""

import asyncio
import contextlib
import itertools
from pathlib import Path
from typing import NoReturn

from replayhub.catalog.damaged_catalog import read_text_value
from replayhub.catalog.database import ID_IN_LIST, Database, encode_list
from replayhub.catalog.settings import HubMember, Settings
from replayhub.deployment.config import NodeIdentity
from replayhub.errors import ConfigurationError, StorageFullError
from replayhub.names import NAME_PATTERN
from replayhub.node.base import Node
from replayhub.site.site import Site
from replayhub.store.atomic_write import write_file_atomically
from replayhub.store.disk import translate_os_errors
from replayhub.store.volume import SHARDS, DiskError


class Ownership:
    def __init__(self, data_path: Path, identity: NodeIdentity) -> None:
        self._data_path = data_path
        self._identity = identity
        self.owner = f"{identity.name} of network {identity.network_id}"
        self.is_hub = Settings(identity.settings).get(HubMember, identity.name) is not None
        self._volume_paths = [data_path / "segments", data_path / "cache"]

    def refuse_data(self, owner: str, path: Path | None = None, remedy: str = "") -> NoReturn:
        raise ConfigurationError(
            f"{path or self._data_path} belongs to {owner}, not to {self.owner}. Put this node's own data there. "
            f"{remedy}If that is lost, move this away and start with --rebuild."
        )

    def check_volumes(self) -> None:
        for path in self._volume_paths:
            with contextlib.suppress(FileNotFoundError):
                if (owner := (path / "owner").read_text(errors="replace").strip()) != self.owner:
                    self._repair_or_refuse(path, owner)

    def _repair_or_refuse(self, path: Path, owner: str) -> None:
        """Network IDs are random, so one that has most digits of this network's is a damaged copy of it."""
        name, separator, network_id = owner.partition(" of network ")
        has_name = bool(separator and NAME_PATTERN.match(name))
        equal_count = sum(map(str.__eq__, network_id, self._identity.network_id))
        if has_name and (name != self._identity.name or equal_count < 0.75 * len(self._identity.network_id)):
            self.refuse_data(f"{owner!r:.200}", path, "If only its file 'owner' is damaged, correct that. ")
        if has_name:
            with contextlib.suppress(StorageFullError), translate_os_errors():
                write_file_atomically(path / "owner", f"{self.owner}\n".encode(), 0o640)
        else:  # It names no node, so `check_unowned_segments` decides.
            (path / "owner").unlink()

    def check_database(self, database: Database) -> None:
        if (owner := database.get_value("owner", str)) and owner != self.owner:
            self.refuse_data(repr(owner), self._data_path / "catalog.db")
        if database.query("SELECT 1 FROM sqlite_schema WHERE name = ?", "cursors" if self.is_hub else "replicas"):
            self.refuse_data("a site" if self.is_hub else "a hub", self._data_path / "catalog.db")

    def check_unowned_segments(self, node: Node) -> None:
        """Refuse a `segments/` without an owner if the database is new or should know some files, and knows none."""
        path, database = self._data_path / "segments", node.database
        has_replicas = self.is_hub and not node.disk.is_recovering and database.query("SELECT 1 FROM replicas LIMIT 1")
        # Files do not name their network, so without a database only the operator knows their owner.
        is_database_lost = not (database.commit_count or self._may_adopt_files_after_damage(node))
        has_owner = database.get_value("owner", str) is not None
        if (path / "owner").exists() or not (has_replicas or has_owner or is_database_lost):
            return
        shards = filter(None, map(node.durable_files.volume.list_ids, SHARDS))
        if segment_ids := [segment_id for shard in itertools.islice(shards, 16) for segment_id in shard[:16]]:
            lookup = node.catalog.look_up(segment_ids, skip_damaged_adds=True)
            sql = f"SELECT 1 FROM {'replicas' if self.is_hub else 'publications'} WHERE {ID_IN_LIST}"
            if not (lookup.adds or lookup.prunes or database.query(sql, encode_list(segment_ids))):
                if is_database_lost:
                    raise ConfigurationError(
                        f"{path} names no owner and has no usable database, so its files may be another network's. "
                        f"If they are this node's, write {self.owner!r} to {path / 'owner'}. Otherwise move them away."
                    )
                # A restored database knows none of the node's own later files either, and those may be the only copies.
                remedy = f"If it is this node's, and newer than a restored database, write {self.owner!r} to 'owner'. "
                self.refuse_data("a node with another catalog", path, remedy)

    def _may_adopt_files_after_damage(self, node: Node) -> bool:
        """A hub lists no file that its network does not know. A site uploads its files, so it needs evidence."""
        damaged_path = self._data_path / "damaged.db"
        if isinstance(node, Site):
            return read_text_value(damaged_path, "agent_token") == node.options.agent_token_hash
        return damaged_path.exists()

    async def record_owner(self, database: Database) -> None:
        """The database is last, so the volumes of one that names its owner do too. A disk error defers the rest."""
        with contextlib.suppress(StorageFullError, DiskError), translate_os_errors():
            for path in self._volume_paths:
                if not (path / "owner").exists():
                    await asyncio.to_thread(write_file_atomically, path / "owner", f"{self.owner}\n".encode(), 0o640)
            if database.get_value("owner", str) is None:
                await database.set_value("owner", self.owner)
