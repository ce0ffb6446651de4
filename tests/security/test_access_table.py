"""Checks the access tables of docs/security.md against real nodes."""

import inspect
import re
import ssl
from pathlib import Path

import msgspec
import pytest
import urllib3

import replayhub.deployment.serve  # noqa: F401  # Defines every request type that a node can route.
from replayhub.catalog.vectors import VersionVector
from replayhub.deployment.joining import decode_join_code
from replayhub.errors import ConflictError, PermissionDeniedError
from replayhub.transport import application
from replayhub.transport.messages import base
from replayhub.transport.messages.access import RenewToken
from replayhub.transport.messages.base import API_PREFIX, Request, Upload, get_request_path
from replayhub.transport.messages.replication import GetSiteReport, StoreSiteReport
from replayhub.transport.messages.status import ListSegments
from replayhub.transport.messages.sync import Sync
from replayhub.transport.release import RELEASE_PREFIX
from replayhub.transport.tokens import hash_token
from tests.harness import create_segment, wait_until
from tests.harness.access import invite_site, read_token

DOCUMENT_PATH = Path(__file__).parents[2] / "docs" / "security.md"
ROLES = ["none", "agent", "invitee", "site", "hub", "operator"]
NON_MESSAGE_ROUTES = {
    "GET /healthz",
    "GET /readyz",
    "GET /metrics",
    "GET /v1/segments/{id}",
    "PUT /v1/segments/{id}",
    "PUT /v1/replicas/{id}",
}


def read_access_table(node_role):
    """Return the allowed roles by route."""
    section = DOCUMENT_PATH.read_text().split(f"### Routes of a {node_role}\n")[1].split("\n#")[0]
    table = {}
    for names, routes in re.findall(r"^\| ([a-z, ]+) \| (`.+`) \|$", section, re.MULTILINE):
        roles = {"anyone": ROLES, "nobody": []}.get(names, names.split(", "))
        for route in re.findall(r"`(.+?)`", routes):
            table[route if " " in route else f"POST /v1/{route}"] = roles
    return table


def list_subclasses(parent):
    return [item for subclass in parent.__subclasses__() for item in (subclass, *list_subclasses(subclass))]


def measure_access_table(network, node, extra_routes=()):
    """Send each route an invalid body with each role's token. An allowed request gets past 401 and 403."""
    tokens = {
        "agent": network.sites[0].channel.kit.token,
        "invitee": decode_join_code(invite_site(network, "invited", "--hub", "hub-1")).token,
        "site": read_token(network.sites[0]),
        "hub": read_token(network.hubs[1]),
        "operator": network.hubs[0].channel.kit.token,
    }
    routes = {f"POST {get_request_path(request_type)}" for request_type in list_subclasses(Request)}
    table = {}
    with urllib3.PoolManager(ssl_context=ssl.create_default_context(cadata=node.channel.kit.ca_certificate)) as pool:
        for route in sorted({*routes, *NON_MESSAGE_ROUTES, *extra_routes}):
            method, path = route.format(id="0" * 64).split()
            path = RELEASE_PREFIX + path if path.startswith(API_PREFIX) else path
            for role in ROLES:
                headers = {"authorization": f"Bearer {tokens[role]}"} if role in tokens else {}
                body = None if method == "GET" else b"invalid"
                response = pool.request(method, node.channel.url + path, body=body, headers=headers, retries=False)
                if b"There is no route" not in response.data:
                    table.setdefault(route, []).extend([] if response.status in {401, 403} else [role])
    return table


def test_nodes_enforce_exactly_the_documented_tables(start_network):
    network = start_network(2, 1)
    for node in (network.hubs[0], network.sites[0]):
        documented = read_access_table(node.role)
        assert measure_access_table(network, node, documented) == documented, f"Update the {node.role}'s table."


def test_every_path_in_the_dispatcher_is_probed():
    paths = re.findall(r'"(/[\w/.-]+)"', inspect.getsource(application) + inspect.getsource(base))
    assert set(paths) - {base.API_PREFIX} == {route.split()[1].format(id="") for route in NON_MESSAGE_ROUTES}


def test_site_cannot_act_as_another_site_or_as_a_hub(start_network):
    network = start_network(2, 2)
    hub, other_site = network.hubs[1], network.sites[1]
    channel, other_channel = (network.create_site_channel(site, hub) for site in network.sites)
    other_report, segment = wait_until(lambda: other_channel.call(GetSiteReport())), create_segment()
    sync = Sync(VersionVector().summarize(in_full=True), 100)
    response = channel.call(sync)

    channel.put_segment(Upload(segment.id, segment.size, site=other_site.name), segment.buffers)
    assert [entry.site for entry in channel.call(ListSegments()).segments] == ["site-1"]
    own_report = channel.call(GetSiteReport())
    assert own_report is None or own_report.status.name == "site-1"
    for request in (
        StoreSiteReport(other_report),
        msgspec.structs.replace(sync, sender=response.hub),
        msgspec.structs.replace(sync, runs=response.runs),
    ):
        with pytest.raises(PermissionDeniedError):
            channel.call(request)
    with pytest.raises(ConflictError):
        channel.call(RenewToken(hash_token(read_token(other_site))))
