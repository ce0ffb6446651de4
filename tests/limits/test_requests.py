"""Mutated requests get an answer or a refusal. An internal error would also fail the network's log check."""

import contextlib
import itertools
import random

import msgspec
import pytest

from replayhub.catalog.records import Dot
from replayhub.catalog.vectors import VectorSummary
from replayhub.transport.messages import admin, agent, batch, safety, status, sync
from replayhub.transport.messages.base import MSGPACK_TYPE, get_request_path
from replayhub.transport.release import RELEASE_PREFIX
from tests.harness import publish_saved
from tests.harness.https import open_connection
from tests.limits.mutation import generate_mutations, mutate_bytes

ID = "e" * 64
REQUESTS = [
    ("site", sync.Sync(VectorSummary({6: 1}, b"h" * 16), 10, witnessed_disk=sync.DiskVersion(1, 1, 1, b"mac"))),
    ("site", sync.GetRecords([Dot(6, 1)])),
    ("site", sync.GetRangeHashes(6, [(1, 1)])),
    ("site", batch.ReadSegmentBatch([ID])),
    ("operator", status.ListSegments(status.SegmentFilter(["liver"], since=1.0))),
    ("operator", admin.AuditCatalog("6:1")),
    ("operator", admin.ScrubReplicas("1:1")),
    ("operator", admin.CountCopies()),
    ("operator", admin.LookUpSegments([ID])),
    ("agent", status.ListSegments()),
    ("agent", agent.ListPruned("v1.gQUB")),
    ("agent", agent.GetReceipts([ID])),
    ("agent", safety.ListOutbox(ID)),
    ("agent", safety.DiscardOutbox([ID])),
]


@pytest.mark.parametrize(
    ("role", "message"), REQUESTS, ids=[f"{role}-{type(item).__name__}" for role, item in REQUESTS]
)
def test_no_mutation_causes_an_internal_error(shared_network, role, message):
    hub, site, generator = shared_network.hubs[0], shared_network.sites[0], random.Random(1)
    publish_saved(shared_network.open_agent("writer"))
    channel = {"site": shared_network.create_site_channel(site, hub), "operator": hub.channel, "agent": site.channel}[
        role
    ]
    encoded, statuses = msgspec.msgpack.encode(message), set()
    bodies = itertools.chain(
        (mutate_bytes(generator, encoded) for _ in range(100)),
        map(msgspec.msgpack.encode, generate_mutations(msgspec.msgpack.decode(encoded))),
    )
    headers = {"Authorization": f"Bearer {channel.kit.token}", "Content-Type": MSGPACK_TYPE}
    with contextlib.closing(open_connection(channel)) as connection:
        for body in bodies:
            connection.request("POST", RELEASE_PREFIX + get_request_path(type(message)), body, headers)
            response = connection.getresponse()
            assert b"Internal error" not in response.read(), body
            statuses.add(response.status)
    assert {200, 400} <= statuses <= {200, 400, 403, 404, 409, 503}
