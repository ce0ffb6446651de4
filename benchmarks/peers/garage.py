"""Garage through its S3 API, without TLS. Two nodes sync an object before it is acknowledged."""

import functools
import re
import secrets
import subprocess
from dataclasses import dataclass
from typing import Any
from xml.etree import ElementTree

import botocore.config
import botocore.session

from benchmarks.peers.http_client import HttpClient
from benchmarks.peers.store import PEER_COUNT, Store, find_program, retry_call

BUCKET = "segments"
CONFIG_TEMPLATE = """
metadata_dir = "{directory}/metadata"
data_dir = "{directory}/data"
db_engine = "lmdb"
replication_factor = {store.replication_factor}
metadata_fsync = true
data_fsync = true
compression_level = "none"
block_size = "{store.block_size}"
block_ram_buffer_max = "2GiB"
block_max_concurrent_writes_per_request = 16
rpc_secret = "{secret}"
rpc_bind_addr = "127.0.0.1:{rpc_port}"
rpc_public_addr = "127.0.0.1:{rpc_port}"
[s3_api]
s3_region = "garage"
api_bind_addr = "127.0.0.1:{port}"
"""


@dataclass(frozen=True)
class GarageClient(HttpClient):
    key_id: str = ""
    secret_key: str = ""

    @functools.cached_property
    def _signer(self) -> Any:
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
        secret = secrets.token_hex(32)
        for index in range(PEER_COUNT):
            port, directory = self.base_port + index, self.directory / str(index)
            config = CONFIG_TEMPLATE.format(
                store=self, directory=directory, secret=secret, port=port, rpc_port=port + PEER_COUNT
            )
            directory.with_suffix(".toml").write_text(config)
            self.start_process("garage", "-c", directory.with_suffix(".toml"), "server")
        for index in range(PEER_COUNT):
            retry_call(functools.partial(self._join_node, index))
        self._run_command("layout apply --version 1")
        retry_call(lambda: self._run_command(f"bucket create {BUCKET}"))
        key = re.search(r"(GK\w+).*Secret key:\s+(\w+)", self._run_command("key create benchmark"), re.DOTALL)
        self._run_command(f"bucket allow --read --write {BUCKET} --key benchmark")
        return GarageClient(f"http://127.0.0.1:{self.base_port}", key_id=key[1], secret_key=key[2])

    def _join_node(self, index: int) -> None:
        address = self._run_command("node id --quiet", index).strip()
        if index:
            self._run_command(f"node connect {address}")
        self._run_command(f"layout assign --zone zone-{index} --capacity 1T {address[:16]}")

    def _run_command(self, arguments: str, index: int = 0) -> str:
        command = [find_program("garage"), "-c", self.directory / f"{index}.toml", *arguments.split()]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout


class SmallBlockGarage(Garage):
    block_size = "1MiB"


class ThreeCopyGarage(Garage):
    """Still acknowledges after two copies. With a replication factor of 2, most writes fail while a node is down."""

    replication_factor = 3
