"""SeaweedFS without TLS. It writes two copies, but version 4.18 syncs only the first."""

import json
from collections.abc import Callable
from pathlib import Path

from benchmarks.peers.http_client import HttpClient
from benchmarks.peers.store import PEER_COUNT, Store, retry_call

GRPC_PORT_OFFSET = 100
FILER_PORT_OFFSET = 1 + PEER_COUNT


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


def create_filer_client(host: str, port: int) -> FilerClient:
    return FilerClient(f"http://{host}:{port}/segments/")


class SeaweedVolumes(Store):
    def start_nodes(self) -> HttpClient:
        if self.local_host == self.hosts[0]:
            master_options = ["-peers=none", "-defaultReplication=001", "-telemetry=false"]
            self.start_server("master", self.base_port, f"-mdir={self.directory}", *master_options)
        for index, directory in self.create_node_directories().items():
            options = ["-max=30", "-concurrentUploadLimitMB=0", "-concurrentDownloadLimitMB=0"]
            self.start_server("volume", self.base_port + 1 + index, f"-dir={directory}", self.master_option, *options)
        client = VolumeClient(f"http://{self.hosts[0]}:{self.base_port}/")
        if self.local_host == self.hosts[0]:
            retry_call(lambda: self._create_volumes(client))
        return client

    @property
    def master_option(self) -> str:
        return f"-master={self.hosts[0]}:{self.base_port}.{self.base_port + GRPC_PORT_OFFSET}"

    def start_filer(self, port: int, directory: Path, *, is_first: bool = True) -> FilerClient:
        paths = [f"-defaultStoreDir={directory}", f"-localSocket={directory}/filer.sock"]
        self.start_server("filer", port, self.master_option, *paths)
        client = create_filer_client(self.local_host, port)
        retry_call(lambda: client.send_request("POST", client.base_url) if is_first else client.list_keys())
        return client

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
        return self.start_filer(self.base_port + FILER_PORT_OFFSET, self.directory)


class SeaweedCluster(SeaweedVolumes):
    """Each site has a filer, which sends chunks to all volume servers and replicates names asynchronously.

    The first node has the only master. With three masters, the loss of the leader stopped saves for 20 s.
    """

    def start_nodes(self) -> FilerClient:
        super().start_nodes()
        for index, host in enumerate(self.site_hosts):
            if host == self.local_host:
                if index:  # Filers that start concurrently can miss each other, and then never exchange names.
                    retry_call(self.create_client(index - 1).list_keys)
                (directory := self.directory / f"filer-{index}").mkdir()
                self.start_filer(self.base_port + FILER_PORT_OFFSET + index, directory, is_first=index == 0)
        return self.create_client(0)

    def create_client(self, index: int) -> FilerClient:
        return create_filer_client(self.site_hosts[index], self.base_port + FILER_PORT_OFFSET + index)

    def create_site_clients(self, site_index: int) -> list[FilerClient]:
        """One suffices, because the filer fails over between volume servers."""
        return [self.create_client(site_index)]
