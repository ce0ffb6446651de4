"""A faulty peer, mocked with a stopped hub's token, can neither stop a hub nor make it store malformed records."""

import asyncio
import contextlib
import http.server
import itertools
import random
import ssl
import threading
import time
import types

import msgspec
import pytest

from replayhub import InvalidRequestError
from replayhub.catalog.records import MAX_SEQUENCE, Add, Dot, Kind, Prune, Run, create_stream_id, get_kind
from replayhub.catalog.settings import ColumnSchema, HubMember, StorageCap, TaskSchema
from replayhub.catalog.vectors import VectorSummary
from replayhub.names import parse_address
from replayhub.node.audit import _fetch_records
from replayhub.transport.messages.safety import ListSchemas
from replayhub.transport.messages.sync import GetRecords, RecordsResponse, Sync, SyncResponse
from tests.harness import publish_saved, pull_segments, wait_until
from tests.limits.mutation import generate_mutations, mutate_bytes

encode = msgspec.msgpack.encode

ADD = Add(b"a" * 32, "liver", 1000, 10, "site-1", "writer", 1.7e9)
PRUNE = Prune(b"b" * 64, "admin", "recalled", 1.7e9)
_origins = itertools.count(1)


def create_run(kind, *bodies, first_sequence=1):
    return Run(create_stream_id(next(_origins), kind), first_sequence, list(bodies))


class FaultyPeer:
    def __init__(self, network):
        self.network = network
        hub, peer = network.hubs[0], network.hubs[2]
        self._state = network.create_site_channel(network.sites[0], peer).call(Sync(VectorSummary({}), 0)).hub
        peer.kill()
        self._served_runs = []
        self.channel = network.create_site_channel(peer, hub)
        self._session = self.channel.call(Sync(VectorSummary({}), 0, sender=self._state)).session

    def send_runs(self, *runs):
        self.channel.call(Sync(VectorSummary({}), 0, sender=self._state, runs=list(runs), session=self._session))
        self._served_runs = [run for run in runs if get_kind(run.stream) != Kind.ADD]
        wait_until(lambda: all(map(self.is_stored, self._served_runs)))

    @contextlib.contextmanager
    def serve_runs(self):
        """Answer polls at the stopped hub's address, because a hub takes no setting or prune from a token alone."""
        peer, node = self, self.network.hubs[2]
        state = msgspec.structs.replace(self._state, is_ready=False, is_accepting=False)

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["content-length"]))
                if self.path.endswith("/v1/ping"):
                    body = encode({})
                elif self.path.endswith("/v1/sync") and msgspec.msgpack.decode(body, type=Sync).sender:
                    time.sleep(0.02)
                    body = encode(SyncResponse(state, peer._served_runs, is_complete=True))
                else:
                    self.send_error(503)
                    return
                self.send_response_only(200)
                self.send_header("content-type", "application/msgpack")
                self.send_header("content-length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(node.directory / "tls.pem", node.directory / "tls.key")
        with http.server.ThreadingHTTPServer(
            parse_address(node.channel.url.removeprefix("https://")), Handler
        ) as server:
            server.socket = context.wrap_socket(server.socket, server_side=True)
            threading.Thread(target=server.serve_forever, daemon=True).start()
            yield self
            server.shutdown()

    def is_stored(self, run):
        return bool(self.channel.call(GetRecords([Dot(run.stream, 1)])).bodies)


@pytest.fixture
def peer(start_network):
    with FaultyPeer(start_network(3, 1)).serve_runs() as peer:
        yield peer


def test_a_malformed_record_refuses_its_whole_message(peer):
    valid_run = create_run(Kind.ADD, encode(ADD))
    invalid_fields = [{"digest": b""}, {"task": "../x"}, {"size": -1}, {"size": 2**64 - 1}, {"time": float("nan")}]
    for run in [
        *(create_run(kind, body) for kind in range(4) for body in (b"", b"\xc1", b"\x91" * 100_000, encode(7))),
        *(create_run(Kind.ADD, encode(msgspec.structs.replace(ADD, **fields))) for fields in invalid_fields),
        *(create_run(Kind.ADD, encode(ADD), encode(ADD), first_sequence=first) for first in (0, MAX_SEQUENCE)),
        create_run(Kind.PRUNE, None),
        create_run(Kind.PRUNE, encode(msgspec.structs.replace(PRUNE, packed_ids=b"b" * 33))),
        create_run(Kind.SETTING, encode({"type": "HubMember", "name": "hub-9"})),
        create_run(Kind.SETTING, encode(HubMember(name="hub-9", url="not a URL"))),
        create_run(Kind.SETTING, encode(StorageCap(name="hub-1", cap_bytes=-1, version=9))),
        create_run(Kind.SETTING, encode(StorageCap(name="hub-1", cap_bytes=None, version=2**64 - 1))),
    ]:
        with pytest.raises(InvalidRequestError, match="Malformed"):
            peer.send_runs(valid_run, run)
        assert not peer.is_stored(run)
    assert not peer.is_stored(valid_run)
    newer_run = create_run(Kind.SETTING, encode({"type": "FromANewerRelease", "name": "x"}))
    peer.send_runs(valid_run, newer_run)
    assert peer.is_stored(valid_run)
    assert peer.is_stored(newer_run)


def test_the_network_works_after_every_mutated_record(peer):
    generator, outcomes = random.Random(1), set()
    schema = TaskSchema(name="other", columns={"a": ColumnSchema("U8", (2, None))})
    for kind, record in [(Kind.ADD, ADD), (Kind.PRUNE, PRUNE), (Kind.SETTING, schema)]:
        bodies = [mutate_bytes(generator, encode(record)) for _ in range(60)]
        for body in [*bodies, *map(encode, generate_mutations(msgspec.msgpack.decode(encode(record))))]:
            run, is_accepted = create_run(kind, body), True
            try:
                peer.send_runs(run)
            except InvalidRequestError:
                is_accepted = False
            assert peer.is_stored(run) == is_accepted
            outcomes.add((kind, is_accepted))
    assert len(outcomes) == 6

    network = peer.network
    network.hubs[0].restart()
    network.run_admin_cli("schema", "policy", "optional")  # The records have set a schema.
    wait_until(lambda: not network.sites[0].channel.call(ListSchemas()).is_required)
    expected_ids = publish_saved(network.open_agent("writer"), task="after")
    reader = network.open_agent("reader")
    assert [segment.id for segment in pull_segments(reader, 1, tasks="after")] == expected_ids
    assert reader.list_pruned()
    assert expected_ids[0] in network.run_admin_cli("list").stdout


@pytest.mark.parametrize(
    ("sequences", "body", "expected_count"),
    [([1], encode(ADD), 1), ([1], b"\xc1", 0), ([2], encode(ADD), 0), ([1, 1], encode(ADD), 0)],
    ids=["valid", "malformed", "unrequested", "repeated"],
)
def test_a_repair_uses_only_requested_and_well_formed_records(sequences, body, expected_count):
    stream = create_stream_id(1, Kind.ADD)

    async def answer_request(*_arguments):
        return RecordsResponse([(Dot(stream, sequence), body) for sequence in sequences], {})

    link = types.SimpleNamespace(name="hub-2", channel=types.SimpleNamespace(call=answer_request))
    assert len(asyncio.run(_fetch_records([link], [Dot(stream, 1)]))) == expected_count


def test_a_member_with_an_unparsable_address_is_only_unreachable(peer):
    peer.send_runs(create_run(Kind.SETTING, encode(HubMember(name="hub-9", url="https://127.0.0.999:7400"))))
    for node in (peer.network.hubs[0], peer.network.sites[0]):
        wait_until(lambda node=node: any("not a valid" in (link.error or "") for link in node.get_status().links))
