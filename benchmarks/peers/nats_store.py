"""The NATS object store without TLS: three replicas, each synced, and acknowledged by a quorum of two."""

import asyncio
import base64
import functools
import hashlib
import json
from collections.abc import Callable
from dataclasses import dataclass

import nats
import uvloop
from nats.js import JetStreamContext

from benchmarks.peers.store import PEER_COUNT, TIMEOUT_SECONDS, Store, retry_call, wait_for_port

BUCKET = "segments"
CHUNK_BYTES = 1024 * 1024  # The server syncs every message, so the default of 128 KiB is slower.
CONFIG_TEMPLATE = """
server_name: "{port}"
listen: "127.0.0.1:{port}"
max_payload: 8MB
write_deadline: "120s"
jetstream {{ store_dir: "{directory}/{port}", sync_interval: always }}
cluster {{ name: benchmark, listen: "127.0.0.1:{route_port}", routes: {routes} }}
"""


@dataclass(frozen=True)
class NatsClient:
    """Reads and writes the object store's messages directly, because nats-py waits a round trip for each chunk."""

    url: str

    @functools.cached_property
    def _loop(self) -> asyncio.AbstractEventLoop:
        return uvloop.new_event_loop()

    @functools.cached_property
    def _stream(self) -> JetStreamContext:
        return self._loop.run_until_complete(nats.connect(self.url)).jetstream(timeout=TIMEOUT_SECONDS)

    def prepare_upload(self, object_id: str, data: bytes) -> Callable[[], str]:
        stream = self._stream
        chunks = [data[offset : offset + CHUNK_BYTES] for offset in range(0, len(data), CHUNK_BYTES)]
        metadata = {"name": object_id, "nuid": object_id, "bucket": BUCKET, "size": len(data), "chunks": len(chunks)}
        metadata["digest"] = "SHA-256=" + base64.urlsafe_b64encode(hashlib.sha256(data).digest()).decode()
        metadata_subject = f"$O.{BUCKET}.M.{base64.urlsafe_b64encode(object_id.encode()).decode()}"

        async def upload_object() -> str:
            await asyncio.gather(*[await stream.publish_async(f"$O.{BUCKET}.C.{object_id}", chunk) for chunk in chunks])
            await stream.publish(metadata_subject, json.dumps(metadata).encode(), headers={"Nats-Rollup": "sub"})
            return object_id

        return lambda: self._loop.run_until_complete(asyncio.wait_for(upload_object(), TIMEOUT_SECONDS))

    def download_object(self, key: str, write_chunk: Callable[[bytes], object]) -> None:
        async def receive_chunks(stream: JetStreamContext) -> None:
            subscription = await stream.subscribe(f"$O.{BUCKET}.C.{key}", stream=f"OBJ_{BUCKET}", ordered_consumer=True)
            while True:
                message = await subscription.next_msg(TIMEOUT_SECONDS)
                write_chunk(message.data)
                if not message.metadata.num_pending:
                    return await subscription.unsubscribe()

        self._loop.run_until_complete(receive_chunks(self._stream))


class Nats(Store):
    def start_nodes(self) -> NatsClient:
        ports = range(self.base_port, self.base_port + PEER_COUNT)
        routes = json.dumps([f"nats://127.0.0.1:{port + PEER_COUNT}" for port in ports])
        for port in ports:
            values = {"port": port, "route_port": port + PEER_COUNT, "directory": self.directory, "routes": routes}
            (config_path := self.directory / f"{port}.conf").write_text(CONFIG_TEMPLATE.format(**values))
            self.start_process("nats-server", "-c", config_path)
        wait_for_port(self.base_port)
        return NatsClient(f"nats://127.0.0.1:{retry_call(lambda: asyncio.run(self._create_bucket()))}")

    async def _create_bucket(self) -> str:
        """Return the name of the bucket's leader, which is its port."""
        async with await nats.connect(f"nats://127.0.0.1:{self.base_port}") as connection:
            stream = connection.jetstream(timeout=1)
            await stream.create_object_store(BUCKET, replicas=PEER_COUNT)
            return (await stream.stream_info(f"OBJ_{BUCKET}")).cluster.leader
