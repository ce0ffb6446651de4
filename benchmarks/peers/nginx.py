"""nginx with TLS, as the limit of serving. Objects are written straight to its directory."""

import os
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from benchmarks.peers.http_client import HttpClient
from benchmarks.peers.hubs import TlsStore
from benchmarks.peers.store import wait_for_port
from replayhub.deployment.config import NodeDirectory

CONFIG_TEMPLATE = """
daemon off;
user root;  # Ignored with a warning unless root starts nginx.
worker_processes {worker_count};
pid {directory}/nginx.pid;
events {{}}
http {{
    access_log off;
    output_buffers 1 256k;
    keepalive_requests 1000000;
    server {{
        listen 127.0.0.1:{port} ssl reuseport;
        ssl_certificate {hub.certificate_path};
        ssl_certificate_key {hub.key_path};
        ssl_protocols TLSv1.3;
        ssl_buffer_size 256k;
        location /healthz {{ return 200; }}
        location /v1/segments/ {{ alias {object_directory}/; }}
    }}
}}
"""


@dataclass(frozen=True)
class FileServerClient(HttpClient):
    directory: Path = Path()

    def prepare_upload(self, object_id: str, data: bytes) -> Callable[[], str]:
        (self.directory / object_id).write_bytes(data)
        return lambda: object_id


class FileServer(TlsStore):
    def start_nodes(self) -> HttpClient:
        client = FileServerClient(**vars(self.provision_nodes()), directory=self.directory / "objects")
        client.directory.mkdir()
        self.start_server(client.directory, NodeDirectory(self.directory / "hub-1"))
        wait_for_port(self.base_port)
        return client

    def start_server(self, object_directory: Path, hub: NodeDirectory) -> None:
        raise NotImplementedError


class Nginx(FileServer):
    def start_server(self, object_directory: Path, hub: NodeDirectory) -> None:
        config = CONFIG_TEMPLATE.format(
            worker_count=len(os.sched_getaffinity(0)),
            directory=self.directory,
            object_directory=object_directory,
            port=self.base_port,
            hub=hub,
        )
        (config_path := self.directory / "nginx.conf").write_text(config)
        self.start_process("nginx", "-e", "stderr", "-c", config_path)
