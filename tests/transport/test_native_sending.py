"""Which responses Granian's threads send, and what still bounds and stops them. The stub service has real files."""

import asyncio
import contextlib
import math
import os
import random
import socket
import time
from pathlib import Path
from types import SimpleNamespace

import pytest
import uvloop

from replayhub.concurrency import run_in_thread
from replayhub.errors import AuthenticationError, BusyError
from replayhub.store.chunks import READ_CHUNK_BYTES, create_chunk_reader, create_range_locator
from replayhub.store.disk import DiskFile, DiskVolume
from replayhub.store.volume import DiskError
from replayhub.transfer.events import Priority
from replayhub.transport import connection_limits
from replayhub.transport.application import Application
from replayhub.transport.client import HttpsChannel, create_client
from replayhub.transport.messages.base import SEGMENTS_PATH, STORED_FORM_QUERY
from replayhub.transport.release import RELEASE_PREFIX
from replayhub.transport.segment_sender import MAX_NATIVE_BYTES
from replayhub.transport.service import Principal, SegmentSource
from tests.harness import wait_until
from tests.harness.https import open_connection, send_request
from tests.transport.test_server import LISTEN, SEGMENT_ID, StubNode

DATA = random.Random(0).randbytes(MAX_NATIVE_BYTES + 1)
STORED_PATH = f"{SEGMENTS_PATH}{SEGMENT_ID}?{STORED_FORM_QUERY}"


class FileService:
    routes = ()

    def __init__(self, directory):
        self.volume = DiskVolume(directory, is_durable=False)
        self.path = Path(self.volume.prepare_path(SEGMENT_ID))
        self.path.write_bytes(DATA)
        self.is_revoked = False
        self.streamed_count = 0
        self.requests = []
        self.get_wait_seconds = lambda: 0.0
        self.edit_location = lambda path: path  # Runs where a hub waits for the range's turn.

    def authenticate(self, token):
        if self.is_revoked:
            raise AuthenticationError("The site is revoked.")
        return Principal("site", token)

    @contextlib.asynccontextmanager
    async def open_segment(self, _principal, segment_id, request):
        async def prepare_range(_start, _stop):
            self.requests.append(request)
            self.count_delivered_bytes = request.start_delivery_count()
            return self.get_wait_seconds()

        def read_chunks(start, stop):
            self.streamed_count += 1
            return create_chunk_reader(file, run_in_thread)(start, stop)

        async def locate_range(start, stop):
            return self.edit_location(await create_range_locator(file, run_in_thread)(start, stop))

        with contextlib.closing(self.volume.open_file(segment_id)) as file:
            yield SegmentSource(file.size, read_chunks, segment_id, locate_range, prepare_range)


@pytest.fixture
def node(tmp_path):
    node = StubNode(tmp_path)
    node.service = FileService(tmp_path / "cache")
    yield node
    node.endpoint.close()


def create_range_header(start=1, stop=MAX_NATIVE_BYTES + 1):
    return {"Range": f"bytes={start}-{stop - 1}"}


def is_sent_natively(node, path=STORED_PATH, start=1, stop=MAX_NATIVE_BYTES + 1, token=None):
    streamed_count = node.service.streamed_count
    response = send_request(node.channel, "GET", path, headers=create_range_header(start, stop), token=token)
    assert (response.status, response.headers["content-range"]) == (206, f"bytes {start}-{stop - 1}/{len(DATA)}")
    assert response.body == DATA[start:stop]
    return node.service.streamed_count == streamed_count


def start_unread_response(node):
    """The small receive buffer leaves most of the range with the server."""
    connection = open_connection(node.channel)
    connection.connect()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    headers = {"Authorization": f"Bearer {node.channel.kit.token}", **create_range_header()}
    connection.request("GET", RELEASE_PREFIX + STORED_PATH, headers=headers)
    return connection, connection.getresponse()


def test_only_bounded_ranges_of_stored_files_are_sent_natively(node):
    def use_node():
        assert is_sent_natively(node)
        assert is_sent_natively(node, start=4097, stop=4097 + READ_CHUNK_BYTES + 1)
        assert not is_sent_natively(node, start=4097, stop=4097 + READ_CHUNK_BYTES)
        assert not is_sent_natively(node, start=0)
        assert not is_sent_natively(node, SEGMENTS_PATH + SEGMENT_ID)

    node.run_client(use_node)


def test_range_with_a_page_that_is_not_in_memory_is_loaded_first_so_that_a_read_error_is_seen(node, monkeypatch):
    def fail_read(*_arguments):
        raise DiskError("Input/output error.")

    def use_node():
        with node.service.path.open("wb") as file:  # Unlike an eviction, a hole works on every file system.
            file.write(DATA[:1_000_000])
            file.seek(3_000_000)
            file.write(DATA[3_000_000:])
            file.flush()
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        with monkeypatch.context() as patches:
            patches.setattr(DiskFile, "read", fail_read)
            assert send_request(node.channel, "GET", STORED_PATH, headers=create_range_header()).status == 503
        assert send_request(node.channel, "GET", STORED_PATH, headers=create_range_header()).status == 206
        assert node.service.streamed_count == 0

    node.run_client(use_node)


def test_file_that_was_deleted_or_replaced_after_its_opening_has_no_path(node):
    with contextlib.closing(node.service.volume.open_file(SEGMENT_ID)) as file:
        assert file.get_cached_path(0, len(DATA)) == str(node.service.path)
        node.service.path.unlink()
        assert file.get_cached_path(0, len(DATA)) is None
        node.service.path.write_bytes(DATA)
        assert file.get_cached_path(0, len(DATA)) is None


def test_site_that_is_revoked_while_its_range_waits_gets_no_byte(node):
    def revoke_site(path):
        node.service.is_revoked = True
        return path

    def use_node():
        node.service.edit_location = revoke_site
        assert send_request(node.channel, "GET", STORED_PATH, headers=create_range_header()).status == 401

    node.run_client(use_node)


async def download_range(node, stop=1_000_000, **options):
    """Return the bytes, and the wait that the response reports."""
    async with create_client(node.channel.kit.ca_certificate) as client:
        channel = HttpsChannel(client, node.channel.url, lambda: "site-1")
        async with channel.get_segment(SEGMENT_ID, 1, stop, **options) as download:
            return b"".join([chunk async for chunk in download.chunks]), download.wait_seconds


def test_priority_wait_and_refusal_of_a_range_cross_the_connection(node):
    def refuse_range():
        raise BusyError("The range cannot start.")

    def use_node():
        node.service.get_wait_seconds = lambda: 0.25
        assert asyncio.run(download_range(node, priority=Priority.MOVE, is_relay_fill=True, weight_factor=3))[1] == 0.25
        asyncio.run(download_range(node, stop=None))
        bounded, unbounded = node.service.requests
        assert (bounded.priority, bounded.is_relay_fill, bounded.range_time is None) == (Priority.MOVE, True, False)
        assert (unbounded.priority, unbounded.is_relay_fill, unbounded.range_time) == (Priority.PULL, False, None)
        assert (bounded.weight_factor, unbounded.weight_factor) == (3, 1)
        for parameter in "priority=first", "weight_factor=5", "weight_factor=0", "weight_factor=nan":
            assert send_request(node.channel, "GET", f"{STORED_PATH}&{parameter}").status == 400
        node.service.get_wait_seconds = refuse_range
        assert send_request(node.channel, "GET", STORED_PATH, headers=create_range_header()).status == 503
        with pytest.raises(BusyError):
            asyncio.run(download_range(node))

    node.run_client(use_node)


def test_delivered_bytes_follow_the_reader_of_each_connection(node):
    def use_node():
        for _ in range(3):  # A later connection reuses the descriptor.
            connection, response = start_unread_response(node)
            count_bytes = node.service.count_delivered_bytes
            assert count_bytes() < MAX_NATIVE_BYTES
            response.read()
            wait_until(lambda count_bytes=count_bytes: MAX_NATIVE_BYTES <= count_bytes() < 1.1 * MAX_NATIVE_BYTES)
            connection.close()
            wait_until(lambda count_bytes=count_bytes: count_bytes() == math.inf)

    node.run_client(use_node)


def test_client_repeats_a_request_whose_file_was_renamed_before_granian_opened_it(node):
    def use_node():
        suffixes = ["", ".renamed"]
        node.service.edit_location = lambda path: path + suffixes.pop()
        assert asyncio.run(download_range(node))[0] == DATA[1:1_000_000]

    node.run_client(use_node)


@pytest.mark.parametrize(
    ("limit_name", "limit", "is_other_client_limited"),
    [
        ("MAX_CLIENT_NATIVE_RESPONSE_COUNT", 2, False),
        ("NATIVE_RESPONSE_FRACTION", 2 / 256, True),
    ],
)
def test_unread_native_responses_are_bounded_until_they_are_read(
    node, monkeypatch, limit_name, limit, is_other_client_limited
):
    monkeypatch.setattr(connection_limits, limit_name, limit)
    monkeypatch.setattr(connection_limits, "MAX_CONNECTION_COUNT", 256)
    monkeypatch.setattr(connection_limits, "SCAN_INTERVAL_SECONDS", 0.0)

    def use_node():
        unread = []
        with contextlib.ExitStack() as stack:
            while len(unread) < 2 or not node.service.streamed_count:  # A scan can precede a response's first byte.
                assert len(unread) < 20
                unread.append(start_unread_response(node))
                stack.callback(unread[-1][0].close)
            time.sleep(0.2)  # Several scans.
            assert not is_sent_natively(node)
            assert is_sent_natively(node, token="site-2") != is_other_client_limited
            assert all(response.read() == DATA[1:] for _, response in unread)
            wait_until(lambda: is_sent_natively(node))

    node.run_client(use_node)


def test_stopping_server_finishes_and_counts_a_native_response(node):
    exchanges = []

    def read_after_stop(response):
        wait_until(lambda: not node.count_sockets(LISTEN))
        return response.read()

    async def stop_during_response():
        async with node.endpoint.serve(Application(node.service, SimpleNamespace(record_exchange=exchanges.append)), 1):
            connection, response = await asyncio.to_thread(start_unread_response, node)
            reading = asyncio.create_task(asyncio.to_thread(read_after_stop, response))
        with contextlib.closing(connection):
            return await reading

    assert uvloop.run(stop_during_response()) == DATA[1:]
    assert (node.service.streamed_count, [item.streamed_bytes for item in exchanges]) == (0, [MAX_NATIVE_BYTES])
