"""An agent on its site's host passes a large body through a Unix socket. The service is a stub."""

import contextlib
import errno
import gc
import os
import random
import select
import socket
import sys
import threading
import traceback
import weakref
from types import SimpleNamespace

import pytest

from replayhub.errors import PermissionDeniedError, SchemaMismatchError, UnreachableError
from replayhub.transport import blocking, local_body
from replayhub.transport.exchange import Exchange
from replayhub.transport.local_body import LOCAL_BODY_HEADER, LocalBodySender
from replayhub.transport.messages.base import Upload, UploadResult
from replayhub.transport.service import Principal
from tests.harness import wait_until
from tests.harness.interrupts import run_with_interrupt
from tests.transport.test_server import SEGMENT_ID, StubNode

CHUNKS = [b"header", os.urandom(5_000_000), b"", os.urandom(4_500_001)]
UPLOAD = Upload(SEGMENT_ID, sum(map(len, CHUNKS)))


class RecordingService:
    routes = ()

    def __init__(self):
        self.role = "agent"
        self.bodies = []

    def authenticate(self, _token):
        return Principal(role=self.role, name="site-1", token_hash="")

    async def put_segment(self, _principal, upload, chunks):
        self.bodies.append(body := bytearray())
        async for chunk in chunks:
            body += chunk
            if upload.agent == "refused":
                raise SchemaMismatchError("The column patient_id is not in the schema.")
        return UploadResult("queued")


@pytest.fixture
def node(tmp_path):
    node = StubNode(tmp_path)
    node.service = RecordingService()
    with contextlib.closing(node.endpoint):
        yield node


@pytest.fixture
def http_body(monkeypatch):
    counter, read_batches = SimpleNamespace(byte_count=0), Exchange.read_batches

    async def count_batches(exchange):
        async for chunks in read_batches(exchange):
            counter.byte_count += sum(map(len, chunks))
            yield chunks

    monkeypatch.setattr(Exchange, "read_batches", count_batches)
    return counter


def list_transfer_threads():
    frames = (frame for top in sys._current_frames().values() for frame, _ in traceback.walk_stack(top))
    senders = [frame.f_code for frame in frames if frame.f_code is LocalBodySender._send_body.__code__]
    return senders + [thread for thread in threading.enumerate() if "local-body" in thread.name]


def test_body_bypasses_tls(node, http_body):
    node.run_client(lambda: node.channel.put_segment(UPLOAD, CHUNKS))
    assert node.service.bodies == [b"".join(CHUNKS)]
    assert http_body.byte_count == 0


def test_body_is_sent_by_http_if_the_site_cannot_connect(node, http_body, monkeypatch):
    monkeypatch.setattr(blocking, "LocalBodySender", lambda chunks, port: LocalBodySender(chunks, port + 1))
    node.run_client(lambda: node.channel.put_segment(UPLOAD, CHUNKS))
    assert node.service.bodies == [b"".join(CHUNKS)]
    assert http_body.byte_count == UPLOAD.size


@pytest.mark.parametrize("has_site_connected", [False, True])
def test_body_is_sent_by_http_if_the_agent_has_no_descriptor_to_accept(node, monkeypatch, has_site_connected):
    def fail_to_accept(listener):
        if has_site_connected:
            select.select([listener], [], [])
        raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))

    monkeypatch.setattr(socket.socket, "accept", fail_to_accept)
    node.run_client(lambda: node.channel.put_segment(UPLOAD, CHUNKS))
    assert node.service.bodies[-1] == b"".join(CHUNKS)


def test_refusal_reaches_the_agent_and_ends_both_threads(node):
    def publish_segment():
        with pytest.raises(SchemaMismatchError):
            node.channel.put_segment(Upload(SEGMENT_ID, 20 * UPLOAD.size, "refused"), 20 * CHUNKS)
        wait_until(lambda: not list_transfer_threads())

    node.run_client(publish_segment)


def test_truncated_body_is_an_error(node):
    with pytest.raises(UnreachableError, match="stopped before its end"):
        node.run_client(lambda: node.channel.put_segment(UPLOAD, CHUNKS[:2]))


def test_stalled_agent_times_out(node, monkeypatch):
    def accept_and_stall(sender, listener):
        with sender._accept_site(listener) as connection:
            connection.settimeout(None)
            connection.recv(1)

    monkeypatch.setattr(local_body, "INACTIVITY_TIMEOUT_SECONDS", 0.1)
    monkeypatch.setattr(LocalBodySender, "_send_body", accept_and_stall)
    with pytest.raises(UnreachableError, match="stopped before its end"):
        node.run_client(lambda: node.channel.put_segment(UPLOAD, CHUNKS))


def test_only_an_agent_may_name_a_socket(node):
    node.service.role = "site"
    path = f"{UPLOAD.get_path()}&size={UPLOAD.size}"
    with pytest.raises(PermissionDeniedError):
        node.run_client(lambda: node.channel._send_upload(path, {LOCAL_BODY_HEADER: "secret"}, b"", 30))


def test_peer_without_the_secret_reads_nothing():
    sender = LocalBodySender([b"rows"], 1)
    with sender.serve_body(), socket.socket(socket.AF_UNIX) as other_process:
        other_process.connect(local_body._derive_address(sender.secret, 1))
        with contextlib.suppress(ConnectionError):  # The sender's timeout has passed.
            other_process.sendall(bytes(32))
            assert other_process.recv(4) == b""
    assert sender.sent_bytes == 0


def test_interrupted_offer_keeps_no_reference_to_its_body(monkeypatch):
    monkeypatch.setattr(local_body, "INACTIVITY_TIMEOUT_SECONDS", 0.1)
    generator, senders = random.Random(0), weakref.WeakSet()

    def offer_body():
        senders.add(sender := LocalBodySender([b"rows"], 1))
        with sender.serve_body():
            pass

    def are_senders_released():
        gc.collect()
        return not senders

    for _ in range(3000):
        run_with_interrupt(offer_body, generator.uniform(1e-6, 3e-4))
    wait_until(are_senders_released)
