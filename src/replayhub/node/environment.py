"""Everything that a node knows of the world. `node`, `hub` and `site` reach disk, network and clock only through it."""

import random
from collections.abc import Callable, Container
from dataclasses import dataclass
from typing import Protocol

from replayhub.catalog.damaged_catalog import DamagedStream, DamagedStreams
from replayhub.catalog.database import Database
from replayhub.catalog.rows import Bodies
from replayhub.concurrency import BlockingRunner
from replayhub.store.decoded_memory import DecodedMemory
from replayhub.store.volume import Volume
from replayhub.transport.messages.sync import HubSignature
from replayhub.transport.service import Channel


class HubSigner(Protocol):
    def sign_message(self, message: bytes) -> HubSignature | None:
        """Sign with this hub's key. Return None if that key is unusable."""

    def verify_signature(self, signature: HubSignature, message: bytes, url: str) -> bool:
        """Return whether `message` was signed with a key that the network's CA has certified for the host of `url`."""


class SalvageSource(Protocol):
    """The database that this node replaced because it was damaged. All methods block."""

    is_redundant: Callable[[], bool]  # Set by a hub: whether a full disk may delete it during the recovery.

    def is_pending(self) -> bool:
        """Return whether a recovery has yet to account for its records."""

    def is_loss_accepted(self) -> bool: ...

    def clear_pending(self) -> None: ...

    def read_streams(self, known_stream_ids: Container[int]) -> DamagedStreams: ...

    def read_records(self, stream: DamagedStream, sequences: range) -> Bodies: ...


class LineLog(Protocol):
    """An append-only log. All methods block, and raise DiskError."""

    def append_line(self, line: bytes) -> None:
        """On return, `line` is durable."""

    def read_lines(self, offset: int) -> list[bytes]:
        """Return some of the lines from byte `offset` on, with their line ends, or none at the end of the log."""


class LeaseLocks(Protocol):
    """Numbered locks that other processes on this host can test. No method blocks."""

    def acquire_lease(self, number: int) -> bool: ...

    def release_lease(self, number: int) -> None: ...


class VolatileFile(Protocol):
    """A few bytes in the host's memory, which outlast a process. No method blocks or fails."""

    def read_bytes(self) -> bytes: ...

    def write_bytes(self, data: bytes) -> None: ...


@dataclass(frozen=True)
class Environment:
    database: Database
    durable_volume: Volume  # A hub's replicas, or a site's outbox.
    cache_volume: Volume
    get_catalog_free_bytes: Callable[[], int]  # The database may be on another file system than both volumes.
    is_disk_stale: bool  # The data directory is empty, damaged or restored from a copy.
    run_blocking: BlockingRunner
    create_channel: Callable[[str], Channel]  # To the hub at a URL, with this node's token.
    # To the relay at a URL, with the only CA to trust and a source of tickets. Raises InvalidRequestError.
    create_relay_channel: Callable[[str, str, Callable[[], str]], Channel]
    signer: HubSigner
    get_wall_time: Callable[[], float]  # For display and for ordering by age. Never for safety (R3).
    random: random.Random
    damaged_database: SalvageSource | None = None  # None if a damaged database is deleted instead of kept.
    egress_log: LineLog | None = None  # A site records its uploads there. It outlasts the loss of the data directory.
    cache_leases: LeaseLocks | None = None  # On the root of `cache_volume`.
    decoded_memory: DecodedMemory | None = None  # Of a site.
    seal_file: VolatileFile | None = None  # Of a site (Q7).

    def create_nonce(self) -> int:
        return self.random.randrange(1, 2**63)
