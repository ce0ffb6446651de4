"""Q3: each start confirms a higher epoch before it serves, so every later read finds that start."""

from collections.abc import Collection

from replayhub.catalog.database import Database
from replayhub.node.disk_identity import DiskIdentity
from replayhub.transport.messages.quorum import MAX_EPOCH_COUNT, Epoch, select_highest_epochs
from replayhub.transport.messages.replication import format_ticket
from replayhub.transport.messages.sync import DiskVersion

EPOCHS_KEY = "known_epochs"


class Epochs:
    def __init__(self, database: Database, disk: DiskIdentity) -> None:
        self.known = database.get_value(EPOCHS_KEY, list[Epoch]) or []  # Those that the disk's last start read or used.
        # Q10: the lower tickets are from processes that ended before this one began.
        self.initial_ticket_bound = format_ticket((self.known[-1].number if self.known else 0) + 1, 0)
        self._database = database
        self._disk = disk
        self._incarnation = disk.get_version().incarnation
        self._proposal: Epoch | None = None

    @property
    def number(self) -> int:
        """The epoch of the disk's last start. Releases before 0.3.0 counted their recoveries instead."""
        return self.known[-1].number if self.known else self._disk.recovery_count

    def create_ticket(self) -> str:
        """Q5: store the ticket before the next one for the same agent is created."""
        return format_ticket(self.number, self._database.commit_count)

    def create_ticket_bound(self) -> str:
        """Return a ticket above those of all earlier starts, and below those of the proposed one."""
        return format_ticket(self._proposal.number if self._proposal else self.number, 0)

    def is_later_than_disk(self, epoch_number: int, version: DiskVersion) -> bool:
        """Q4: commits before a start are no agent's, so within an epoch only the disk's history decides."""
        return epoch_number > self.number or (epoch_number == self.number and not self._disk.contains_version(version))

    def has_other_process(self, epochs: Collection[Epoch]) -> bool:
        return any(epoch.incarnation != self._incarnation for epoch in [*epochs, *self.known])

    def accounts_for(self, epochs: Collection[Epoch]) -> bool:
        """Q7: return whether each of `epochs` is known, or is of an earlier process of this disk.

        The seal shows whether the disk has all commits of those processes.
        """
        new_epochs = set(select_highest_epochs([*epochs, *self.known])).difference(self.known)
        return len(new_epochs) < MAX_EPOCH_COUNT and all(self._disk.has_run(item.incarnation) for item in new_epochs)

    def propose_next(self, epochs: Collection[Epoch], min_number: int) -> Epoch:
        """Return an epoch above `min_number`, this disk's and `epochs`. A retry repeats it."""
        numbers = [epoch.number for epoch in epochs if epoch != self._proposal]
        proposal = Epoch(max(self.number, min_number, *numbers) + 1, self._incarnation)
        self._proposal = max(proposal, self._proposal or proposal)  # A later read may lack an unconfirmed epoch.
        return self._proposal

    async def store_epochs(self, epochs: Collection[Epoch]) -> None:
        """Record that this disk accounts for `epochs`, of which the highest is its own."""
        known = select_highest_epochs([*epochs, *self.known])
        await self._database.set_value(EPOCHS_KEY, known)
        self.known, self._proposal = known, None
