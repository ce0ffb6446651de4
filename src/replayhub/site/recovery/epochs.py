"""Q3: each start from a majority confirms a higher epoch before it serves, so every later read finds that start."""

from collections.abc import Awaitable, Callable

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.settings import SiteEpoch
from replayhub.transport.messages.quorum import ConfirmSiteEpoch

EPOCH_STEP = 2**16  # A recovery from all hubs but one adds 1 to `recovery_count`, and confirms nothing.


class Epochs:
    def __init__(
        self, site_name: str, catalog: Catalog, call_hub: Callable[[ConfirmSiteEpoch], Awaitable[None]]
    ) -> None:
        self._site_name = site_name
        self._catalog = catalog
        self._call_hub = call_hub
        self._proposed_number = 0  # Of an attempt that failed. A retry repeats it, and so adds no record.

    def get_used_number(self) -> int:
        """Return the highest epoch in the catalog, or 0 if there is none or this process has only proposed it."""
        epoch = self._catalog.settings.get(SiteEpoch, self._site_name)
        return epoch.number if epoch and epoch.number != self._proposed_number else 0

    async def confirm_next(self, lower_bound: int) -> int:
        """Return a confirmed epoch above `lower_bound` and all earlier ones. Call it after a complete read."""
        number = (max(lower_bound, self.get_used_number()) // EPOCH_STEP + 1) * EPOCH_STEP
        number = self._proposed_number = max(number, self._proposed_number)
        await self._call_hub(ConfirmSiteEpoch(number))
        self._proposed_number = 0
        return number
