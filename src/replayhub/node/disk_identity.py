"""Whether this node's disk can be trusted to hold all that the node has acknowledged (R12, Q7).

The disk records the commit count at which each of its processes started. So it can tell whether a version that another
node has seen belongs to its own history, or to a branch that a rollback has discarded. Commit counts alone cannot: a
rolled-back disk reaches the same counts again.

Some rollbacks keep `marker` valid: snapshots, directories that were moved back, and in-place restores of a backup taken
within 0.25 s of a killed node's last commit. On a file system without birth times, so does a copy that gets the same
inode numbers. A site finds them by its seal (Q7). A hub finds them only if a peer has seen its later state. A running
node recovers whenever it is shown a later state. After 1,000 offline starts, only commit counts are compared.

The check of the owner misses foreign data that names no owner because release 0.1.0 wrote it, if it is a hub's files
beside a damaged database (they stay unlisted, and fail `status --check`), if it is only a site's `segments/` beside a
database of that release, or if every hub that answers has lost its disk or holds the same foreign catalog.
"""

import hmac
import logging
from collections.abc import Iterable

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from replayhub.concurrency import Signal
from replayhub.node.environment import Environment
from replayhub.transport.messages.sync import DiskVersion

logger = logging.getLogger(__name__)

KEY_BYTES = 32
MAC_BYTES = 12
MAX_START_COUNT = 1000
MAX_SUPERSEDED_COUNT = 64


class _Start(msgspec.Struct, frozen=True, array_like=True):
    """One process, and the state in which it found the disk."""

    incarnation: int
    generation: int
    commit_count: int


class _StoredIdentity(msgspec.Struct, frozen=True):
    generation: int
    key: bytes  # Authenticates versions. It changes only with `generation`, so a rolled-back disk still has it.
    is_recovering: bool = False
    recovery_count: int = 0
    starts: list[_Start] = []
    superseded_generations: list[int] = []
    has_confirmed_data: bool = False  # Of a recovering hub: it has completed a read since its loss.


class DiskIdentity:
    def __init__(self, environment: Environment, changed: Signal) -> None:
        self._environment = environment
        self._database = environment.database
        self._changed = changed
        self._incarnation = environment.create_nonce()
        self._state = self._database.get_value("disk", _StoredIdentity) or self._create_identity()
        start = _Start(self._incarnation, self.generation, self._database.commit_count)
        self._state = replace(self._state, starts=[*self._state.starts, start][-MAX_START_COUNT:])
        if environment.is_disk_stale:
            self._mark_recovering("its data directory is empty, damaged or a copy")
        elif self.is_recovering:  # This may be a snapshot of a recovery that went on, so its generation is not reused.
            has_confirmed_data = self._state.has_confirmed_data
            self._mark_recovering("its last recovery did not finish")
            self._state = replace(self._state, has_confirmed_data=has_confirmed_data)

    @property
    def generation(self) -> int:
        return self._state.generation

    @property
    def is_recovering(self) -> bool:
        return self._state.is_recovering

    @property
    def has_known_loss(self) -> bool:
        """Q1: whether this hub knows that it may lack confirmed data. Its recovery can outlast that."""
        return self.is_recovering and not self._state.has_confirmed_data

    @property
    def recovery_count(self) -> int:
        return self._state.recovery_count

    def has_replaced_disk(self) -> bool:
        """Return whether a hub has shown a generation with which no process of this disk started."""
        return not all(map(self.has_started_with, self._state.superseded_generations))

    def has_started_with(self, generation: int) -> bool:
        """Return whether a process, this one included, found `generation` on this disk at its start."""
        return any(start.generation == generation for start in self._state.starts)

    def has_run(self, incarnation: int) -> bool:
        """Return whether the process `incarnation` started on this disk, and not on a copy that is lost."""
        return any(start.incarnation == incarnation for start in self._state.starts)

    def get_version(self) -> DiskVersion:
        return self._create_version(self._incarnation, self._database.commit_count)

    def _create_version(self, incarnation: int, commit_count: int) -> DiskVersion:
        mac = blake3(f"{incarnation}:{commit_count}".encode(), key=self._state.key).digest(MAC_BYTES)
        return DiskVersion(self.generation, incarnation, commit_count, mac)

    def _is_authentic(self, version: DiskVersion) -> bool:
        return hmac.compare_digest(version.mac, self._create_version(version.incarnation, version.commit_count).mac)

    def _create_identity(self) -> _StoredIdentity:
        return _StoredIdentity(self._environment.create_nonce(), self._environment.random.randbytes(KEY_BYTES))

    async def save(self) -> None:
        """Must be the first write of the process, because any commit marks the data directory as current."""
        await self._database.write(lambda transaction: transaction.set_value("disk", self._state))

    def contains_version(self, version: DiskVersion) -> bool:
        """Return whether this disk holds every commit that the node had made at `version`."""
        last_commit_count = self._database.commit_count
        for start in reversed(self._state.starts):
            if start.incarnation == version.incarnation:
                return version.commit_count <= last_commit_count
            last_commit_count = start.commit_count
        # An unknown process belongs to this history only if it ended before the first recorded start.
        return version.generation == self._state.starts[0].generation and version.commit_count <= last_commit_count

    def continues_version(self, version: DiskVersion) -> bool:
        """Return whether `version` is of the previous process, and this disk holds it."""
        is_previous = any(start.incarnation == version.incarnation for start in self._state.starts[-2:-1])
        return is_previous and version.generation == self.generation and self.contains_version(version)

    async def check_witness(self, witnessed: DiskVersion | None, witness_name: str) -> None:
        """Start to recover if any node has seen commits of this generation that the disk does not hold."""
        if (
            witnessed is not None
            and witnessed.generation == self.generation
            and self._is_authentic(witnessed)  # Otherwise any site could take a hub out of service.
        ):
            await self.check_stored_state(witnessed, witness_name)

    async def check_stored_state(self, stored: DiskVersion, witness_name: str) -> None:
        """Start to recover unless this disk, or one of its recoveries, accounts for a state that a hub has stored."""
        generation = stored.generation
        if self.contains_version(stored) or generation in self._state.superseded_generations:
            return
        # A recovery in progress began in this process, so after the one that was seen. It accounts for that one too.
        if not self.is_recovering or generation == self.generation:
            self._mark_recovering(f"{witness_name} has seen a later state of its disk")
        self._supersede_generations([generation])
        self._state = replace(self._state, has_confirmed_data=False)
        await self.save()

    async def begin_recovery(self, cause: str) -> None:
        self._mark_recovering(cause)
        await self.save()

    async def end_known_loss(self) -> None:
        """Call once this generation has stored all confirmed data. A restart is then like that of any other hub."""
        self._state = replace(self._state, has_confirmed_data=True)
        await self.save()

    async def finish_recovery(self, generation: int) -> None:
        """End the recovery that began with `generation`, unless another one has begun since.

        Everything that the recovery fetched is already durable. If this write is lost, the node only recovers again.
        """
        if generation == self.generation:
            recovery_count = self.recovery_count + 1
            self._state = replace(self._state, is_recovering=False, recovery_count=recovery_count)
            logger.info("Recovery is complete.")
            self._changed.notify()
            await self.save()

    def _mark_recovering(self, cause: str) -> None:
        logger.warning("This node is recovering, because %s.", cause)
        self._supersede_generations([self.generation])
        identity = self._create_identity()
        self._state = replace(self._state, generation=identity.generation, key=identity.key, is_recovering=True)
        self._state = replace(self._state, has_confirmed_data=False)
        self._changed.notify()

    def _supersede_generations(self, generations: Iterable[int]) -> None:
        merged = list(dict.fromkeys([*self._state.superseded_generations, *generations]))
        self._state = replace(self._state, superseded_generations=merged[-MAX_SUPERSEDED_COUNT:])
