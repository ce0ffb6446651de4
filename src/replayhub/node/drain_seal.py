"""R13: a drained hub takes no more records, so it is never a new record's second copy."""

from replayhub.catalog.database import Database
from replayhub.node.disk_identity import DiskIdentity

_KEY = "sealed_generation"


class DrainSeal:
    """A seal applies to one generation of the disk, so a recovery, which must merge records, ends it."""

    def __init__(self, database: Database, disk: DiskIdentity) -> None:
        self._database = database
        self._disk = disk
        self._generation = database.get_value(_KEY, int)

    @property
    def is_sealed(self) -> bool:
        return self._generation == self._disk.generation

    def is_durable(self) -> bool:
        return self._database.get_value(_KEY, int) == self._disk.generation

    async def seal_catalog(self) -> None:
        self._generation = self._disk.generation  # First, so that no merge commits after the seal.
        await self._database.set_value(_KEY, self._generation)
