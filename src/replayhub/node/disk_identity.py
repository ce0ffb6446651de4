"""Whether this node's disk can be trusted to hold all that the node has acknowledged (R12, R16).

The disk records the commit count at which each of its processes started. So it can tell whether a version that another
node has seen belongs to its own history, or to a branch that a rollback has discarded. Commit counts alone cannot: a
rolled-back disk reaches the same counts again.

A rollback that keeps `marker` valid is found only if a hub that answers has seen the later state. Such rollbacks are
snapshots, directories that were moved back, and in-place restores of a backup taken within 0.25 s of a killed node's
last commit. On a file system without birth times, so is a copy that gets the same inode numbers. Every reachable hub
sees each start and recovery. A site's best hub sees its commits within about 1 s, and that hub's peers 1 s later. A
hub's peers store its state within about 1 s of a change to its records or replicas. So a site misses a rollback only if
no hub saw the later state, or if just one did, has reached no fully joined peer since, and does not answer. The site
recovers when that hub returns, or when a running agent shows it the later state. After 1,000 offline starts, only
commit counts are compared.

A site asks all hubs but one, or else starts from a majority. A hub asks all others. Hubs relay the question to hubs
that the node cannot reach. An added hub that has yet to join does not delay a site's check. It delays a hub's until it
starts.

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
from replayhub.transport.messages.recovery import MAX_SUPERSEDED_COUNT, DiskState
from replayhub.transport.messages.sync import DiskVersion

logger = logging.getLogger(__name__)

KEY_BYTES = 32
MAC_BYTES = 12
MAX_START_COUNT = 1000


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
            self._mark_recovering("its last recovery did not finish")

    @property
    def generation(self) -> int:
        return self._state.generation

    @property
    def is_recovering(self) -> bool:
        return self._state.is_recovering

    @property
    def recovery_count(self) -> int:
        return self._state.recovery_count

    def has_replaced_disk(self) -> bool:
        """Return whether a hub has shown a generation with which no process of this disk started."""
        return not all(map(self.has_started_with, self._state.superseded_generations))

    def is_first_process(self) -> bool:
        """Return whether neither this disk nor a hub has shown an earlier process of this node."""
        return len(self._state.starts) == 1 and not self.has_replaced_disk()

    def has_started_with(self, generation: int) -> bool:
        """Return whether a process, this one included, found `generation` on this disk at its start."""
        return any(start.generation == generation for start in self._state.starts)

    def get_version(self) -> DiskVersion:
        return self._create_version(self._incarnation, self._database.commit_count)

    def get_state(self) -> DiskState:
        return DiskState(self.get_version(), self._state.superseded_generations)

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
            await self.check_stored_state(DiskState(witnessed, []), witness_name)

    async def check_stored_state(self, stored: DiskState, witness_name: str) -> None:
        """Start to recover unless this disk, or one of its recoveries, accounts for a state that a hub has stored."""
        generation = stored.version.generation
        if self.contains_version(stored.version) or generation in self._state.superseded_generations:
            return
        # A recovery in progress began in this process, so after the one that was seen. It accounts for that one too.
        if not self.is_recovering or generation == self.generation:
            self._mark_recovering(f"{witness_name} has seen a later state of its disk")
        self._supersede_generations([*stored.superseded_generations, generation])
        await self.save()

    async def begin_recovery(self, cause: str) -> None:
        self._mark_recovering(cause)
        await self.save()

    async def finish_recovery(self, generation: int, previous_recovery_count: int = 0) -> None:
        """End the recovery that began with `generation`, unless another one has begun since.

        Everything that the recovery fetched is already durable. If this write is lost, the node only recovers again.
        """
        if generation == self.generation:
            recovery_count = max(self.recovery_count, previous_recovery_count) + 1
            self._state = replace(self._state, is_recovering=False, recovery_count=recovery_count)
            logger.info("Recovery is complete.")
            self._changed.notify()
            await self.save()

    def _mark_recovering(self, cause: str) -> None:
        logger.warning("This node is recovering, because %s.", cause)
        self._supersede_generations([self.generation])
        identity = self._create_identity()
        self._state = replace(self._state, generation=identity.generation, key=identity.key, is_recovering=True)
        self._changed.notify()

    def _supersede_generations(self, generations: Iterable[int]) -> None:
        merged = list(dict.fromkeys([*self._state.superseded_generations, *generations]))
        self._state = replace(self._state, superseded_generations=merged[-MAX_SUPERSEDED_COUNT:])
