"""SeaweedFS without TLS. It writes two copies, but version 4.18 syncs only the first."""

import json
from collections.abc import Callable
from pathlib import Path

from benchmarks.peers.http_client import HttpClient
from benchmarks.peers.store import PEER_COUNT, Store, retry_call

GRPC_PORT_OFFSET = 100
READY_KEY = "ready"


class VolumeClient(HttpClient):
    """The fastest API. It has no names and no listing, and an object's key is its URL at a volume server."""

    def get_url(self, method: str, key: str) -> str:
        return f"{key}?fsync=true"

    def prepare_upload(self, object_id: str, data: bytes) -> Callable[[], str]:
        assignment = json.loads(self.send_request("GET", f"{self.base_url}dir/assign"))
        return super().prepare_upload(f"http://{assignment['url']}/{assignment['fid']}", data)


class FilerClient(HttpClient):
    def get_url(self, method: str, key: str) -> str:
        return f"{self.base_url}{key}?fsync=true"

    def list_keys(self) -> list[str]:
        listing = json.loads(self.send_request("GET", f"{self.base_url}?limit=100000"))
        return [key for entry in listing["Entries"] or [] if (key := entry["FullPath"].rpartition("/")[2]) != READY_KEY]


class SeaweedVolumes(Store):
    def start_nodes(self) -> HttpClient:
        master_options = ["-peers=none", "-defaultReplication=001", "-telemetry=false"]
        self.start_server("master", self.base_port, f"-mdir={self.directory}", *master_options)
        for index in range(1, PEER_COUNT + 1):
            (directory := self.directory / str(index)).mkdir()
            options = ["-max=30", "-concurrentUploadLimitMB=0", "-concurrentDownloadLimitMB=0"]
            self.start_server("volume", self.base_port + index, f"-dir={directory}", self.master_option, *options)
        client = VolumeClient(f"http://127.0.0.1:{self.base_port}/")
        retry_call(lambda: self._create_volumes(client))
        return client

    @property
    def master_option(self) -> str:
        return f"-master=127.0.0.1:{self.base_port}.{self.base_port + GRPC_PORT_OFFSET}"

    def start_server(self, role: str, port: int, *options: str) -> None:
        ports = [f"-port={port}", f"-port.grpc={port + GRPC_PORT_OFFSET}"]
        self.start_process("weed", "-logtostderr", role, f"-ip={self.local_host}", *ports, *options)

    def _create_volumes(self, client: HttpClient) -> None:
        if client.send_request("GET", f"{client.base_url}dir/status").count(b'"PublicUrl"') < PEER_COUNT:
            raise ConnectionError(f"Fewer than {PEER_COUNT} volume servers have registered.")
        client.send_request("GET", f"{client.base_url}vol/grow?count=18")


class SeaweedFiler(SeaweedVolumes):
    """Adds names and listing, and uploads an object's 4 MB chunks in parallel."""

    def start_nodes(self) -> FilerClient:
        super().start_nodes()
        port = self.base_port + PEER_COUNT + 1
        paths = [f"-defaultStoreDir={self.directory}", f"-localSocket={self.directory}/filer.sock"]
        self.start_server("filer", port, self.master_option, "-defaultReplicaPlacement=001", *paths)
        client = FilerClient(f"http://127.0.0.1:{port}/segments/")
        retry_call(lambda: client.send_request("POST", client.base_url))
        return client


class SeaweedCluster(SeaweedVolumes):
    """Survives the loss of a node. Each is a data center with a Raft master, a volume server and a filer."""

    chunk_megabytes = 4

    def start_nodes(self) -> FilerClient:
        directories = self.create_node_directories()
        for index, directory in directories.items():
            port, location = self.base_port + index, f"-dataCenter=dc-{index}"
            options = [f"-peers={self._masters}", "-electionTimeout=1s", "-defaultReplication=100", "-telemetry=false"]
            self.start_server("master", port, f"-mdir={directory}", *options)
            options = [f"-master={self._masters}", location]
            self.start_server("volume", port + PEER_COUNT, f"-dir={directory}", "-max=100", *options)
            self.start_filer(port + 2 * PEER_COUNT, directory, location)
        if 0 in directories:
            retry_call(lambda: self._create_volumes(HttpClient(f"http://{self.local_host}:{self.base_port}/")))
        for client in map(self.create_client, directories):
            retry_call(lambda client=client: client.prepare_upload(READY_KEY, b"ready")())
        return self.create_client(0)

    def start_filer(self, port: int, directory: Path, *options: str) -> None:
        paths = [f"-defaultStoreDir={directory}", f"-localSocket={directory}/filer.sock"]
        options += (f"-master={self._masters}", f"-maxMB={self.chunk_megabytes}")
        self.start_server("filer", port, *paths, *options)

    def create_client(self, index: int) -> FilerClient:
        return FilerClient(f"http://{self.hosts[index]}:{self.base_port + 2 * PEER_COUNT + index}/segments/")

    @property
    def _masters(self) -> str:
        addresses = enumerate(self.hosts, self.base_port)
        return ",".join(f"{host}:{port}.{port + GRPC_PORT_OFFSET}" for port, host in addresses)
