"""The epochs of each site's starts (Q3). They are no records, so one hub can store them by itself."""

from collections.abc import Iterable, Mapping

from replayhub.catalog.database import Database, Transaction
from replayhub.transport.messages.quorum import Epoch, select_highest_epochs

_KEY_PREFIX = "epochs/"


class SiteEpochs:
    def __init__(self, database: Database) -> None:
        self._database = database

    def read_epochs(self, site_name: str) -> list[Epoch]:
        return self._database.get_value(_KEY_PREFIX + site_name, list[Epoch]) or []

    async def add_epochs(self, by_site: Mapping[str, Iterable[Epoch]]) -> None:
        def write_epochs(transaction: Transaction) -> None:
            for name, epochs in by_site.items():
                stored = transaction.get_value(_KEY_PREFIX + name, list[Epoch]) or []
                transaction.set_value(_KEY_PREFIX + name, select_highest_epochs([*stored, *epochs]))

        if not all(set(epochs).issubset(self.read_epochs(name)) for name, epochs in by_site.items()):
            await self._database.write(write_epochs)
