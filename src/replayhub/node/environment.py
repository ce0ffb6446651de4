"""Everything that a node knows of the world. `node`, `hub` and `site` reach disk, network and clock only through it."""

import random
from collections.abc import Callable
from dataclasses import dataclass

from replayhub.catalog.database import Database
from replayhub.concurrency import BlockingRunner
from replayhub.store.volume import Volume
from replayhub.transport.service import Channel


@dataclass(frozen=True)
class Environment:
    database: Database
    durable_volume: Volume  # A hub's replicas, or a site's outbox.
    cache_volume: Volume
    get_catalog_free_bytes: Callable[[], int]  # The database may be on another file system than both volumes.
    is_disk_stale: bool  # The data directory is empty, damaged or restored from a copy.
    run_blocking: BlockingRunner
    create_channel: Callable[[str], Channel]  # To the hub at a URL, with this node's token.
    get_wall_time: Callable[[], float]  # For display and for ordering by age. Never for safety (R3).
    random: random.Random

    def create_nonce(self) -> int:
        return self.random.randrange(1, 2**63)
