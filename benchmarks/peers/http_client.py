"""The one HTTP client of all load generators. Sockets and TLS run in native code."""

import functools
import os
from collections.abc import Callable
from dataclasses import dataclass
from datetime import timedelta

from pyreqwest.client import SyncClient, SyncClientBuilder
from pyreqwest.request import SyncRequestBuilder

from benchmarks.peers.store import TIMEOUT_SECONDS

CHUNK_BYTES = 512 * 1024
CONTENT_TYPE = "application/x-segment"  # Without a specific type, SeaweedFS tries gzip on some chunks.


@functools.cache
def get_connection_pool(ca_certificate: str | None) -> SyncClient:
    builder = SyncClientBuilder().no_proxy().http1_only().error_for_status(True)
    if ca_certificate:
        builder = builder.add_root_certificate_pem(ca_certificate.encode())
    headers = {"accept": "application/json", "accept-encoding": "identity"}
    return builder.default_headers(headers).timeout(timedelta(seconds=TIMEOUT_SECONDS)).build()


@dataclass(frozen=True)
class HttpClient:
    base_url: str
    ca_certificate: str | None = None
    tokens: tuple[str, ...] = ()  # Each process uses one of them.

    def get_url(self, method: str, key: str) -> str:
        return self.base_url + key

    def send_request(self, method: str, url: str, body: bytes = b"") -> bytes:
        return bytes(self.build_request(method, url).body_bytes(body).build().send().bytes())

    def prepare_upload(self, object_id: str, data: bytes) -> Callable[[], str]:
        # Streamed, because pyreqwest would copy a whole body before it sends the first byte.
        chunks = (memoryview(data)[offset : offset + CHUNK_BYTES] for offset in range(0, len(data), CHUNK_BYTES))
        builder = self.build_request("PUT", self.get_url("PUT", object_id)).header("content-length", str(len(data)))
        request = builder.header("content-type", CONTENT_TYPE).body_stream(map(bytes, chunks)).build()

        def upload_object() -> str:
            request.send().bytes()
            return object_id

        return upload_object

    def download_object(self, key: str, write_chunk: Callable[[bytes], object]) -> None:
        builder = self.build_request("GET", self.get_url("GET", key)).streamed_read_buffer_limit(CHUNK_BYTES)
        with builder.build_streamed() as response:
            while (chunk := response.body_reader.read(CHUNK_BYTES)) is not None:
                write_chunk(memoryview(chunk))

    def build_request(self, method: str, url: str) -> SyncRequestBuilder:
        builder = get_connection_pool(self.ca_certificate).request(method, url)
        return builder.bearer_auth(self.tokens[os.getpid() % len(self.tokens)]) if self.tokens else builder
