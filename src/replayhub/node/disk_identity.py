"""Whether this node's disk can be trusted to hold all that the node has acknowledged (R12, R16)."""

import hmac
import logging

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from replayhub.concurrency import Signal
from replayhub.node.environment import Environment
from replayhub.transport.messages.sync import DiskVersion

logger = logging.getLogger(__name__)

KEY_BYTES = 32
MAC_BYTES = 12


class _StoredIdentity(msgspec.Struct, frozen=True):
    generation: int
    key: bytes  # Authenticates versions. It changes only with `generation`, so a rolled-back disk still has it.
    is_recovering: bool = False
    recovery_count: int = 0


class DiskIdentity:
    def __init__(self, environment: Environment, changed: Signal) -> None:
        self._environment = environment
        self._database = environment.database
        self._changed = changed
        self._incarnation = environment.create_nonce()
        self._initial_commit_count = self._database.commit_count
        self._state = self._database.get_value("disk", _StoredIdentity) or self._create_identity()
        if environment.is_disk_stale:
            self._mark_recovering("its data directory is empty, damaged or a copy")

    @property
    def generation(self) -> int:
        return self._state.generation

    @property
    def is_recovering(self) -> bool:
        return self._state.is_recovering

    @property
    def recovery_count(self) -> int:
        return self._state.recovery_count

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

    async def check_witness(self, witnessed: DiskVersion | None, witness_name: str) -> None:
        """Start to recover if an earlier process on this disk was seen with commits that the disk did not hold."""
        if (
            witnessed is not None
            and witnessed.generation == self.generation
            and witnessed.incarnation != self._incarnation
            and witnessed.commit_count > self._initial_commit_count
            and self._is_authentic(witnessed)  # Otherwise any site could take a hub out of service.
        ):
            await self.begin_recovery(f"{witness_name} has seen a later state of its disk")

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
        self._state = replace(self._create_identity(), is_recovering=True, recovery_count=self.recovery_count)
        self._changed.notify()
