"""Garage through its S3 API, without TLS. Two nodes sync an object before it is acknowledged."""

import functools
import socket
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from benchmarks.peers.http_client import HttpClient
from benchmarks.peers.store import Store, find_program, retry_call

BUCKET = "segments"
CONFIG_TEMPLATE = """
metadata_dir = "{directory}"
data_dir = "{directory}/data"
db_engine = "lmdb"
replication_factor = {store.replication_factor}
metadata_fsync = true
data_fsync = true
compression_level = "none"
block_size = "{store.block_size}"
block_ram_buffer_max = "2GiB"
block_max_concurrent_writes_per_request = 16
rpc_secret = "{store.secret}"
rpc_bind_addr = "{rpc_address}"
rpc_public_addr = "{rpc_address}"
[s3_api]
s3_region = "garage"
api_bind_addr = "{api_address}"
"""


@dataclass(frozen=True)
class GarageClient(HttpClient):
    key_id: str = ""
    secret_key: str = ""

    @functools.cached_property
    def _signer(self) -> Any:
        import botocore.config  # Imported here, so that the other peers run without it.
        import botocore.session

        return botocore.session.Session().create_client(
            "s3",
            region_name="garage",
            endpoint_url=self.base_url,
            aws_access_key_id=self.key_id,
            aws_secret_access_key=self.secret_key,
            config=botocore.config.Config(signature_version="s3v4", defaults_mode="legacy"),
        )

    def get_url(self, method: str, key: str) -> str:
        return self._signer.generate_presigned_url(f"{method.lower()}_object", {"Bucket": BUCKET, "Key": key})

    def list_keys(self) -> list[str]:
        keys: list[str] = []
        while True:
            parameters = {"Bucket": BUCKET} | ({"StartAfter": keys[-1]} if keys else {})
            url = self._signer.generate_presigned_url("list_objects_v2", parameters)
            page = ElementTree.fromstring(self.send_request("GET", url))
            keys += [key.text for key in page.iterfind("{*}Contents/{*}Key")]
            if page.findtext("{*}IsTruncated") != "true":
                return keys


class Garage(Store):
    replication_factor = 2
    block_size = "5MiB"

    def start_nodes(self) -> GarageClient:
        directories = self.create_node_directories()
        for index, directory in directories.items():
            addresses = {"api_address": self._get_address(index), "rpc_address": self._get_rpc_address(index)}
            (directory / "garage.toml").write_text(CONFIG_TEMPLATE.format(store=self, directory=directory, **addresses))
            (directory / "node_key").write_bytes(b"".join(self._derive_node_keys(index)))
            (directory / "node_key.pub").write_bytes(self._derive_node_keys(index)[1])
            self.start_process("garage", "-c", directory / "garage.toml", "server")
        client = self.create_client(0)
        if 0 in directories:
            self._configure_cluster(directories[0] / "garage.toml", client)
        retry_call(client.list_keys)
        return self.create_client(0)  # Unlike `client`, it can still be pickled.

    def create_client(self, index: int) -> GarageClient:
        key_id = f"GK{blake3(self.secret.encode()).hexdigest(12)}"
        return GarageClient(f"http://{self._get_address(index)}", key_id=key_id, secret_key=self.secret)

    def create_site_clients(self, site_index: int) -> list[GarageClient]:
        """Return a client of each node, beginning with the site's nearest."""
        nearest_index, node_count = self.nearest_node_indexes[site_index], len(self.hosts)
        return [self.create_client((nearest_index + offset) % node_count) for offset in range(node_count)]

    def _get_address(self, index: int, port_offset: int = 0) -> str:
        return f"{socket.gethostbyname(self.hosts[index])}:{self.base_port + port_offset + index}"

    def _get_rpc_address(self, index: int) -> str:
        return self._get_address(index, port_offset=len(self.hosts))

    def _derive_node_keys(self, index: int) -> tuple[bytes, bytes]:
        """Return a node's private and public key. The public key is its ID."""
        private_key = blake3(f"{self.secret}/{index}".encode()).digest()
        return private_key, Ed25519PrivateKey.from_private_bytes(private_key).public_key().public_bytes_raw()

    def _configure_cluster(self, config_path: Path, client: GarageClient) -> None:
        def run_command(arguments: str) -> None:
            command = [find_program("garage"), "-c", config_path, *arguments.split()]
            retry_call(lambda: subprocess.run(command, check=True, capture_output=True))

        for index in range(len(self.hosts)):
            node_id = self._derive_node_keys(index)[1].hex()
            if index:
                run_command(f"node connect {node_id}@{self._get_rpc_address(index)}")
            run_command(f"layout assign --zone zone-{index} --capacity 1T {node_id}")
        run_command("layout apply --version 1")
        run_command(f"bucket create {BUCKET}")
        run_command(f"key import --yes {client.key_id} {client.secret_key}")
        run_command(f"bucket allow --read --write {BUCKET} --key {client.key_id}")


class SmallBlockGarage(Garage):
    block_size = "1MiB"


class ThreeCopyGarage(Garage):
    """Still acknowledges after two copies. With a replication factor of 2, most writes fail while a node is down."""

    replication_factor = 3
