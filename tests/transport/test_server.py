"""What the server assumes of Granian and of the kernel. The service is a stub."""

import asyncio
import contextlib
import http.client
import multiprocessing
import os
import resource
import socket
import ssl
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
import uvloop

from replayhub.deployment.certificates import create_authority, issue_server_certificate
from replayhub.errors import ConfigurationError, LimitExceededError, ReplayHubError, SchemaMismatchError
from replayhub.transport import application, exchange, server
from replayhub.transport.blocking import BlockingChannel
from replayhub.transport.body_reader import BodyReader
from replayhub.transport.descriptors import borrow_sockets, list_descriptors
from replayhub.transport.kit import Kit
from replayhub.transport.messages.base import SEGMENTS_PATH, Upload, UploadResult
from replayhub.transport.service import SegmentSource
from tests.harness import wait_until

ESTABLISHED, CLOSE, LISTEN = 1, 7, 10
SEGMENT_ID = "ab" * 32
CHUNK, CHUNK_COUNT = bytes(1_000_000), 64


class StubService:
    routes = ()
    received_bytes = 0

    def authenticate(self, _token):
        return SimpleNamespace(name="site-1", role="agent")

    async def put_segment(self, _principal, upload, chunks):
        async for chunk in chunks:
            self.received_bytes += len(chunk)
            if upload.agent == "refused":
                raise SchemaMismatchError("The column patient_id is not in the schema.")
        return UploadResult("queued")

    @contextlib.asynccontextmanager
    async def open_segment(self, _principal, _segment_id, _request):
        async def read_chunks(_start, _stop):
            for _ in range(CHUNK_COUNT):
                yield CHUNK

        yield SegmentSource(CHUNK_COUNT * len(CHUNK), read_chunks)


class StubNode:
    def __init__(self, directory):
        authority = create_authority("test")
        credentials = issue_server_certificate(authority, "test", ["127.0.0.1"])
        self.pem_path = directory / "tls.pem"
        self.pem_path.write_text(credentials.chain_pem + credentials.key_pem)
        with socket.create_server(("127.0.0.1", 0)) as probe:
            self.port = probe.getsockname()[1]
        url = f"https://127.0.0.1:{self.port}"
        kit = Kit(version=1, role="agent", network_id="", token="t", ca_certificate=authority.certificate_pem, urls={})
        self.channel = BlockingChannel(kit, url)
        self.service = StubService()
        self.endpoint = self.create_endpoint()

    def create_endpoint(self):
        return server.Endpoint("127.0.0.1", self.port, self.pem_path, self.pem_path)

    def count_sockets(self, tcp_state):
        sockets = borrow_sockets(list_descriptors(), self.port)
        return sum(item.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == tcp_state for item in sockets)

    def send_headers(self, method, headers=None):
        context = ssl.create_default_context(cadata=self.channel.kit.ca_certificate)
        connection = http.client.HTTPSConnection("127.0.0.1", self.port, context=context, timeout=60)
        connection.request(method, SEGMENTS_PATH + SEGMENT_ID, None, {"Authorization": "Bearer t", **(headers or {})})
        return contextlib.closing(connection)

    def run_client(self, use_node):
        """Serve while `use_node` runs in another thread."""

        async def serve():
            self.loop = asyncio.get_running_loop()
            handler = application.Application(self.service, SimpleNamespace(record_exchange=lambda _exchange: None))
            async with self.endpoint.serve(handler, 1):
                limiter = asyncio.create_task(handler.connections.enforce_limits(self.port))
                await asyncio.to_thread(use_node)
                limiter.cancel()

        uvloop.run(serve())

    def reload_certificate(self):
        asyncio.run_coroutine_threadsafe(self.endpoint.reload_certificate(), self.loop).result()

    def count_downloaded_bytes(self):
        with self.channel.get_segment(SEGMENT_ID) as (_, chunks):
            return sum(map(len, chunks))


@pytest.fixture
def node(tmp_path):
    node = StubNode(tmp_path)
    yield node
    node.endpoint.close()


def test_second_node_on_a_port_is_refused_while_the_first_is_starting(node):
    with pytest.raises(ConfigurationError, match="Address already in use"):
        node.create_endpoint()


def test_failure_to_listen_is_raised(node):
    async def serve():
        async with node.endpoint.serve(application.Application(StubService(), None), 1):
            pass

    with socket.create_server(("127.0.0.1", node.port)), pytest.raises(ConfigurationError, match="already in use"):
        uvloop.run(serve())


def test_certificate_reload_leaks_no_socket(node):
    def use_node():
        node.reload_certificate()
        assert node.count_sockets(CLOSE) == 0

    node.run_client(use_node)


def test_certificate_reload_starts_no_server_while_descriptors_are_scarce(node, monkeypatch):
    def use_node():
        served_pem = node.endpoint.certificate_pem
        node.pem_path.write_text(served_pem + "\n")
        with monkeypatch.context() as patch:
            patch.setattr(resource, "getrlimit", lambda _resource: (len(list_descriptors()) + 4,) * 2)
            with pytest.raises(LimitExceededError, match="free file descriptors"):
                node.reload_certificate()
        assert node.endpoint.certificate_pem == served_pem
        node.reload_certificate()
        assert node.endpoint.certificate_pem != served_pem

    node.run_client(use_node)


def exhaust_descriptors_during_reload(directory):
    node = StubNode(directory)
    start_server = node.endpoint._start_server

    def start_server_with_few_descriptors(*arguments):
        resource.setrlimit(resource.RLIMIT_NOFILE, (len(list_descriptors()) + 1,) * 2)
        return start_server(*arguments)

    def use_node():
        node.endpoint._start_server = start_server_with_few_descriptors
        with contextlib.suppress(OSError, ReplayHubError):
            node.reload_certificate()
        os._exit(0)

    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    node.run_client(use_node)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="HX5: Granian aborts if a runtime gets no descriptor.")
def test_process_survives_a_descriptor_shortage_that_begins_during_a_certificate_reload(tmp_path):
    process = multiprocessing.get_context("spawn").Process(target=exhaust_descriptors_during_reload, args=(tmp_path,))
    process.start()
    process.join(60)
    process.kill()
    assert process.exitcode == 0


def test_failed_certificate_reload_reports_the_served_certificate(node, monkeypatch):
    def use_node():
        served_pem = node.endpoint.certificate_pem
        node.pem_path.write_text(served_pem + "\n")
        monkeypatch.setattr(socket, "create_server", Mock(side_effect=OSError("Cannot bind")))
        with pytest.raises(ConfigurationError, match="Cannot bind"):
            node.reload_certificate()
        assert node.endpoint.certificate_pem == served_pem

    node.run_client(use_node)


def test_download_outlives_a_certificate_reload(node, monkeypatch):
    monkeypatch.setattr(server, "SHUTDOWN_TIMEOUT_SECONDS", 0.1)

    def use_node():
        with node.channel.get_segment(SEGMENT_ID) as (size, chunks):
            node.reload_certificate()
            assert sum(map(len, chunks)) == size
        assert node.count_downloaded_bytes() == size
        wait_until(lambda: node.count_sockets(LISTEN) == 1)

    node.run_client(use_node)


def test_upload_outlives_a_certificate_reload(node, monkeypatch):
    monkeypatch.setattr(server, "SHUTDOWN_TIMEOUT_SECONDS", 0.1)
    upload = Upload(SEGMENT_ID, CHUNK_COUNT * len(CHUNK))

    def generate_chunks():
        yield CHUNK
        wait_until(lambda: node.service.received_bytes)
        node.reload_certificate()
        yield from [CHUNK] * (CHUNK_COUNT - 1)

    node.run_client(lambda: node.channel.put_segment(upload, generate_chunks()))
    assert node.service.received_bytes == upload.size


@pytest.mark.parametrize(("method", "headers"), [("GET", {}), ("PUT", {"Content-Length": "1000"})])
def test_stalled_transfer_releases_its_connection(node, monkeypatch, method, headers):
    monkeypatch.setattr(exchange, "INACTIVITY_TIMEOUT_SECONDS", 0.2)
    monkeypatch.setattr(server, "UNREAD_RESPONSE_MILLISECONDS", 1000)

    def use_node():
        with node.send_headers(method, headers):
            wait_until(lambda: not node.count_sockets(ESTABLISHED))

    node.run_client(use_node)


def test_refusal_reaches_a_client_that_is_still_uploading(node, monkeypatch):
    monkeypatch.setattr(exchange, "LINGER_SECONDS", 0.0)

    def generate_chunks():
        yield b"first"
        wait_until(lambda: not node.count_sockets(ESTABLISHED))
        yield from [CHUNK] * CHUNK_COUNT

    def use_node():
        with pytest.raises(SchemaMismatchError, match="patient_id"):
            node.channel.put_segment(Upload(SEGMENT_ID, 5 + CHUNK_COUNT * len(CHUNK), "refused"), generate_chunks())

    node.run_client(use_node)


def test_read_that_starts_while_the_body_is_closed_is_aborted():
    aborted_reads = []

    async def read_body():
        def start_read(_receive_chunk, _report_error):
            body.close()  # The event loop can run here when Granian's thread starts the read.
            return lambda: aborted_reads.append(True)

        reader = SimpleNamespace(_inner=SimpleNamespace(read=start_read))
        body = BodyReader(SimpleNamespace(reader=lambda: reader), 1000)
        task = asyncio.create_task(body.read_batch(60))
        await asyncio.sleep(0)
        task.cancel()

    asyncio.run(read_body())
    assert aborted_reads
