"""SeaweedFS without TLS. It writes two copies, but version 4.18 syncs only the first."""

import json
from collections.abc import Callable
from functools import partial

from pyreqwest.request import SyncRequestBuilder

from benchmarks.peers.http_client import HttpClient
from benchmarks.peers.store import Store, retry_call
from benchmarks.rounds.barrier import START_TIMEOUT_SECONDS

VOLUME_MEGABYTES = 1000
MAX_VOLUMES_PER_NODE = 24
INITIAL_VOLUMES_PER_NODE = 6  # Each has its second copy on a random other node.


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

    def build_request(self, method: str, url: str) -> SyncRequestBuilder:
        """After one slow request, a filer may answer 404 to every listing on that connection. Filers are local."""
        return super().build_request(method, url).header("connection", "close")

    def list_keys(self) -> list[str]:
        listing = json.loads(self.send_request("GET", f"{self.base_url}?limit=100000"))
        return [entry["FullPath"].rpartition("/")[2] for entry in listing["Entries"] or []]


def get_data_center(node_index: int) -> str:
    return f"center-{node_index}"


class SeaweedVolumes(Store):
    """Each node is a data center. The HTTP ports of the master, the nodes and the filers precede their gRPC ports."""

    def start_nodes(self) -> HttpClient:
        if self.local_host == self.hosts[0]:
            options = ["-peers=none", "-defaultReplication=100", f"-volumeSizeLimitMB={VOLUME_MEGABYTES}"]
            self.start_server("master", self.base_port, f"-mdir={self.directory}", "-telemetry=false", *options)
        for index, directory in self.create_node_directories().items():
            options = [f"-dir={directory}", f"-max={MAX_VOLUMES_PER_NODE}", f"-dataCenter={get_data_center(index)}"]
            options += ["-concurrentUploadLimitMB=0", "-concurrentDownloadLimitMB=0", "-idleTimeout=240"]
            self.start_server("volume", self.base_port + 1 + index, self.master_option, *options)
        client = VolumeClient(f"http://{self.hosts[0]}:{self.base_port}/")
        if self.local_host == self.hosts[0]:
            self._create_volumes(client)
        return client

    @property
    def master_option(self) -> str:
        return f"-master={self.hosts[0]}:{self.base_port}.{self._get_grpc_port(self.base_port)}"

    def create_filer_client(self, index: int, directory_name: str = "segments") -> FilerClient:
        return FilerClient(f"http://{self.site_hosts[index]}:{self._get_filer_port(index)}/{directory_name}/")

    def start_filer(self, index: int, *options: str) -> FilerClient:
        """The first filer creates the directory of the segments, and the others receive it."""
        (directory := self.directory / f"filer-{index}").mkdir()
        paths = [f"-defaultStoreDir={directory}", f"-localSocket={directory}/filer.sock"]
        self.start_server("filer", self._get_filer_port(index), self.master_option, *paths, *options)
        client = self.create_filer_client(index)
        request = client.list_keys if index else partial(client.send_request, "POST", client.base_url)
        retry_call(request, START_TIMEOUT_SECONDS)
        return client

    def start_server(self, role: str, port: int, *options: str) -> None:
        ports = [f"-port={port}", f"-port.grpc={self._get_grpc_port(port)}"]
        self.start_process("weed", "-logtostderr", role, f"-ip={self.local_host}", *ports, *options)

    def _get_filer_port(self, index: int) -> int:
        return self.base_port + 1 + len(self.hosts) + index

    def _get_grpc_port(self, http_port: int) -> int:
        return http_port + 1 + len(self.hosts) + len(self.site_hosts)

    def _create_volumes(self, client: HttpClient) -> None:
        def check_registrations() -> None:
            if client.send_request("GET", f"{client.base_url}dir/status").count(b'"PublicUrl"') < len(self.hosts):
                raise ConnectionError(f"Fewer than {len(self.hosts)} volume servers have registered.")

        retry_call(check_registrations, START_TIMEOUT_SECONDS)
        for index in list(range(len(self.hosts))) * INITIAL_VOLUMES_PER_NODE:
            url = f"{client.base_url}vol/grow?count=1&dataCenter={get_data_center(index)}"
            retry_call(partial(client.send_request, "GET", url))


class SeaweedFiler(SeaweedVolumes):
    """Adds names and listing, and uploads an object's 4 MB chunks in parallel."""

    def start_nodes(self) -> FilerClient:
        super().start_nodes()
        return self.start_filer(0)


class SeaweedCluster(SeaweedVolumes):
    """Each site has a filer, which prefers its nearest node and replicates names asynchronously.

    The first node has the only master. With three masters, the loss of the leader stopped saves for 20 s.
    """

    def start_nodes(self) -> FilerClient:
        super().start_nodes()
        indexes = [index for index, host in enumerate(self.site_hosts) if host == self.local_host]
        for index in indexes:
            if index:  # Filers that start concurrently can miss each other, and then never exchange names.
                retry_call(self.create_client(index - 1).list_keys, START_TIMEOUT_SECONDS)
            self.start_filer(index, f"-dataCenter={get_data_center(self.nearest_node_indexes[index])}")
        self._wait_for_name_exchange(indexes)
        return self.create_client(0)

    def create_client(self, index: int) -> FilerClient:
        return self.create_filer_client(index)

    def create_site_clients(self, site_index: int) -> list[FilerClient]:
        """One suffices, because the filer fails over between volume servers."""
        return [self.create_client(site_index)]

    def _wait_for_name_exchange(self, indexes: list[int]) -> None:
        """Once every filer runs, write a file through each of `indexes`, and wait until those list every filer's."""

        def check_listing(client: FilerClient) -> None:
            if (file_count := len(client.list_keys())) < len(self.site_hosts):
                raise ConnectionError(f"{client.base_url} lists the files of {file_count} filers only.")

        retry_call(self.create_client(len(self.site_hosts) - 1).list_keys, START_TIMEOUT_SECONDS)
        clients = {index: self.create_filer_client(index, "filers") for index in indexes}
        for index, client in clients.items():
            retry_call(lambda index=index, client=client: client.prepare_upload(str(index), b"ready")())
        for client in clients.values():
            retry_call(partial(check_listing, client))
