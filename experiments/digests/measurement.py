"""Runs a digest between two processes over loopback TCP, and measures its traffic and CPU time."""

import contextlib
import functools
import multiprocessing
import random
import shutil
import time
from dataclasses import dataclass, field
from multiprocessing.connection import Client, Listener

import msgspec

from experiments.digests.prefix_merkle import PrefixMerkleTree
from experiments.digests.production import RangeMerkleTree, RowChecksums, VectorExchange
from experiments.digests.rateless_iblt import RatelessIblt
from experiments.digests.scenarios import SCENARIOS, create_body
from replayhub.catalog.catalog import Catalog
from replayhub.catalog.database import Database
from replayhub.concurrency import run_in_thread

FRAME_HEADER_BYTES = 4
UPDATE_COUNT = 2000

DIGESTS = {
    "version vector": VectorExchange,
    "row checksums": RowChecksums,
    "range Merkle": RangeMerkleTree,
    "prefix Merkle, fan-out 4": functools.partial(PrefixMerkleTree, bits_per_level=2),
    "prefix Merkle, fan-out 16": functools.partial(PrefixMerkleTree, bits_per_level=4),
    "rateless IBLT": RatelessIblt,
}


@dataclass
class Measurement:
    positions: set = field(default_factory=set)
    byte_count: int = 0  # In both directions.
    round_trip_count: int = 0
    build_seconds: float = 0.0  # On one node.
    exchange_seconds: float = 0.0  # On both nodes together.
    single_write_seconds: float = 0.0
    batched_write_seconds: float = 0.0


@contextlib.contextmanager
def open_catalog(path):
    with contextlib.closing(Database(path, run_in_thread)) as database:
        yield Catalog(database)


def measure_cpu(function, *arguments):
    """Return the result of `function`, and the CPU seconds that this process spent on it."""
    start_time = time.process_time()
    return function(*arguments), time.process_time() - start_time


def prepare_scenario(scenario_name, base_path, directory, difference_count, seed):
    """Return the paths of the local and the remote catalog, and the positions at which they differ."""
    paths = [shutil.copyfile(base_path, directory / name) for name in ("local.db", "remote.db")]
    return paths, SCENARIOS[scenario_name](paths, difference_count, random.Random(seed))


def serve_digest(digest_name, path, address):
    """Answer requests until an empty frame arrives, and then send the CPU seconds that they took."""
    with Client(address) as connection, open_catalog(path) as catalog:
        digest = DIGESTS[digest_name](catalog)
        start_time = time.process_time()
        while request := connection.recv_bytes():
            connection.send_bytes(msgspec.msgpack.encode(digest.handle_request(msgspec.msgpack.decode(request))))
        connection.send_bytes(msgspec.msgpack.encode(time.process_time() - start_time))


def measure_update_cost(digest, batch_size):
    generator = random.Random(0)
    rows = [(position, create_body(generator)) for position in range(1, UPDATE_COUNT + 1)]
    batches = [rows[start : start + batch_size] for start in range(0, len(rows), batch_size)]
    return measure_cpu(list, map(digest.record_writes, batches))[1] / len(rows)


def measure_digest(digest_name, local_path, remote_path):
    result = Measurement()

    def call_peer(request):
        connection.send_bytes(encoded_request := msgspec.msgpack.encode(request))
        response = connection.recv_bytes()
        result.byte_count += len(encoded_request) + len(response) + 2 * FRAME_HEADER_BYTES
        result.round_trip_count += 1
        return msgspec.msgpack.decode(response)

    with Listener(("127.0.0.1", 0)) as listener, open_catalog(local_path) as catalog:
        arguments = digest_name, remote_path, listener.address
        peer = multiprocessing.get_context("spawn").Process(target=serve_digest, args=arguments, daemon=True)
        peer.start()
        with listener.accept() as connection:
            digest, result.build_seconds = measure_cpu(DIGESTS[digest_name], catalog)
            result.positions, local_seconds = measure_cpu(digest.find_differences, call_peer)
            connection.send_bytes(b"")
            result.exchange_seconds = local_seconds + msgspec.msgpack.decode(connection.recv_bytes())
        peer.join()
    if digest.record_writes:
        result.single_write_seconds = measure_update_cost(digest, batch_size=1)
        result.batched_write_seconds = measure_update_cost(digest, batch_size=1000)
    return result
