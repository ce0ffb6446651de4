"""SeaweedFS without TLS. It writes two copies, but version 4.18 syncs only the first."""

import json
from collections.abc import Callable

from benchmarks.peers.http_client import HttpClient
from benchmarks.peers.store import PEER_COUNT, Store, retry_call

GRPC_PORT_OFFSET = 100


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
        return [entry["FullPath"].rpartition("/")[2] for entry in listing["Entries"] or []]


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
        self.start_process("weed", "-logtostderr", role, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", *ports, *options)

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
        self.process_ids.insert(0, self.process_ids.pop())
        client = FilerClient(f"http://127.0.0.1:{port}/segments/")
        retry_call(lambda: client.send_request("POST", client.base_url))
        return client
