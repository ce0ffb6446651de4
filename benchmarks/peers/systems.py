"""Peers as systems of `benchmarks.rounds`. They run the profiles without outages."""

import contextlib
import mmap
import multiprocessing
import secrets
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import BinaryIO, TypeVar

from blake3 import blake3

from benchmarks.peers.garage import Garage, GarageClient, ThreeCopyGarage
from benchmarks.peers.seaweedfs import FilerClient, SeaweedCluster
from benchmarks.peers.store import download_verified, retry_call, serialize_columns
from benchmarks.rounds.payloads import Columns
from benchmarks.rounds.plan import Plan
from benchmarks.rounds.system import Nodes
from replayhub.segment.encoding import HASH_THREAD_COUNT, decode_arrays
from replayhub.store.zstd_contexts import COMPRESSION_THREAD_COUNT, DECOMPRESSORS, create_compressor

T = TypeVar("T")
ListingClient = GarageClient | FilerClient

SECRET_FILE_NAME = "secret"
DOWNLOAD_THREAD_COUNT = 8
MIRROR_POLL_SECONDS = 0.25


class Bucket:
    """Uses the first of `clients` until a request fails, and then the next. Compresses as replayhub does."""

    def __init__(self, clients: list[ListingClient], *, is_compressed: bool) -> None:
        self._clients = clients
        self._is_compressed = is_compressed
        self._index = 0

    def call_with_failover(self, request: Callable[[ListingClient], T]) -> T:
        def call_once() -> T:
            index = self._index
            try:
                return request(self._clients[index])
            except Exception:
                self._index = (index + 1) % len(self._clients)
                raise

        return retry_call(call_once)

    def list_keys(self) -> set[str]:
        return set(self.call_with_failover(lambda client: client.list_keys()))

    def upload_segment(self, payload: memoryview, key_suffix: str) -> str:
        data = create_compressor(COMPRESSION_THREAD_COUNT).compress(payload) if self._is_compressed else payload
        key = f"{time.time_ns()}.{blake3(data, max_threads=HASH_THREAD_COUNT).hexdigest()}{key_suffix}"
        return self.call_with_failover(lambda client: client.prepare_upload(key, data)())

    def download_segment(self, client: ListingClient, key: str, write_chunk: Callable[[bytes], object]) -> None:
        with DECOMPRESSORS.acquire_context() as decompressor:
            decompress = decompressor.decompressobj().decompress if self._is_compressed else memoryview
            download_verified(client, key, get_object_id(key), lambda chunk: write_chunk(decompress(chunk)))


class DownloadingClient:
    """Lists the bucket at the end of each round, and downloads the unseen objects in parallel, oldest first."""

    def __init__(self, bucket: Bucket, agent: str, site_directory: Path) -> None:
        self._bucket = bucket
        self._own_suffix = f".{agent}.{site_directory.name}"
        self._site_directory = site_directory
        self._seen_keys: set[str] = set()

    def encode_payload(self, columns: Columns) -> memoryview:
        return memoryview(serialize_columns(columns))

    def save_payload(self, payload: memoryview, task: str, on_queued: Callable[[], None]) -> str:
        return self._bucket.upload_segment(payload, self._own_suffix)

    def pull_payloads(self) -> Iterator[Columns]:
        keys = sorted(key for key in self.list_segment_ids() - self._seen_keys if not key.endswith(self._own_suffix))
        for key, data in zip(keys, self._read_objects(keys), strict=True):
            self._seen_keys.add(key)
            yield decode_arrays(data)

    def list_segment_ids(self) -> set[str]:
        return self._bucket.list_keys()

    def _read_objects(self, keys: list[str]) -> Iterator[memoryview]:
        def download_object(key: str, client: ListingClient) -> memoryview:
            self._bucket.download_segment(client, key, (data := bytearray()).extend)
            return memoryview(data)

        with ThreadPoolExecutor(DOWNLOAD_THREAD_COUNT) as pool:
            yield from pool.map(self._bucket.call_with_failover, (partial(download_object, key) for key in keys))


class MirrorClient(DownloadingClient):
    """Maps the files that the site's mirror has prefetched."""

    def save_payload(self, payload: memoryview, task: str, on_queued: Callable[[], None]) -> str:
        """Also add the object to the mirror, in the background, so that a site never downloads its own objects."""

        def write_local_copy() -> None:
            with create_mirror_file(self._site_directory / key) as file:
                file.write(payload)

        key = super().save_payload(payload, task, on_queued)
        threading.Thread(target=write_local_copy).start()
        return key

    def list_segment_ids(self) -> set[str]:
        return set(list_mirror_files(self._site_directory))

    def _read_objects(self, keys: list[str]) -> Iterator[memoryview]:
        for key in keys:
            with (self._site_directory / key).open("rb") as file:
                yield memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))


def get_object_id(key: str) -> str:
    return key.split(".")[1]


def list_mirror_files(directory: Path) -> dict[str, Path]:
    return {path.name: path for path in directory.glob("[0-9]*")}


@contextlib.contextmanager
def create_mirror_file(path: Path) -> Iterator[BinaryIO]:
    with (temporary_path := path.with_name(f"incoming-{path.name}")).open("wb") as file:
        yield file
    temporary_path.rename(path)


def run_mirror(bucket: Bucket, directory: Path) -> None:
    """Download and verify each object of the other sites once. Nothing is synced."""

    def mirror_object(key: str, client: ListingClient) -> None:
        with create_mirror_file(directory / key) as file:
            bucket.download_segment(client, key, file.write)

    known_keys: set[str] = set()
    with ThreadPoolExecutor(DOWNLOAD_THREAD_COUNT) as pool:
        while True:
            for key in sorted(bucket.list_keys() - known_keys):
                known_keys.add(key)
                if not key.endswith(f".{directory.name}"):
                    pool.submit(bucket.call_with_failover, partial(mirror_object, key))
            time.sleep(MIRROR_POLL_SECONDS)


class MirrorNodes(Nodes):
    def __init__(self, data_directory: Path) -> None:
        super().__init__()
        self._data_directory = data_directory

    def list_cache_files(self, name: str) -> dict[str, Path]:
        return list_mirror_files(self._data_directory / name)


class PeerSystem:
    store_type: type[Garage | SeaweedCluster]
    client_type: type[DownloadingClient]

    def __init__(self, plan: Plan) -> None:
        self._plan = plan

    def describe_release(self) -> str:
        return type(self).__name__

    def write_configuration(self, plan_directory: Path) -> None:
        (plan_directory / SECRET_FILE_NAME).write_text(secrets.token_hex())

    @contextlib.contextmanager
    def run_nodes(self, host: str, plan_directory: Path, data_directory: Path) -> Iterator[Nodes]:
        shutil.copy(plan_directory / SECRET_FILE_NAME, data_directory)
        store = self._create_store(host, data_directory)
        with store.stack:
            store.start_nodes()
            for site in self._plan.sites:
                if site.host == host and self.client_type is MirrorClient:
                    (data_directory / site.name).mkdir()
                    arguments = (site.name, data_directory)
                    mirror = multiprocessing.get_context("spawn").Process(target=self._run_mirror, args=arguments)
                    mirror.start()
                    store.stack.callback(mirror.join)
                    store.stack.callback(mirror.kill)
            yield MirrorNodes(data_directory) if self.client_type is MirrorClient else Nodes()

    def open_client(self, agent: str, site: str, data_directory: Path) -> DownloadingClient:
        return self.client_type(self._open_bucket(site, data_directory), agent, data_directory / site)

    def _run_mirror(self, site: str, data_directory: Path) -> None:
        run_mirror(self._open_bucket(site, data_directory), data_directory / site)

    def _create_store(self, host: str, data_directory: Path) -> Garage | SeaweedCluster:
        hub_names = [hub.name for hub in self._plan.hubs]
        return self.store_type(
            directory=data_directory,
            base_port=self._plan.hubs[0].port,
            stack=contextlib.ExitStack(),
            hosts=tuple(hub.host for hub in self._plan.hubs),
            site_hosts=tuple(site.host for site in self._plan.sites),
            nearest_node_indexes=tuple(hub_names.index(site.home_hub) for site in self._plan.sites),
            local_host=host,
            secret=(data_directory / SECRET_FILE_NAME).read_text(),
        )

    def _open_bucket(self, site_name: str, data_directory: Path) -> Bucket:
        """Wait until every node answers, so that no run begins with a failover."""
        site_index = [site.name for site in self._plan.sites].index(site_name)
        clients = self._create_store(self._plan.sites[site_index].host, data_directory).create_site_clients(site_index)
        for client in clients:
            retry_call(client.list_keys)
        return Bucket(clients, is_compressed=self._plan.workload.payload != "random")


class GarageDownloads(PeerSystem):
    store_type, client_type = ThreeCopyGarage, DownloadingClient


class GarageMirrors(PeerSystem):
    store_type, client_type = ThreeCopyGarage, MirrorClient


class SeaweedDownloads(PeerSystem):
    store_type, client_type = SeaweedCluster, DownloadingClient


class SeaweedMirrors(PeerSystem):
    store_type, client_type = SeaweedCluster, MirrorClient
