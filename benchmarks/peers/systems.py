"""Peers as systems of `benchmarks.rounds`, on one machine and with `--hubs 3`."""

import contextlib
import mmap
import multiprocessing
import pickle
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
from blake3 import blake3

from benchmarks.peers.garage import GarageClient, ThreeCopyGarage
from benchmarks.peers.seaweedfs import FilerClient, SeaweedFiler
from benchmarks.peers.store import PEER_COUNT, Store, download_verified, retry_call, run_store
from benchmarks.rounds.records import Records
from benchmarks.rounds.schedule import Plan
from replayhub.segment.encoding import HASH_THREAD_COUNT

ListingClient = GarageClient | FilerClient

CLIENT_FILE_NAME = "client.pickle"
DOWNLOAD_THREAD_COUNT = 8
MIRROR_POLL_SECONDS = 0.25


class DownloadingClient:
    """Lists the bucket at the end of each round, and downloads the unseen objects in parallel, oldest first."""

    def __init__(self, client: ListingClient, agent: str, site_directory: Path) -> None:
        self._client = client
        self._own_suffix = f".{agent}"
        self._site_directory = site_directory
        self._seen_keys: set[str] = set()
        client.list_keys()  # Opens the connection.

    def save_payload(self, payload: memoryview, task: str) -> str:
        key = f"{time.time_ns()}.{blake3(payload, max_threads=HASH_THREAD_COUNT).hexdigest()}{self._own_suffix}"
        return retry_call(lambda: self._client.prepare_upload(key, payload)())

    def pull_payloads(self) -> Iterator[memoryview]:
        keys = sorted(key for key in self.list_segment_ids() - self._seen_keys if not key.endswith(self._own_suffix))
        yield from self._read_objects(keys)
        self._seen_keys.update(keys)

    def list_segment_ids(self) -> set[str]:
        return set(retry_call(self._client.list_keys))

    def _read_objects(self, keys: list[str]) -> Iterator[memoryview]:
        def download_object(key: str) -> memoryview:
            download_verified(self._client, key, get_object_id(key), (data := bytearray()).extend)
            return memoryview(data)

        with ThreadPoolExecutor(DOWNLOAD_THREAD_COUNT) as pool:
            yield from pool.map(lambda key: retry_call(lambda: download_object(key)), keys)


class MirrorClient(DownloadingClient):
    """Maps the files that the site's mirror has prefetched."""

    def list_segment_ids(self) -> set[str]:
        return {path.name for path in self._site_directory.glob("[0-9]*")}

    def _read_objects(self, keys: list[str]) -> Iterator[memoryview]:
        for key in keys:
            with (self._site_directory / key).open("rb") as file:
                yield memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))


def get_object_id(key: str) -> str:
    return key.split(".")[1]


def run_mirror(client: ListingClient, directory: Path) -> None:
    """Download and verify each object once. Nothing is synced."""

    def mirror_object(key: str) -> None:
        with (temporary_path := directory / f"incoming-{key}").open("wb") as file:
            download_verified(client, key, get_object_id(key), file.write)
        temporary_path.rename(directory / key)

    known_keys: set[str] = set()
    with ThreadPoolExecutor(DOWNLOAD_THREAD_COUNT) as pool:
        while True:
            for key in sorted(set(retry_call(client.list_keys)) - known_keys):
                known_keys.add(key)
                pool.submit(retry_call, lambda key=key: mirror_object(key))
            time.sleep(MIRROR_POLL_SECONDS)


class PeerSystem:
    store_type: type[Store]
    client_type: type[DownloadingClient]

    def __init__(self, plan: Plan) -> None:
        self._plan = plan

    def write_configuration(self, plan_directory: Path) -> None:
        if len(self._plan.hosts) > 1 or len(self._plan.hubs) != PEER_COUNT:
            raise click.UsageError(f"A peer runs only with the command `local` and --hubs {PEER_COUNT}.")

    @contextlib.contextmanager
    def run_nodes(self, host: str, plan_directory: Path, data_directory: Path) -> Iterator[Records]:
        with run_store(self.store_type) as (self.store, client):
            (data_directory / CLIENT_FILE_NAME).write_bytes(pickle.dumps(client))
            for site in self._plan.sites if self.client_type is MirrorClient else []:
                (directory := data_directory / site.name).mkdir()
                mirror = multiprocessing.get_context("spawn").Process(target=run_mirror, args=(client, directory))
                mirror.start()
                self.store.stack.callback(mirror.join)
                self.store.stack.callback(mirror.kill)
            yield Records()

    def open_client(self, agent: str, site: str, data_directory: Path) -> DownloadingClient:
        client = pickle.loads((data_directory / CLIENT_FILE_NAME).read_bytes())
        return self.client_type(client, agent, data_directory / site)


class GarageDownloads(PeerSystem):
    store_type, client_type = ThreeCopyGarage, DownloadingClient


class GarageMirrors(PeerSystem):
    store_type, client_type = ThreeCopyGarage, MirrorClient


class SeaweedDownloads(PeerSystem):
    store_type, client_type = SeaweedFiler, DownloadingClient


class SeaweedMirrors(PeerSystem):
    store_type, client_type = SeaweedFiler, MirrorClient
